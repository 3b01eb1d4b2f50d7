package simulation

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const lockFileName = "lock"

// lockGrant is an exclusive lock whose reply has arrived.
type lockGrant struct {
	mount       *mount
	requestedAt time.Duration
}

func (m *mount) makeLockRequest(file *openFile, lockType protocol.LockType, owner uint64) protocol.Request {
	return file.bindRequest(protocol.Request{Op: protocol.OpLock, Lock: &protocol.Lock{Family: m.lockFamily, Type: lockType, Owner: owner, End: math.MaxInt64}})
}

func (m *mount) runLocks() {
	file := m.openFixedFile(lockFileName)
	if file == nil {
		return
	}
	defer m.releaseHolds(file.Reply)
	request := m.makeLockRequest(file, protocol.WriteLock, 1)
	for m.waitForRound() {
		start := m.getTime()
		reply := m.call(request)
		if reply.Errno == unix.EAGAIN {
			m.waitForLock(request)
			start = m.getTime()
			reply = m.call(request)
		}
		switch {
		case reply.Errno == unix.EAGAIN:
			continue
		case reply.Errno == 0:
			m.holdLock(file, &lockGrant{m, start}, reply.Count)
		case !isOutcomeUnknown(reply):
			m.reportViolation("wrong reply: lock on %s failed with %v", m.name, reply.Errno)
		}
		m.callUntilAnswered(m.makeLockRequest(file, protocol.Unlock, 1))
	}
}

func (m *mount) waitForLock(request protocol.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), m.drawDuration(4*roundInterval))
	defer cancel()
	m.runUnlocked(func() { _ = m.client.WaitForLock(ctx, &request) }) // the next OpLock decides
}

// holdLock checks that grant excludes every other, and that a holder who lost
// the lock with its session finds out.
func (m *mount) holdLock(file *openFile, grant *lockGrant, session uint64) {
	if m.isEntitled(grant.requestedAt) {
		m.counts["lock grants"]++
		if other := m.lockHolder; other != nil && other.mount.isEntitled(other.requestedAt) {
			m.reportViolation("two lock holders: %s, and %s since %v", m.name, other.mount.name, other.requestedAt)
		}
		m.lockHolder = grant
	}
	wasHolder := m.lockHolder == grant
	m.appendUnderLock(file, grant, session)
	m.sleep(m.drawDuration(choose(m.simulation, m.networkLatency, roundInterval, 3*roundInterval)))

	for reply := (*protocol.Reply)(nil); !m.isKilled && (reply == nil || reply.Errno == unix.ETIMEDOUT); m.sleep(m.drawDuration(time.Second)) {
		isSuperseded := wasHolder && m.lockHolder != grant
		reply = m.call(file.bindRequest(protocol.Request{Op: protocol.OpRead, LockSession: session}))
		if reply.Errno == 0 && isSuperseded || reply.Errno == unix.EIO && m.isEntitled(grant.requestedAt) {
			m.reportViolation("lock fencing: a read on %s gave errno %d; lock granted to another: %t", m.name, reply.Errno, isSuperseded)
		}
	}
	if m.lockHolder == grant {
		m.lockHolder = nil
	}
}

// auditLock requires that every worker has finished.
func (m *mount) auditLock() {
	file := m.openFixedFile(lockFileName)
	defer m.releaseHolds(file.Reply)
	if reply := m.call(m.makeLockRequest(file, protocol.WriteLock, 2)); reply.Errno != 0 {
		m.reportViolation("leaked lock: a lock on the unused file failed with %v", reply.Errno)
	}
}
