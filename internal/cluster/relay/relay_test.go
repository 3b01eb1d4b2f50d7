package relay

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/wire/rpc"
)

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestServerRelaysOnlyToServersOfItsMap(t *testing.T) {
	running, stopped := listen(t), listen(t)
	stopped.Close()
	s := &Server{GetMap: func() config.ClusterMap {
		return config.ClusterMap{Servers: map[string]config.MapServer{"running": {Address: running.Addr().String()}, "stopped": {Address: stopped.Addr().String()}}}
	}}
	request := func(target string) (net.Conn, error) {
		near, far := net.Pipe()
		go s.Serve(t.Context(), far)
		return requestRelay(t.Context(), near, target)
	}
	for target, expected := range map[string]error{"stopped": errUnreachable, "unknown": errRefused, "": errRefused, running.Addr().String(): errRefused} {
		_, err := request(target)
		require.ErrorIs(t, err, expected, target)
	}

	stream, err := request("running")
	require.NoError(t, err)
	accepted, err := running.Accept()
	require.NoError(t, err)
	go func() {
		_, _ = io.CopyN(accepted, accepted, 4)
		accepted.Close()
	}()
	_, err = stream.Write([]byte("echo"))
	require.NoError(t, err)
	echoed, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, "echo", string(echoed))

	s.connectionCount.Add(maxConnectionCount)
	_, err = request("running")
	require.ErrorIs(t, err, errRefused)
}

// runWithDownServer dials a server with dial, again and again for duration, while its relays cannot reach it. It returns their handshakes.
func runWithDownServer(t *testing.T, duration time.Duration, dial func(context.Context, config.Endpoint) (net.Conn, error)) int32 {
	var handshakeCount atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		d := NewDialer(t.Context(), Options{
			Logger: slog.New(slog.DiscardHandler),
			ListServers: func() []config.Endpoint {
				return []config.Endpoint{{Name: "down"}, {Name: "a"}, {Name: "b"}, {Name: "c"}}
			},
			DialRelay: func(context.Context, config.Endpoint) (net.Conn, error) {
				handshakeCount.Add(1)
				near, far := net.Pipe()
				go func() {
					_, _ = readRequest(far)
					_, _ = far.Write([]byte{statusUnreachable})
				}()
				return near, nil
			},
		})
		ctx, cancel := context.WithTimeout(rpc.WithNoticeHandler(t.Context(), func() {}), duration)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			_, err := d.Wrap(dial)(ctx, config.Endpoint{Name: "down"})
			require.Error(t, err)
		}
	})
	return handshakeCount.Load()
}

func TestServerThatIsDownCostsTheOthersFewHandshakes(t *testing.T) {
	refuse := func(context.Context, config.Endpoint) (net.Conn, error) { return nil, unix.ECONNREFUSED }
	require.Zero(t, runWithDownServer(t, 2*time.Second, refuse), "a restart has started a search")
	count := runWithDownServer(t, 10*time.Minute, refuse)
	require.Positive(t, count)
	require.LessOrEqual(t, count, int32(2*26))
}

func TestQueuedHandshakeStartsNoSearch(t *testing.T) {
	require.Zero(t, runWithDownServer(t, time.Minute, func(ctx context.Context, _ config.Endpoint) (net.Conn, error) {
		time.Sleep(2 * time.Second)
		rpc.GetNoticeHandler(ctx)()
		<-ctx.Done()
		return nil, ctx.Err()
	}))
}

// Direct dials are refused, or time out, throughout.
func TestRelayedServerIsReachedSoonAfterAnOutage(t *testing.T) {
	const outageDuration, maxDelay, dialTimeout = 10 * time.Minute, 3 * time.Second, 5 * time.Second
	for _, isRefused := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var isDown atomic.Bool
			dial := func(ctx context.Context, _ config.Endpoint) (net.Conn, error) {
				if socket := pki.GetSocket(ctx); socket != nil {
					return socket, nil
				} else if !isRefused {
					<-ctx.Done()
				}
				return nil, unix.ECONNREFUSED
			}
			d := NewDialer(t.Context(), Options{
				Logger: slog.New(slog.DiscardHandler), Probe: dial,
				ListServers: func() []config.Endpoint { return []config.Endpoint{{Name: "target"}, {Name: "a"}, {Name: "b"}} },
				DialRelay: func(context.Context, config.Endpoint) (net.Conn, error) {
					near, far := net.Pipe()
					go func() {
						_, _ = readRequest(far)
						_, _ = far.Write([]byte{map[bool]byte{true: statusUnreachable, false: statusConnected}[isDown.Load()]})
					}()
					return near, nil
				},
			})
			connect := func() {
				for ; ; time.Sleep(250 * time.Millisecond) {
					ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
					_, err := d.Wrap(dial)(ctx, config.Endpoint{Name: "target"})
					if cancel(); err == nil {
						return
					}
				}
			}
			connect()
			for range 20 {
				start := time.Now()
				isDown.Store(true)
				time.AfterFunc(outageDuration, func() { isDown.Store(false) })
				connect()
				require.Less(t, time.Since(start)-outageDuration, maxDelay, "isRefused=%v", isRefused)
			}
		})
	}
}
