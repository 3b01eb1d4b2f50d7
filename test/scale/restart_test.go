package scale_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
)

const (
	descriptorLimit = 20_000
	orphanSize      = 4096
	// probeCount is the number of clients that read an orphan as the server starts.
	probeCount = 100
)

// orphan is an unlinked file that two clients hold open.
type orphan struct {
	holders       [2]*loadgen.File
	holderIndexes [2]int // of their clients
	// kernelHandle finds the inode on the server's disk, until its space is freed.
	kernelHandle unix.FileHandle
}

// TestRestartWithOpenHandles restarts a server twice under fresh traffic, while
// its clients hold millions of files open, unlinked ones among them.
func TestRestartWithOpenHandles(t *testing.T) {
	restarts := []struct {
		name  string
		crash func(*harness)
	}{
		{"SIGKILL, warm page cache", func(h *harness) { h.KillNode(serverNode) }},
		{"power loss, cold page cache", func(h *harness) { h.CutPower(serverNode); h.evictImageFromPageCache() }},
	}
	clientCount, handlesPerClient, orphansPerClient := getClientCount(), selectSize(200, 2000), 25
	workingSet := newWorkingSet()
	linked := &loadgen.Tree{Name: "linked", FileCount: selectSize(1000, 1_000_000), DataFileCount: 1000, DataSize: 64}
	orphanCount := clientCount*orphansPerClient + len(restarts)
	unlinked := &loadgen.Tree{Name: "unlinked", FileCount: orphanCount, DataFileCount: orphanCount, DataSize: orphanSize}
	h := startHarness(t, workingSet, linked, unlinked)
	fleet := h.connectFleet(workingSet, clientCount, nil)
	idle, start := h.readUsage(), time.Now()
	t.Log("server with no open handles:", idle)

	orphans := h.createOrphans(fleet, unlinked)
	sentinels, orphans := orphans[:len(restarts)], orphans[len(restarts):]
	samples := openLinkedFiles(t, fleet, linked, handlesPerClient-2*orphansPerClient)
	logUsage := func(phase string) {
		current := h.readUsage()
		t.Logf("%s: server has %v; %d bytes per handle", phase, current, (current.memory-idle.memory)/(clientCount*handlesPerClient))
		require.Less(t, current.descriptorCount, descriptorLimit)
	}
	t.Logf("opened %d handles, %d of them on %d unlinked files, in %v",
		clientCount*handlesPerClient, 2*len(orphans), len(orphans), histogram.Round(time.Since(start)))
	logUsage("before the crash")

	for index, restart := range restarts {
		h.measureRestart(restart.name, fleet, restart.crash, sentinels[index], orphans)
		logUsage(restart.name)
		h.verifyOrphans(orphans, 0, 1)
		verifyFiles(t, samples)
		require.NoError(t, fleet.Verify())
	}
	h.verifyReclamation(orphans)
}

// createOrphans has two neighboring clients open each file of tree, and a third unlink it.
func (h *harness) createOrphans(fleet *loadgen.Fleet, tree *loadgen.Tree) []*orphan {
	orphans, clientCount := make([]*orphan, tree.FileCount), len(fleet.Clients)
	require.NoError(h.t, fleet.RunOnClients(256, func(clientIndex int, unlinker *loadgen.Client) (err error) {
		for index := clientIndex; index < len(orphans) && err == nil; index += clientCount {
			created, path := new(orphan), tree.GetPath(index)
			orphans[index] = created
			var results [3]error
			for holder := range created.holders {
				created.holderIndexes[holder] = (clientIndex + 1 + holder) % clientCount
				created.holders[holder], results[holder] = fleet.Clients[created.holderIndexes[holder]].Open(tree, index)
			}
			created.kernelHandle, _, results[2] = unix.NameToHandleAt(unix.AT_FDCWD, filepath.Join(h.GetExportPath(0), path), 0)
			err = errors.Join(errors.Join(results[:]...), unlinker.Unlink(path))
		}
		return err
	}))
	return orphans
}

// openLinkedFiles opens countPerClient distinct files on each client and leaves
// them open. It returns 1% of them.
func openLinkedFiles(t *testing.T, fleet *loadgen.Fleet, tree *loadgen.Tree, countPerClient int) []*loadgen.File {
	samples := make([][]*loadgen.File, len(fleet.Clients))
	require.NoError(t, fleet.RunOnClients(32, func(clientIndex int, client *loadgen.Client) error {
		files, err := client.OpenRange(tree, clientIndex*countPerClient%(tree.FileCount-countPerClient), countPerClient)
		for index := 0; index < len(files); index += 100 {
			samples[clientIndex] = append(samples[clientIndex], files[index])
		}
		return err
	}))
	return slices.Concat(samples...)
}

