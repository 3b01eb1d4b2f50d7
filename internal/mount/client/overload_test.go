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

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// callSlowServer makes a call that is never answered. Until endTime, the server sends one
// progress report after each of gaps in turn, and counts overloadPercent of its time as overload.
func callSlowServer(t *testing.T, gaps []time.Duration, overloadPercent uint64, endTime time.Duration) (failureTime time.Duration, dialCount int32) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		start := time.Now()
		serve := func(stream *rpc.Conn) {
			defer stream.Close()
			err := stream.Read(new(protocol.Hello))
			stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute, Clock: time.Since(start)})
			go func() {
				for index := 0; time.Since(start) < endTime; index++ {
					time.Sleep(gaps[index%len(gaps)])
					clock := time.Since(start)
					stream.Send(&protocol.Reply{Status: protocol.StatusProgress, Clock: clock, Offset: uint64(clock), Count: uint64(clock) * overloadPercent / 100})
				}
			}()
			for err == nil {
				err = stream.Read(new(protocol.Request))
			}
		}
		c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			if time.Since(start) < endTime {
				dials.Add(1)
			}
			go serve(rpc.NewConn(far))
			return near, nil
		}})
		defer time.Sleep(endTime)
		defer c.Close()
		_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		failureTime, dialCount = time.Since(start), dials.Load()
	})
	return failureTime, dialCount
}

func TestOnlyOverloadExcusesSilence(t *testing.T) {
	const endTime = 10 * time.Minute
	gaps := []time.Duration{5 * time.Second, 5 * time.Second, 15 * time.Second, 5 * time.Second}
	failureTime, dialCount := callSlowServer(t, gaps, 90, endTime)
	require.Greater(t, failureTime, endTime)
	require.LessOrEqual(t, failureTime, endTime+CallTimeout)
	require.EqualValues(t, 1, dialCount, "the client added to the overload")

	failureTime, _ = callSlowServer(t, gaps[:1], 0, endTime)
	require.Equal(t, CallTimeout, failureTime)
}
