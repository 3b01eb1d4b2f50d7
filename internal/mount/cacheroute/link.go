package cacheroute

import (
	"context"
	"time"

	"nelmark.example/nelfs/internal/mount/linkclock"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// dialTimeout outlasts the time for which a server queues a handshake.
	dialTimeout = 12 * time.Second
	// maxSampleGrowth bounds a sample by the link's timeout when its request was sent. So one pause or partition
	// leaves the timeouts short, while congestion multiplies them in each round trip.
	maxSampleGrowth = 4
)

// link is the connection to one cache.
type link struct {
	pool     *Pool
	server   string
	stream   *rpc.Conn // nil while it is being dialed; constant afterwards, like receiver
	receiver *rpc.Receiver
	isClosed bool

	attachments    map[uint32]*attachment // by number
	lastAttachment uint32
	exchanges      map[uint64]*exchange // by tag: the requests whose replies are still of use
	attemptCount   int                  // the exchanges that are attempts
	unansweredSize int                  // bounds the bytes of exchanges that may be in the socket's send buffer

	roundTrip roundTripEstimate
	clock     linkclock.Clock
	traffic   rpc.TrafficSample
	monitor   monitorState
}

// exchange is a request on a link: an OpAttach, an OpPing, or an attempt of a call.
type exchange struct {
	link       *link
	attachment *attachment // nil for a ping that only measures the round trip
	op         protocol.Op
	tag        uint64
	size       int
	sentAt     time.Time
	// maxSample bounds the samples for the link's timeout, and maxStallSample that for its stall timeout.
	maxSample, maxStallSample time.Duration

	call *Call  // only of an attempt
	slot uint32 // only of an attempt
}

// findOrDialLocked returns nil while the server's last failure is recent.
func (p *Pool) findOrDialLocked(server string, now time.Time) *link {
	if l := p.links[server]; l != nil || !p.backoffs[server].isDue(now) || p.ctx.Err() != nil {
		return l
	}
	l := &link{pool: p, server: server, attachments: map[uint32]*attachment{}, exchanges: map[uint64]*exchange{}}
	p.links[server] = l
	go l.run()
	return l
}

// run dials, and then receives until the link ends.
func (l *link) run() {
	ctx, cancel := context.WithTimeout(l.pool.ctx, dialTimeout)
	socket, err := l.pool.options.Dial(ctx, l.server)
	if cancel(); err == nil {
		err = l.start(rpc.NewConn(socket))
	}
	if err == nil {
		err = l.receiver.Run()
	}
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	l.closeLocked(err)
}

func (l *link) start(stream *rpc.Conn) error {
	reply := new(protocol.Reply)
	receiver, err := rpc.NewDirectReceiver(stream, func() error {
		err := stream.Read(reply)
		if err == nil {
			l.acceptFrame(reply)
			reply = new(protocol.Reply)
		}
		return err
	})
	if err != nil {
		stream.Close()
		return err
	}
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	if l.stream, l.receiver = stream, receiver; l.isClosed {
		stream.Close()
		return nil
	}
	now := time.Now()
	l.startMonitorLocked(now)
	for _, a := range l.attachments {
		a.sendAttachLocked(now)
	}
	return nil
}

// enqueueLocked gives request its tag and attachment, and encodes it. a may be nil.
func (l *link) enqueueLocked(request *protocol.Request, a *attachment, now time.Time) *exchange {
	l.pool.lastTag++
	if request.Tag = l.pool.lastTag; a != nil {
		request.Attachment = a.number
	}
	e := &exchange{
		link: l, attachment: a, op: request.Op, tag: request.Tag, size: request.EstimateSize(),
		sentAt: now, maxSample: maxSampleGrowth * l.getTimeoutLocked(now), maxStallSample: maxSampleGrowth * l.getStallTimeoutLocked(now),
	}
	l.exchanges[e.tag] = e
	l.unansweredSize += e.size
	l.stream.Enqueue(request)
	return e
}

// removeLocked makes the link ignore the reply to e.
func (l *link) removeLocked(e *exchange) {
	delete(l.exchanges, e.tag)
	if l.unansweredSize -= e.size; e.call != nil {
		l.attemptCount--
	}
}

func (l *link) acceptFrame(reply *protocol.Reply) {
	l.pool.mu.Lock()
	answered, delay := l.acceptFrameLocked(reply, time.Now())
	l.pool.mu.Unlock()
	if answered == nil {
		reply.Recycle()
		return
	}
	reply.Tag = answered.tag
	answered.router.primary.AcceptReply(reply, delay)
}

// acceptFrameLocked returns the call that reply ends, or nil, and the reply's delay on the link.
func (l *link) acceptFrameLocked(reply *protocol.Reply, now time.Time) (answered *Call, delay time.Duration) {
	l.noteFrameLocked(now)
	e := l.exchanges[reply.Tag]
	if e == nil {
		return nil, 0
	}
	l.removeLocked(e)
	roundTrip := now.Sub(e.sentAt)
	delay = l.clock.MeasureDelay(reply.Clock, now, roundTrip)
	l.pool.linkDelay.addSample(min(delay, e.maxSample), now)
	if e.op == protocol.OpAttach { // which may have waited for the cache to connect to the primary
		e.attachment.acceptAttachReplyLocked(reply, now)
		return nil, 0
	}
	l.pool.roundTrip.addSample(min(roundTrip, e.maxStallSample), now)
	if l.roundTrip.hasSample {
		roundTrip = min(roundTrip, e.maxSample)
	}
	l.roundTrip.addSample(roundTrip)
	if e.op == protocol.OpPing {
		l.acceptHeartbeatLocked(e, time.Duration(reply.Count), now)
	} else if e.call.acceptReplyLocked(e, reply, now) {
		l.confirmFailuresLocked(e, now)
		return e.call, delay
	}
	return nil, 0
}

// closeLocked moves the link's calls elsewhere. cause is nil unless the cache has failed.
func (l *link) closeLocked(cause error) {
	if l.isClosed {
		return
	}
	p, now := l.pool, time.Now()
	l.isClosed = true
	delete(p.links, l.server)
	if l.stream != nil {
		l.stream.Close()
		l.monitor.timer.Stop()
	}
	if cause != nil {
		if p.backoffs[l.server] == nil {
			p.backoffs[l.server] = new(backoff)
			p.options.Logger.Warn("no connection to a cache; other servers answer its calls", "cache", l.server, "error", cause,
				"remedy", "if this persists, check that server with `nelfs status`")
		}
		p.backoffs[l.server].noteFailure(now)
	}
	for _, a := range l.attachments {
		a.detachLocked(now)
	}
}
