package client

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The file changes in the middle of the locked read, as it can after a restart or a pause of 5 s.
func TestLargeReadIsAtomicAfterLosingItsLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileSize, changeOffset, headSize = 32 << 20, 8 << 20, 1000
		var mu sync.Mutex
		version := byte(1)
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			if request.Mode != protocol.ReadPart {
				return &protocol.Reply{}
			}
			mu.Lock()
			defer mu.Unlock()
			if request.Offset == changeOffset {
				version = 2
			}
			return &protocol.Reply{Count: uint64(version), Data: bytes.Repeat([]byte{version}, int(request.Length))}
		})
		output := make([]byte, fileSize)
		reply, tail, err := c.ReadParts(&protocol.Request{Op: protocol.OpRead, Length: fileSize}, fileSize, output[:headSize])
		require.NoError(t, err)
		require.Len(t, reply.Data, headSize)
		require.Equal(t, fileSize-headSize, tail.MoveTo(output[headSize:]))
		require.Equal(t, fileSize, bytes.Count(output, []byte{2}))
	})
}
