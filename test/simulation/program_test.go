package simulation

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const programFileName = "program"

// programUse is a successful open of the program that has not been closed.
type programUse struct {
	isExecution bool // or else it is open for writing
	requestedAt time.Duration
}

// runProgramOpens executes the program, or opens it for writing, in each round.
func (m *mount) runProgramOpens() {
	for m.waitForRound() {
		use := &programUse{isExecution: m.drawPercent(50), requestedAt: m.getTime()}
		request := protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: programFileName}, OpenFlags: unix.O_WRONLY}
		if use.isExecution {
			request.OpenFlags, request.Flags = unix.O_RDONLY, protocol.FlagExecute
		}
		reply := m.call(request)
		switch {
		case reply.Errno == 0:
			m.useProgram(use)
		case reply.Errno == unix.ETXTBSY:
			m.counts["busy programs"]++
		case !isOutcomeUnknown(reply):
			m.reportViolation("wrong reply: an open of the program on %s failed with %v", m.name, reply.Errno)
		}
		m.releaseHolds(reply)
	}
}

// useProgram checks that execution and writing exclude each other for as long as both sessions last.
func (m *mount) useProgram(use *programUse) {
	m.counts["program opens"]++
	for _, h := range m.hosts {
		other := h.mount.programUse
		if other != nil && other.isExecution != use.isExecution && m.isEntitled(use.requestedAt) && h.mount.isEntitled(other.requestedAt) {
			m.reportViolation("missing ETXTBSY: %s has opened the program, in conflict with %s since %v", m.name, h.mount.name, other.requestedAt)
		}
	}
	m.programUse = use
	m.sleep(m.drawDuration(choose(m.simulation, m.networkLatency, roundInterval, 3*roundInterval)))
	m.programUse = nil
}
