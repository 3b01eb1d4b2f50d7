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
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/libc"
)

var (
	mountCount    = flag.Int("mounts", 48, "mounts of BenchmarkMounts")
	threadCount   = flag.Int("threads", 4, "calling threads for each mount")
	workloadNames = flag.String("workloads", "stat,mix,read", "any of stat, mix and read")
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
	if err := libc.Fstatat(unix.AT_FDCWD, c.mountPath+"/"+getSmallPath(index), &status, 0); err != nil || status.Size != smallFileSize {
		return fmt.Errorf("stat of file %d gave size %d and error %w", index, status.Size, err)
	}
	return nil
}

func (c *caller) readFile(name string, index, size int, offset int64) error {
	fd, err := libc.Openat(unix.AT_FDCWD, c.mountPath+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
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
			if _, err := libc.Openat(unix.AT_FDCWD, c.mountPath+"/"+getSmallPath(index)+".h", unix.O_RDONLY|unix.O_CLOEXEC, 0); !errors.Is(err, unix.ENOENT) {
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

// startCallers runs threads on the CPU of their mount, until the result is called.
func (c *pinnedCluster) startCallers(b *testing.B, runOperation func(*caller) error, operationCount *atomic.Int64) (stop func()) {
	var isOver atomic.Bool
	var threads sync.WaitGroup
	for index := range *mountCount * *threadCount {
		mount, uid := index%*mountCount, uint32(firstUID+index%userCount)
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		thread := &caller{c.GetMountPath(mount, 0), rand.NewZipf(random, 1.1, 10, smallFileCount-1), make([]byte, largeReadSize)}
		threads.Go(func() {
			runtime.LockOSThread() // the thread ends with the goroutine
			var cpu unix.CPUSet
			cpu.Set(c.clientCPUs[mount%len(c.clientCPUs)])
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
	return func() {
		isOver.Store(true)
		threads.Wait()
	}
}

// BenchmarkMounts makes system calls on real mounts, each of which has one CPU. To call through the library,
// pass `-tags libc -exec "nelfs run --"`.
func BenchmarkMounts(b *testing.B) {
	// A thread that waits in a system call keeps its P for a while.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(*mountCount**threadCount + 8))
	runForEachCacheCount(b, *mountCount, func(export string) { createTree(b, export) }, func(b *testing.B, c *pinnedCluster) {
		for name := range strings.SplitSeq(*workloadNames, ",") {
			require.Contains(b, workloads, name, "-workloads")
			b.Run(name, func(b *testing.B) {
				var operationCount atomic.Int64
				defer c.startCallers(b, workloads[name], &operationCount)()
				c.measureLoad(b, operationCount.Load)
			})
		}
	})
}
