package cacheroute

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Primary is the main connection of a Router. Its methods may still be called after Router.Close.
type Primary interface {
	// AcceptReply ends the call whose own tag is reply.Tag. delay is the reply's time in the link's queues.
	AcceptReply(reply *protocol.Reply, delay time.Duration)
	// Resend ends the call with that tag, which must now be sent to the primary.
	Resend(tag uint64)
	// Ping returns once the primary has answered a ping, or the connection has ended.
	Ping()
	// Cancel has call sent in CanceledCalls, and then given to Router.FreeSlots. age is the time since it was sent to its cache.
	Cancel(call protocol.CacheCall, age time.Duration)
}

// Counters count a volume's calls to caches.
type Counters struct {
	// AnswerCount is the calls that a cache has answered, and DeclineCount those that it has not.
	AnswerCount, DeclineCount atomic.Uint64
	// HedgeCount is the calls that were also sent to a second cache, since they were slow.
	HedgeCount atomic.Uint64
	// TimeoutCount is the calls that were sent to another server, since their cache was silent or cut off.
	TimeoutCount atomic.Uint64
}

// Router routes the calls of one main connection. It is safe for concurrent use.
type Router struct {
	pool     *Pool
	primary  Primary
	counters *Counters
	volume   string
	hello    []byte // encoded

	// attachments has each server that was ever advertised, so that a withdrawn one can finish its calls.
	attachments map[string]*attachment
	advertised  []*attachment
	isClosed    bool

	popularFiles     map[protocol.FileID]bool
	run              callRun
	hedgeCredit      float64
	slots            slotTable
	probes           probeHistory
	promptCallSentAt time.Time // of the latest call that a cache has answered promptly
}

// NewRouter returns the Router of the main connection with that hello, whose Witness must be that of its Welcome.
// The connection must have FeatureCaches, and have reasserted its holds.
func (p *Pool) NewRouter(hello *protocol.Hello, primary Primary, counters *Counters) *Router {
	return &Router{
		pool: p, primary: primary, counters: counters, volume: hello.Volume, hello: codec.Append(nil, hello),
		attachments: map[string]*attachment{}, popularFiles: map[protocol.FileID]bool{},
	}
}

// SetCaches takes the primary's latest advertisement.
func (r *Router) SetCaches(servers []string) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	if r.advertised = nil; r.isClosed {
		return
	}
	for _, server := range servers {
		if r.attachments[server] == nil {
			r.attachments[server] = &attachment{router: r, server: server, serverKey: hashName(server)}
		}
		r.advertised = append(r.advertised, r.attachments[server])
	}
}

// Close follows the end of the main connection, which voids the holds of all calls. It ends them without a reply.
func (r *Router) Close() {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.isClosed, r.advertised = true, nil
	for _, a := range r.attachments {
		a.detachLocked(time.Now())
	}
}

// attachment is a Router's use of one cache.
type attachment struct {
	router    *Router
	server    string
	serverKey uint64

	link       *link  // nil unless it is attached, or about to be
	number     uint32 // on link
	isAttached bool
	backoff    backoff
	// isCutOff: the cache cannot reach the primary, until a heartbeat shows no stall.
	isCutOff    bool
	cutOffAt    time.Time // the start of that stall
	stallSeenAt time.Time
}

// isSuspectLocked reports whether the cache has timed out, which congestion can cause too.
func (a *attachment) isSuspectLocked() bool {
	return a.isAttached && (a.link.monitor.isSilent || a.isCutOff)
}

func (a *attachment) getSuspicionStartLocked() time.Time {
	if a.isCutOff {
		return a.cutOffAt
	}
	return a.link.monitor.silentAt
}

func (a *attachment) isUsableLocked() bool { return a.isAttached && !a.isSuspectLocked() }

// hasFailedLocked reports whether another cache should be attached instead.
func (a *attachment) hasFailedLocked(now time.Time) bool {
	if a.isAttached {
		return a.isCutOff || a.link.monitor.isSilent && now.Sub(a.link.monitor.silentAt) >= secondTimeout
	}
	return a.backoff.hasFailed() || a.router.pool.backoffs[a.server].hasFailed()
}

// failOverCallsLocked follows a timeout.
func (a *attachment) failOverCallsLocked(now time.Time) {
	for _, e := range a.link.exchanges {
		if e.call != nil && e.attachment == a && e.call.failOverLocked(now) {
			a.router.counters.TimeoutCount.Add(1)
		}
	}
}

// attachLocked starts to attach, unless that is done or a failure is recent.
func (a *attachment) attachLocked(now time.Time) {
	if a.link != nil || !a.backoff.isDue(now) {
		return
	}
	l := a.router.pool.findOrDialLocked(a.server, now)
	if l == nil {
		return
	}
	l.lastAttachment++
	a.link, a.number = l, l.lastAttachment
	if l.attachments[a.number] = a; l.stream != nil {
		a.sendAttachLocked(now)
	}
}

func (a *attachment) sendAttachLocked(now time.Time) {
	a.link.enqueueLocked(&protocol.Request{Op: protocol.OpAttach, Data: a.router.hello}, a, now)
	go a.link.stream.Flush()
}

func (a *attachment) acceptAttachReplyLocked(reply *protocol.Reply, now time.Time) {
	if reply.Errno != 0 {
		a.failLocked(string(reply.Data), now)
	} else {
		a.isAttached = true
	}
}

// failLocked detaches. The next OpAttach is the probe, and the first answered call ends the backoff.
func (a *attachment) failLocked(cause string, now time.Time) {
	a.router.pool.options.Logger.Debug("detached from a cache", "volume", a.router.volume, "cache", a.server, "cause", cause)
	a.backoff.noteFailure(now)
	a.detachLocked(now)
}

// detachLocked cancels the attachment's attempts, and moves their calls elsewhere.
func (a *attachment) detachLocked(now time.Time) {
	l := a.link
	if l == nil {
		return
	}
	a.link, a.isAttached, a.isCutOff = nil, false, false
	delete(l.attachments, a.number)
	for _, e := range l.exchanges {
		if e.attachment != a || e.op == protocol.OpPing {
			continue
		}
		if l.removeLocked(e); e.call != nil {
			e.call.dropAttemptLocked(e)
			e.call.failOverLocked(now)
		}
	}
	if l.stream != nil {
		l.pool.lastTag++
		l.stream.Enqueue(&protocol.Request{Op: protocol.OpDetach, Tag: l.pool.lastTag, Attachment: a.number})
		go l.stream.Flush()
	}
}
