package caches_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var (
	sessionCount = flag.Int("sessions", 500, "sessions of BenchmarkSessions")
	callDepth    = flag.Int("depth", 2, "calls in flight for each session")
	callRates    = flag.String("rates", "0", "operations/s of open loops, whose latency counts from each scheduled start; 0 is the closed loop")
	mixNames     = flag.String("mixes", "stat,readonly,render,bulk", "those of loadgen.Mixes, or bulk for reads of 1 MiB")
)

const sessionsPerHost = 50

func moveProcessToCPUs(b *testing.B, cpus []int) {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(b, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &set) // the thread may have exited
	}
	runtime.SetDefaultGOMAXPROCS()
}

func (c *pinnedCluster) connectSessions(b *testing.B) (sessions []loadgen.Session) {
	logger := slog.New(slog.DiscardHandler)
	for index := range *sessionCount {
		host := fmt.Sprint("host", index/sessionsPerHost)
		pool := cacheroute.NewPool(cacheroute.Options{Dial: c.NewMountCacheDialer(host), Logger: logger})
		b.Cleanup(pool.Close)
		sessions = append(sessions, client.New(client.Options{Volume: "vol0", MountName: fmt.Sprint("mount", index), Dial: c.NewDialer(host, 0), Caches: pool, Logger: logger}))
	}
	b.Cleanup(func() { loadgen.CloseSessions(sessions) })
	return sessions
}

// startOwnVolumeProbe makes 500 calls/s to the volume of the first cache's server, until the result is called.
func (c *pinnedCluster) startOwnVolumeProbe(b *testing.B) (report func()) {
	if c.cacheCount == 0 {
		return func() {}
	}
	session := client.New(client.Options{Volume: "vol1", MountName: "probe", Dial: c.NewDialer("host0", 1), Logger: slog.New(slog.DiscardHandler)})
	fleet, err := loadgen.NewFleet(loadgen.NewWorkingSet(1), []loadgen.Session{session})
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	timeline, result := loadgen.NewTimeline(100*time.Millisecond), make(chan error, 1)
	go func() { result <- fleet.RunOpenLoop(ctx, loadgen.Mixes["ping"], 500, timeline) }()
	return func() {
		defer session.Close()
		end := time.Now()
		cancel()
		require.NoError(b, <-result)
		b.ReportMetric(float64(timeline.Summarize(end.Add(-*phaseDuration), end).P50.Microseconds())/1000, "own-p50-ms")
	}
}

// BenchmarkSessions uses the mount's client without FUSE, which is cheap enough for one machine to saturate several caches.
func BenchmarkSessions(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // one collection stalls all clients
	smallTree, largeTree := loadgen.NewWorkingSet(smallFileCount), &loadgen.Tree{Name: "large", FileCount: 64, DataFileCount: 64, DataSize: protocol.MaxDataSize}
	createFiles := func(export string) {
		require.NoError(b, smallTree.Create(export))
		require.NoError(b, largeTree.Create(export))
	}
	runForEachCacheCount(b, 0, createFiles, func(b *testing.B, c *pinnedCluster) {
		defer moveProcessToCPUs(b, listCPUs(b))
		moveProcessToCPUs(b, c.clientCPUs)
		sessions := c.connectSessions(b)
		for name := range strings.SplitSeq(*mixNames, ",") {
			tree, mix, active := smallTree, loadgen.Mixes[name], sessions
			if name == "bulk" {
				tree, mix, active = largeTree, loadgen.Mix{Read: 100}, sessions[:min(len(sessions), 64)]
			} else {
				require.Contains(b, loadgen.Mixes, name, "-mixes")
			}
			for field := range strings.SplitSeq(*callRates, ",") {
				rate, err := strconv.ParseFloat(field, 64)
				require.NoError(b, err, "-rates")
				b.Run(fmt.Sprint(name, "/rate=", field), func(b *testing.B) { c.measureSessions(b, tree, active, mix, rate) })
			}
		}
	})
}

// measureSessions runs an open loop of rate operations a second, or a closed loop if rate is zero.
func (c *pinnedCluster) measureSessions(b *testing.B, tree *loadgen.Tree, sessions []loadgen.Session, mix loadgen.Mix, rate float64) {
	fleet, err := loadgen.NewFleet(tree, sessions)
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	timeline, result := loadgen.NewTimeline(100*time.Millisecond), make(chan error, 1)
	reportProbe := c.startOwnVolumeProbe(b)
	go func() {
		if rate == 0 {
			result <- fleet.RunClosedLoop(ctx, mix, *callDepth, timeline)
		} else {
			result <- fleet.RunOpenLoop(ctx, mix, rate, timeline)
		}
	}()
	start, end := c.measureLoad(b, func() int64 {
		completedCount, _ := fleet.GetCounts()
		return int64(completedCount)
	})
	reportProbe()
	cancel()
	require.NoError(b, <-result)
	summary := timeline.Summarize(start, end)
	b.ReportMetric(float64(summary.P50.Microseconds())/1000, "p50-ms")
	b.ReportMetric(float64(summary.P99.Microseconds())/1000, "p99-ms")
}
