package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// countingKernel counts the calls of DropPages, which block until unblocked is closed.
type countingKernel struct {
	recalls.NoKernel
	dropCount atomic.Int32
	unblocked chan struct{}
}

func (k *countingKernel) DropPages([]protocol.FileID) {
	k.dropCount.Add(1)
	<-k.unblocked
}

func recallPages(c *Client, inode uint64) {
	c.mu.Lock()
	c.recalls.StartLocked(&protocol.Recall{Kind: protocol.HoldPages, Files: []protocol.FileID{{Inode: inode}}})
	c.mu.Unlock()
	synctest.Wait()
}

func TestRecallsAreBoundedAndCoalesced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 200
		c, kernel := startClient(t, withholdReply), &countingKernel{unblocked: make(chan struct{})}
		c.SetKernel(kernel)
		for index := range uint64(5 * fileCount) {
			recallPages(c, index%fileCount)
		}
		blockedCount := kernel.dropCount.Load()
		close(kernel.unblocked)
		synctest.Wait()
		require.EqualValues(t, recalls.MaxPageWorkerCount, blockedCount)
		require.Equal(t, fileCount+blockedCount, kernel.dropCount.Load(), "only a drop that had begun is repeated")
	})
}

// The server takes the end of the page lease as proof that the pages are gone.
func TestSlowPageDropRenewsPageLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, kernel := startClient(t, withholdReply), &countingKernel{unblocked: make(chan struct{})}
		defer close(kernel.unblocked)
		c.SetKernel(kernel)
		recallPages(c, 1)
		time.Sleep(2 * protocol.PageLease)
		c.mu.Lock()
		defer c.mu.Unlock()
		require.Less(t, time.Since(c.lastHeard), protocol.PageLease)
	})
}

func TestOverdueRecallDelaysCallsUntilItIsHandled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recalled, other := protocol.FileID{Inode: 1}, protocol.FileID{Inode: 2}
		c, kernel, start := startClient(t, withholdReply), &countingKernel{unblocked: make(chan struct{})}, time.Now()
		c.SetKernel(kernel)
		recallPages(c, recalled.Inode)
		require.NoError(t, c.WaitForOverdueRecalls(recalled))
		require.Zero(t, time.Since(start), "the other client still waits for this recall")
		c.mu.Lock()
		c.recalls.StartLocked(&protocol.Recall{Kind: protocol.HoldPages | protocol.RecallOverdue, Files: []protocol.FileID{recalled}})
		c.mu.Unlock()
		for range 2 {
			require.NoError(t, c.WaitForOverdueRecalls(other))
			require.Equal(t, recalls.OverdueDelay, time.Since(start))
		}
		require.ErrorIs(t, c.WaitForOverdueRecalls(recalled), unix.ETIMEDOUT)
		close(kernel.unblocked)
		synctest.Wait()
		require.NoError(t, c.WaitForOverdueRecalls(recalled))
	})
}
