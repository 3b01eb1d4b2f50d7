package rpc

import (
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// newPair returns connections without any buffer between them.
func newPair(t *testing.T) (sender, receiver *Conn) {
	first, second := net.Pipe()
	sender, receiver = NewConn(first), NewConn(second)
	t.Cleanup(sender.Close)
	t.Cleanup(receiver.Close)
	return sender, receiver
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 8, 500
	sender, receiver := newPair(t)
	for slot := range uint32(senderCount) {
		go func() {
			for tag := range uint64(frameCount) {
				sender.Send(&protocol.Request{Slot: slot, Tag: tag, Data: make([]byte, tag*20)})
			}
		}()
	}
	var nextTags [senderCount]uint64
	for range senderCount * frameCount {
		var request protocol.Request
		require.NoError(t, receiver.Read(&request))
		require.Equal(t, nextTags[request.Slot], request.Tag)
		require.Len(t, request.Data, int(request.Tag*20))
		nextTags[request.Slot]++
	}
}

func TestBadFramesAreRefused(t *testing.T) {
	for expected, data := range map[error][]byte{
		codec.ErrMalformed:  binary.BigEndian.AppendUint32(nil, protocol.MaxFrameSize+1),
		io.ErrUnexpectedEOF: {0, 0, 0, 9, 1},
	} {
		sender, receiver := newPair(t)
		go func() {
			_, _ = sender.stream.Write(data)
			sender.Close()
		}()
		require.ErrorIs(t, receiver.Read(new(protocol.Request)), expected)
	}
}

func TestBacklogBlocksUntilReadOrClose(t *testing.T) {
	for name, unblock := range map[string]func(sender, receiver *Conn){
		"read":  func(_, receiver *Conn) { _ = receiver.Read(new(protocol.Reply)) },
		"close": func(sender, _ *Conn) { sender.Close() },
	} {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver := newPair(t)
			go sender.Send(&protocol.Reply{})
			synctest.Wait()
			for range maxBacklogSize / protocol.MaxDataSize { // these leave their frames to the blocked write
				sender.Send(&protocol.Reply{Data: make([]byte, protocol.MaxDataSize)})
			}
			var hasSpace atomic.Bool
			go func() {
				sender.WaitForSpace()
				hasSpace.Store(true)
			}()
			synctest.Wait()
			require.False(t, hasSpace.Load(), name)
			unblock(sender, receiver)
			synctest.Wait()
			require.True(t, hasSpace.Load(), name)
		})
	}
}
