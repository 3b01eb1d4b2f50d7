package locate

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

// testServer sends its name to a client that accepts its answer.
type testServer struct {
	name      string
	isDown    atomic.Bool
	epoch     atomic.Uint64 // zero unless it is a primary
	dialCount atomic.Int64
	sockets   sync.Map
}

func (s *testServer) dial(t *testing.T) (net.Conn, error) {
	if s.dialCount.Add(1); s.isDown.Load() {
		return nil, errors.New("connection refused")
	}
	near, far := net.Pipe()
	s.sockets.Store(far, nil)
	go func() {
		defer s.sockets.Delete(far)
		if Answer(far, func(ctx context.Context, volume string, minEpoch uint64) (uint64, error) {
			if volume != "volume" {
				t.Errorf("got a request for volume %q", volume)
			}
			for s.epoch.Load() < max(1, minEpoch) && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return s.epoch.Load(), ctx.Err()
		}) == nil {
			_, _ = far.Write([]byte(s.name))
			_, _ = io.Copy(io.Discard, far)
		}
	}()
	return near, nil
}

func (s *testServer) setDown() {
	s.isDown.Store(true)
	for socket := range s.sockets.Range {
		socket.(net.Conn).Close()
	}
}

// runWithServers fails if a goroutine or connection outlasts test.
func runWithServers(t *testing.T, test func(t *testing.T, a, b *testServer, dial func() (net.Conn, string, error))) {
	synctest.Test(t, func(t *testing.T) {
		servers := map[string]*testServer{"a": {name: "a"}, "b": {name: "b"}}
		dial := Search{Volume: "volume", Servers: []config.Endpoint{{Name: "a"}, {Name: "b"}}, Dial: func(_ context.Context, server config.Endpoint) (net.Conn, error) {
			return servers[server.Name].dial(t)
		}}.NewDialer()
		test(t, servers["a"], servers["b"], func() (net.Conn, string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
			defer cancel()
			synctest.Wait() // A client backs off for a moment.
			socket, err := dial(ctx)
			name := make([]byte, 1)
			if err == nil {
				_, err = socket.Read(name)
			}
			return socket, string(name), err
		})
		time.Sleep(2 * idleTimeout)
	})
}

func requireServer(t *testing.T, dial func() (net.Conn, string, error), expected string) net.Conn {
	socket, name, err := dial()
	require.NoError(t, err)
	require.Equal(t, expected, name)
	return socket
}

// measureLifetime returns how long socket stays open.
func measureLifetime(socket net.Conn) time.Duration {
	defer socket.Close()
	start := time.Now()
	_, _ = socket.Read(make([]byte, 1))
	return time.Since(start)
}

func TestIdleConnectionLastsUntilATakeover(t *testing.T) {
	runWithServers(t, func(t *testing.T, a, b *testServer, dial func() (net.Conn, string, error)) {
		a.epoch.Store(1)
		socket := requireServer(t, dial, "a")
		time.AfterFunc(time.Minute, func() { b.epoch.Store(2) })
		require.InDelta(t, time.Minute, measureLifetime(socket), float64(2*time.Millisecond))
		requireServer(t, dial, "b").Close()
		require.EqualValues(t, 1, b.dialCount.Load(), "one connection to the standby serves as the search, the watch and the result")
		for range 20 { // a still takes itself for the primary
			requireServer(t, dial, "b").Close()
		}
	})
}

func TestWatchSurvivesARestartOfTheStandby(t *testing.T) {
	runWithServers(t, func(t *testing.T, a, b *testServer, dial func() (net.Conn, string, error)) {
		a.epoch.Store(1)
		socket := requireServer(t, dial, "a")
		time.AfterFunc(time.Second, b.setDown)
		time.AfterFunc(time.Minute, func() { b.isDown.Store(false) })
		time.AfterFunc(time.Minute+watchRetryDelay, func() { b.epoch.Store(2) })
		require.InDelta(t, time.Minute+watchRetryDelay, measureLifetime(socket), float64(2*time.Millisecond))
	})
}

func TestDialWaitsWhileAnyServerIsReachable(t *testing.T) {
	runWithServers(t, func(t *testing.T, a, b *testServer, dial func() (net.Conn, string, error)) {
		a.setDown()
		a.epoch.Store(5)
		time.AfterFunc(5*time.Second, func() { a.isDown.Store(false) })
		start := time.Now()
		requireServer(t, dial, "a").Close()
		require.LessOrEqual(t, time.Since(start), 5*time.Second+maxRetryDelay)

		a.setDown()
		b.setDown()
		time.Sleep(2 * idleTimeout)
		start = time.Now()
		_, _, err := dial()
		require.ErrorContains(t, err, "a: connection refused\nb: connection refused")
		require.Zero(t, time.Since(start))

		b.epoch.Store(1) // The epochs have restarted.
		b.isDown.Store(false)
		_, _, err = dial()
		require.ErrorContains(t, err, "is the primary")
		requireServer(t, dial, "b").Close()
	})
}
