package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/locate"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

type direction int

const (
	toServer direction = iota
	toClient

	frameHeaderSize = 4
	// retransmissionDelay is what a lost packet costs a TCP stream.
	retransmissionDelay = 200 * time.Millisecond
)

// link is one TLS connection. Each direction delivers a prefix of its frames in
// order, however late, and independently of the mount's other links. Unlike TLS,
// it sometimes delivers a mutation twice.
type link struct {
	isPing map[uint64]bool // by tag
	// creditedWaits has the tags whose StatusWaiting had CreditedWait, until their final reply.
	creditedWaits map[uint64]bool

	mount   *mount
	process *serverProcess
	number  int
	queues  [2]*queue // by direction
	// preambleCounts are the writes of package locate that still precede the frames, by direction.
	preambleCounts [2]int
	requests       [][]byte // every frame that the client has written
	isGreeted      bool     // the server has written its Welcome
	greetedAt      time.Duration
}

// queue is one direction of a connection.
type queue struct {
	from, to     node
	segments     []segment
	stalledUntil time.Duration
	isSealed     bool // later frames are lost
	isClosed     bool // by the reader
	changed      chan struct{}
}

type segment struct {
	data      []byte // nil ends the stream
	arrivesAt time.Duration
}

func newQueue(from, to node) *queue {
	return &queue{from: from, to: to, changed: make(chan struct{}, 1)}
}

func (q *queue) closeReader() {
	q.isClosed = true
	q.notifyReader()
}

