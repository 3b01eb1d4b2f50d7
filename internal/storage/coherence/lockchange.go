package coherence

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A change of a file's locks is logged and applied under its key lock, and flushed without that. So the lockers of one file share flushes.
//
// Invariant: no reply depends on a change that is not durable. One that only reads the table flushes the file's latest change.

// handoverTimeout bounds how long the flush of an unlock waits for the record of its successor, which is running by then.
const handoverTimeout = time.Millisecond

// lockPositions has the log position of the latest lock change of the files that hash to each element.
type lockPositions [1024]atomic.Uint64

func (p *lockPositions) getShard(file protocol.FileID) *atomic.Uint64 {
	return &p[file.Inode%uint64(len(p))]
}

func (p *lockPositions) raisePosition(file protocol.FileID, position wal.Position) {
	shard := p.getShard(file)
	for latest := shard.Load(); latest < position && !shard.CompareAndSwap(latest, position); {
		latest = shard.Load()
	}
}

// flushLockChanges makes the locks of file durable, as far as call has seen or changed them. An error has stopped the volume.
func (m *Manager) flushLockChanges(call *fscall.Call, file protocol.FileID) error {
	call.PrepareLogWait()
	return m.Records.Flush(m.lockPositions.getShard(file).Load())
}

// ChangeLock executes an OpLock. One record is both its intent and its outcome.
func (m *Manager) ChangeLock(call *fscall.Call) (session.Result, error) {
	defer m.View.Gate.Leave(call)
	parked := call.ClientWait.Successor
	call.ClientWait.Successor = nil
	result, successor, err := m.tryLockChange(call)
	if parked != nil {
		parked.Finish()
	}
	if err != nil {
		return result, err
	}
	successor.WaitUntilFinished(handoverTimeout)
	return result, m.flushLockChanges(call, m.Resolver.GetBaseID(&call.Request.Target))
}

// tryLockChange makes one attempt, without its flush. It returns any request that is parked on the same locks.
func (m *Manager) tryLockChange(call *fscall.Call) (session.Result, *filelock.Successor, error) {
	request, err := m.checkLockRequest(call)
	if err != nil {
		return session.Result{Errno: fscall.GetErrno(err)}, nil, nil
	}
	if parked := m.FileLocks.Park(request); parked != nil {
		call.ClientWait.Successor = parked
		return session.Result{}, nil, call.Postpone(func() error {
			call.BeforeClientWait()
			defer call.ResumeWork()
			m.FileLocks.WaitUntilFree(parked)
			return nil
		})
	}
	if call.ClientWait.DrainedSessions == nil && len(m.findUndrainedHolder(call, request)) > 0 {
		return session.Result{}, nil, call.Postpone(func() error {
			m.drainConflicts(call, request)
			return nil
		})
	}
	key := lockorder.MakeRangesLock(request.File)
	m.Keys.Lock(key)
	defer m.Keys.Unlock(key)
	result, change := m.decideLockChange(request)
	if change == nil {
		return result, nil, nil
	}
	if !m.View.Gate.Admit(call) {
		return session.Result{IsLate: true}, nil, nil
	}
	successor, logged := m.FileLocks.FindParked(request), &record.Record{ID: call.GetRequestID(), Lock: change, Outcome: &result}
	err = m.Records.Append(logged, func(position wal.Position) error {
		m.lockPositions.raisePosition(request.File, position) // before any call can see the change
		m.Records.Apply(logged)
		return nil
	})
	return result, successor, err
}

// decideLockChange returns the result of request, and the change to log, or nil. The caller holds the file's key lock.
func (m *Manager) decideLockChange(request filelock.Held) (result session.Result, change *filelock.Held) {
	_ = m.checkLostPages(request.File) // which fails no lock; any other error has stopped the volume
	result = session.Result{Count: request.Session}
	if _, exists := m.FileLocks.FindConflict(request); exists {
		// A failed flock conversion drops the old lock, as in the kernel.
		result, request.Lock.Type = session.Result{Errno: unix.EAGAIN}, protocol.Unlock
		if request.Lock.Family != protocol.FlockLock {
			return result, nil
		}
	}
	if request.Lock.Type == protocol.Unlock {
		if _, isHeld := m.FileLocks.FindOwnLock(request); !isHeld {
			return result, nil
		}
	}
	if m.FileLocks.CountLocks(request.Session) >= MaxLockCount && (request.Lock.Type != protocol.Unlock || m.FileLocks.WouldSplit(request)) {
		return session.Result{Errno: unix.ENOLCK}, nil
	}
	return result, &request
}
