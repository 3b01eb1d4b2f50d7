package locks

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// blockingClient answers no call until isReleased is closed.
type blockingClient struct {
	remote.Client
	callCount  atomic.Int32
	isReleased chan struct{}
}

func (c *blockingClient) Call(*protocol.Request) (*protocol.Reply, error) {
	c.callCount.Add(1)
	<-c.isReleased
	return new(protocol.Reply), nil
}

func TestLockAttemptsLeaveSlotsForUnlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &blockingClient{isReleased: make(chan struct{})}
		defer close(server.isReleased)
		table := NewTable(remote.NewVolume(server, &kernel.Device{Connection: new(fusedev.Connection)}, nil, nil, "", func() {}))
		startChange := func(lockType protocol.LockType, owner uint64) {
			go table.Change(&inode.Handle{Node: new(inode.Node)}, &protocol.Request{Lock: &protocol.Lock{Type: lockType, Owner: owner}})
		}
		for owner := range uint64(2 * protocol.SlotCount) {
			startChange(protocol.WriteLock, owner)
		}
		synctest.Wait()
		attemptCount := server.callCount.Load()
		require.Less(t, attemptCount, int32(protocol.SlotCount))
		startChange(protocol.Unlock, 0)
		synctest.Wait()
		require.Equal(t, attemptCount+1, server.callCount.Load())
		time.Sleep(maxAttemptSlotTime)
		synctest.Wait()
		require.Equal(t, 2*attemptCount+1, server.callCount.Load(), "attempts that are detached must not delay the others")
	})
}
