package trace

import (
	"net"
	"sync"
)

// maxConnectionsPerUser bounds what one user can take from the mount: descriptors,
// and time on the call path.
const maxConnectionsPerUser = 4

// uidKey is the context key of the peer's uid.
type uidKey struct{}

// peerListener accepts peerConnections, and closes those beyond a user's limit.
type peerListener struct {
	net.Listener
	mu     sync.Mutex
	counts map[uint32]int // open connections by uid
}

type peerConnection struct {
	net.Conn
	uid     uint32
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
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		uid, err := readPeerUID(connection)
		peer := &peerConnection{connection, uid, sync.OnceFunc(func() { l.addCount(uid, -1) })}
		if count := l.addCount(uid, 1); err == nil && (uid == 0 || count <= maxConnectionsPerUser) {
			return peer, nil
		}
		_ = peer.Close()
	}
}

func (c *peerConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
