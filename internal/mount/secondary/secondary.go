// Package secondary has the pool of a main connection's secondary connections, each of which carries one call at a time.
// It decides when one is opened and closed, and when its call is lost. It has no lock: its user serializes all calls.
package secondary

import (
	"slices"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// minDemandCount calls between two calls of Sweep that find no idle connection open one. So does
	// one call that moves minBulkSize bytes. Fewer calls cost as little on the main connection.
	minDemandCount = 128
	minBulkSize    = 64 << 10
	// maxIdleTickCount is the calls of Sweep for which an unused connection stays open.
	maxIdleTickCount = 10
	// maxMissedReportCount progress reports without a heartbeat show that a call is lost.
	maxMissedReportCount = 8
	// After creditedReportCount such reports, the server's progress no longer postpones the call's timeout.
	creditedReportCount = 2
)

// Connection belongs to its call, which uses the exported fields without the pool's lock.
type Connection struct {
	Stream  *rpc.Conn
	Request protocol.Request // a copy, to be encoded
	Tag     uint64
	Reply   *protocol.Reply // partly read, or nil

	idleTickCount, missedReportCount int
	traffic                          rpc.TrafficSample
	// suspendedTimeout is the call's while its heartbeats are missing, and creditedStart was its start before.
	suspendedTimeout *expiry.Timeout
	creditedStart    expiry.Start
}

// Pool is empty at its zero value.
type Pool struct {
	IsAllowed   bool          // by the server's latest frame
	idle        []*Connection // the latest used is last, and its server thread may still be polling
	busy        []*Connection
	isDialing   bool
	demandCount int
}

// canCarry excludes the calls on locks, which must follow an OpCancel on the main
// connection. It also excludes a claim of a file's pages: recalls that overtake its reply
// would let two clients take the pages from each other for minutes, without using them.
func canCarry(request *protocol.Request) bool {
	op := request.Op
	return !op.IsControl() && op != protocol.OpLock && op != protocol.OpTestLock && op != protocol.OpWaitLock &&
		request.Flags&protocol.FlagExclusive == 0
}

// Take returns an idle connection for request. If there is none, it reports whether the demand justifies a dial.
func (p *Pool) Take(request *protocol.Request) (s *Connection, needsDial bool) {
	if !canCarry(request) {
		return nil, false
	}
	if len(p.idle) == 0 {
		p.demandCount++
		return nil, p.demandCount >= minDemandCount || max(request.Length, uint64(len(request.Data))) >= minBulkSize
	}
	s = p.idle[len(p.idle)-1]
	p.idle, p.busy = p.idle[:len(p.idle)-1], append(p.busy, s)
	s.Tag, s.idleTickCount, s.missedReportCount = request.Tag, 0, 0
	return s, false
}

// BeginDial returns false if a dial is running, or the pool has no room within maxCount. Otherwise EndDial must follow.
func (p *Pool) BeginDial(maxCount int) bool {
	if !p.IsAllowed || len(p.busy) >= maxCount || p.isDialing {
		return false
	}
	p.isDialing = true
	return true
}

// EndDial takes over stream, which is nil after a failure.
func (p *Pool) EndDial(stream *rpc.Conn) {
	if p.isDialing, p.demandCount = false, 0; stream != nil {
		p.idle = append(p.idle, &Connection{Stream: stream})
	}
}

// Release follows the reply to the call of s, which isAllowed unless that tells the client to close s.
func (p *Pool) Release(s *Connection, isAllowed bool, maxTrafficSize uint64) {
	last := len(p.busy) - 1
	p.busy[slices.Index(p.busy, s)] = p.busy[last]
	p.busy = p.busy[:last]
	if p.IsAllowed = p.IsAllowed && isAllowed; isAllowed && s.traffic.GetMaxSize() < maxTrafficSize {
		p.idle = append(p.idle, s)
	} else {
		s.Stream.Close()
	}
}

// HasCalls reports whether any connection is busy.
func (p *Pool) HasCalls() bool { return len(p.busy) > 0 }

// CountReport notes a progress report on the main connection, and reports whether a call is lost. findTimeout may return nil.
func (p *Pool) CountReport(findTimeout func(tag uint64) *expiry.Timeout) (hasLostCall bool) {
	for _, s := range p.busy {
		s.missedReportCount++
		hasLostCall = hasLostCall || s.missedReportCount > maxMissedReportCount
		if s.missedReportCount != creditedReportCount {
			continue
		}
		// Not only once it is lost: pings would have extended its deadline by then.
		if timeout := findTimeout(s.Tag); timeout != nil && timeout.Start.Progress != nil && !timeout.IsDetached {
			s.suspendedTimeout, s.creditedStart = timeout, timeout.Start
			timeout.SuspendCreditLocked()
		}
	}
	return hasLostCall
}

// NoteHeartbeat takes each frame of s.
func (s *Connection) NoteHeartbeat() {
	s.missedReportCount = 0
	s.resumeCredit(s.creditedStart)
}

func (s *Connection) resumeCredit(start expiry.Start) {
	if s.suspendedTimeout != nil && !s.suspendedTimeout.IsDetached {
		s.suspendedTimeout.Start = start
	}
	s.suspendedTimeout = nil
}

// Sweep runs once in each expiry.TickInterval. It closes the idle connections that are unused, or have carried maxTrafficSize bytes.
func (p *Pool) Sweep(maxTrafficSize uint64) {
	for _, s := range p.busy {
		if s.Stream.SampleTraffic(&s.traffic) { // a heartbeat cannot overtake a slow frame
			s.NoteHeartbeat()
		}
	}
	p.demandCount = 0
	p.idle = slices.DeleteFunc(p.idle, func(s *Connection) bool {
		if s.idleTickCount++; s.idleTickCount == 1 {
			s.Stream.SampleTraffic(&s.traffic)
		}
		mustClose := s.idleTickCount > maxIdleTickCount || s.traffic.GetMaxSize() >= maxTrafficSize
		if mustClose {
			s.Stream.Close()
		}
		return mustClose
	})
}

// CloseAll lets progress after the current one count again for the lost calls, which are retransmitted.
func (p *Pool) CloseAll(current *expiry.Progress) {
	for _, s := range slices.Concat(p.idle, p.busy) {
		s.Stream.Close()
		if s.suspendedTimeout != nil {
			s.resumeCredit(expiry.Start{Time: s.suspendedTimeout.Start.Time, Progress: current})
		}
	}
}
