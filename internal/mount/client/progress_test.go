package client

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// serveProgress answers only control calls, and reports progress until hangTime.
func serveProgress(stream *rpc.Conn, start time.Time, hangTime time.Duration, latestDeadline *atomic.Int64) {
	serveReports(stream, start, func(clock time.Duration) time.Duration { return min(clock, hangTime) }, latestDeadline)
}

func serveReports(stream *rpc.Conn, start time.Time, getProgressTime func(clock time.Duration) time.Duration, latestDeadline *atomic.Int64) {
	defer stream.Close()
	err := stream.Read(new(protocol.Hello))
	stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute, Clock: time.Since(start)})
	for err == nil {
		var request protocol.Request
		err = stream.Read(&request)
		latestDeadline.Store(max(latestDeadline.Load(), int64(request.Deadline)))
		clock := time.Since(start)
		stream.Send(&protocol.Reply{Status: protocol.StatusProgress, Clock: clock, Offset: uint64(getProgressTime(clock))})
		if request.Op.IsControl() {
			stream.Send(&protocol.Reply{Tag: request.Tag, Clock: clock})
		}
	}
}

func TestMutationFailsOnlyAfterProgressEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hangTime = 10 * time.Minute
		var latestDeadline atomic.Int64
		start := time.Now()
		c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			go serveProgress(rpc.NewConn(far), start, hangTime, &latestDeadline)
			return near, nil
		}})
		defer c.Close()

		_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
		failureTime := time.Since(start)
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.Equal(t, hangTime+CallTimeout, failureTime)

		time.Sleep(time.Minute)
		require.Greater(t, time.Duration(latestDeadline.Load()), hangTime, "pings did not extend the deadline")
		require.Less(t, time.Duration(latestDeadline.Load()), failureTime, "the server may execute the mutation after its failure")
	})
}

// measureTimeout returns when a call fails that the server never answers.
func measureTimeout(t *testing.T, getProgressTime func(clock time.Duration) time.Duration) (failureTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			go serveReports(rpc.NewConn(far), start, getProgressTime, new(atomic.Int64))
			return near, nil
		}})
		defer c.Close()
		_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		failureTime = time.Since(start)
	})
	return failureTime
}

func TestEarlierHangCountsTowardTimeout(t *testing.T) {
	const firstStart, serviceTime = 2 * time.Second, 3 * time.Second
	for hangTime := 4 * time.Second; hangTime <= 12*time.Second; hangTime += time.Second {
		failureTime := measureTimeout(t, func(clock time.Duration) time.Duration {
			if clock < firstStart+hangTime {
				return min(clock, firstStart)
			}
			return min(clock, firstStart+hangTime+serviceTime)
		})
		require.LessOrEqual(t, failureTime-firstStart-serviceTime, CallTimeout, "first hang of %v", hangTime)
	}
}

func TestSlowDiskFailsNoCall(t *testing.T) {
	const hangTime = 10 * time.Minute
	for stepTime := time.Second; stepTime <= 6*time.Second; stepTime += time.Second {
		failureTime := measureTimeout(t, func(clock time.Duration) time.Duration { return min(clock, hangTime).Truncate(stepTime) })
		require.Equal(t, hangTime+CallTimeout, failureTime, "steps of %v", stepTime)
	}
}

func TestRestartOfTimeoutsExcusesNoLaterOutage(t *testing.T) {
	const firstStart, hangTime = 15 * time.Second, 12 * time.Second // after one restart
	failureTime := measureTimeout(t, func(clock time.Duration) time.Duration {
		if clock < firstStart+hangTime {
			return min(clock, firstStart)
		}
		return firstStart + hangTime
	})
	require.Equal(t, firstStart+CallTimeout, failureTime)
}

// Requests are held up while recalls arrive, and then the disk hangs.
func TestRecallsHideNoOneWayPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionStart, partitionEnd = 2 * time.Second, 10 * time.Second
		start := time.Now()
		c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			stream := rpc.NewConn(far)
			go serveReports(stream, start, func(clock time.Duration) time.Duration {
				for ; clock >= partitionStart && time.Since(start) < partitionEnd; time.Sleep(time.Second) {
					stream.Send(&protocol.Reply{Recall: new(protocol.Recall), Clock: time.Since(start)})
				}
				return min(time.Since(start), partitionEnd)
			}, new(atomic.Int64))
			return near, nil
		}})
		defer c.Close()
		_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.LessOrEqual(t, time.Since(start), partitionStart+CallTimeout)
	})
}

// The monitor's late tick and the late reply stand for a process that has no CPU time. See journal/bugs/loops-1.md.
func TestCallOutlastsTheClientsOwnDelay(t *testing.T) {
	const delay = CallTimeout + 10*time.Second
	for _, isAnswered := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			defer expiry.LateRunEnd.Store(nil)
			expiry.LateRunEnd.Store(nil)
			var tickCount, dialCount atomic.Int32
			start := time.Now()
			serve := func(stream *rpc.Conn) {
				err := stream.Read(new(protocol.Hello))
				stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute})
				for err == nil {
					var request protocol.Request
					if err = stream.Read(&request); isAnswered {
						time.AfterFunc(time.Until(start.Add(delay+2*time.Second)), func() {
							reply := protocol.Reply{Tag: request.Tag, Clock: time.Since(start)}
							if request.Op.IsMutation() && request.Deadline < reply.Clock {
								reply.Status = protocol.StatusLate
							}
							stream.Send(&reply)
						})
					}
				}
			}
			c := New(Options{
				Logger: slog.New(slog.DiscardHandler),
				Dial: func(context.Context) (net.Conn, error) {
					dialCount.Add(1)
					near, far := net.Pipe()
					go serve(rpc.NewConn(far))
					return near, nil
				},
				UntilNextTick: func(interval time.Duration) time.Duration {
					if tickCount.Add(1) == 2 {
						return delay
					}
					return interval
				},
			})
			defer c.Close()
			_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
			if isAnswered {
				require.NoError(t, err)
				require.EqualValues(t, 1, dialCount.Load())
			} else {
				require.ErrorIs(t, err, unix.ETIMEDOUT)
				require.LessOrEqual(t, time.Since(start), monitorInterval+delay+expiry.MaxFrameGap)
			}
		})
	}
}

func TestProgressPostponesACallAfterTheOwnDelayOfItsProcess(t *testing.T) {
	const delay, hangTime = 2 * CallTimeout, 5 * time.Minute
	expiry.LateRunEnd.Store(nil)
	defer expiry.LateRunEnd.Store(nil)
	failureTime := measureTimeout(t, func(clock time.Duration) time.Duration {
		if clock < delay { // another Client's ticks are late, and this one sees no progress
			expiry.LateRunEnd.Store(new(time.Now().Add(expiry.MaxFrameGap)))
			return 0
		}
		return min(clock, hangTime)
	})
	require.Equal(t, hangTime+CallTimeout, failureTime)
}

func TestCallOutlastsAnOwnDelayInTheRunQueue(t *testing.T) {
	const delay = 2 * CallTimeout
	defer expiry.ProbeStart.Store(nil)
	failureTime := measureTimeout(t, func(clock time.Duration) time.Duration {
		if expiry.ProbeStart.Store(nil); clock < delay { // a probe has been waiting since the start
			expiry.ProbeStart.Store(new(time.Now().Add(-clock)))
		}
		return 0
	})
	require.InDelta(t, delay.Seconds(), failureTime.Seconds(), (monitorInterval + expiry.MinTimeout).Seconds())
}
