package caches_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/test/testcluster"
)

// The benchmarks run a primary and caches on CPUs of their own. They set no test switch: the volume gets hot by itself.
// Pass -benchtime 1x.

var (
	cacheCounts     = flag.String("caches", "0,1,2,4", "the numbers of caches to compare")
	cacheCPUCount   = flag.Int("cache-cpus", 1, "CPUs of each cache")
	primaryCPUCount = flag.Int("primary-cpus", 1, "CPUs of the primary")
	phaseDuration   = flag.Duration("duration", 3*time.Second, "of each measurement, and of its warm-up")
	profiledNode    = flag.String("pprof", "", "a server and the loopback address of its profiles, as in server0=127.0.0.1:6060")
	warmUpDuration  = flag.Duration("warm-up", 10*time.Second, "before the first measurement of each cluster, which fills the caches")
)

var primaryCallPattern = regexp.MustCompile(`(?m)^nelfs_server_(call_duration_seconds_count|cached_calls_total)\{.*volume="vol0"\} (\S+)$`)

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

// pinnedCluster has separate CPUs for each server. The clients have clientCPUs.
type pinnedCluster struct {
	*testcluster.Cluster
	cacheCount, mountCount int
	clientCPUs             []int
	warmUpDuration         time.Duration // of the next load
}

// runForEachCacheCount gives the clients the same CPUs in each run.
func runForEachCacheCount(b *testing.B, mountCount int, createFiles func(export string), run func(*testing.B, *pinnedCluster)) {
	testcluster.KeepAutomaticGC()
	var counts []int
	for field := range strings.SplitSeq(*cacheCounts, ",") {
		count, err := strconv.Atoi(field)
		require.NoError(b, err, "-caches")
		counts = append(counts, count)
	}
	cpus, serverCPUCount := listCPUs(b), *primaryCPUCount+slices.Max(counts)**cacheCPUCount
	require.Greater(b, len(cpus), serverCPUCount, "no CPU is left for the clients")
	passwd := []byte("nobody:x:65534:65534::/:\n")
	for uid := firstUID; uid < firstUID+userCount; uid++ {
		passwd = fmt.Appendf(passwd, "user%d:x:%[1]d:%[1]d::/:\n", uid)
	}
	options := testcluster.Options{Clients: cmp.Or(mountCount, testcluster.NoClients), Caches: config.CachesAuto, PasswdFile: filepath.Join(b.TempDir(), "passwd")}
	require.NoError(b, os.WriteFile(options.PasswdFile, passwd, 0o644))
	for _, cacheCount := range counts {
		options.Servers, options.CacheServers = 1+min(cacheCount, 1), max(cacheCount-1, 0) // the first cache has a volume of its own
		b.Run(fmt.Sprint("caches=", cacheCount), func(b *testing.B) {
			c := &pinnedCluster{testcluster.Start(b, options), cacheCount, mountCount, cpus[serverCPUCount:], *warmUpDuration}
			c.StopNode("server0")
			createFiles(c.GetExportPath(0))
			c.enableProfiles(b, "server0")
			c.StartNodeOnCPUs("server0", cpus[:*primaryCPUCount]...)
			c.pinCachesAndMounts(b, cpus[*primaryCPUCount:])
			run(b, c)
		})
	}
}

// enableProfiles applies -pprof to a node that is stopped.
func (c *pinnedCluster) enableProfiles(b *testing.B, node string) {
	if address, isSelected := strings.CutPrefix(*profiledNode, node+"="); isSelected {
		configuration, err := os.ReadFile(c.GetConfigPath(node))
		require.NoError(b, err)
		require.NoError(b, os.WriteFile(c.GetConfigPath(node), fmt.Appendf(nil, "pprof_listen = %q\n%s", address, configuration), 0o600))
	}
}

func (c *pinnedCluster) pinCachesAndMounts(b *testing.B, cacheCPUs []int) {
	for index := range c.cacheCount {
		node := fmt.Sprint("server", 1+index)
		c.StopNode(node)
		c.enableProfiles(b, node)
		c.StartNodeOnCPUs(node, cacheCPUs[index**cacheCPUCount:][:*cacheCPUCount]...)
	}
	for mount := range c.mountCount {
		c.StopNode(fmt.Sprint("client", mount))
		c.StartNodeOnCPUs(fmt.Sprint("client", mount), c.clientCPUs[mount%len(c.clientCPUs)])
	}
}

// readCPUTimes returns the total of each kind of process.
func (c *pinnedCluster) readCPUTimes(b *testing.B) map[string]time.Duration {
	times := map[string]time.Duration{"primary": readCPUTime(b, c.GetPID("server0")), "client": readCPUTime(b, os.Getpid())}
	for index := range c.cacheCount {
		times["cache"] += readCPUTime(b, c.GetPID(fmt.Sprint("server", 1+index)))
	}
	for mount := range c.mountCount {
		times["client"] += readCPUTime(b, c.GetPID(fmt.Sprint("client", mount)))
	}
	return times
}

// measureLoad reports the rate and the costs of a load that is running, and returns the interval that it has measured.
func (c *pinnedCluster) measureLoad(b *testing.B, countOperations func() int64) (start, end time.Time) {
	time.Sleep(max(*phaseDuration, c.warmUpDuration))
	c.warmUpDuration = 0
	startCalls := c.ReadMetricSums(0, primaryCallPattern)
	start, startCount, startTimes := time.Now(), countOperations(), c.readCPUTimes(b)
	time.Sleep(*phaseDuration)
	end, count := time.Now(), float64(countOperations()-startCount)
	b.ReportMetric(count/end.Sub(start).Seconds(), "op/s")
	for kind, endTime := range c.readCPUTimes(b) {
		b.ReportMetric(float64((endTime-startTimes[kind]).Microseconds())/count, kind+"-µs/op")
	}
	calls := c.ReadMetricSums(0, primaryCallPattern)
	executedCount := calls["call_duration_seconds_count"] - startCalls["call_duration_seconds_count"]
	b.ReportMetric(100*executedCount/(executedCount+calls["cached_calls_total"]-startCalls["cached_calls_total"]), "primary-%")
	b.ReportMetric(0, "ns/op")
	return start, end
}
