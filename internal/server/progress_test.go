package server

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/server/acceptor"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// waitInQueue acts like a queued handshake, and reports whether its last notice was sent.
func waitInQueue(s *Server, duration time.Duration) (isProgressing bool) {
	for range duration / rpc.NoticeInterval {
		time.Sleep(rpc.NoticeInterval)
		isProgressing = s.noteQueuedClient()
	}
	return isProgressing
}

func TestHungDiskStopsQueueNotices(t *testing.T) {
	const hangTime = 20 * time.Second
	runWithSteps(t, func(step string) error {
		if step == "intent-logged" {
			time.Sleep(hangTime)
		}
		return nil
	}, func(t *testing.T, s *Server) {
		c := connectClient(t, s)
		defer c.Close()
		require.True(t, waitInQueue(s, rpc.NoticeInterval))
		c.Send(&protocol.Request{Tag: 1, Op: protocol.OpUnlink, Target: protocol.Location{Path: "file"}, Sequence: 1, Deadline: math.MaxInt64})
		go func() {
			for err := error(nil); err == nil; {
				err = c.Read(new(protocol.Reply))
			}
		}()
		require.False(t, waitInQueue(s, acceptor.MaxProgressAge+rpc.NoticeInterval))
		require.True(t, waitInQueue(s, hangTime))
		s.Detach("volume", nil)
		require.False(t, s.noteQueuedClient(), "the server has no volume")
	})
}

func TestSessionOutlastsHandshakeQueue(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		hello := makeHello(1)
		reconnect := func() uint64 {
			var welcome protocol.Welcome
			c := dialServer(t, s)
			defer c.Close()
			hello.Attempt++
			c.Send(hello)
			require.NoError(t, c.Read(&welcome))
			return welcome.Session
		}
		session := reconnect()
		waitInQueue(s, rpc.MaxQueueTime)
		require.Equal(t, session, reconnect())
		waitInQueue(s, 7*volume.DefaultLease)
		require.NotEqual(t, session, reconnect(), "an endless queue keeps a dead client's session")
	})
}
