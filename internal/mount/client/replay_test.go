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

// startReplay returns a Client that is replaying writeCount writes to a restarted
// server, which needs stepTime for each.
func startReplay(t *testing.T, writeCount int, stepTime time.Duration) *Client {
	welcome := protocol.Welcome{Session: 1, Lease: time.Hour}
	answer := func(request *protocol.Request) *protocol.Reply {
		switch request.Op {
		case protocol.OpWrite:
			return &protocol.Reply{Count: uint64(len(request.Data)), Deferral: &protocol.Deferral{Position: 2}}
		case protocol.OpReplay:
			select {
			case <-time.After(stepTime):
			case <-t.Context().Done():
			}
		default:
		}
		return &protocol.Reply{}
	}
	c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go serveScriptWithWelcome(rpc.NewConn(far), welcome, answer)
		welcome.Replay, welcome.LostPosition = protocol.ReplayRequired, 1
		return near, nil
	}})
	t.Cleanup(c.Close)
	writer := c.NewWriter()
	for range writeCount {
		_, err := writer.Write(&protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagDeferrable, Data: []byte("data")})
		require.NoError(t, err)
	}
	resetConnection(c)
	synctest.Wait()
	return c
}

func TestSlowReplayFailsNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := startReplay(t, 60, time.Second), time.Now()
		_, err := c.Call(&protocol.Request{Op: protocol.OpLookup})
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), time.Minute)
	})
}

func TestCallTimesOutBehindHungReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := startReplay(t, 60, time.Hour), time.Now()
		_, err := c.Call(&protocol.Request{Op: protocol.OpLookup})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.LessOrEqual(t, time.Since(start), 30*time.Second)
	})
}
