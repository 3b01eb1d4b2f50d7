package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/admission"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The calls that wait for a large write's or read's lock may have every read token.
func TestLockHolderNeedsNoReadToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			switch {
			case request.Op == protocol.OpLookup:
				return nil
			case request.Mode == protocol.WriteInPlace && request.Op == protocol.OpWrite:
				return &protocol.Reply{Errno: unix.EEXIST}
			}
			return &protocol.Reply{}
		})
		for range admission.MaxReadCount {
			go func() { _, _ = c.Call(&protocol.Request{Op: protocol.OpLookup}) }()
		}
		synctest.Wait()
		start := time.Now()
		for _, request := range []*protocol.Request{
			{Op: protocol.OpWrite, Data: make([]byte, 3*protocol.MaxDataSize)},
			{Op: protocol.OpRead, Mode: protocol.ReadPart, StageID: 1},
			{Op: protocol.OpRead, Mode: protocol.EndLockedRead, StageID: 1},
		} {
			reply, err := c.Call(request)
			require.NoError(t, err)
			require.NoError(t, reply.GetError())
		}
		require.Less(t, time.Since(start), time.Second)
	})
}
