package server

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// startSingleLoop returns a fixture whose clients all share one loop.
func startSingleLoop(t *testing.T) *fixture {
	f := startFixture(t, "ext4")
	f.server.loops = eventloop.NewGroup(1, f.server.newProcessor)
	return f
}

// connectTLS returns once a loop is the connection's reader, also with the client's TCP socket.
func (f *fixture) connectTLS() (*testClient, net.Conn) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(f.t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(f.t, err)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}, InsecureSkipVerify: true}
	near, far := connectLoopback(f.t)
	c := f.connectOver(tls.Client(near, config), tls.Server(rpc.WrapSocket(far), config))
	require.NotNil(f.t, c.main.socket, "no loop has the connection")
	require.Eventually(f.t, func() bool { return !c.main.socket.IsSuspended() }, testTimeout, time.Millisecond)
	return c, near
}

// requireService makes calls that the loop answers, that become tasks, and that suspend the connection.
func (c *testClient) requireService() {
	for range 3 {
		c.requireSuccess(makePathRequest(protocol.OpLookup, "show/shot/other"))
		c.requireSuccess(makePathRequest(protocol.OpListXattrs, "show/shot/link"))
		c.requireSuccess(protocol.Request{Op: protocol.OpCancel})
	}
}

func TestLoopDoesNotWaitForALockOrAToken(t *testing.T) {
	f := startSingleLoop(t)
	mutator, _ := f.connectTLS()
	waiter, _ := f.connectTLS()
	other, _ := f.connectTLS()
	finish := f.pauseMutation(mutator, asRoot(makePathRequest(protocol.OpUnlink, filePath)))
	waiter.Send(waiter.prepareRequest(makePathRequest(protocol.OpLookup, filePath)))
	waiter.requireService()
	mutator.requireService()

	const callCount = protocol.MaxCallCount + 50
	for range callCount - 1 {
		waiter.Send(waiter.prepareRequest(makePathRequest(protocol.OpLookup, filePath)))
	}
	require.Eventually(t, waiter.main.isReaderBlocked.Load, testTimeout, time.Millisecond)
	other.requireSuccess(protocol.Request{Op: protocol.OpPing})
	finish()
	for range callCount {
		require.Equal(t, unix.ENOENT, waiter.readAnswer().Errno)
	}
	waiter.requireService()
}

// stallClient sends immediate reads and reads no reply, until the server's output for it is full. It returns their number.
func stallClient(c *testClient) (callCount int) {
	read := makeFileRequest(protocol.OpRead, c.requireSuccess(makePathRequest(protocol.OpOpen, filePath)))
	read.Length = fileSize
	for deadline := time.Now().Add(testTimeout); c.main.stream.HasSpace(); callCount++ {
		require.True(c.t, time.Now().Before(deadline), "the output is still not full")
		c.Send(c.prepareRequest(read))
		time.Sleep(50 * time.Microsecond)
	}
	return callCount
}

func TestLoopDoesNotWaitForAClientThatReadsNothing(t *testing.T) {
	f := startSingleLoop(t)
	stalled, _ := f.connectTLS()
	other, _ := f.connectTLS()
	callCount := stallClient(stalled)
	other.requireService()
	expected, err := os.ReadFile(f.export + "/" + filePath)
	require.NoError(t, err)
	answered := map[uint64]bool{}
	for range callCount {
		reply := stalled.readAnswer()
		require.True(t, bytes.Equal(expected, reply.Data))
		answered[reply.Tag] = true
	}
	require.Len(t, answered, callCount)
}

// crypto/tls answers a damaged record with an alert, under the lock that its writer holds.
func TestAlertToStalledClientDoesNotBlockTheLoop(t *testing.T) {
	f := startSingleLoop(t)
	stalled, socket := f.connectTLS()
	other, _ := f.connectTLS()
	stallClient(stalled)
	_, err := socket.Write(append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...))
	require.NoError(t, err)
	other.requireService()
}

func TestPipelinedRequestsAreAllAnswered(t *testing.T) {
	f := startSingleLoop(t)
	c, _ := f.connectTLS()
	writer, write := f.startWriter()
	writer.Close()
	write.Data = make([]byte, 100<<10)
	for _, callCount := range []int{maxTurnFrameCount, maxTurnFrameCount + 1, 10 * maxTurnFrameCount} {
		for index := range callCount {
			if request := makePathRequest(protocol.OpLookup, "show/shot/other"); index%50 != 49 {
				c.Enqueue(c.prepareRequest(request))
			} else { // a frame that exceeds the input buffer
				write.Slot++
				c.Enqueue(c.prepareRequest(write))
			}
		}
		c.Flush()
		for range callCount {
			require.NoError(t, c.readAnswer().GetError())
		}
	}
}

