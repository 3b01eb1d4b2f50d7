package server

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/callqueue"
	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// sendBlockedLookups returns once the server has admitted count more lookups of filePath, whose name is locked.
func (c *testClient) sendBlockedLookups(count int) {
	countCalls := func() int {
		waitingCount, runningCount := c.main.volume.reads.GetCounts()
		return waitingCount + runningCount
	}
	expectedCount := countCalls() + count
	for range count {
		c.Enqueue(c.prepareRequest(makePathRequest(protocol.OpLookup, filePath)))
	}
	c.Flush()
	require.Eventually(c.t, func() bool { return countCalls() == expectedCount }, testTimeout, time.Millisecond)
}

// See journal/bugs/loops-1.md.
func TestCallsThatWaitForATokenHaveNoGoroutineAndBlockNoReader(t *testing.T) {
	const clientCount, callsPerClient = 40, 64
	f := startSingleLoop(t)
	mutator, _ := f.connectTLS()
	finish := f.pauseMutation(mutator, asRoot(makePathRequest(protocol.OpUnlink, filePath)))
	clients := make([]*testClient, clientCount)
	for index := range clients {
		clients[index], _ = f.connectTLS()
	}
	initialCount := runtime.NumGoroutine()
	for _, c := range clients {
		c.sendBlockedLookups(callsPerClient)
		c.requireSuccess(protocol.Request{Op: protocol.OpPing})
	}
	require.Less(t, runtime.NumGoroutine()-initialCount, maxReadCount)
	finish()
	for _, c := range clients {
		for range callsPerClient {
			require.Equal(t, unix.ENOENT, c.readAnswer().Errno)
		}
	}
}

func TestBlockedCallsOfOneUserDelayNoOtherUser(t *testing.T) {
	f := startSingleLoop(t)
	mutator, _ := f.connectTLS()
	defer f.pauseMutation(mutator, asRoot(makePathRequest(protocol.OpUnlink, filePath)))()
	for range 3 {
		c, _ := f.connectTLS()
		c.sendBlockedLookups(maxReadCount / 2)
		request := makePathRequest(protocol.OpListXattrs, "show")
		request.Caller = outsider
		c.requireSuccess(request)
	}
}

func TestWaitingCallsEndWithTheirConnection(t *testing.T) {
	f := startSingleLoop(t)
	mutator, _ := f.connectTLS()
	defer f.pauseMutation(mutator, asRoot(makePathRequest(protocol.OpUnlink, filePath)))()
	first, _ := f.connectTLS()
	first.sendBlockedLookups(protocol.MaxCallCount)
	second, _ := f.connectTLS()
	second.sendBlockedLookups(10)
	second.Close()
	require.Eventually(t, func() bool {
		f.server.mu.Lock()
		defer f.server.mu.Unlock()
		return !second.main.volume.connections[second.main]
	}, testTimeout, time.Millisecond)
	waitingCount, runningCount := first.main.volume.reads.GetCounts()
	require.Equal(t, protocol.MaxCallCount, waitingCount+runningCount)
}

func TestLargeWaitingCallLeavesLaterOnesInTheSocket(t *testing.T) {
	f := startSingleLoop(t)
	writer, write := f.startWriter()
	writer.Close()
	c, _ := f.connectTLS()
	queue := &c.main.volume.mutations
	queue.Capacity = 1
	release, _ := queue.Acquire(t.Context(), fairqueue.Owner{})
	write.Data = make([]byte, maxBacklogSize)
	for write.Slot = 0; write.Slot < 3; write.Slot++ {
		c.Enqueue(c.prepareRequest(write))
	}
	go c.Flush()
	require.Eventually(t, c.main.isReaderBlocked.Load, testTimeout, time.Millisecond)
	require.Equal(t, protocol.StatusProgress, c.readReply().Status)
	waitingCount, _ := queue.GetCounts()
	require.Equal(t, 1, waitingCount)
	release()
	for range 3 {
		require.NoError(t, c.readAnswer().GetError())
	}
}

// See journal/pause-storm.md.
func TestCongestedVolumeThrottlesOnlyConnectionsWithManyWaitingMutations(t *testing.T) {
	f := startSingleLoop(t)
	light, _ := f.connectTLS()
	heavy, _ := f.connectTLS()
	queue := &light.main.volume.mutations
	queue.Capacity = 1
	release, _ := queue.Acquire(t.Context(), fairqueue.Owner{})
	sendMutations := func(c *testClient, count int) {
		for slot := range count {
			request := asRoot(makePathRequest(protocol.OpUnlink, "absent"))
			request.Slot = uint32(slot)
			c.Enqueue(c.prepareRequest(request))
		}
		c.requireSuccess(protocol.Request{Op: protocol.OpPing})
	}
	sendMutations(light, minThrottledCount-1)
	sendMutations(heavy, minThrottledCount)
	heavy.requireSuccess(protocol.Request{Op: protocol.OpPing})

	tickets := make([]callqueue.Ticket, minCongestedCount)
	for index := range tickets {
		require.False(t, queue.Enter(&tickets[index], fairqueue.Owner{}))
	}
	heavy.Send(heavy.prepareRequest(makePathRequest(protocol.OpLookup, "absent")))
	require.Eventually(t, heavy.main.isReaderBlocked.Load, testTimeout, time.Millisecond)
	require.Equal(t, protocol.StatusProgress, heavy.readReply().Status)
	light.requireSuccess(protocol.Request{Op: protocol.OpPing})

	for index := range tickets {
		require.True(t, queue.Cancel(&tickets[index]))
	}
	release()
	for range minThrottledCount + 1 {
		require.Equal(t, unix.ENOENT, heavy.readAnswer().Errno)
	}
}
