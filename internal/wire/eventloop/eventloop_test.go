package eventloop

import (
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const testTimeout = time.Minute

func connectSocket(t *testing.T, addSocket func(int, any) (*Socket, error)) (*Socket, *os.File) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	peer := os.NewFile(uintptr(descriptors[1]), "peer")
	require.NoError(t, peer.SetDeadline(time.Now().Add(testTimeout)))
	socket, err := addSocket(descriptors[0], nil)
	require.NoError(t, err)
	require.NoError(t, socket.Resume())
	t.Cleanup(func() {
		socket.Close()
		_ = peer.Close()
	})
	return socket, peer
}

func newTestPoller(t *testing.T) *Poller {
	poller, err := NewPoller()
	require.NoError(t, err)
	t.Cleanup(poller.Close)
	return poller
}

func sendByte(t *testing.T, peer *os.File, value byte) {
	_, err := peer.Write([]byte{value})
	require.NoError(t, err)
}

func TestInputDuringSuspensionIsReportedAfterResume(t *testing.T) {
	poller := newTestPoller(t)
	socket, peer := connectSocket(t, poller.AddSocket)
	socket.Suspend()
	sendByte(t, peer, 0)
	require.Empty(t, poller.Poll(0))
	require.NoError(t, socket.Resume())
	require.Equal(t, []*Socket{socket}, poller.Poll(0))
	require.Empty(t, poller.Poll(0))
}

func TestRequeuedSocketIsReportedOnce(t *testing.T) {
	poller := newTestPoller(t)
	socket, peer := connectSocket(t, poller.AddSocket)
	sendByte(t, peer, 0)
	require.Len(t, poller.Poll(0), 1)
	poller.Requeue(socket)
	require.Equal(t, []*Socket{socket}, poller.Poll(-1))
	poller.Requeue(socket)
	sendByte(t, peer, 0)
	require.Equal(t, []*Socket{socket}, poller.Poll(-1))
}

func TestEndOfStreamBehindDataIsNotMissed(t *testing.T) {
	poller := newTestPoller(t)
	socket, peer := connectSocket(t, poller.AddSocket)
	sendByte(t, peer, 0)
	require.NoError(t, peer.Close())
	require.Len(t, poller.Poll(0), 1)
	size, isDrained, err := socket.Receive(make([]byte, 8))
	require.NoError(t, err)
	require.Equal(t, 1, size)
	require.False(t, isDrained, "no further event will come")
	_, _, err = socket.Receive(make([]byte, 8))
	require.ErrorIs(t, err, io.EOF)
}

type jobFunction func()

func (f jobFunction) Run() { f() }

// echoProcessor echoes each byte: zero in the loop, and any other in a job, after wait.
type echoProcessor struct {
	t         *testing.T
	wait      func()
	isRunning atomic.Bool
}

func (*echoProcessor) Close() {}

func (p *echoProcessor) ProcessBatch(_ *Poller, sockets []*Socket) (job Job, expectsInput bool) {
	if p.isRunning.Swap(true) {
		p.t.Error("two goroutines have the loop")
	}
	defer p.isRunning.Store(false)
	for _, socket := range sockets {
		data := make([]byte, 1)
		if size, _, _ := socket.Receive(data); size == 0 {
			continue
		} else if data[0] == 0 {
			_, _ = socket.Send(data)
			continue
		}
		if job != nil {
			go job.Run()
		}
		job = jobFunction(func() {
			p.wait()
			_, _ = socket.Send(data)
		})
	}
	return job, true
}

func startEchoGroup(t *testing.T, wait func()) *Group {
	group := NewGroup(1, func() Processor { return &echoProcessor{t: t, wait: wait} })
	t.Cleanup(group.Close)
	return group
}

func exchangeByte(peer *os.File, value byte) error {
	_, err := peer.Write([]byte{value})
	if err == nil {
		_, err = peer.Read(make([]byte, 1))
	}
	return err
}

func TestBlockedJobDelaysNoSocket(t *testing.T) {
	started, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	group := startEchoGroup(t, func() {
		started <- struct{}{}
		<-released
	})
	_, blocked := connectSocket(t, group.AddSocket)
	_, other := connectSocket(t, group.AddSocket)
	for range 3 {
		sendByte(t, blocked, 1)
		<-started
		require.NoError(t, exchangeByte(other, 0))
	}
	sendByte(t, blocked, 1)
	<-started
	group.Close() // while the loop is vacant
}