// measureRestart closes sentinel while the server is down. The server may free
// it only after every client has reasserted its handles, which dates that moment.
func (h *harness) measureRestart(name string, fleet *loadgen.Fleet, crash func(*harness), sentinel *orphan, orphans []*orphan) {
	h.useImage(func(*os.File) {}) // an early flush keeps the outage short
	start := time.Now()
	background := h.startOpenLoop(fleet, loadgen.BuildMix, getBackgroundRate())
	time.Sleep(selectSize(300*time.Millisecond, 3*time.Second))
	crashedAt := time.Now()
	crash(h)
	sentinel.holders[0].Close()
	sentinel.holders[1].Close()

	startedAt := time.Now()
	var probes errgroup.Group
	readTimes := make([]time.Duration, probeCount)
	for index := range readTimes {
		probes.Go(func() error {
			defer func() { readTimes[index] = time.Since(startedAt) }()
			return orphans[index].holders[0].Verify()
		})
	}
	h.StartNode(serverNode)
	servingAt := time.Now()
	h.waitUntil("the sentinel is freed", func() bool { return h.countAllocated([]*orphan{sentinel}) == 0 })
	reassertedAt := time.Now()
	require.NoError(h.t, probes.Wait())
	time.Sleep(timelineInterval)
	background.stopLoad()

	slices.Sort(readTimes)
	h.t.Logf("%s: new calls before the crash: %v", name, background.Summarize(start, crashedAt))
	h.t.Logf("%s: after process start: serving at %v; unlinked handles of %d clients read at %v (first), %v (median), %v (last); all reasserted at %v",
		name, histogram.Round(servingAt.Sub(startedAt)), probeCount, histogram.Round(readTimes[0]), histogram.Round(readTimes[probeCount/2]),
		histogram.Round(readTimes[probeCount-1]), histogram.Round(reassertedAt.Sub(startedAt)))
	h.t.Logf("%s: new calls from serving until all reasserted: %v", name, background.Summarize(servingAt, reassertedAt))
	var p99s []time.Duration
	for index := range 10 {
		intervalStart := servingAt.Add(time.Duration(index) * timelineInterval)
		p99s = append(p99s, histogram.Round(background.Summarize(intervalStart, intervalStart.Add(timelineInterval)).P99))
	}
	h.t.Logf("%s: their p99 in each of the first intervals of %v: %v", name, timelineInterval, p99s)
	h.t.Logf("%s: the same without the first second: %v", name, background.Summarize(servingAt.Add(time.Second), reassertedAt))
}

// useImage flushes the file below the server's loop device, and passes it to use.
func (h *harness) useImage(use func(*os.File)) {
	image, err := os.Open(filepath.Join(h.GetDirectory(), serverNode, "disk.img"))
	require.NoError(h.t, err)
	defer image.Close()
	require.NoError(h.t, image.Sync())
	use(image)
}

// evictImageFromPageCache empties the cache below the loop device, which a remount leaves warm.
func (h *harness) evictImageFromPageCache() {
	h.useImage(func(image *os.File) { require.NoError(h.t, unix.Fadvise(int(image.Fd()), 0, 0, unix.FADV_DONTNEED)) })
}

// countAllocated returns the number of orphans whose inode still exists on the server's disk.
func (h *harness) countAllocated(orphans []*orphan) (count int) {
	h.useExport(func(export int) {
		for _, candidate := range orphans {
			if descriptor, err := unix.OpenByHandleAt(export, candidate.kernelHandle, unix.O_PATH|unix.O_CLOEXEC); err == nil {
				unix.Close(descriptor)
				count++
			} else {
				require.ErrorIs(h.t, err, unix.ESTALE)
			}
		}
	})
	return count
}

// verifyOrphans reads each orphan through the given holders.
func (h *harness) verifyOrphans(orphans []*orphan, holders ...int) {
	var files []*loadgen.File
	for _, held := range orphans {
		for _, holder := range holders {
			files = append(files, held.holders[holder])
		}
	}
	verifyFiles(h.t, files)
	require.Equal(h.t, len(orphans), h.countAllocated(orphans))
}

func verifyFiles(t *testing.T, files []*loadgen.File) {
	var group errgroup.Group
	group.SetLimit(64)
	for _, file := range files {
		group.Go(file.Verify)
	}
	require.NoError(t, group.Wait())
}

// verifyReclamation checks that an orphan's space returns after its last close, and never before.
func (h *harness) verifyReclamation(orphans []*orphan) {
	readFreeBytes := func() int {
		var statistics unix.Statfs_t
		h.useExport(func(export int) {
			require.NoError(h.t, errors.Join(unix.Syncfs(export), unix.Fstatfs(export, &statistics)))
		})
		return int(statistics.Bfree) * int(statistics.Bsize)
	}
	closeLastHolders := func(closed []*orphan) {
		start := time.Now()
		for _, held := range closed {
			held.holders[1].Close()
		}
		for batch := range slices.Chunk(closed, 100) {
			h.waitUntil("the closed orphans are freed", func() bool { return h.countAllocated(batch) == 0 })
		}
		h.t.Logf("%d orphans were freed within %v of their last close", len(closed), histogram.Round(time.Since(start)))
	}
	initialFreeBytes := readFreeBytes()
	// A client's releases arrive in order, and each client holds orphans of both halves.
	// So once the first half is freed, the server has seen every first close.
	firstHalf, secondHalf := orphans[:len(orphans)/2], orphans[len(orphans)/2:]
	for _, held := range orphans {
		held.holders[0].Close()
	}
	closeLastHolders(firstHalf)
	h.verifyOrphans(secondHalf, 1)
	closeLastHolders(secondHalf)
	h.waitUntil("statfs shows the orphans' blocks as free", func() bool { return readFreeBytes()-initialFreeBytes >= len(orphans)*orphanSize })
}
