package machine

import (
	"context"
	"log/slog"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/server"
)

// network connects clients to the running server through pipes.
type network struct {
	mu      sync.Mutex
	server  *server.Server // nil while it is unreachable
	sockets []net.Conn
}

// setServer ends all connections.
func (n *network) setServer(s *server.Server) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, socket := range n.sockets {
		_ = socket.Close()
	}
	n.server, n.sockets = s, nil
}

func (n *network) dial(context.Context) (net.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.server == nil {
		return nil, unix.ECONNREFUSED
	}
	socket, serverSocket := net.Pipe()
	n.sockets = append(n.sockets, serverSocket)
	go n.server.ServeConnection(serverSocket, "host")
	return socket, nil
}

// Disconnect makes the server unreachable until the next Start. Unlike the
// other methods, it may be called from any goroutine.
func (m *Machine) Disconnect() { m.network.setServer(nil) }

// NewProductClient returns the product's client, which retransmits, replays and
// reasserts by itself. It dials only while isOnline, if that is set, returns true.
func (m *Machine) NewProductClient(mountName string, isOnline func() bool) *client.Client {
	c := client.New(client.Options{Volume: volumeName, MountName: mountName, Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context) (net.Conn, error) {
			if isOnline != nil && !isOnline() {
				return nil, unix.ENETUNREACH
			}
			return m.network.dial(ctx)
		},
	})
	m.t.Cleanup(c.Close)
	return c
}
