package rpc

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestInlineSendReturnsBeforeThePeerReads(t *testing.T) {
	near, far := connectTLS(t)
	go far.Send(new(protocol.Welcome))
	require.NoError(t, near.Read(new(protocol.Welcome)))
	require.NoError(t, near.socket.tcp.SetWriteBuffer(64<<10))
	require.NoError(t, far.socket.tcp.SetReadBuffer(128<<10))
	require.NoError(t, near.MakeDirect())
	for _, size := range []int{protocol.MaxDataSize, 10, protocol.MaxDataSize} {
		data := make([]byte, size)
		_, _ = rand.Read(data) // never fails
		expected := bytes.Clone(data)
		near.SendInline(&protocol.Request{Op: protocol.OpWrite, Data: data})
		clear(data)
		var received protocol.Request
		require.NoError(t, far.Read(&received))
		require.True(t, bytes.Equal(expected, received.Data), "size %d", size)
	}
}
