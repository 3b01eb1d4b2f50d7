package caches_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// BenchmarkScaling runs real mounts against a primary and caches that have one CPU each. No test switch is set: the volume gets hot by itself.

var (
	cacheCounts    = flag.String("caches", "0,1,2,4", "the numbers of caches to compare")
	mountCount     = flag.Int("mounts", 48, "mounts, which share the CPUs that the servers leave")
	threadCount    = flag.Int("threads", 4, "calling threads for each mount")
	workloadNames  = flag.String("workloads", "stat,mix,read", "any of stat, mix and read")
	phaseDuration  = flag.Duration("duration", 3*time.Second, "of each measurement, and of its warm-up")
	profileAddress = flag.String("cache-pprof", "", "loopback `address` on which the first cache serves profiles")
)

const (
	smallFileCount, smallFileSize = 20_000, 4 << 10
	largeFileCount, largeFileSize = 16, 16 << 20
	largeReadSize                 = 1 << 20
	userCount, firstUID           = 100, 10_000
)

func getSmallPath(index int) string {
	return fmt.Sprintf("show/assets/lib/v%d/group%d/package%d/module%d/file%d", index%2, index%10, index%100, index%1000, index)
}

// getContent has index in its first bytes.
func getContent(index, size int) []byte {
	content := make([]byte, size)
	copy(content, fmt.Sprint(index, "."))
	return content
}

func createTree(b *testing.B, export string) {
	createFile := func(name string, content []byte) {
		path := filepath.Join(export, name)
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(b, os.WriteFile(path, content, 0o644))
		require.NoError(b, os.Chtimes(path, time.Now().Add(time.Hour), time.Time{})) // as if it had been read today
	}
	for index := range smallFileCount {
		createFile(getSmallPath(index), getContent(index, smallFileSize))
	}
	for index := range largeFileCount {
		createFile(fmt.Sprint("large", index), getContent(index, largeFileSize))
	}
}

// caller is one thread of a workload.
type caller struct {
	mountPath  string
	popularity *rand.Zipf
	buffer     []byte
}

func (c *caller) statFile(index int) error {
	var status unix.Stat_t
	if err := unix.Stat(c.mountPath+"/"+getSmallPath(index), &status); err != nil || status.Size != smallFileSize {
		return fmt.Errorf("stat of file %d gave size %d and error %w", index, status.Size, err)
	}
	return nil
}

func (c *caller) readFile(name string, index, size int, offset int64) error {
	fd, err := unix.Open(c.mountPath+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	count, err := unix.Pread(fd, c.buffer[:size], offset)
	if err != nil || count != size || offset == 0 && !bytes.HasPrefix(c.buffer, fmt.Append(nil, index, ".")) {
		return fmt.Errorf("a read of %s gave %d bytes from %q on, and error %w", name, count, c.buffer[:8], err)
	}
	return nil
}

// workloads each make one operation. That of mix is 50% stat, 30% failing open, and 20% open and read of 4 KiB.
var workloads = map[string]func(*caller) error{
	"stat": func(c *caller) error { return c.statFile(int(c.popularity.Uint64())) },
	"mix": func(c *caller) error {
		switch index, choice := int(c.popularity.Uint64()), rand.N(10); {
		case choice < 5:
			return c.statFile(index)
		case choice < 8:
			if _, err := unix.Open(c.mountPath+"/"+getSmallPath(index)+".h", unix.O_RDONLY|unix.O_CLOEXEC, 0); !errors.Is(err, unix.ENOENT) {
				return fmt.Errorf("the open of an absent name gave %w", err)
			}
			return nil
		default:
			return c.readFile(getSmallPath(index), index, smallFileSize, 0)
		}
	},
	"read": func(c *caller) error {
		index := rand.N(largeFileCount)
		return c.readFile(fmt.Sprint("large", index), index, largeReadSize, rand.Int64N(largeFileSize/largeReadSize)*largeReadSize)
	},
}

func readCPUTime(b *testing.B, pid int) time.Duration {
	var now unix.Timespec
	require.NoError(b, unix.ClockGettime(int32(^pid<<3|2), &now)) // the clock ID of clock_getcpuclockid
	return time.Duration(now.Nano())
}

func listCPUs(b *testing.B) (cpus []int) {
	var set unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &set))
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// pinnedCluster has one CPU for each server, and for each mount one of mountCPUs, on which its callers run too.
type pinnedCluster struct {
	*testcluster.Cluster
	cacheCount int
	mountCPUs  []int
}

