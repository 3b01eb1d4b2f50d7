package scale_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/test/testcluster"
)

// TestOrphansOfDeadClientsAreFreed disconnects a quarter of the clients for good,
// and then another quarter together with a restart. Their orphans must be freed
// after the lease and not before, and no other orphan may be.
func TestOrphansOfDeadClientsAreFreed(t *testing.T) {
	clientCount, lease := getClientCount(), selectSize(6*time.Second, 12*time.Second)
	unlinked := &loadgen.Tree{Name: "unlinked", FileCount: 25 * clientCount, DataFileCount: 25 * clientCount, DataSize: orphanSize}
	h := startHarnessWith(t, testcluster.Options{Lease: lease}, unlinked)
	fleet := h.connectFleet(unlinked, clientCount, nil)
	remaining := h.createOrphans(fleet, unlinked)
	for _, isRestarted := range []bool{false, true} {
		start, initialCount := time.Now(), int(h.deadCount.Load())
		deadCount := initialCount + clientCount/4
		for _, client := range fleet.Clients[initialCount:deadCount] {
			_, err := client.ListDirectory(unlinked.Name) // renews the lease after start
			require.NoError(t, err)
		}
		h.deadCount.Store(int64(deadCount))
		if h.resetConnections(deadCount); isRestarted {
			h.KillNode(serverNode)
			start = time.Now() // a restart renews every lease
			h.StartNode(serverNode)
		}
		isAlive := func(holderIndex int) bool { return holderIndex >= deadCount }
		isHeld := func(candidate *orphan) bool { return slices.ContainsFunc(candidate.holderIndexes[:], isAlive) }
		abandoned := slices.DeleteFunc(slices.Clone(remaining), isHeld)
		remaining = slices.DeleteFunc(remaining, func(candidate *orphan) bool { return !isHeld(candidate) })
		require.NotEmpty(t, abandoned)

		h.waitUntil("an abandoned orphan is freed", func() bool { return h.countAllocated(abandoned) < len(abandoned) })
		firstFreed := time.Since(start)
		require.GreaterOrEqual(t, firstFreed, lease)
		h.waitUntil("the abandoned orphans are freed", func() bool { return h.countAllocated(abandoned) == 0 })
		t.Logf("restart: %v; lease %v: the %d orphans of %d dead clients were freed from %v to %v",
			isRestarted, lease, len(abandoned), clientCount/4, histogram.Round(firstFreed), histogram.Round(time.Since(start)))

		var files []*loadgen.File
		for _, held := range remaining {
			files = append(files, held.holders[slices.IndexFunc(held.holderIndexes[:], isAlive)])
		}
		verifyFiles(t, files)
	}
}
