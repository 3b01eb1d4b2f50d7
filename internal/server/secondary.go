package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// A secondary connection carries one call at a time, so that a thread of the client can
// wait for its own reply. It shares the holds and the fencing of its main
// connection, and ends with it. Recalls travel on the main connection only.
//
// Each reply says whether the server has room for secondary connections. A client
// dials only while it has, and closes one whose reply says that it has not.

const (
	// maxSecondaryCount bounds the secondary connections of all clients, and so their memory.
	maxSecondaryCount = 1024
	// A client gets more than fairSecondaryCount only from the first half of those, and gives them
	// up once three quarters are in use. So a few busy clients cannot keep them from the others.
	fairSecondaryCount = 4
	// secondaryPause is how long a sign of overload keeps all calls on main
	// connections, which batch them and give each client an equal share.
	secondaryPause    = 15 * time.Second
	loadCheckInterval = 100 * time.Millisecond
)

var errNoRoom = errors.New("the server has no room for another secondary connection; the main connection carries the calls")

// secondaryBudget is a server's room for secondary connections. Its times are from metrics.ReadClock.
type secondaryBudget struct {
	count               atomic.Int64
	pauseEnd, nextCheck atomic.Int64
}

func (b *secondaryBudget) startPause() { b.pauseEnd.Store(int64(metrics.ReadClock() + secondaryPause)) }

// keepsSecondaries reports whether clients may keep the secondary connections that they have.
func (s *Server) keepsSecondaries() bool {
	budget, now := &s.secondaries, int64(metrics.ReadClock())
	if now >= budget.nextCheck.Load() {
		budget.nextCheck.Store(now + int64(loadCheckInterval))
		if s.acceptor.IsNearLimit() || rpc.IsOverloaded() {
			budget.startPause()
		}
	}
	return now >= budget.pauseEnd.Load()
}

// allowsSecondary returns the value for Reply.AllowsSecondary.
func (c *connection) allowsSecondary() bool {
	if !c.server.keepsSecondaries() || !c.hasSecondaryShare() {
		return false
	}
	// A server whose CPUs are busy gains from the batches of main connections.
	return c.isSecondary() || !rpc.HasQueuedHandshakes() && (c.server.secondaries.count.Load() < protocol.MaxSecondaryCount || !rpc.IsSaturated())
}

// hasSecondaryShare reports whether the client may keep c or, if that is its main connection, open another.
func (c *connection) hasSecondaryShare() bool {
	count := c.server.secondaries.count.Load()
	if c.isSecondary() {
		return count < maxSecondaryCount/4*3 || c.main.secondaries.count.Load() <= fairSecondaryCount
	}
	return count < maxSecondaryCount/2 || count < maxSecondaryCount && c.secondaries.count.Load() < fairSecondaryCount
}

// connectionKey is what a main connection and its secondary ones have in common, besides their volume.
type connectionKey struct {
	host, mountName   string
	instance, attempt uint64
}

// secondarySet is the secondary connections of a main one.
type secondarySet struct {
	mu          sync.Mutex // taken before the lock inside rpc.Conn
	connections map[*connection]bool
	count       atomic.Int32 // of connections; written under mu
}

func (c *connection) isSecondary() bool { return c.main != nil }

// joinMain makes c a secondary connection.
func (c *connection) joinMain() error {
	c.server.mu.Lock()
	main := c.volume.mainConnections[c.key]
	c.server.mu.Unlock()
	if main == nil {
		return errors.New("the main connection of this secondary connection has ended")
	}
	count := c.server.secondaries.count.Add(1)
	context.AfterFunc(c.ctx, func() { c.server.secondaries.count.Add(-1) })
	if count > maxSecondaryCount || !c.server.keepsSecondaries() {
		return errNoRoom
	}
	c.main, c.link = main, main.link
	set := &main.secondaries
	set.mu.Lock()
	defer set.mu.Unlock()
	if len(set.connections) > protocol.MaxSecondaryCount { // one more carries only pings
		return errNoRoom
	}
	if set.connections == nil {
		set.connections = map[*connection]bool{}
	}
	set.connections[c] = true
	set.count.Add(1)
	stop := context.AfterFunc(main.ctx, c.cancel)
	context.AfterFunc(c.ctx, func() {
		stop()
		set.mu.Lock()
		defer set.mu.Unlock()
		delete(set.connections, c)
		set.count.Add(-1)
	})
	return nil
}

// sendHeartbeats accompanies each progress report. A client that gets only the
// reports knows that a secondary connection has lost its request or its reply.
func (s *secondarySet) sendHeartbeats() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.connections {
		if len(c.callTokens) > 0 || c.detachedSize.Load() > 0 {
			c.enqueueFrame(&protocol.Reply{Status: protocol.StatusProgress})
			go c.stream.Flush()
		}
	}
}
