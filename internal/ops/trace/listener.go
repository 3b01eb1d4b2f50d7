package trace

import (
	"net"
	"net/http"
	"sync"

	"nelmark.example/nelfs/internal/sys/localsocket"
)

// maxConnectionsPerUser bounds what one user can take from the mount: descriptors,
// and time on the call path.
const maxConnectionsPerUser = 8

// peerKey is the context key of a request's *peerConnection.
type peerKey struct{}

// peerListener accepts peerConnections, and closes those beyond a user's limit.
type peerListener struct {
	net.Listener
	mu     sync.Mutex
	counts map[uint32]int // open connections by uid
}

type peerConnection struct {
	localsocket.Connection
	isAdministrator bool
	release         func()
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
			if connection.CheckAdministrator() == nil {
				return &peerConnection{Connection: connection, isAdministrator: true, release: func() {}}, nil
			}
			uid := connection.Peer.Uid
			if count := l.addCount(uid, 1); count <= maxConnectionsPerUser {
				return &peerConnection{Connection: connection, release: sync.OnceFunc(func() { l.addCount(uid, -1) })}, nil
			}
			l.addCount(uid, -1)
		}
		_ = socket.Close()
	}
}

func getPeer(request *http.Request) *peerConnection {
	return request.Context().Value(peerKey{}).(*peerConnection)
}

// checkViewer returns nil if the peer may see calls: an administrator all, and
// a user its own. Those of uid 0 are the administrators'.
func (c *peerConnection) checkViewer() error {
	if c.Peer.Uid == 0 {
		return c.CheckAdministrator()
	}
	return c.CheckNamespaces()
}

func (c *peerConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
