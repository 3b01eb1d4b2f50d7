package client

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// outageFixture is a Client, its kernel, and a scripted server that a test can pause or stop.
type outageFixture struct {
	*Client
	recalls.NoKernel
	epoch          time.Time // the zero of the server's clock
	isDown         atomic.Bool
	session        atomic.Uint64
	pause          sync.Map // nil, while the server is paused, has a channel that is closed when it resumes
	killedThreads  sync.Map
	callStarts     sync.Map // by thread ID
	executionCount atomic.Int32
}

// startOutageFixture executes each mutation whose deadline has not passed. answer may be nil.
func startOutageFixture(t *testing.T, isHard bool, answer func(*protocol.Request) *protocol.Reply) *outageFixture {
	f := &outageFixture{epoch: time.Now()}
	f.session.Store(1)
	serve := func(stream *rpc.Conn) {
		defer stream.Close()
		err := stream.Read(new(protocol.Hello))
		f.waitWhilePaused()
		stream.Send(&protocol.Welcome{Session: f.session.Load(), Lease: time.Minute, Clock: time.Since(f.epoch)})
		for err == nil {
			request, reply := new(protocol.Request), new(protocol.Reply)
			if err = stream.Read(request); err != nil {
				return
			}
			switch f.waitWhilePaused(); {
			case request.Op.IsControl():
			case request.Op.IsMutation() && time.Since(f.epoch) > request.Deadline:
				reply.Status = protocol.StatusLate
			case answer != nil:
				reply = answer(request)
			case request.Op.IsMutation():
				f.executionCount.Add(1)
			}
			if reply != nil {
				reply.Tag, reply.Clock = request.Tag, time.Since(f.epoch)
				stream.Send(reply)
			}
		}
	}
	f.Client = New(Options{
		Logger: slog.New(slog.DiscardHandler), IsHard: isHard,
		IsKilled: func(threadID uint32) bool { _, isKilled := f.killedThreads.Load(threadID); return isKilled },
		Dial: func(context.Context) (net.Conn, error) {
			if f.isDown.Load() {
				return nil, unix.ECONNREFUSED
			}
			near, far := net.Pipe()
			go serve(rpc.NewConn(far))
			return near, nil
		},
	})
	f.SetKernel(f)
	t.Cleanup(f.Close)
	synctest.Wait()
	return f
}

func (f *outageFixture) FindCallStart(threadID uint32) (time.Time, bool) {
	value, _ := f.callStarts.Load(threadID)
	start, isKnown := value.(time.Time)
	return start, isKnown
}

func (f *outageFixture) waitWhilePaused() {
	if resumed, isPaused := f.pause.Load(nil); isPaused {
		<-resumed.(chan struct{})
	}
}

// pauseServer lets the server read one more request on each connection, and execute it after duration.
func (f *outageFixture) pauseServer(duration time.Duration) {
	resumed := make(chan struct{})
	f.pause.Store(nil, resumed)
	time.AfterFunc(duration, func() { close(resumed) })
}

// stopServer closes the connection, and refuses new ones for duration.
func (f *outageFixture) stopServer(duration time.Duration) {
	f.isDown.Store(true)
	resetConnection(f.Client)
	time.AfterFunc(duration, func() { f.isDown.Store(false) })
	synctest.Wait()
}

// callAsThread returns the call's error or else its errno, and its duration.
func (f *outageFixture) callAsThread(threadID uint32, op protocol.Op) (time.Duration, error) {
	request, start := &protocol.Request{Op: op}, time.Now()
	request.SetWaitingThread(threadID)
	reply, err := f.Call(request)
	if err == nil {
		err = reply.GetError()
	}
	return time.Since(start), err
}

// startOldCall makes the system call of thread 1 the oldest, from now on.
func (f *outageFixture) startOldCall() {
	start := time.Now()
	f.callStarts.Store(uint32(1), start)
	f.timeouts.SetOldestStart(&start)
}

func TestEachCallHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startOutageFixture(t, false, nil)
		f.stopServer(40 * time.Second)
		f.startOldCall()
		var calls sync.WaitGroup
		calls.Go(func() {
			time.Sleep(20 * time.Second)
			_, err := f.callAsThread(2, protocol.OpUnlink)
			assert.NoError(t, err, "the call that overlaps the first timeout")
		})
		_, err := f.callAsThread(1, protocol.OpUnlink)
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		time.AfterFunc(2*time.Second, func() { f.timeouts.SetOldestStart(nil) }) // the mount inspects threads once a second
		_, err = f.callAsThread(3, protocol.OpUnlink)
		require.NoError(t, err, "the call that follows the first timeout")
		calls.Wait()
		synctest.Wait()
		require.EqualValues(t, 2, f.executionCount.Load())
	})
}

func TestQueuedCallsFailWithinTheirOwnTimeout(t *testing.T) {
	for name, isServerDown := range map[string]bool{"dead server": true, "hung disk": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, start := startOutageFixture(t, false, withholdReply), time.Now()
				if isServerDown {
					f.stopServer(time.Minute)
				}
				f.startOldCall()
				for range 1000 { // as callers that the kernel queued behind one inode lock
					_, err := f.callAsThread(1, protocol.OpLookup)
					require.ErrorIs(t, err, unix.ETIMEDOUT)
				}
				require.WithinRange(t, time.Now(), start.Add(CallTimeout), start.Add(expiry.QueuedCallTimeout))
			})
		})
	}
}

func TestNewCallFailsForAnOlderOneThatStaysQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := startOutageFixture(t, false, nil), time.Now()
		f.stopServer(time.Minute)
		f.startOldCall()
		time.Sleep(20 * time.Second)
		_, err := f.callAsThread(2, protocol.OpUnlink)
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.Equal(t, expiry.QueuedCallTimeout, time.Since(start))
	})
}

func TestSlowCallFailsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startOutageFixture(t, false, func(request *protocol.Request) *protocol.Reply {
			if request.Op == protocol.OpAllocate {
				return nil
			}
			return new(protocol.Reply)
		})
		f.startOldCall()
		_, err := f.callAsThread(1, protocol.OpAllocate)
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		for threadID, name := range map[uint32]string{0: "a background task", 2: "a new call"} {
			_, err = f.callAsThread(threadID, protocol.OpUnlink)
			require.NoError(t, err, name)
		}
	})
}

func TestRequestWithoutThreadDoesNotWaitAgainForSilentServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startOutageFixture(t, false, nil)
		f.stopServer(time.Minute)
		for _, maxDuration := range []time.Duration{CallTimeout, maxProbeDuration} {
			duration, err := f.callAsThread(0, protocol.OpLookup)
			require.ErrorIs(t, err, unix.ETIMEDOUT)
			require.LessOrEqual(t, duration, maxDuration)
		}
	})
}

func TestDeferredWriteWaitsForAbandonedWriteToItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startOutageFixture(t, false, func(request *protocol.Request) *protocol.Reply {
			if request.Offset == 0 {
				return nil
			}
			return new(protocol.Reply)
		})
		write := func(inode, offset uint64) error {
			request := &protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagDeferrable, Offset: offset}
			request.Target.Base.ID.Inode = inode
			_, err := f.NewWriter().Write(request)
			return err
		}
		require.ErrorIs(t, write(1, 0), unix.ETIMEDOUT)
		require.NoError(t, write(2, 1))
		require.ErrorIs(t, write(1, 1), unix.ETIMEDOUT)
	})
}