func startPinnedCluster(b *testing.B, cacheCount, serverCPUCount int) *pinnedCluster {
	cpus := listCPUs(b)
	require.Greater(b, len(cpus), serverCPUCount, "no CPU is left for the mounts")
	var passwd []byte
	for uid := firstUID; uid < firstUID+userCount; uid++ {
		passwd = fmt.Appendf(passwd, "user%d:x:%[1]d:%[1]d::/:\n", uid)
	}
	options := testcluster.Options{Clients: *mountCount, CacheServers: cacheCount, Caches: config.CachesAuto, PasswdFile: filepath.Join(b.TempDir(), "passwd")}
	require.NoError(b, os.WriteFile(options.PasswdFile, passwd, 0o644))
	c := &pinnedCluster{testcluster.Start(b, options), cacheCount, cpus[serverCPUCount:]}
	for server := range 1 + cacheCount {
		node := fmt.Sprint("server", server)
		if c.StopNode(node); server == 0 {
			createTree(b, c.GetExportPath(0))
		} else if server == 1 && *profileAddress != "" {
			configuration, err := os.ReadFile(c.GetConfigPath(node))
			require.NoError(b, err)
			require.NoError(b, os.WriteFile(c.GetConfigPath(node), fmt.Appendf(nil, "pprof_listen = %q\n%s", *profileAddress, configuration), 0o600))
		}
		c.StartNodeOnCPUs(node, cpus[server])
	}
	for mount := range *mountCount {
		c.StopNode(fmt.Sprint("client", mount))
		c.StartNodeOnCPUs(fmt.Sprint("client", mount), c.mountCPUs[mount%len(c.mountCPUs)])
	}
	return c
}

// readCPUTimes returns the total of each kind of process.
func (c *pinnedCluster) readCPUTimes(b *testing.B) map[string]time.Duration {
	times := map[string]time.Duration{"primary": readCPUTime(b, c.GetPID("server0")), "caller": readCPUTime(b, os.Getpid())}
	for server := range c.cacheCount {
		times["cache"] += readCPUTime(b, c.GetPID(fmt.Sprint("server", 1+server)))
	}
	for mount := range *mountCount {
		times["mount"] += readCPUTime(b, c.GetPID(fmt.Sprint("client", mount)))
	}
	return times
}

func (c *pinnedCluster) measureWorkload(b *testing.B, runOperation func(*caller) error) {
	var operationCount atomic.Int64
	var isOver atomic.Bool
	var threads sync.WaitGroup
	defer threads.Wait()
	defer isOver.Store(true)
	for index := range *mountCount * *threadCount {
		mount, uid := index%*mountCount, uint32(firstUID+index%userCount)
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		thread := &caller{c.GetMountPath(mount, 0), rand.NewZipf(random, 1.1, 10, smallFileCount-1), make([]byte, largeReadSize)}
		threads.Go(func() {
			runtime.LockOSThread() // the thread ends with the goroutine
			var cpu unix.CPUSet
			cpu.Set(c.mountCPUs[mount%len(c.mountCPUs)])
			err := errors.Join(unix.SchedSetaffinity(0, &cpu), identity.RunAs(protocol.Credentials{UID: uid, GID: uid}, func() (err error) {
				for ; err == nil && !isOver.Load(); operationCount.Add(1) {
					err = runOperation(thread)
				}
				return err
			}))
			if err != nil {
				b.Error(err)
			}
		})
	}
	time.Sleep(*phaseDuration)
	start, startCount := time.Now(), operationCount.Load()
	startTimes := c.readCPUTimes(b)
	time.Sleep(*phaseDuration)
	count, duration := float64(operationCount.Load()-startCount), time.Since(start)
	for kind, endTime := range c.readCPUTimes(b) {
		b.ReportMetric(float64((endTime-startTimes[kind]).Microseconds())/count, kind+"-µs/op")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(count/duration.Seconds(), "op/s")
}

func BenchmarkScaling(b *testing.B) {
	testcluster.KeepAutomaticGC()
	var counts []int
	for field := range strings.SplitSeq(*cacheCounts, ",") {
		count, err := strconv.Atoi(field)
		require.NoError(b, err, "-caches")
		counts = append(counts, count)
	}
	// A thread that waits in a system call keeps its P for a while.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(*mountCount**threadCount + 8))
	for _, cacheCount := range counts {
		b.Run(fmt.Sprint("caches=", cacheCount), func(b *testing.B) {
			c := startPinnedCluster(b, cacheCount, 1+slices.Max(counts))
			for name := range strings.SplitSeq(*workloadNames, ",") {
				require.Contains(b, workloads, name, "-workloads")
				b.Run(name, func(b *testing.B) { c.measureWorkload(b, workloads[name]) })
			}
		})
	}
}
