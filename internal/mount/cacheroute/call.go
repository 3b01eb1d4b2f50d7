package cacheroute

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// maxAttemptCount caches get a call before the primary does.
	maxAttemptCount = 3
	// A call is hedged after the link's usual round trip, or minHedgeDelay. A link that is slower than
	// maxHedgeDelay is overloaded, and so are probably the others.
	minHedgeDelay, maxHedgeDelay = 2 * time.Millisecond, minTimeout
	// maxSleepTime bounds how late a caller notices a reply from another server than its first.
	maxSleepTime = minTimeout
	// hedgeCost calls earn one hedge of their size, and at most maxHedgeBurst of the smallest are saved.
	hedgeCost, maxHedgeBurst = 20, 10
	// Each readSizePerCost bytes of a read count as one more call.
	readSizePerCost = 32 << 10
)

func getCallCost(request *protocol.Request) float64 {
	if request.Op != protocol.OpRead {
		return 1
	}
	return 1 + float64(request.Length)/readSizePerCost
}

// Call is a request that is with one or more caches.
type Call struct {
	router  *Router
	tag     uint64            // on the main connection
	request *protocol.Request // from requestCopies; nil once the call has ended
	// These are constant, and for Await.
	firstLink *link
	isInline  bool
	checkAt   time.Time // when firstLink must check the call

	hedgeAt      time.Time   // zero if the call is not to be hedged
	attempts     []*exchange // those that are unanswered and not canceled
	attemptCount int         // all that were started
	hasEnded     bool
}

// requestCopies spares most of a call's memory. A new mount pays a page fault for each 4 KiB that it allocates.
var requestCopies = sync.Pool{New: func() any { return new(protocol.Request) }}

// Start gives a cacheable request to a cache, or returns nil if the primary must get it. The caller
// must then run Await. The memory that request refers to must not change until the call has ended.
func (r *Router) Start(request *protocol.Request) *Call {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	if r.pool.options.IsRandom && rand.N(2) == 0 {
		return nil
	}
	call, now := &Call{router: r, tag: request.Tag}, time.Now()
	call.request, _ = requestCopies.Get().(*protocol.Request)
	*call.request = *request
	l := call.addAttemptLocked(now)
	if l == nil {
		call.endLocked()
		return nil
	}
	call.firstLink, call.isInline = l, l.unansweredSize <= rpc.MaxInlineSize
	r.hedgeCredit = min(r.hedgeCredit+getCallCost(request), maxHedgeBurst*hedgeCost)
	// A slow read is not hedged while its cache answers: that would double the bytes, and make a second cache fetch its chunk.
	if delay := max(minHedgeDelay, l.roundTrip.getUpperBound()); request.Op != protocol.OpRead && delay <= maxHedgeDelay && r.hedgeCredit >= hedgeCost {
		call.hedgeAt = now.Add(delay)
	}
	if call.checkAt = now.Add(l.getHeartbeatDelayLocked()); !call.hedgeAt.IsZero() && call.hedgeAt.Before(call.checkAt) {
		call.checkAt = call.hedgeAt
	}
	return call
}

// Await sends the request, and waits for its reply on the calling thread: it polls for up to pollTime, and sleeps for up to
// maxSleepTime. Only a call that is unanswered then sets the link's timer, each expiry of which wakes several threads.
func (c *Call) Await(pollTime time.Duration, done <-chan struct{}) {
	isAnswered := func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	}
	c.firstLink.stream.FlushRequests(c.isInline)
	if c.firstLink.receiver.WaitUntil(pollTime, min(time.Until(c.checkAt), maxSleepTime), isAnswered); isAnswered() {
		return
	}
	c.router.pool.mu.Lock()
	defer c.router.pool.mu.Unlock()
	if now := time.Now(); !c.firstLink.isClosed {
		c.firstLink.scheduleCheckLocked(c.checkAt.Sub(now), now)
	}
}

// hedgeLocked hedges the call if that is due. Otherwise it returns the time until then, or idleTimeout.
// The link's timer runs it, since a timer for each call would wake Go's poller for each.
func (c *Call) hedgeLocked(now time.Time) time.Duration {
	if c.hedgeAt.IsZero() || c.attemptCount > 1 {
		return idleTimeout
	} else if now.Before(c.hedgeAt) {
		return c.hedgeAt.Sub(now)
	}
	c.hedgeAt = time.Time{}
	c.addHedgeLocked(hedgeCost, now)
	return idleTimeout
}

