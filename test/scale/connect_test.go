package scale_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
)

// TestConnectionStorm has every client connect at once, with one call waiting.
// -server-cpus 1 -server-competitors 2 leaves the server a third of a CPU for it.
func TestConnectionStorm(t *testing.T) {
	tree := newWorkingSet()
	h := startHarness(t, tree)
	fleet := h.connectFleet(tree, getClientCount(), nil)
	for _, scenario := range []struct {
		name       string
		disconnect func()
	}{
		{"connections reset", func() { h.PauseNode(serverNode); h.resetConnections(h.sessionCount); h.ResumeNode(serverNode) }},
		{"server restarted", func() { h.KillNode(serverNode); h.StartNode(serverNode) }},
	} {
		start, initialDialCount, clientTime := time.Now(), h.dialCount.Load(), h.readCPUTime(os.Getpid())
		pid := h.GetPID(serverNode)
		serverTime := h.readCPUTime(pid)
		if scenario.disconnect(); h.GetPID(serverNode) != pid {
			pid, serverTime = h.GetPID(serverNode), 0
		}
		err := fleet.RunOnClients(len(fleet.Clients), func(index int, client *loadgen.Client) error {
			_, err := client.Open(tree, index%tree.FileCount)
			return err
		})
		count := time.Duration(len(fleet.Clients))
		t.Logf("%s: %d clients were served within %v, after %d dials; CPU per client: server %v, clients %v",
			scenario.name, count, histogram.Round(time.Since(start)), h.dialCount.Load()-initialDialCount,
			histogram.Round((h.readCPUTime(pid)-serverTime)/count), histogram.Round((h.readCPUTime(os.Getpid())-clientTime)/count))
		require.NoError(t, err)
	}
}
