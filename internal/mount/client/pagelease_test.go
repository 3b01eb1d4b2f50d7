package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestPageReadThatOutlivesLeaseIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount byte
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			if request.Op != protocol.OpRead {
				return nil
			}
			readCount++
			if readCount == 1 {
				time.Sleep(protocol.PageLease) // pings wait too
			}
			return &protocol.Reply{Granted: protocol.HoldPages, GrantedFile: protocol.FileID{Inode: 1}, Data: []byte{readCount}}
		})
		reply, err := c.Call(&protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache})
		require.NoError(t, err)
		require.Equal(t, []byte{2}, reply.Data)
	})
}