func (q *queue) notifyReader() {
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

// newDialer returns the function that finds the primary.
func (m *mount) newDialer() func(context.Context) (net.Conn, error) {
	if m.isMirrored() {
		return locate.Search{Volume: volumeName, Servers: clusterMap.ListEndpoints(volumeName), Dial: m.dial}.NewDialer()
	}
	return func(ctx context.Context) (net.Conn, error) {
		return m.dial(ctx, config.Endpoint{Name: m.machines[0].name})
	}
}

// dial stands for the TCP and TLS handshakes, which bind a link to one server process.
func (m *mount) dial(ctx context.Context, server config.Endpoint) (net.Conn, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h, target := m.host, m.findMachine(server)
	m.sleep(m.drawDuration(2 * m.networkLatency))
	for ctx.Err() == nil && m.getTime() < max(h.stalledUntil[toServer], h.stalledUntil[toClient], m.blockedUntil[h.node][target.node], m.blockedUntil[target.node][h.node]) {
		m.waitForSignal(ctx.Done(), retransmissionDelay)
	}
	if ctx.Err() != nil || m.isKilled || !target.isRunning() {
		return nil, unix.ECONNREFUSED
	}
	return &endpoint{link: m.openLink(target.process, m.isMirrored()), input: toClient}, nil
}

func (m *mount) openLink(p *serverProcess, isSearch bool) *link {
	m.counts["connections"]++
	l := &link{mount: m, process: p, number: m.counts["connections"]}
	l.queues = [2]*queue{toServer: newQueue(m.host.node, p.machine.node), toClient: newQueue(p.machine.node, m.host.node)}
	p.inputs, p.outputs = append(p.inputs, l.queues[toServer]), append(p.outputs, l.queues[toClient])
	var admit server.Handler
	if isSearch {
		l.preambleCounts = [2]int{toServer: 2, toClient: 1}
		admit = func(socket net.Conn, _ string) bool { return p.manager.AdmitClient(socket) == nil }
	}
	go p.server.ServeAdmitted(&endpoint{link: l, input: toServer}, m.host.name, admit)
	return l
}

func (s *simulation) send(q *queue, data []byte) {
	if q.isSealed {
		return
	}
	delay := s.drawDuration(s.networkLatency)
	if s.drawPercent(s.lossPercent) {
		delay += retransmissionDelay
	}
	q.segments, q.isSealed = append(q.segments, segment{data, s.getTime() + delay}), data == nil
	q.notifyReader()
}

// truncate loses a random suffix of the bytes in flight, and everything after
// them. Unless isSilent, the reader then sees the end of the stream.
func (s *simulation) truncate(q *queue, isSilent bool) {
	q.segments, q.isSealed = q.segments[:s.random.IntN(len(q.segments)+1)], false
	if last := len(q.segments) - 1; last >= 0 && len(q.segments[last].data) > 1 && s.drawPercent(20) {
		q.segments[last].data = q.segments[last].data[:1+s.random.IntN(len(q.segments[last].data)-1)]
	}
	if !isSilent {
		s.send(q, nil)
	}
	q.isSealed = true
}

// readQueue blocks as a socket would. It also waits for *stalledUntil.
func (s *simulation) readQueue(q *queue, buffer []byte, stalledUntil *time.Duration) (int, error) {
	for !q.isClosed {
		remaining := runLimit
		if len(q.segments) > 0 {
			remaining = max(q.segments[0].arrivesAt, q.stalledUntil, *stalledUntil, s.blockedUntil[q.from][q.to]) - s.getTime()
		}
		if remaining > 0 {
			s.waitForSignal(q.changed, remaining)
			continue
		}
		next := &q.segments[0]
		if next.data == nil {
			return 0, io.EOF
		}
		count := copy(buffer, next.data)
		if next.data = next.data[count:]; len(next.data) == 0 {
			q.segments = q.segments[1:]
		}
		return count, nil
	}
	return 0, net.ErrClosed
}

// endpoint is the net.Conn at one end of a link.
type endpoint struct {
	net.Conn // nil; the product needs only the methods below
	link     *link
	input    direction
	unsent   []byte // the start of a frame
}

func (e *endpoint) Read(buffer []byte) (int, error) {
	m := e.link.mount
	m.mu.Lock()
	defer m.mu.Unlock()
	count, err := m.readQueue(e.link.queues[e.input], buffer, &m.host.stalledUntil[e.input])
	if err == nil && e.input == toServer && e.link.isGreeted && e.link.process == m.server.process {
		m.renewLease()
	}
	return count, err
}

func (e *endpoint) Write(data []byte) (int, error) {
	m := e.link.mount
	m.mu.Lock()
	defer m.mu.Unlock()
	if output := 1 - e.input; e.link.preambleCounts[output] > 0 {
		e.link.preambleCounts[output]--
		m.send(e.link.queues[output], bytes.Clone(data))
		return len(data), nil
	}
	for e.unsent = append(e.unsent, data...); len(e.unsent) >= frameHeaderSize; {
		size := frameHeaderSize + int(binary.BigEndian.Uint32(e.unsent))
		if size > len(e.unsent) {
			break
		}
		frame := e.unsent[:size]
		if e.unsent = e.unsent[size:]; e.input == toClient {
			e.link.sendRequest(frame)
		} else {
			e.link.sendReply(frame)
		}
	}
	return len(data), nil
}

func (e *endpoint) RemoteAddr() net.Addr { return &net.UnixAddr{Name: "simulated"} }

func (e *endpoint) Close() error {
	e.link.mount.mu.Lock()
	defer e.link.mount.mu.Unlock()
	e.link.queues[e.input].closeReader()
	e.link.mount.send(e.link.queues[1-e.input], nil)
	return nil
}

func (l *link) decodeFrame(frame []byte, message codec.Message) {
	if err := codec.Decode(frame[frameHeaderSize:], message); err != nil {
		l.mount.reportViolation("link %d: %v", l.number, err)
	}
}

func (l *link) sendRequest(frame []byte) {
	m := l.mount
	m.send(l.queues[toServer], frame)
	if l.requests = append(l.requests, frame); len(l.requests) == 1 {
		m.links = append(m.links, l)
		m.logEvent("%s link %d > hello", m.name, l.number)
		m.noteEvent(helloEvent)
		return
	}
	var request protocol.Request
	l.decodeFrame(frame, &request)
	m.logEvent("%s link %d > %v tag %d slot %d deadline %v holds %d, %d bytes",
		m.name, l.number, request.Op, request.Tag, request.Slot, request.Deadline, len(request.Holds), len(frame))
	if l.isPing == nil {
		l.isPing, l.creditedWaits = map[uint64]bool{}, map[uint64]bool{}
	}
	l.isPing[request.Tag] = request.Op == protocol.OpPing
	if request.Op == protocol.OpReplay && request.Flags&protocol.FlagComplete == 0 {
		m.counts["replayed writes"]++
		m.noteEvent(replayEvent)
	}
	if request.Op.IsMutation() {
		m.usedSlots[request.Slot] = true
		// Holds are counted for each reply, so a request that grants one is never duplicated.
		if request.Op != protocol.OpCreate && request.Op != protocol.OpLink && !m.isStopping && m.drawPercent(m.lossPercent) {
			m.counts["duplicated frames"]++
			delay := m.drawDuration(choose(m.simulation, m.networkLatency, callLimit))
			m.startTask(&m.workers, func() {
				m.sleep(delay)
				m.send(l.queues[toServer], frame)
			})
		}
	}
	m.noteEvent(frameEvent)
}

func (l *link) sendReply(frame []byte) {
	m := l.mount
	if l.process.hasCrashed {
		return
	}
	m.send(l.queues[toClient], frame)
	if !l.isGreeted {
		var welcome protocol.Welcome
		l.decodeFrame(frame, &welcome)
		m.logEvent("%s link %d < welcome %q", m.name, l.number, welcome.Refusal)
		if l.isGreeted = welcome.Refusal == ""; l.isGreeted {
			l.greetedAt = m.getTime()
			m.observeSession(welcome.Session)
		}
		return
	}
	var reply protocol.Reply
	l.decodeFrame(frame, &reply)
	m.logEvent("%s link %d < tag %d status %d errno %d recall %t, %d bytes", m.name, l.number, reply.Tag, reply.Status, reply.Errno, reply.Recall != nil, len(frame))
	if reply.Status == protocol.StatusWaiting && reply.Count == protocol.CreditedWait {
		l.creditedWaits[reply.Tag] = true
	} else {
		delete(l.creditedWaits, reply.Tag)
	}
	// While a call waits for a replay or a large transfer, a ping's reply is the only sign of service.
	if reply.Tag != 0 && (!l.isPing[reply.Tag] || len(l.creditedWaits) > 0) && reply.Status != protocol.StatusLate && m.getTime() >= l.process.machine.diskHungUntil {
		m.service.noteReply(m.getTime())
	}
	if reply.Status == protocol.StatusLate {
		m.counts["late replies"]++
	}
	if reply.Deferral != nil {
		m.counts["deferred writes"]++
		m.lastWriter = m.host
		m.noteEvent(deferralEvent)
	}
	for _, entry := range reply.Entries {
		if !entry.Attributes.IsDirectory() && !m.isIssued[entry.Node.ID] {
			m.isIssued[entry.Node.ID], m.nodes = true, append(m.nodes, issuedNode{m.host, entry.Node})
		}
	}
	m.noteEvent(frameEvent)
}
