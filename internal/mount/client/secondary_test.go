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

	"nelmark.example/nelfs/internal/mount/secondary"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// measureSecondaryTimeout returns when a mutation on a secondary connection fails. That connection gets heartbeatCount
// heartbeats, 5 s apart. The server makes progress on the first main connection, and cannot be reached again.
func measureSecondaryTimeout(t *testing.T, heartbeatCount int) (failureTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var latestDeadline, dialCount atomic.Int64
		start := time.Now()
		c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
			if dialCount.Add(1) > 1 {
				return nil, unix.EHOSTUNREACH
			}
			near, far := net.Pipe()
			go serveProgress(rpc.NewConn(far), start, time.Hour, &latestDeadline)
			return near, nil
		}})
		defer c.Close()
		result := make(chan error)
		go func() {
			_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
			result <- err
		}()
		time.Sleep(time.Millisecond)

		socket, _ := net.Pipe()
		var s *secondary.Connection
		c.mu.Lock()
		main := c.connection
		main.secondaries.EndDial(rpc.NewConn(socket))
		for _, pending := range c.calls {
			if pending.request.Op == protocol.OpUnlink {
				s, _ = main.secondaries.Take(&pending.request)
			}
		}
		c.mu.Unlock()
		for range heartbeatCount {
			time.Sleep(5 * time.Second)
			c.acceptSecondaryFrame(main, s, &protocol.Reply{Status: protocol.StatusProgress})
		}

		require.ErrorIs(t, <-result, unix.ETIMEDOUT)
		failureTime = time.Since(start)
		require.Less(t, time.Duration(latestDeadline.Load()), failureTime, "the server may execute the mutation after its failure")
	})
	return failureTime
}

func TestCallThatIsLostOnASecondaryFailsInTime(t *testing.T) {
	require.Less(t, measureSecondaryTimeout(t, 0), 29*time.Second)
}

func TestLateHeartbeatsCostNoCredit(t *testing.T) {
	const lastHeartbeatTime = time.Minute
	failureTime := measureSecondaryTimeout(t, 12)
	require.GreaterOrEqual(t, failureTime, lastHeartbeatTime+CallTimeout)
	require.Less(t, failureTime, lastHeartbeatTime+29*time.Second)
}
