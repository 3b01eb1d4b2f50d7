package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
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
	mount     *mount
	process   *serverProcess
	number    int
	queues    [2]queue // by direction
	requests  [][]byte // every frame that the client has written
	isGreeted bool     // the server has written its Welcome
}

type queue struct {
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

func (q *queue) notifyReader() {
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

// dial stands for the TCP and TLS handshakes, which bind a link to one server process.
func (m *mount) dial(ctx context.Context) (net.Conn, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sleep(m.drawDuration(2 * m.networkLatency))
	for ctx.Err() == nil && m.getTime() < max(m.host.stalledUntil[toServer], m.host.stalledUntil[toClient]) {
		m.waitForSignal(ctx.Done(), retransmissionDelay)
	}
	if ctx.Err() != nil || m.isKilled || !m.server.isRunning() {
		return nil, unix.ECONNREFUSED
	}
	l := m.openLink()
	m.links = append(m.links, l)
	return &endpoint{link: l, input: toClient}, nil
}

func (m *mount) openLink() *link {
	m.counts["connections"]++
	l := &link{mount: m, process: m.server.process, number: m.counts["connections"]}
	for index := range l.queues {
		l.queues[index].changed = make(chan struct{}, 1)
	}
	l.process.links = append(l.process.links, l)
	go l.process.server.ServeConnection(&endpoint{link: l, input: toServer}, m.host.name)
	return l
}

func (l *link) send(to direction, data []byte) {
	m, q := l.mount, &l.queues[to]
	if q.isSealed {
		return
	}
	delay := m.drawDuration(m.networkLatency)
	if m.drawPercent(m.lossPercent) {
		delay += retransmissionDelay
	}
	q.segments, q.isSealed = append(q.segments, segment{data, m.getTime() + delay}), data == nil
	q.notifyReader()
}

// truncate loses a random suffix of the bytes in flight, and everything after
// them. Unless isSilent, the reader then sees the end of the stream.
func (l *link) truncate(to direction, isSilent bool) {
	m, q := l.mount, &l.queues[to]
	q.segments, q.isSealed = q.segments[:m.random.IntN(len(q.segments)+1)], false
	if last := len(q.segments) - 1; last >= 0 && len(q.segments[last].data) > 1 && m.drawPercent(20) {
		q.segments[last].data = q.segments[last].data[:1+m.random.IntN(len(q.segments[last].data)-1)]
	}
	if !isSilent {
		l.send(to, nil)
	}
	q.isSealed = true
}

// endpoint is the net.Conn at one end of a link.
type endpoint struct {
	net.Conn // nil; the product needs only the methods below
	link     *link
	input    direction
}

func (e *endpoint) Read(buffer []byte) (int, error) {
	m, q := e.link.mount, &e.link.queues[e.input]
	m.mu.Lock()
	defer m.mu.Unlock()
	for !q.isClosed {
		remaining := runLimit
		if len(q.segments) > 0 {
			remaining = max(q.segments[0].arrivesAt, q.stalledUntil, m.host.stalledUntil[e.input]) - m.getTime()
		}
		if remaining > 0 {
			m.waitForSignal(q.changed, remaining)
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
		if e.input == toServer && e.link.isGreeted && e.link.process == m.server.process {
			m.renewLease()
		}
		return count, nil
	}
	return 0, net.ErrClosed
}

func (e *endpoint) Write(data []byte) (int, error) {
	m := e.link.mount
	m.mu.Lock()
	defer m.mu.Unlock()
	for rest := bytes.Clone(data); len(rest) > 0; {
		size := frameHeaderSize + binary.BigEndian.Uint32(rest)
		if e.input == toClient {
			e.link.sendRequest(rest[:size])
		} else {
			e.link.sendReply(rest[:size])
		}
		rest = rest[size:]
	}
	return len(data), nil
}

func (e *endpoint) RemoteAddr() net.Addr { return &net.UnixAddr{Name: "simulated"} }

func (e *endpoint) Close() error {
	e.link.mount.mu.Lock()
	defer e.link.mount.mu.Unlock()
	e.link.queues[e.input].isClosed = true
	e.link.queues[e.input].notifyReader()
	e.link.send(1-e.input, nil)
	return nil
}

func (l *link) decodeFrame(frame []byte, message codec.Message) {
	if err := codec.Decode(frame[frameHeaderSize:], message); err != nil {
		l.mount.reportViolation("link %d: %v", l.number, err)
	}
}

func (l *link) sendRequest(frame []byte) {
	m := l.mount
	l.send(toServer, frame)
	if l.requests = append(l.requests, frame); len(l.requests) == 1 {
		m.logEvent("%s link %d > hello", m.name, l.number)
		m.noteEvent(helloEvent)
		return
	}
	var request protocol.Request
	l.decodeFrame(frame, &request)
	m.logEvent("%s link %d > %v tag %d slot %d deadline %v holds %d, %d bytes",
		m.name, l.number, request.Op, request.Tag, request.Slot, request.Deadline, len(request.Holds), len(frame))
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
				l.send(toServer, frame)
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
	l.send(toClient, frame)
	if !l.isGreeted {
		var welcome protocol.Welcome
		l.decodeFrame(frame, &welcome)
		m.logEvent("%s link %d < welcome %q", m.name, l.number, welcome.Refusal)
		if l.isGreeted = welcome.Refusal == ""; l.isGreeted {
			m.observeSession(welcome.Session)
		}
		return
	}
	var reply protocol.Reply
	l.decodeFrame(frame, &reply)
	m.logEvent("%s link %d < tag %d status %d errno %d recall %t, %d bytes", m.name, l.number, reply.Tag, reply.Status, reply.Errno, reply.Recall != nil, len(frame))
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
