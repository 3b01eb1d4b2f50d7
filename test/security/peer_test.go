// Package security checks what a server does with requests that no mount sends:
// malformed frames, forged references and paths that leave the export.
package security

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
	"nelmark.example/nelfs/test/testcluster"
)

const (
	// ioTimeout turns a server that never answers into a test failure.
	ioTimeout          = 5 * time.Minute
	acknowledgementTag = 1 << 60
)

var root, ann, bob = protocol.Credentials{}, protocol.Credentials{UID: 61001, GID: 61001}, protocol.Credentials{UID: 61002, GID: 61002}

// startServers starts a cluster without mounts. Only the host "admin" has root.
func startServers(t *testing.T, serverCount int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{
		Servers: serverCount, Clients: testcluster.NoClients, Identity: "client", RootHosts: []string{"admin"}, Lease: ioTimeout,
	})
}

// createFile creates a file directly on a server's disk.
func createFile(t *testing.T, path, content string, mode os.FileMode, owner protocol.Credentials) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), mode))
	require.NoError(t, os.Chmod(path, mode))
	require.NoError(t, os.Chown(path, int(owner.UID), int(owner.GID)))
}

func requireContent(t *testing.T, path, expected string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

// peer is one connection that sends requests without a client's checks.
type peer struct {
	t       *testing.T
	socket  net.Conn
	stream  *rpc.Conn
	hello   protocol.Hello
	welcome protocol.Welcome
	lastTag uint64
}

func newHello(server int) protocol.Hello {
	instance := rand.Uint64()
	return protocol.Hello{Version: protocol.Version, Volume: fmt.Sprint("vol", server), MountName: fmt.Sprint(instance), Instance: instance, Attempt: 1}
}

// dialServer completes the TLS handshake and sends nothing.
func dialServer(t *testing.T, cluster *testcluster.Cluster, host string, server int) *peer {
	socket, err := cluster.NewDialer(host, server)(t.Context())
	require.NoError(t, err)
	return newPeer(t, socket)
}

func newPeer(t *testing.T, socket net.Conn) *peer {
	require.NoError(t, socket.SetDeadline(time.Now().Add(ioTimeout)))
	p := &peer{t: t, socket: socket, stream: rpc.NewConn(socket)}
	t.Cleanup(p.stream.Close)
	return p
}

func (p *peer) sendHello(hello protocol.Hello) error {
	p.hello = hello
	p.stream.Send(&hello)
	if err := p.stream.Read(&p.welcome); err != nil || p.welcome.Refusal == "" {
		return err
	}
	return fmt.Errorf("refusal: %s", p.welcome.Refusal)
}

// startSession returns a peer with a new session on server 0.
func startSession(t *testing.T, cluster *testcluster.Cluster, host string) *peer {
	p := dialServer(t, cluster, host, 0)
	require.NoError(t, p.sendHello(newHello(0)))
	p.requireSuccess(protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete})
	return p
}

// resumeSession returns a new connection to p's session.
func (p *peer) resumeSession(cluster *testcluster.Cluster, host string) *peer {
	resumed, hello := dialServer(p.t, cluster, host, 0), p.hello
	hello.Attempt++
	resumed.lastTag = p.lastTag
	require.NoError(p.t, resumed.sendHello(hello))
	require.Equal(p.t, p.welcome.Session, resumed.welcome.Session, "the session has ended")
	return resumed
}

// sendRequest fills in the tag and, for a mutation, the sequence and deadline.
func (p *peer) sendRequest(request protocol.Request) {
	p.lastTag++
	request.Tag = p.lastTag
	if request.Op.IsMutation() {
		request.Sequence, request.Deadline = p.lastTag, p.welcome.Clock+ioTimeout
		request.IsResumed = true // so that it keeps its slot if it has to wait
	}
	p.stream.Send(&request)
}

// readReply acknowledges recalls until a reply arrives.
func (p *peer) readReply() (*protocol.Reply, error) {
	for {
		reply := new(protocol.Reply)
		switch err := p.stream.Read(reply); {
		case err != nil:
			return nil, err
		case reply.Status == protocol.StatusProgress, reply.Status == protocol.StatusWaiting:
		case reply.Recall != nil:
			p.stream.Send(&protocol.Request{Tag: acknowledgementTag, Op: protocol.OpRelease, Offset: reply.Recall.Number})
		case reply.Tag != acknowledgementTag:
			return reply, nil
		}
	}
}

func (p *peer) call(request protocol.Request) *protocol.Reply {
	p.t.Helper()
	p.sendRequest(request)
	reply, err := p.readReply()
	require.NoError(p.t, err, "%v %q", request.Op, request.Target.Path)
	if reply.Status == protocol.StatusRecalling {
		reply.Status, reply.Errno = protocol.StatusExecuted, p.call(protocol.Request{Op: protocol.OpAwaitRecalls, Offset: p.lastTag}).Errno
	}
	return reply
}

func (p *peer) requireSuccess(request protocol.Request) *protocol.Reply {
	p.t.Helper()
	reply := p.call(request)
	require.NoError(p.t, reply.GetError(), "%v %q", request.Op, request.Target.Path)
	require.Equal(p.t, protocol.StatusExecuted, reply.Status)
	return reply
}

// requireErrno also requires that the reply discloses no data and no handle.
func (p *peer) requireErrno(request protocol.Request, expected ...unix.Errno) *protocol.Reply {
	p.t.Helper()
	reply := p.call(request)
	require.Contains(p.t, expected, reply.Errno, "%v %.80q gave %q", request.Op, request.Target.Path, reply.Errno)
	require.Nil(p.t, reply.Handle)
	require.Empty(p.t, reply.Listing)
	if reply.Status != protocol.StatusSymlink {
		require.Empty(p.t, reply.Data)
	}
	return reply
}

// requireClosed fails if the server sends a reply, or keeps the connection open.
func (p *peer) requireClosed() {
	p.t.Helper()
	reply, err := p.readReply()
	require.Error(p.t, err, "the server replied %+v", reply)
	require.NotErrorIs(p.t, err, os.ErrDeadlineExceeded)
}

func (p *peer) findNode(caller protocol.Credentials, path string) protocol.Node {
	p.t.Helper()
	return p.requireSuccess(protocol.Request{Op: protocol.OpLookup, Caller: caller, Target: protocol.Location{Path: path}}).GetLastEntry().Node
}

func (p *peer) openFile(caller protocol.Credentials, path string, flags uint32) protocol.Request {
	p.t.Helper()
	return getOpenFile(caller, p.requireSuccess(protocol.Request{Op: protocol.OpOpen, Caller: caller, Target: protocol.Location{Path: path}, OpenFlags: flags}))
}

// getOpenFile returns a request with the Caller, Target and Handle of the file that reply opened.
func getOpenFile(caller protocol.Credentials, reply *protocol.Reply) protocol.Request {
	return protocol.Request{Caller: caller, Target: protocol.Location{Base: reply.GetLastEntry().Node}, Handle: reply.Handle}
}

func buildRead(file protocol.Request) protocol.Request {
	file.Op, file.Length = protocol.OpRead, 100
	return file
}

func buildWrite(file protocol.Request) protocol.Request {
	file.Op, file.Data = protocol.OpWrite, []byte("x")
	return file
}

func buildLock(file protocol.Request, op protocol.Op, lock protocol.Lock) protocol.Request {
	file.Op, file.Lock = op, &lock
	return file
}
