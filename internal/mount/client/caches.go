package client

import (
	"maps"
	"time"

	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A call that package cacheroute has given to a cache is a part of the main connection, like one on a secondary connection:
//
//   - It is in Client.calls, with its token and timeout, and the next main connection sends it to the primary.
//   - Its holds are counted on the main connection.
//   - Its reply is delivered after the recalls that the primary sent before it validated the call.
//
// But the reply shows nothing about the main connection, and may be old. So it does not renew the page lease,
// set the server's clock, count as progress or advance the witness.

// maxOvertakenAge is how long after its request a cache's reply may follow a recall of its file. The mount
// remembers a recall of a file that it does not hold yet for 2 s or more; see orphanRecallTime and package pagecache.
const maxOvertakenAge = time.Second

// cacheState belongs to a main connection. Client.mu guards it.
type cacheState struct {
	servers []string           // the latest advertisement
	router  *cacheroute.Router // nil until the server has confirmed FeatureCaches
	// recalledFiles has connection.recallCount just before each file's latest recall, while a cache may have a call from before that.
	recalledFiles map[protocol.FileID]uint64
	leasePing     *call
	hasHadPages   bool // see announcePages
}

// cachedCall is the state of a call while a cache has it, or its reply is being delivered.
type cachedCall struct {
	route              *cacheroute.Call // nil for any other call
	earlierRecallCount uint64           // connection.recallCount when it was sent
}

// startRoutingLocked follows the reassertion. Before that, the primary would void a cache's grants with the previous connection's holds.
func (c *Client) startRoutingLocked(main *connection) {
	hello := main.hello
	hello.Witness = main.welcome.Witness
	main.caches.router = c.options.Caches.NewRouter(&hello, cachePrimary{c, main}, &c.cacheCounters)
	main.caches.router.SetCaches(main.caches.servers)
	main.caches.recalledFiles = map[protocol.FileID]uint64{}
}

// noteFrameLocked precedes the delivery of each frame of the main connection, which has had recallCount recalls.
func (s *cacheState) noteFrameLocked(frame *protocol.Reply, recallCount uint64) {
	if frame.Caches != nil {
		if s.servers = frame.Caches.Servers; s.router != nil {
			s.router.SetCaches(s.servers)
		}
	}
	if frame.Recall != nil && s.router != nil {
		for _, file := range frame.Recall.Files {
			s.recalledFiles[file] = recallCount
		}
	}
}

// noteReplyLocked follows the primary's reply to request.
func (s *cacheState) noteReplyLocked(request *protocol.Request, reply *protocol.Reply, roundTrip time.Duration) {
	s.hasHadPages = s.hasHadPages || reply.Granted&protocol.HoldPages != 0
	if s.router != nil && (request.Op == protocol.OpPing || request.Op == protocol.OpRelease) {
		s.router.FreeSlots(request.CanceledCalls)
		s.router.NoteRoundTrip(roundTrip)
	}
}

// forgetRecallsLocked runs once in each monitorInterval.
func (c *Client) forgetRecallsLocked(main *connection) {
	if len(main.caches.recalledFiles) == 0 {
		return
	}
	oldestCount := main.recallCount
	for _, pending := range c.calls {
		if pending.cached.route != nil {
			oldestCount = min(oldestCount, pending.cached.earlierRecallCount)
		}
	}
	maps.DeleteFunc(main.caches.recalledFiles, func(_ protocol.FileID, count uint64) bool { return count < oldestCount })
}

// hasCallForPrimaryLocked reports whether a call needs the primary's progress reports. One that a cache has just got does not.
func (c *Client) hasCallForPrimaryLocked() bool {
	for _, pending := range c.calls {
		if pending.cached.route == nil || bootclock.Since(pending.sentAt) >= monitorInterval/2 {
			return true
		}
	}
	return false
}

// mayUseCacheLocked is false during an outage, whose end only the primary can show. main may be nil.
func (c *Client) mayUseCacheLocked(main *connection, request *protocol.Request) bool {
	return main != nil && main.caches.router != nil && len(main.caches.servers) > 0 && len(c.outage.abandoned) == 0 && request.IsCacheable()
}

func asksForPages(request *protocol.Request) bool {
	return request.Op == protocol.OpRead && request.Flags&protocol.FlagPageCache != 0 && request.Mode != protocol.ReadAhead
}

// announcePages precedes a read. The primary lets no cache grant pages to a session before it has logged that the session
// has some, so it would send the first pages of every mount itself. An empty read makes it log that.
func (c *Client) announcePages(read *protocol.Request, start expiry.Start) error {
	if !asksForPages(read) || read.Length == 0 {
		return nil
	}
	c.mu.Lock()
	main := c.connection
	isDue := c.mayUseCacheLocked(main, read) && !main.caches.hasHadPages
	c.mu.Unlock()
	if !isDue {
		return nil
	}
	empty := *read
	empty.Length = 0
	_, err := c.callFrom(&empty, nil, start) // after an errno, read gets that too
	return err
}

// routeToCacheLocked returns nil if the primary must get pending.
func (c *Client) routeToCacheLocked(main *connection, pending *call) *cacheroute.Call {
	request := &pending.request
	if !c.mayUseCacheLocked(main, request) || asksForPages(request) && !main.caches.hasHadPages {
		return nil
	}
	main.markTimedLocked(request) // before the router copies it
	route := main.caches.router.Start(request)
	if route == nil {
		return nil
	}
	main.stampLocked(pending)
	pending.cached = cachedCall{route, main.recallCount}
	// monitorConnection pings only once it sees pages, which may be too late for the lease of the first.
	if ping := main.caches.leasePing; asksForPages(request) &&
		!c.holds.HasAnyPages() && pending.sentAt.Sub(main.confirmedAt) >= monitorInterval && (ping == nil || signalchan.IsClosed(ping.done)) {
		main.caches.leasePing = c.startBoundCallLocked(main, &protocol.Request{Op: protocol.OpPing})
	}
	return route
}

// withdrawFromCaches precedes the return of a caller whose call is unanswered. The primary then settles it.
func (c *Client) withdrawFromCaches(pending *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if route := pending.cached.route; route != nil && route.Withdraw() {
		c.resendLocked(pending)
	}
}

// deliverCachedReplyLocked follows the recalls that precede reply.
func (c *Client) deliverCachedReplyLocked(main *connection, pending *call, reply *protocol.Reply) {
	recallCount, isRecalled := main.caches.recalledFiles[reply.GrantedFile]
	isOvertaken := reply.Granted != 0 && isRecalled && recallCount >= pending.cached.earlierRecallCount
	if !isOvertaken || bootclock.Since(pending.sentAt) <= maxOvertakenAge {
		c.acceptReplyLocked(pending, reply)
		return
	}
	c.holds.Add(reply.GrantedFile, reply.Granted&^protocol.HoldPages)
	if c.holds.Release(reply.GrantedFile, reply.Granted); reply.Granted&protocol.HoldPages != 0 {
		c.holds.QueueRelease(reply.GrantedFile, protocol.HoldPages, 1)
	}
	reply.Recycle()
	c.resendLocked(pending)
}

// cachePrimary implements cacheroute.Primary.
type cachePrimary struct {
	client *Client
	main   *connection
}

// findCallLocked returns nil once the main connection has ended.
func (p cachePrimary) findCallLocked(tag uint64) *call {
	if p.client.connection != p.main {
		return nil
	}
	return p.client.calls[tag]
}

func (p cachePrimary) AcceptReply(reply *protocol.Reply, delay time.Duration) {
	c := p.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if pending := p.findCallLocked(reply.Tag); pending != nil {
		c.NoteReply(&pending.request, reply, pending.earlierReceivedSize, delay, time.Now())
		c.deliverAfterRecallsLocked(p.main, reply)
	}
}

func (p cachePrimary) Resend(tag uint64) {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	if pending := p.findCallLocked(tag); pending != nil {
		p.client.resendLocked(pending)
	}
}

func (p cachePrimary) Ping() { <-p.client.startPing(p.main).done }

func (p cachePrimary) Cancel(canceled protocol.CacheCall, age time.Duration) {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	if p.client.connection == p.main {
		p.client.holds.QueueCancellation(canceled, age)
	}
}