func TestLoopAppliesRevocationToNextCall(t *testing.T) {
	f := startSingleLoop(t)
	c, _ := f.connectTLS()
	for range 5 {
		require.NoError(t, os.WriteFile(f.groupFile, []byte("artists:x:2000:artist\n"), 0o644))
		for range 5 {
			c.requireSuccess(makePathRequest(protocol.OpOpen, filePath))
		}
		require.NoError(t, os.WriteFile(f.groupFile, []byte("artists:x:2000:\n"), 0o644))
		require.Equal(t, unix.EACCES, c.makeCall(makePathRequest(protocol.OpOpen, filePath)).Errno)
	}
}

func TestLoopEndsConnectionAtItsEndOrAMalformedFrame(t *testing.T) {
	f := startSingleLoop(t)
	for _, end := range []func(*testClient, net.Conn){
		func(c *testClient, _ net.Conn) { c.Send(&protocol.Request{Op: protocol.OpPing}) },
		func(c *testClient, _ net.Conn) { c.Send(&protocol.FileID{Inode: 1}) },
		func(c *testClient, _ net.Conn) { c.main.socket.Close() },
		func(c *testClient, socket net.Conn) {
			c.Send(c.prepareRequest(protocol.Request{Op: protocol.OpPing}))
			require.NoError(t, socket.(*net.TCPConn).CloseWrite())
		},
	} {
		c, socket := f.connectTLS()
		end(c, socket)
		require.Eventually(t, func() bool { return c.main.ctx.Err() != nil }, testTimeout, time.Millisecond)
	}
}

// pausedProcessor holds its first batch until resume is closed, and then reports the turns of each batch.
type pausedProcessor struct {
	*processor
	resume chan struct{}
	onTurn func(turn)
}

func (p pausedProcessor) ProcessBatch(poller *eventloop.Poller, sockets []*eventloop.Socket) (eventloop.Job, bool) {
	<-p.resume
	p.receiveBatch(poller, sockets)
	for _, received := range p.turns {
		p.onTurn(received)
	}
	return p.executeBatch(poller)
}

// listTurns returns the first turnCount turns of one loop, after each of uids has sent callCount lookups on a connection of its own.
func listTurns(t *testing.T, uids []uint32, callCount, turnCount int) (turnUIDs []uint32, frameCounts []int) {
	f, resume, done := startFixture(t, "tmpfs"), make(chan struct{}), make(chan struct{})
	f.server.loops = eventloop.NewGroup(1, func() eventloop.Processor {
		return pausedProcessor{f.server.newProcessor().(*processor), resume, func(received turn) {
			if len(turnUIDs) < turnCount {
				turnUIDs, frameCounts = append(turnUIDs, received.connection.latestUID), append(frameCounts, len(received.frames))
				if len(turnUIDs) == turnCount {
					close(done)
				}
			}
		}}
	})
	for _, uid := range uids {
		c, _ := f.connectTLS()
		c.main.latestUID = uid
		for range callCount {
			c.Enqueue(c.prepareRequest(protocol.Request{Op: protocol.OpPing}))
		}
		c.Flush()
	}
	close(resume)
	<-done
	return turnUIDs, frameCounts
}

func TestUserWithManyConnectionsGetsOneShareOfALoop(t *testing.T) {
	const floodUID, otherUID, turnCount = 1, 2, 20
	uids, _ := listTurns(t, append(slices.Repeat([]uint32{floodUID}, 30), otherUID), turnCount*maxTurnFrameCount, turnCount)
	require.GreaterOrEqual(t, len(slices.DeleteFunc(uids, func(uid uint32) bool { return uid != otherUID })), turnCount/2-2)
}

// See journal/bugs/loops-1.md.
func TestTurnsAreShortWhileManyConnectionsWait(t *testing.T) {
	const clientCount = 2 * maxRoundFrameCount / maxTurnFrameCount
	_, frameCounts := listTurns(t, make([]uint32, clientCount), 4*maxTurnFrameCount, clientCount)
	require.Equal(t, maxTurnFrameCount, frameCounts[0])
	require.Equal(t, maxTurnFrameCount/2, frameCounts[clientCount-1])
}

// The list names private fields of crypto/tls and of this project. A renamed one would only cost speed.
func TestPrefetchedFieldsExist(t *testing.T) {
	c, _ := startFixture(t, "tmpfs").connectTLS()
	require.Zero(t, c.main.stream.Prefetched.UnresolvedCount)
}
