package client

import (
	"context"
	"errors"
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

// newQueuedClient returns a client each of whose dials gets queue notices for queueTime, and then calls dial.
func newQueuedClient(queueTime time.Duration, dial func(context.Context) (net.Conn, error)) *Client {
	return New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(ctx context.Context) (net.Conn, error) {
		for range queueTime / rpc.NoticeInterval {
			select {
			case <-time.After(rpc.NoticeInterval):
				rpc.GetNoticeHandler(ctx)()
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return dial(ctx)
	}})
}

func TestCallOutlastsHandshakeQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueTime, hangTime = 2 * time.Minute, 3 * time.Minute
		var latestDeadline atomic.Int64
		start := time.Now()
		c := newQueuedClient(queueTime, func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			go serveProgress(rpc.NewConn(far), start, hangTime, &latestDeadline)
			return near, nil
		})
		defer c.Close()
		_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.Equal(t, hangTime+CallTimeout, time.Since(start))
		require.Less(t, time.Duration(latestDeadline.Load()), time.Since(start), "the server may execute the mutation after its failure")
	})
}

func TestCallFailsOnceQueueLeadsNowhere(t *testing.T) {
	const queueTime = time.Minute
	for _, scenario := range []struct {
		name        string
		queueTime   time.Duration
		dial        func(context.Context) (net.Conn, error)
		progressEnd time.Duration
	}{
		{"notices stop", queueTime, func(ctx context.Context) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }, queueTime},
		{"every attempt is refused", queueTime, func(context.Context) (net.Conn, error) { return nil, errors.New("refused") }, queueTime},
		{"notices never stop", 24 * time.Hour, nil, rpc.MaxQueueTime - rpc.NoticeInterval},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				c := newQueuedClient(scenario.queueTime, scenario.dial)
				defer c.Close()
				_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
				require.ErrorIs(t, err, unix.ETIMEDOUT)
				require.WithinRange(t, time.Now(), start.Add(scenario.progressEnd), start.Add(scenario.progressEnd+CallTimeout))
			})
		})
	}
}

func TestQueueCountsAgainAfterConnectionWithoutReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueTime, hangTime = time.Minute, 3 * time.Minute
		start := time.Now()
		c := newQueuedClient(queueTime, func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			if time.Since(start) == queueTime {
				time.AfterFunc(time.Second/2, func() { _ = far.Close() })
			}
			go serveProgress(rpc.NewConn(far), start, hangTime, new(atomic.Int64))
			return near, nil
		})
		defer c.Close()
		time.Sleep(queueTime + time.Second)
		_, err := c.Call(&protocol.Request{Op: protocol.OpUnlink})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.Greater(t, time.Since(start), hangTime)
	})
}
