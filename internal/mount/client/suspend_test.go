package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestPageLeaseRunsOutDuringSuspend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(*protocol.Request) *protocol.Reply {
			return &protocol.Reply{Granted: protocol.HoldPages, GrantedFile: protocol.FileID{Inode: 1}}
		})
		countPageHoldsAfterTick := func() int {
			time.Sleep(monitorInterval)
			synctest.Wait()
			c.mu.Lock()
			defer c.mu.Unlock()
			return len(c.holds.ListPageFiles())
		}
		_, err := c.Call(&protocol.Request{Op: protocol.OpRead})
		require.NoError(t, err)
		require.Equal(t, 1, countPageHoldsAfterTick())
		bootclock.SimulateSuspend(protocol.PageLease)
		require.Zero(t, countPageHoldsAfterTick())
	})
}
