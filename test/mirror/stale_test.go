package mirror_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/workload"
)

const (
	// staleObservationTime is well beyond a takeover, and within a call's timeout.
	staleObservationTime = 7 * time.Second
	// floorDelay lets the primary record its position, which it does every second.
	// Only a client can reveal a rollback that loses nothing older than that.
	floorDelay = 3 * time.Second
)

// In each case the primary acknowledges a write that the standby's disk lacks,
// and then both are down. The standby returns first, and etcd is available.
func TestStaleReplicaDoesNotTakeOver(t *testing.T) {
	t.Parallel()
	for name, makeStale := range map[string]func(p *pair, write func()){
		"it was down": func(p *pair, write func()) {
			p.CutPower(getNodeName(p.standby))
			write()
			p.CutPower(getNodeName(p.primary))
		},
		"it was cut off": func(p *pair, write func()) {
			p.IsolateServer(p.standby, true)
			write()
			p.CutPower(getNodeName(p.primary))
			p.KillNode(getNodeName(p.standby))
			p.IsolateServer(p.standby, false)
		},
		// In the last two, etcd still has it as in sync.
		"its disk is empty": func(p *pair, write func()) {
			write()
			p.cutPowerOfBoth()
			p.EraseDisk(getNodeName(p.standby))
		},
		"its disk is old": func(p *pair, write func()) {
			node := getNodeName(p.standby)
			p.CutPower(node)
			snapshot := p.SnapshotDisk(node)
			p.StartNode(node)
			p.waitForSync()
			write()
			time.Sleep(floorDelay)
			p.cutPowerOfBoth()
			p.RestoreDisk(node, snapshot)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, separateLayout, "ext4", 0)
			workload.CreateFile(p.getPath(0, "file"), "old")
			require.Equal(t, "old", workload.ReadFile(p.getPath(1, "file")))
			makeStale(p, func() { require.NoError(t, os.WriteFile(p.getPath(0, "file"), []byte("new"), 0o644)) })
			// The only client that has seen the write could reveal its loss.
			p.PauseNode("client0")
			p.StartNode(getNodeName(p.standby))

			results := make(chan string, 1)
			go func() {
				content, err := os.ReadFile(p.getPath(1, "file"))
				if err != nil {
					content = []byte(err.Error())
				}
				results <- string(content)
			}()
			require.Never(t, func() bool { return p.isPrimary(p.standby) }, staleObservationTime, 100*time.Millisecond, "stale replica: it became the primary")
			if len(results) > 0 {
				t.Fatalf("stale replica: a read gave %q while only it was running", <-results)
			}
			p.ResumeNode("client0")
			p.StartNode(getNodeName(p.primary))
			require.Equal(t, "new", <-results)

			p.waitForSync()
			p.replacePrimary(p.CutPower, func(node string) {
				require.Equal(t, "new", workload.ReadFile(p.getPath(2, "file")))
				p.StartNode(node)
			})
			p.requireIdenticalReplicas()
		})
	}
}
