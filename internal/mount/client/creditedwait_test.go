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

// serveCreditedWaits makes progress, and until waitEnd detaches every call but a control call.
func serveCreditedWaits(stream *rpc.Conn, start, waitEnd time.Time) {
	defer stream.Close()
	err := stream.Read(new(protocol.Hello))
	stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute, Clock: time.Since(start)})
	for err == nil {
		var request protocol.Request
		err = stream.Read(&request)
		clock := time.Since(start)
		stream.Send(&protocol.Reply{Status: protocol.StatusProgress, Clock: clock, Offset: uint64(clock)})
		if request.Op.IsControl() || !time.Now().Before(waitEnd) {
			stream.Send(&protocol.Reply{Tag: request.Tag, Clock: clock})
			continue
		}
		stream.Send(&protocol.Reply{Tag: request.Tag, Clock: clock, Status: protocol.StatusWaiting, Count: protocol.CreditedWait})
		time.AfterFunc(time.Until(waitEnd), func() {
			reply := protocol.Reply{Tag: request.Tag, Clock: time.Since(start)}
			if request.Op.IsMutation() {
				reply.Status = protocol.StatusLate
			}
			stream.Send(&reply)
		})
	}
}

func TestOutageAndCreditedWaitDoNotAddUp(t *testing.T) {
	const outageTime, waitTime = 22 * time.Second, 24 * time.Second
	for _, op := range []protocol.Op{protocol.OpLookup, protocol.OpUnlink} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
				if time.Since(start) < outageTime {
					return nil, unix.ECONNREFUSED
				}
				near, far := net.Pipe()
				go serveCreditedWaits(rpc.NewConn(far), start, start.Add(outageTime+waitTime))
				return near, nil
			}})
			defer c.Close()
			reply, err := c.Call(&protocol.Request{Op: op})
			require.NoError(t, err)
			require.NoError(t, reply.GetError())
			require.Equal(t, outageTime+waitTime, time.Since(start))
		})
	}
}
