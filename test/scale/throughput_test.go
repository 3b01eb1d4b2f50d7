package scale_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var (
	hotMixes         = flag.String("mixes", "render,build", "the mixes of TestHotServer")
	fullSizeDuration = flag.Duration("duration", 4*time.Second, "how long each throughput is measured at full size")
)

// measureLoad stops started after a warm-up and a measured period, and returns its rate.
func (h *harness) measureLoad(description string, fleet *loadgen.Fleet, started *load) (rate float64) {
	return h.measureProcess(h.GetPID(serverNode), description, fleet, started)
}

func (h *harness) measureProcess(serverPID int, description string, fleet *loadgen.Fleet, started *load) (rate float64) {
	duration := selectSize(300*time.Millisecond, *fullSizeDuration)
	time.Sleep(duration * 3 / 4) // both heaps grow to their working size
	start, serverTime, clientTime := time.Now(), h.readCPUTime(serverPID), h.readCPUTime(os.Getpid())
	initialCount, _ := fleet.GetCounts()
	time.Sleep(duration)
	completedCount := 0
	h.waitUntil("a call has completed", func() bool {
		completedCount, _ = fleet.GetCounts()
		return completedCount > initialCount
	})
	end, callCount := time.Now(), time.Duration(completedCount-initialCount)
	serverTime, clientTime = h.readCPUTime(serverPID)-serverTime, h.readCPUTime(os.Getpid())-clientTime
	started.stopLoad()
	require.NoError(h.t, fleet.Verify())

	rate, summary := float64(callCount)/end.Sub(start).Seconds(), started.Summarize(start, end)
	h.t.Logf("%s: %.0f calls/s, p50 %v, p99 %v; CPU per call: server %v, clients %v", description, rate,
		histogram.Round(summary.P50), histogram.Round(summary.P99), histogram.Round(serverTime/callCount), histogram.Round(clientTime/callCount))
	return rate
}

// TestHotServer finds each mix's maximum rate, and then its open-loop latency at fractions of that.
func TestHotServer(t *testing.T) {
	tree := newWorkingSet()
	h := startHarness(t, tree)
	fleet := h.connectFleet(tree, getClientCount(), nil)
	for name := range strings.SplitSeq(*hotMixes, ",") {
		mix, exists := loadgen.Mixes[name]
		require.True(t, exists, "-mixes: no mix %q", name)
		maximumRate := h.measureLoad(name+" mix, 1 in flight per client", fleet, h.startClosedLoop(fleet, mix, 1))
		for _, divisor := range selectSize([]float64{2}, []float64{4, 2}) {
			h.measureLoad(name+" mix, open loop", fleet, h.startOpenLoop(fleet, mix, maximumRate/divisor))
		}
		h.measureLoad(name+" mix, 16 in flight per client", fleet, h.startClosedLoop(fleet, mix, 16))
	}
	t.Log("server:", h.readUsage())
}

func TestMutationRate(t *testing.T) {
	h := startHarness(t)
	for _, clientCount := range []int{1, selectSize(4, 64), getClientCount()} {
		fleet := h.connectFleet(newWorkingSet(), clientCount, nil)
		start, before := time.Now(), h.readDiskCounts()
		h.measureLoad(fmt.Sprint(clientCount, " callers"), fleet, h.startClosedLoop(fleet, loadgen.Mix{}, 1))
		after := h.readDiskCounts()
		completedCount, _ := fleet.GetCounts()
		flushCount := max(after.flushCount-before.flushCount, 1)
		t.Logf("disk: %.0f flushes/s of %v each; %d bytes written per mutation", float64(flushCount)/time.Since(start).Seconds(),
			histogram.Round((after.flushTime-before.flushTime)/time.Duration(flushCount)), (after.byteCount-before.byteCount)/completedCount)
	}
}

type diskCounts struct {
	byteCount, flushCount int
	flushTime             time.Duration
}

// readDiskCounts reads the statistics of the server's block device (Documentation/block/stat.rst).
func (h *harness) readDiskCounts() diskCounts {
	var status unix.Stat_t
	require.NoError(h.t, unix.Stat(h.GetExportPath(0), &status))
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)))
	require.NoError(h.t, err)
	parseField := func(number int) int {
		value, err := strconv.Atoi(strings.Fields(string(text))[number-1])
		require.NoError(h.t, err)
		return value
	}
	return diskCounts{512 * parseField(7), parseField(16), time.Duration(parseField(17)) * time.Millisecond}
}

// TestBulkReads reads one file in calls of 1 MiB, so its rates are in MiB/s.
func TestBulkReads(t *testing.T) {
	tree := &loadgen.Tree{Name: "large", FileCount: 1, DataFileCount: 1, DataSize: protocol.MaxDataSize}
	h := startHarness(t, tree)
	for _, clientCount := range []int{1, selectSize(2, 32)} {
		fleet := h.connectFleet(tree, clientCount, nil)
		h.measureLoad(fmt.Sprint(clientCount, " clients"), fleet, h.startClosedLoop(fleet, loadgen.Mix{Read: 100}, 4))
	}
}

// TestLargeDirectory shows how listing time, start-up time and memory grow with the number of files.
func TestLargeDirectory(t *testing.T) {
	h := startHarness(t)
	lister := h.connectFleet(newWorkingSet(), 1, nil).Clients[0]
	for _, entryCount := range []int{0, selectSize(200, 100_000), selectSize(2000, 1_000_000)} {
		h.StopNode(serverNode)
		name := fmt.Sprint("entries-", entryCount)
		directory, expected := filepath.Join(h.GetExportPath(0), name), map[string]int{".": 1, "..": 1}
		require.NoError(t, os.Mkdir(directory, 0o755))
		for index := range entryCount {
			entry := fmt.Sprintf("frame.%07d.exr", index)
			require.NoError(t, unix.Mknod(filepath.Join(directory, entry), unix.S_IFREG|0o644, 0))
			expected[entry] = 1
		}
		h.useExport(func(descriptor int) { require.NoError(t, unix.Syncfs(descriptor)) })
		start := time.Now()
		h.StartNode(serverNode)
		t.Logf("%d more files: started in %v with %v", entryCount, histogram.Round(time.Since(start)), h.readUsage())

		_, err := lister.ListDirectory("") // waits for the reconnection
		require.NoError(t, err)
		start = time.Now()
		names, err := lister.ListDirectory(name)
		require.NoError(t, err)
		t.Logf("%d entries: listed in %v", entryCount, histogram.Round(time.Since(start)))
		actual := map[string]int{}
		for _, listed := range names {
			actual[listed]++
		}
		require.True(t, maps.Equal(expected, actual), "%d names were listed, expected each of %d once", len(names), len(expected))
	}
}