func TestLoopHasOneGoroutineThroughVacations(t *testing.T) {
	group := startEchoGroup(t, func() {})
	var clients errgroup.Group
	for range 4 {
		_, peer := connectSocket(t, group.AddSocket)
		clients.Go(func() (err error) {
			for index := 0; index < 5000 && err == nil; index++ {
				err = exchangeByte(peer, byte(index%3))
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
}

func TestSenderWaitsForRoomUntilClose(t *testing.T) {
	const totalSize = 8 << 20
	socket, peer := connectSocket(t, startEchoGroup(t, nil).AddSocket)
	sendAll := func() error {
		data := make([]byte, totalSize)
		return socket.SendUntil(func() bool {
			for size := 1; size > 0 && len(data) > 0; data = data[size:] {
				size, _ = socket.Send(data)
			}
			return len(data) == 0
		})
	}
	result := make(chan error)
	go func() { result <- sendAll() }()
	_, err := io.CopyN(io.Discard, peer, totalSize)
	require.NoError(t, err)
	require.NoError(t, <-result)

	go func() { result <- sendAll() }()
	_, err = peer.Read(make([]byte, 1))
	require.NoError(t, err)
	socket.Close()
	require.ErrorIs(t, <-result, net.ErrClosed)
}

func TestSocketIsClaimedByOnePollerAtATime(t *testing.T) {
	owner, thief := newTestPoller(t), newTestPoller(t)
	socket, peer := connectSocket(t, owner.AddSocket)
	sendByte(t, peer, 0)
	require.Equal(t, []*Socket{socket}, thief.stealEvents(owner))
	thief.RetainBatch()
	_, _, err := socket.Receive(make([]byte, 8))
	require.NoError(t, err)

	sendByte(t, peer, 0)
	require.Empty(t, owner.Poll(0))
	require.Empty(t, thief.Poll(-1), "it does not wait while it retains a socket")
	thief.Release(socket)
	require.Equal(t, []*Socket{socket}, thief.Poll(-1), "the owner has taken the only event for the second byte")
	require.Empty(t, thief.Poll(0))

	sendByte(t, peer, 0)
	require.Equal(t, []*Socket{socket}, owner.Poll(0))
}

func TestEventOfSocketThatWasSuspendedMeanwhileIsIgnored(t *testing.T) {
	owner, thief := newTestPoller(t), newTestPoller(t)
	socket, peer := connectSocket(t, owner.AddSocket)
	sendByte(t, peer, 0)
	require.Len(t, owner.Poll(0), 1)
	sendByte(t, peer, 0)
	events := thief.waitForEvents(owner.descriptor, 1, 0)
	require.Len(t, events, 1)
	socket.Suspend()
	owner.releaseBatch()
	thief.handleEvents(owner, events)
	require.Empty(t, thief.batch)
	require.NoError(t, socket.Resume())
	require.Equal(t, []*Socket{socket}, owner.Poll(0))
}

// stallingProcessor echoes each byte. It calls stall before it echoes any but zero, as if its loop had lost its CPU.
type stallingProcessor struct{ stall func() }

func (stallingProcessor) Close() {}

func (p stallingProcessor) ProcessBatch(_ *Poller, sockets []*Socket) (job Job, expectsInput bool) {
	for _, socket := range sockets {
		data := make([]byte, 1)
		if size, _, _ := socket.Receive(data); size > 0 {
			if data[0] != 0 {
				p.stall()
			}
			_, _ = socket.Send(data)
		}
	}
	return nil, false
}

func TestOtherLoopServesTheSocketsOfAStalledOne(t *testing.T) {
	stalled, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	group := NewGroup(2, func() Processor {
		return stallingProcessor{func() {
			close(stalled)
			<-released
		}}
	})
	t.Cleanup(group.Close)
	peersByPoller := map[*Poller][]*os.File{}
	for range 4 {
		socket, peer := connectSocket(t, group.AddSocket)
		peersByPoller[socket.poller] = append(peersByPoller[socket.poller], peer)
	}
	// Either loop may take this byte. So one of the other sockets belongs to the stalled loop, and one to the running loop.
	sendByte(t, peersByPoller[(*group.peers.Load())[0].poller][0], 1)
	<-stalled
	var clients errgroup.Group
	for _, peers := range peersByPoller {
		clients.Go(func() error {
			err := exchangeByte(peers[1], 0)
			// A loop looks at the others after each batch, so the running one needs input until the cleanup closes the peer.
			// Nothing waits for these exchanges: one on the stalled loop's socket may follow the last batch.
			go func() {
				for exchangeErr := err; exchangeErr == nil; {
					exchangeErr = exchangeByte(peers[1], 0)
				}
			}()
			return err
		})
	}
	require.NoError(t, clients.Wait())
}

// retainingProcessor retains its batch until release is closed, and then echoes a byte.
type retainingProcessor struct {
	release  chan struct{}
	retained []*Socket
}

func (*retainingProcessor) Close() {}

func (p *retainingProcessor) ProcessBatch(poller *Poller, sockets []*Socket) (job Job, expectsInput bool) {
	if len(p.retained) == 0 {
		p.retained = slices.Clone(sockets)
		poller.RetainBatch()
		p.release <- struct{}{}
		<-p.release
		return nil, false
	}
	for _, socket := range p.retained {
		_, _ = socket.Send([]byte{0})
		poller.Release(socket)
	}
	return nil, false
}

func TestStoppedLoopFinishesTheSocketsThatItHasClaimed(t *testing.T) {
	release := make(chan struct{})
	group := NewGroup(1, func() Processor { return &retainingProcessor{release: release} })
	t.Cleanup(group.Close)
	_, peer := connectSocket(t, group.AddSocket)
	sendByte(t, peer, 0)
	<-release
	group.mu.Lock()
	group.loops[0].stop() // as if the socket were another loop's
	group.setLoopsLocked(nil)
	group.mu.Unlock()
	close(release)
	_, err := peer.Read(make([]byte, 1))
	require.NoError(t, err)
}
