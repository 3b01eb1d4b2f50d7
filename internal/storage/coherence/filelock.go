package coherence

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// MaxLockCount is the number of locked ranges that one session may have.
const MaxLockCount = 1 << 16

// cycleCheckInterval is how often a lock wait in an unconfirmed cycle examines the locks again.
const cycleCheckInterval = 200 * time.Millisecond

// checkLockRequest returns the lock that the call names. An unlock needs no
// permission, so that a revoked user's close still releases.
func (m *Manager) checkLockRequest(call *fscall.Call) (filelock.Held, error) {
	request := call.Request
	lock := request.Lock
	if lock == nil || lock.Type > protocol.WriteLock || lock.Family > protocol.FlockLock || lock.Start > lock.End {
		return filelock.Held{}, unix.EINVAL
	}
	held := filelock.Held{File: m.Resolver.GetBaseID(&request.Target), Session: call.Session.ID, Lock: *lock}
	access := uint32(fscall.AnyAccess)
	if lock.Family != protocol.FlockLock && request.Op != protocol.OpTestLock {
		access = [...]uint32{protocol.Unlock: fscall.AnyAccess, protocol.ReadLock: unix.R_OK, protocol.WriteLock: unix.W_OK}[lock.Type]
	}
	if err := call.RequireHandle(access); err != nil || lock.Type == protocol.Unlock {
		return held, err
	}
	file, err := m.Resolver.OpenBase(&request.Target, unix.O_PATH)
	if err != nil {
		return held, err
	}
	defer file.Close()
	return held, call.CheckOpener(file)
}

// findUndrainedHolder returns the session of a conflicting lock whose descriptor
// may already be closed, if there is one. FUSE reports the last close
// asynchronously; POSIX locks end earlier, in the close itself.
func (m *Manager) findUndrainedHolder(call *fscall.Call, request filelock.Held) []uint64 {
	conflict, exists := m.FileLocks.FindConflict(request)
	if !exists || conflict.Lock.Family == protocol.PosixLock {
		return nil
	}
	return call.SelectUndrained([]uint64{conflict.Session})
}

// drainConflicts stops at the first holder that keeps its lock, which decides the call.
func (m *Manager) drainConflicts(call *fscall.Call, request filelock.Held) {
	for holder := m.findUndrainedHolder(call, request); len(holder) > 0; holder = m.findUndrainedHolder(call, request) {
		m.drainReleases(call, holder)
	}
}

// TestLock executes an OpTestLock.
func (m *Manager) TestLock(call *fscall.Call) error {
	request, err := m.checkLockRequest(call)
	if err != nil {
		return err
	}
	m.drainConflicts(call, request)
	find := m.FileLocks.FindConflict
	if request.Lock.Type == protocol.Unlock {
		find = m.FileLocks.FindOwnLock
	}
	if conflict, exists := find(request); exists {
		if conflict.Session != request.Session {
			conflict.Lock.PID = 0 // it names a process on another machine
		}
		call.Reply.Lock = &conflict.Lock
	}
	return m.flushLockChanges(call, request.File)
}

// WaitForLock executes an OpWaitLock, until ctx ends at the latest, and fills call.Reply.
func (m *Manager) WaitForLock(ctx context.Context, call *fscall.Call) {
	request, err := m.checkLockRequest(call)
	if err == nil {
		err = m.waitForUnlock(ctx, request)
	}
	if ctx.Err() != nil {
		err = unix.EINTR
	}
	call.SetError(err)
}

// waitForUnlock is filelock.Table.Wait, but returns EDEADLK only for a cycle that each other session in it has
// confirmed, since a signal may have ended its wait. A client sends each OpCancel before it acknowledges a later
// recall. Until then request is not in the deadlock graph, so this loop also finds the cycles that form later.
func (m *Manager) waitForUnlock(ctx context.Context, request filelock.Held) error {
	var recalledSessions []uint64
	var batch recall.Batch
	for ctx.Err() == nil {
		if err := m.FileLocks.Wait(ctx, request); !errors.Is(err, unix.EDEADLK) {
			return err
		}
		if sessions := m.FileLocks.ListCycleSessions(request); !slices.Equal(sessions, recalledSessions) {
			recalledSessions, batch = sessions, m.Recalls.Start(recall.Releases, protocol.FileID{}, sessions...)
		}
		intervalContext, cancel := context.WithTimeout(ctx, cycleCheckInterval)
		confirmedSessions := batch.WaitForAnswers(intervalContext)
		cancel()
		if m.FileLocks.HasCycle(request, confirmedSessions) {
			return cmp.Or(m.Records.Flush(m.Records.GetLastPosition()), error(unix.EDEADLK)) // the cycle has locks of any files
		}
	}
	return ctx.Err()
}
