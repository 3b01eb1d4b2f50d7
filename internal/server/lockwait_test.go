package server

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// lockByte read-locks the byte at heldOffset, and returns the request that waits to write-lock the one at awaitedOffset.
func (c scriptedClient) lockByte(heldOffset, awaitedOffset uint64) *protocol.Request {
	opened := c.call(protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: "file"}, OpenFlags: unix.O_RDWR})
	request := protocol.Request{
		Op: protocol.OpLock, Sequence: 1, Target: protocol.Location{Base: opened.GetLastEntry().Node}, Handle: opened.Handle,
		Lock: &protocol.Lock{Family: protocol.PosixLock, Type: protocol.ReadLock, Start: heldOffset, End: heldOffset},
	}
	require.Zero(c.t, c.call(request).Errno)
	request.Op, request.Tag, request.Lock.Start, request.Lock.End = protocol.OpWaitLock, 2, awaitedOffset, awaitedOffset
	request.Lock.Type = protocol.WriteLock
	return &request
}

func connectMount(t *testing.T, s *Server, instance uint64) scriptedClient {
	c, hello := dialServer(t, s), makeHello(instance)
	hello.MountName = fmt.Sprint("mount", instance)
	require.Empty(t, c.sendHello(hello))
	return c
}

// startLockCycle makes two sessions wait for each other's locks, the second one last.
func startLockCycle(t *testing.T, s *Server) (first, second scriptedClient, firstWait, secondWait *protocol.Request) {
	first, second = connectClient(t, s), connectMount(t, s, 2)
	firstWait, secondWait = first.lockByte(0, 1), second.lockByte(1, 0)
	first.Send(firstWait)
	synctest.Wait()
	second.Send(secondWait)
	return first, second, firstWait, secondWait
}

func TestDelayedCancellationCausesNoDeadlock(t *testing.T) {
	for isCanceled, expected := range map[bool]unix.Errno{false: unix.EDEADLK, true: unix.EINTR} {
		for _, delay := range []time.Duration{0, 3 * recall.AnswerTimeout} {
			runWithServer(t, func(t *testing.T, s *Server) {
				first, second, firstWait, secondWait := startLockCycle(t, s)
				recall := first.readReply().Recall
				require.NotNil(t, recall)
				go first.discardReplies()
				time.Sleep(delay)
				if isCanceled {
					first.Send(&protocol.Request{Op: protocol.OpCancel, Tag: 3, Offset: firstWait.Tag})
				}
				first.Send(&protocol.Request{Op: protocol.OpRelease, Tag: 4, Offset: recall.Number})
				synctest.Wait()
				second.Send(&protocol.Request{Op: protocol.OpCancel, Tag: 3, Offset: secondWait.Tag})
				require.Equal(t, expected, second.readResult(secondWait))
			})
		}
	}
}

// discardReplies returns when the connection ends.
func (c scriptedClient) discardReplies() {
	for c.Read(new(protocol.Reply)) == nil {
		continue
	}
}

// readResult skips the frames that precede the reply to request.
func (c scriptedClient) readResult(request *protocol.Request) unix.Errno {
	for {
		if reply := c.readReply(); reply.Tag == request.Tag {
			return reply.Errno
		}
	}
}

func TestUnconfirmedCycleEndsWithSession(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		first, second, _, secondWait := startLockCycle(t, s)
		go first.discardReplies()
		time.Sleep(3 * recall.AnswerTimeout)
		first.Send(&protocol.Request{Op: protocol.OpGoodbye, Tag: 3})
		require.Zero(t, second.readResult(secondWait))
	})
}

func TestSilentClientHidesNoOtherDeadlock(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		first, second, _, secondWait := startLockCycle(t, s)
		go first.discardReplies()
		time.Sleep(3 * recall.AnswerTimeout)
		third := connectMount(t, s, 3)
		third.Send(third.lockByte(0, 1))
		recall := third.readReply().Recall
		require.NotNil(t, recall)
		third.call(protocol.Request{Op: protocol.OpRelease, Offset: recall.Number})
		require.Equal(t, unix.EDEADLK, second.readResult(secondWait))
	})
}
