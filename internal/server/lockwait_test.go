package server

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// lockByte locks the byte at heldOffset, and returns the request that waits for the one at awaitedOffset.
func (c scriptedClient) lockByte(heldOffset, awaitedOffset uint64) *protocol.Request {
	opened := c.call(protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: "file"}, OpenFlags: unix.O_RDWR})
	request := protocol.Request{
		Op: protocol.OpLock, Sequence: 1, Target: protocol.Location{Base: opened.GetLastEntry().Node}, Handle: opened.Handle,
		Lock: &protocol.Lock{Family: protocol.PosixLock, Type: protocol.WriteLock, Start: heldOffset, End: heldOffset},
	}
	require.Zero(c.t, c.call(request).Errno)
	request.Op, request.Tag, request.Lock.Start, request.Lock.End = protocol.OpWaitLock, 2, awaitedOffset, awaitedOffset
	return &request
}

// startLockCycle makes two sessions wait for each other's locks, the second one last.
func startLockCycle(t *testing.T, s *Server) (first, second scriptedClient, firstWait, secondWait *protocol.Request) {
	first, second = connectClient(t, s), dialServer(t, s)
	hello := makeHello(2)
	hello.MountName = "second"
	require.Empty(t, second.sendHello(hello))
	firstWait, secondWait = first.lockByte(0, 1), second.lockByte(1, 0)
	first.Send(firstWait)
	synctest.Wait()
	second.Send(secondWait)
	return first, second, firstWait, secondWait
}

func TestDelayedCancellationCausesNoDeadlock(t *testing.T) {
	for isCanceled, expected := range map[bool]unix.Errno{false: unix.EDEADLK, true: unix.EINTR} {
		runWithServer(t, func(t *testing.T, s *Server) {
			first, second, firstWait, secondWait := startLockCycle(t, s)
			recall := first.readReply().Recall
			require.NotNil(t, recall)
			if isCanceled {
				first.call(protocol.Request{Op: protocol.OpCancel, Offset: firstWait.Tag})
				first.readReply()
			}
			first.call(protocol.Request{Op: protocol.OpRelease, Offset: recall.Number})
			synctest.Wait()
			second.Send(&protocol.Request{Op: protocol.OpCancel, Tag: 3, Offset: secondWait.Tag})
			replies := []*protocol.Reply{second.readReply(), second.readReply()}
			require.Equal(t, expected, replies[0].Errno|replies[1].Errno)
		})
	}
}

// This asserts a known issue. When it fails, remove that from the README.
func TestSilentClientStaysInDeadlockCycle(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		_, second, _, _ := startLockCycle(t, s)
		require.Equal(t, unix.EDEADLK, second.readReply().Errno)
	})
}
