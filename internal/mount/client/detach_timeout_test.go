package client

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// serveEndlessWaits makes progress and answers every call but an open, which waits for another client.
func serveEndlessWaits(stream *rpc.Conn, start time.Time) {
	defer stream.Close()
	err := stream.Read(new(protocol.Hello))
	stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute, Clock: time.Since(start)})
	for err == nil {
		var request protocol.Request
		err = stream.Read(&request)
		clock := time.Since(start)
		stream.Send(&protocol.Reply{Status: protocol.StatusProgress, Clock: clock, Offset: uint64(clock)})
		reply := protocol.Reply{Tag: request.Tag, Clock: clock}
		if request.Op == protocol.OpOpen {
			reply.Status = protocol.StatusWaiting
		}
		stream.Send(&reply)
	}
}

func TestWaitForAnotherClientTimesOutAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
			if time.Since(start) < 10*time.Second {
				return nil, unix.ECONNREFUSED
			}
			near, far := net.Pipe()
			go serveEndlessWaits(rpc.NewConn(far), start)
			return near, nil
		}})
		defer c.Close()
		_, err := c.Call(&protocol.Request{Op: protocol.OpOpen})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.Equal(t, CallTimeout, time.Since(start))
		_, err = c.Call(&protocol.Request{Op: protocol.OpLookup})
		require.NoError(t, err)
		require.Equal(t, CallTimeout, time.Since(start))
	})
}
