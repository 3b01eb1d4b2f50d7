package client

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/admission"
	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// These tests script the server, for what test/simulation does not reach.

// startClient connects a Client to a server that answers control calls itself,
// and passes the others to answer. A nil reply is withheld.
func startClient(t *testing.T, answer func(*protocol.Request) *protocol.Reply) *Client {
	c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go serveScript(rpc.NewConn(far), answer)
		return near, nil
	}})
	t.Cleanup(c.Close)
	synctest.Wait()
	return c
}

func serveScript(stream *rpc.Conn, answer func(*protocol.Request) *protocol.Reply) {
	serveScriptWithWelcome(stream, protocol.Welcome{Session: 1, Lease: time.Minute}, answer)
}

func serveScriptWithWelcome(stream *rpc.Conn, welcome protocol.Welcome, answer func(*protocol.Request) *protocol.Reply) {
	defer stream.Close()
	err := stream.Read(new(protocol.Hello))
	stream.Send(&welcome)
	for err == nil {
		request, reply := new(protocol.Request), new(protocol.Reply)
		if err = stream.Read(request); !request.Op.IsControl() {
			reply = answer(request)
		}
		if reply != nil {
			reply.Tag = request.Tag
			stream.Send(reply)
		}
	}
}

func withholdReply(*protocol.Request) *protocol.Reply { return nil }

func TestCloseFailsSentAndQueuedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := startClient(t, withholdReply), time.Now()
		var group sync.WaitGroup
		for range 2 * admission.MaxReadCount {
			for _, op := range []protocol.Op{protocol.OpLookup, protocol.OpUnlink} {
				group.Go(func() {
					_, err := c.Call(&protocol.Request{Op: op})
					assert.ErrorIs(t, err, unix.EIO)
				})
			}
		}
		synctest.Wait()
		c.Close()
		group.Wait()
		require.LessOrEqual(t, time.Since(start), goodbyeTimeout)
	})
}

func TestWriteTimesOutIfServerStopsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(*protocol.Request) *protocol.Reply {
			<-t.Context().Done()
			return nil
		})
		start := time.Now()
		reply, err := c.Call(&protocol.Request{Op: protocol.OpWrite, Data: make([]byte, 4*protocol.MaxDataSize)})
		require.NoError(t, err, "the outcome is known, since the commit was never sent")
		require.Equal(t, unix.ETIMEDOUT, reply.Errno)
		require.Equal(t, CallTimeout, time.Since(start))
	})
}

func TestLockWaitOutlastsCallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := startClient(t, withholdReply), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.ErrorIs(t, c.WaitForLock(ctx, &protocol.Request{}), unix.EINTR)
		require.Equal(t, time.Hour, time.Since(start))
	})
}

func TestLockWaitFailsIfServerFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(*protocol.Request) *protocol.Reply {
			<-t.Context().Done()
			return nil
		})
		start := time.Now()
		require.ErrorIs(t, c.WaitForLock(t.Context(), &protocol.Request{}), unix.ETIMEDOUT)
		require.LessOrEqual(t, time.Since(start), 30*time.Second)
	})
}

func TestFailedPartPreventsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			if request.Mode == protocol.WriteInPlace {
				return &protocol.Reply{Errno: unix.EEXIST}
			}
			assert.Equal(t, protocol.OpStage, request.Op)
			if request.Offset == protocol.MaxDataSize {
				return &protocol.Reply{Errno: unix.ENOSPC}
			}
			return &protocol.Reply{}
		})
		reply, err := c.Call(&protocol.Request{Op: protocol.OpWrite, Data: make([]byte, 3*protocol.MaxDataSize)})
		require.NoError(t, err)
		require.Equal(t, unix.ENOSPC, reply.Errno)
	})
}

func resetConnection(c *Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connection.stream.Close()
}

// The server may still execute the second write, so an early error would be followed by a late effect.
func TestSentWriteOutlastsTimeoutOfItsWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, withholdReply)
		writer := c.NewWriter()
		go func() {
			_, _ = writer.Write(&protocol.Request{Op: protocol.OpWrite})
			resetConnection(c)
		}()
		time.Sleep(CallTimeout / 2)
		start := time.Now()
		_, err := writer.Write(&protocol.Request{Op: protocol.OpWrite})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.Equal(t, CallTimeout, time.Since(start))
	})
}

// Until its reply, only the previous connection's hold protects the file of a create.
func TestReassertionWaitsForRetransmittedMutation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, withholdReply)
		isReasserted := func() bool {
			time.Sleep(time.Second)
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.connection.isReasserted
		}
		go func() { _, _ = c.Call(&protocol.Request{Op: protocol.OpCreate}) }()
		require.True(t, isReasserted())
		resetConnection(c)
		require.False(t, isReasserted())
	})
}

func TestFsyncReportsLostWritesOnOtherDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(*protocol.Request) *protocol.Reply {
			return &protocol.Reply{Deferral: &protocol.Deferral{Position: 100}}
		})
		file, otherFile := protocol.Node{ID: protocol.FileID{Inode: 1}}, protocol.Node{ID: protocol.FileID{Inode: 2}}
		writer, sibling := c.NewWriter(), c.NewWriter()
		_, err := writer.Write(&protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagDeferrable, Target: protocol.Location{Base: file}})
		require.NoError(t, err)
		require.NoError(t, c.replayWrites(nil, &protocol.Welcome{Session: 1, LostPosition: 50, Replay: protocol.ReplayForfeited}, nil))

		require.NoError(t, c.NewWriter().Sync(otherFile, 0, 0))
		require.ErrorIs(t, c.NewWriter().Sync(file, 0, 0), unix.EIO, "opened later, before any report")
		require.NoError(t, c.NewWriter().Sync(file, 0, 0), "opened after a report")
		require.ErrorIs(t, sibling.Sync(file, 0, 0), unix.EIO)
		require.NoError(t, sibling.Sync(file, 0, 0), "a loss is reported once")
		require.ErrorIs(t, writer.Sync(file, 0, 0), unix.EIO)
		require.ErrorIs(t, writer.Sync(file, 0, 0), unix.EIO, "the writer's own failure is permanent")
	})
}

// slowKernel drops pages only when isDropped is closed.
type slowKernel struct {
	recalls.NoKernel
	isDropped chan struct{}
}

func (k slowKernel) DropPages([]protocol.FileID) { <-k.isDropped }

// A recall that waited in the socket of a paused client starts a drop that outlives the session.
func TestRecalledPageIsNotWrittenBackInANewSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(*protocol.Request) *protocol.Reply { return new(protocol.Reply) })
		kernel := slowKernel{isDropped: make(chan struct{})}
		c.SetKernel(kernel)
		c.mu.Lock()
		c.recalls.StartLocked(&protocol.Recall{Kind: protocol.HoldPages, Files: []protocol.FileID{{Inode: 1}}})
		c.session++ // the next Welcome then names another session
		c.mu.Unlock()
		resetConnection(c)
		time.Sleep(time.Second)

		writeback := &protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagPageCache}
		_, staleErr := c.Call(writeback)
		close(kernel.isDropped)
		synctest.Wait()
		_, freshErr := c.Call(writeback)
		require.ErrorIs(t, staleErr, unix.EIO)
		require.NoError(t, freshErr)
	})
}
