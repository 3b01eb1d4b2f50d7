package server

import (
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// These tests script the client, for frames that package client never sends.

// runWithServer runs test in virtual time, against a volume that has one empty "file".
func runWithServer(t *testing.T, test func(*testing.T, *Server)) { runWithSteps(t, nil, test) }

func runWithSteps(t *testing.T, onStep func(string) error, test func(*testing.T, *Server)) {
	t.Setenv("TMPDIR", "/dev/shm") // the volume needs ext4, XFS or tmpfs
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) { runInDirectory(t, directory, onStep, test) })
}

func runInDirectory(t *testing.T, directory string, onStep func(string) error, test func(*testing.T, *Server)) {
	options := volume.Options{
		ExportDirectory: filepath.Join(directory, "export"), StateDirectory: filepath.Join(directory, "state"),
		AllowUnsafeFileSystem: true, LogSize: 1 << 20, OnStep: onStep, Logger: slog.New(slog.DiscardHandler),
	}
	start := time.Now()
	options.Clock = func() time.Duration { return time.Since(start) }
	require.NoError(t, os.Mkdir(options.ExportDirectory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(options.ExportDirectory, "file"), nil, 0o644))
	require.NoError(t, volume.Initialize(options))
	s, err := New(Options{
		Volumes: map[string]volume.Options{"volume": options}, Identity: identity.NewClientResolver(), RootHosts: []string{"*"}, Logger: options.Logger,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	test(t, s)
}

type scriptedClient struct {
	*rpc.Conn
	t *testing.T
}

func dialServer(t *testing.T, s *Server) scriptedClient {
	near, far := net.Pipe()
	go s.ServeConnection(far, "host")
	synctest.Wait()
	return scriptedClient{rpc.NewConn(near), t}
}

func makeHello(instance uint64) *protocol.Hello {
	return &protocol.Hello{Version: protocol.Version, Volume: "volume", Instance: instance, Attempt: 1}
}

// sendHello returns the refusal, if any.
func (c scriptedClient) sendHello(hello codec.Message) string {
	var welcome protocol.Welcome
	c.Send(hello)
	require.NoError(c.t, c.Read(&welcome))
	return welcome.Refusal
}

func connectClient(t *testing.T, s *Server) scriptedClient {
	c := dialServer(t, s)
	require.Empty(t, c.sendHello(makeHello(1)))
	return c
}

func (c scriptedClient) readReply() *protocol.Reply {
	reply := new(protocol.Reply)
	require.NoError(c.t, c.Read(reply))
	return reply
}

func (c scriptedClient) call(request protocol.Request) *protocol.Reply {
	request.Tag, request.Deadline = 1, math.MaxInt64
	c.Send(&request)
	return c.readReply()
}

func TestRefusalNamesItsCause(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		// A FileID stands for another version's Hello: a version, and then unknown fields.
		require.Contains(t, dialServer(t, s).sendHello(&protocol.FileID{Inode: 99}), "protocol version 99")
		require.Regexp(t, "protocol version 1,.* to release 06d6d31 first", dialServer(t, s).sendHello(&protocol.FileID{Inode: 1}))
		require.Contains(t, dialServer(t, s).sendHello(&protocol.Hello{Version: protocol.Version, Volume: "other"}), `no volume "other"`)
	})
}

func TestSilentConnectionIsClosed(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		start := time.Now()
		require.ErrorIs(t, dialServer(t, s).Read(new(protocol.Welcome)), io.EOF)
		require.Equal(t, handshakeTimeout, time.Since(start))
	})
}

func TestDelayedHelloOfPredecessorKeepsSuccessor(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		predecessor, successor := dialServer(t, s), connectClient(t, s)
		require.NotEmpty(t, predecessor.sendHello(makeHello(2)))
		require.Zero(t, successor.call(protocol.Request{Op: protocol.OpPing}).Errno)
	})
}

func TestGoodbyeIsAnsweredDuringAnotherWrite(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		c := connectClient(t, s)
		c.Send(&protocol.Request{Op: protocol.OpWaitLock, Tag: 1, Deadline: math.MaxInt64})
		synctest.Wait() // the pipe has no buffer, so the write of that reply blocks
		c.Send(&protocol.Request{Op: protocol.OpGoodbye, Tag: 2})
		synctest.Wait()
		require.EqualValues(t, 1, c.readReply().Tag)
		require.EqualValues(t, 2, c.readReply().Tag)
		require.ErrorIs(t, c.Read(new(protocol.Reply)), io.EOF)
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		c, file := connectClient(t, s), protocol.Location{Path: "file"}
		require.Equal(t, unix.EINVAL, c.call(protocol.Request{Op: protocol.OpUnlink, Target: file, Slot: protocol.SlotCount, Sequence: 1}).Errno)
		require.Equal(t, unix.EINVAL, c.call(protocol.Request{Op: protocol.OpUnlink, Target: file}).Errno, "sequence 0")
		for _, op := range []protocol.Op{0, protocol.OpCreate - 1, math.MaxUint8} {
			require.Equal(t, unix.ENOSYS, c.call(protocol.Request{Op: op, Sequence: 1}).Errno, op)
		}
		require.Zero(t, c.call(protocol.Request{Op: protocol.OpLookup, Target: file}).Errno)
		c.Send(&protocol.Request{Op: protocol.OpPing})
		require.ErrorIs(t, c.Read(new(protocol.Reply)), io.EOF, "tag 0")
	})
}

func TestLockWaitsAreBoundedAndCanBeCanceled(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		c := connectClient(t, s)
		opened := c.call(protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: "file"}, OpenFlags: unix.O_RDWR})
		request := protocol.Request{
			Op: protocol.OpLock, Sequence: 1, Target: protocol.Location{Base: opened.GetLastEntry().Node}, Handle: opened.Handle,
			Lock: &protocol.Lock{Type: protocol.WriteLock, Owner: 1},
		}
		require.Zero(t, c.call(request).Errno)
		request.Op, request.Lock.Owner = protocol.OpWaitLock, 2
		for request.Tag = 2; request.Tag < 2+protocol.MaxLockWaitCount; request.Tag++ {
			c.Send(&request)
			synctest.Wait()
		}
		require.Equal(t, unix.ENOLCK, c.call(request).Errno)

		first, second := c.call(protocol.Request{Op: protocol.OpCancel, Offset: 2}), c.readReply()
		require.Equal(t, map[uint64]unix.Errno{1: 0, 2: unix.EINTR}, map[uint64]unix.Errno{first.Tag: first.Errno, second.Tag: second.Errno})
	})
}

// TestBlockedCallDelaysNoOtherCall blocks a lookup, which runs on its connection's only goroutine.
func TestBlockedCallDelaysNoOtherCall(t *testing.T) {
	runWithSteps(t, func(step string) error {
		if step == "intent-logged" {
			time.Sleep(time.Minute)
		}
		return nil
	}, func(t *testing.T, s *Server) {
		c, other, file := connectClient(t, s), dialServer(t, s), protocol.Location{Path: "file"}
		hello := makeHello(2)
		hello.MountName = "other"
		require.Empty(t, other.sendHello(hello))
		other.Send(&protocol.Request{Tag: 1, Op: protocol.OpUnlink, Target: file, Sequence: 1, Deadline: math.MaxInt64})
		synctest.Wait()
		c.Send(&protocol.Request{Tag: 2, Op: protocol.OpLookup, Target: file})
		require.EqualValues(t, 1, c.call(protocol.Request{Op: protocol.OpLookup}).Tag)
		require.Equal(t, unix.ENOENT, c.readReply().Errno)
	})
}
