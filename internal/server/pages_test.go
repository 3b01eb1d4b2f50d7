package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A page owner cannot answer a recall once its connection is closed.
func TestDetachDoesNotWaitForPageOwner(t *testing.T) {
	for name, request := range map[string]protocol.Request{"read": directRead, "append": byteAppend, "fault": exclusiveRead} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, s *Server) {
				owner, waiter, kernel := startMount(t, s, "owner"), startMount(t, s, "waiter"), stalledKernel{make(chan struct{})}
				defer owner.Close()
				defer close(kernel.isResumed)
				owner.SetKernel(kernel)
				file := waiter.openFile("file")
				require.Zero(t, owner.callFile(owner.openFile("file"), exclusiveRead))
				request.Target.Base, request.Handle = file.GetLastEntry().Node, file.Handle
				results := make(chan error)
				go func() {
					_, err := waiter.Call(&request)
					results <- err
				}()
				synctest.Wait()
				start := time.Now()
				s.Detach("volume", unix.ESHUTDOWN)
				detachTime := time.Since(start)
				waiter.Close()
				require.ErrorIs(t, <-results, unix.EIO, "the interrupted call got a reply")
				require.Zero(t, detachTime)
			})
		})
	}
}

func TestPagesThatWereWrittenBackBeforeGoodbyeAreNotLost(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		owner, other := startMount(t, s, "owner"), startMount(t, s, "other")
		defer other.Close()
		ownerFile, otherFile := owner.openFile("file"), other.openFile("file")
		require.Zero(t, other.callFile(otherFile, protocol.Request{Op: protocol.OpLock, Lock: &protocol.Lock{Family: protocol.PosixLock, Type: protocol.ReadLock}}))
		require.Zero(t, owner.callFile(ownerFile, exclusiveFlock))
		require.Zero(t, owner.callFile(ownerFile, exclusiveRead))
		time.Sleep(time.Second) // for the end of the reassertion
		owner.WriteBackAllPages()
		owner.Close()
		require.Zero(t, other.callFile(otherFile, exclusiveRead))
	})
}

func TestOwnCallsKeepPagesOfEndedSession(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		owner := startMount(t, s, "owner")
		defer owner.Close()
		file := owner.openFile("file")
		require.Zero(t, owner.callFile(file, exclusiveRead))
		writeback := protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagPageCache, PageSession: owner.GetSession(), Data: []byte("x")}
		go func() { _, _ = owner.Call(&protocol.Request{Op: protocol.OpGoodbye}) }()
		time.Sleep(time.Second)
		require.NotEqual(t, writeback.PageSession, owner.GetSession())
		for _, request := range []protocol.Request{directRead, byteAppend, writeback} {
			require.Zero(t, owner.callFile(file, request), request.Op)
		}
	})
}
