package client

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const streamedFileSize, pausedOffset, usedHeadSize = 32 << 20, 8 << 20, 1000

// startPausedStream reads the head of content. The server waits at pausedOffset
// until resume is called, and then has another version. It passes each request to observe.
func startPausedStream(t *testing.T, content []byte, observe func(*protocol.Request)) (_ ReadTail, resume func()) {
	version, resumed := uint64(1), make(chan struct{})
	c := startClient(t, func(request *protocol.Request) *protocol.Reply {
		if request.Mode == protocol.BeginLockedRead { // its Length is the locked range, and it reads nothing
			return &protocol.Reply{}
		}
		if request.Offset == pausedOffset && version == 1 {
			<-resumed
			version++
		}
		observe(request)
		return &protocol.Reply{Count: version, Data: content[request.Offset:][:request.Length]}
	})
	for range maxSplittingLoad { // so that the parts come in order
		c.readTokens <- struct{}{}
	}
	reply, tail, err := c.ReadParts(&protocol.Request{Op: protocol.OpRead, Length: streamedFileSize}, streamedFileSize, make([]byte, usedHeadSize))
	require.NoError(t, err)
	require.Len(t, reply.Data, usedHeadSize)
	synctest.Wait()
	return tail, func() { close(resumed) }
}

func TestStreamedReadIsCompleteAfterLosingItsLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := make([]byte, streamedFileSize)
		tail, resume := startPausedStream(t, content, func(*protocol.Request) {})
		copy(content, bytes.Repeat([]byte("changed"), streamedFileSize/7))
		resume()
		synctest.Wait()
		output := make([]byte, streamedFileSize)
		count, err := tail.MoveTo(output[usedHeadSize:])
		require.NoError(t, err)
		require.Equal(t, streamedFileSize-usedHeadSize, count)
		require.True(t, bytes.Equal(content[pausedOffset:], output[pausedOffset:]))
	})
}

func TestCanceledStreamEndsItsLockEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUnlocked, hasReachedEnd atomic.Bool
		tail, resume := startPausedStream(t, make([]byte, streamedFileSize), func(request *protocol.Request) {
			isUnlocked.Store(request.Mode == protocol.EndLockedRead)
			hasReachedEnd.CompareAndSwap(false, request.Offset+request.Length == streamedFileSize)
		})
		tail.Cancel()
		resume()
		synctest.Wait()
		require.True(t, isUnlocked.Load())
		require.False(t, hasReachedEnd.Load())
	})
}