func (c *Call) addHedgeLocked(cost float64, now time.Time) (isAdded bool) {
	r := c.router
	if r.hedgeCredit < cost {
		return false
	}
	l := c.addAttemptLocked(now)
	if l != nil {
		r.hedgeCredit -= cost
		r.counters.HedgeCount.Add(1)
		go l.stream.Flush()
	}
	return l != nil
}

// Withdraw ends the call without a reply. It returns false if the call has already ended.
func (c *Call) Withdraw() bool {
	c.router.pool.mu.Lock()
	defer c.router.pool.mu.Unlock()
	return c.endLocked()
}

func (c *Call) hasAttemptLocked(a *attachment) bool {
	return slices.ContainsFunc(c.attempts, func(e *exchange) bool { return e.attachment == a })
}

// addAttemptLocked returns the link that has the attempt and needs a flush, or nil if no further cache can take the call.
func (c *Call) addAttemptLocked(now time.Time) *link {
	if c.attemptCount == maxAttemptCount {
		return nil
	}
	a := c.router.selectCacheLocked(c, now)
	if a == nil {
		return nil
	}
	slot, isFree := c.router.slots.take()
	if !isFree {
		return nil
	}
	c.request.Slot = slot
	e := a.link.enqueueLocked(c.request, a, now)
	e.call, e.slot = c, slot
	c.attempts = append(c.attempts, e)
	c.attemptCount++
	a.link.attemptCount++
	if a.link.monitor.lastCallAt = now; c.attemptCount > 1 { // Await does this for the first
		a.link.scheduleCheckLocked(a.link.getHeartbeatDelayLocked(), now)
	}
	return a.link
}

// failOverLocked reports whether it has given the call to another server, which it does not if a usable cache has it.
// A suspect cache keeps its attempt, whose reply is often the first if the cause was congestion.
func (c *Call) failOverLocked(now time.Time) bool {
	if c.hasEnded || slices.ContainsFunc(c.attempts, func(e *exchange) bool { return e.attachment.isUsableLocked() }) {
		return false
	}
	if l := c.addAttemptLocked(now); l != nil {
		go l.stream.Flush()
	} else if len(c.attempts) > 0 && c.router.mustSparePrimaryLocked(c, now) {
		return false
	} else {
		c.moveToPrimaryLocked()
	}
	return true
}

func (c *Call) moveToPrimaryLocked() {
	if c.endLocked() && !c.router.isClosed {
		go c.router.primary.Resend(c.tag)
	}
}

// endLocked cancels the remaining attempts. It returns false if the call had already ended.
func (c *Call) endLocked() bool {
	if c.hasEnded {
		return false
	}
	for _, e := range c.attempts {
		e.link.removeLocked(e)
		c.router.cancelLocked(e)
	}
	*c.request = protocol.Request{}
	requestCopies.Put(c.request)
	c.hasEnded, c.attempts, c.request = true, nil, nil
	return true
}

func (c *Call) removeAttemptLocked(e *exchange) {
	c.attempts = slices.DeleteFunc(c.attempts, func(other *exchange) bool { return other == e })
}

// dropAttemptLocked cancels an attempt that its link has removed.
func (c *Call) dropAttemptLocked(e *exchange) {
	c.removeAttemptLocked(e)
	c.router.cancelLocked(e)
}

// acceptReplyLocked reports whether reply is the call's result. The link has removed e.
func (c *Call) acceptReplyLocked(e *exchange, reply *protocol.Reply, now time.Time) bool {
	r := c.router
	if reply.Status != protocol.StatusDeclined {
		c.removeAttemptLocked(e)
		r.slots.free(e.slot)
		e.attachment.backoff, e.attachment.isCutOff = backoff{}, false
		r.notePopularityLocked(c.request, reply)
		r.counters.AnswerCount.Add(1)
		return c.endLocked()
	}
	r.counters.DeclineCount.Add(1)
	if c.dropAttemptLocked(e); reply.Errno == unix.ENOTCONN {
		e.attachment.failLocked("the cache has ended the attachment", now)
		c.failOverLocked(now)
	} else {
		c.moveToPrimaryLocked()
	}
	return false
}
