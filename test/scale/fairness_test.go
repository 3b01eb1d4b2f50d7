package scale_test

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// stallingConn delivers no input while stall is locked, so the server's writes to it block.
type stallingConn struct {
	net.Conn
	stall *sync.RWMutex
}

func (c stallingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.stall.RLock()
	defer c.stall.RUnlock()
	return count, err
}

// TestOneClientDoesNotStarveOthers requires that other clients keep completing
// calls while one client has as many in flight as it can.
func TestOneClientDoesNotStarveOthers(t *testing.T) {
	workingSet := newWorkingSet()
	largeFiles := &loadgen.Tree{Name: "large", FileCount: 8, DataFileCount: 8, DataSize: selectSize(256<<10, protocol.MaxDataSize)}
	h := startHarness(t, workingSet, largeFiles)
	others := h.connectFleet(workingSet, getClientCount(), nil)
	measureOthers := func(condition string) {
		start := time.Now()
		initialCount, _ := others.GetCounts()
		background := h.startOpenLoop(others, loadgen.BuildMix, getBackgroundRate())
		h.waitUntil("the other clients have made progress", func() bool {
			completedCount, _ := others.GetCounts()
			return completedCount-initialCount >= int(getBackgroundRate())*selectSize(1, 5)
		})
		background.stopLoad()
		t.Logf("%s: other clients: %v; server has %v", condition, background.Summarize(start, time.Now()), h.readUsage())
	}
	measureOthers("no disturbance")

	for _, scenario := range []struct {
		name      string
		mix       loadgen.Mix
		isStalled bool
	}{
		{"flood of stats", loadgen.Mix{Stat: 100}, false},
		{"flood of mutations", loadgen.Mix{}, false},
		{"flood of large reads", loadgen.Mix{Read: 100}, false},
		{"client that reads no replies", loadgen.Mix{Read: 50}, true},
	} {
		var stall sync.RWMutex
		offender := h.connectFleet(largeFiles, 1, func(connection net.Conn) net.Conn { return stallingConn{connection, &stall} })
		flood := h.startClosedLoop(offender, scenario.mix, protocol.MaxCallCount)
		h.waitUntil("the flood has begun", func() bool {
			completedCount, _ := offender.GetCounts()
			return completedCount >= protocol.MaxCallCount
		})
		func() {
			if scenario.isStalled {
				stall.Lock()
				defer stall.Unlock()
			}
			measureOthers(scenario.name)
		}()
		flood.stopLoad()
		require.NoError(t, offender.Verify())
	}
	require.NoError(t, others.Verify())
}
