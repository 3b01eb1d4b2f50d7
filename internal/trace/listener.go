package trace

import (
	"net"
	"sync"

	"nelmark.example/nelfs/internal/localsocket"
)

// maxConnectionsPerUser bounds what one user can take from the mount: descriptors,
// and time on the call path.
const maxConnectionsPerUser = 8

// uidKey is the context key of the peer's uid.
type uidKey struct{}

// peerListener accepts peerConnections, and closes those beyond a user's limit.
type peerListener struct {
	net.Listener
	mu     sync.Mutex
	counts map[uint32]int // open connections by uid
}

type peerConnection struct {
	localsocket.Connection
	release func()
}

func (l *peerListener) addCount(uid uint32, delta int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := l.counts[uid] + delta
	if l.counts[uid] = count; count == 0 {
		delete(l.counts, uid)
	}
	return count
}

func (l *peerListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if connection, err := localsocket.Identify(socket); err == nil {
			uid := connection.Peer.Uid
			if count := l.addCount(uid, 1); uid == 0 || count <= maxConnectionsPerUser {
				return &peerConnection{connection, sync.OnceFunc(func() { l.addCount(uid, -1) })}, nil
			}
			l.addCount(uid, -1)
		}
		_ = socket.Close()
	}
}

func (c *peerConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
