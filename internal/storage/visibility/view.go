// Package visibility decides what a call may see of a volume's pending changes, and when it must wait for them.
//
// Invariants:
//   - No call sees data or a name that a crash could remove, except its own session's deferred writes. What counts is its reply.
//   - No call uses a file that lacks acknowledged writes, until their replay has ended.
//   - No call passes a mutation that its client may have reported as failed (Gate).
//   - A directory shows only mtimes that the log has, and a file no hidden link.
//
// Lock order: that of package lockorder. A call waits for a replay without the file's inode lock, which the replay needs.
package visibility

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/orphan"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// View is the pending changes of one serving volume. Mutations write it, and every call reads it.
// Initialize must precede its first use.
type View struct {
	Keys      *keylock.Table
	Tree      *tree.Tree
	Orphans   *orphan.Directory
	Marks     *deferral.MarkTable
	Lifecycle *lifecycle.State
	// FlushLog makes the log durable up to a position.
	FlushLog func(position uint64) error
	// IsLogDurable reports whether FlushLog would return at once.
	IsLogDurable func(position uint64) bool

	Gate      Gate
	Stamps    DirectoryStamps
	Transfers TransferTable
	// ResumeTokens is for fscall.Call.AcquireResumeToken.
	ResumeTokens chan struct{}
}

// maxResumedCallCount bounds the calls that run again at once after a wait that any number
// may share. They have given up the tokens which otherwise bound the server's threads.
const maxResumedCallCount = 64

// Initialize sets the clock that deadlines refer to.
func (v *View) Initialize(clock func() time.Duration) {
	v.Gate.initialize(clock)
	v.ResumeTokens = make(chan struct{}, maxResumedCallCount)
}

// LockForRead locks file in mode. Unless call.DelaysFlushes, it returns once all of the file's visible changes are
// durable. Without an error, the caller must unlock the result.
func (v *View) LockForRead(call *fscall.Call, file protocol.FileID, mode keylock.Mode) (keylock.Request, error) {
	lock := lockorder.MakeInodeLock(file, mode)
	v.Transfers.PrepareToLock(call, file)
	if err := v.WaitForReplay(call, file); err != nil {
		return lock, err
	}
	v.Keys.Lock(lock)
	err := v.flushForReader(call, file)
	if err != nil {
		v.Keys.Unlock(lock)
	}
	return lock, err
}

// TryLockForFill is LockForRead for a cache's fill. It returns false instead of waiting for a lock, a replay or the log.
func (v *View) TryLockForFill(file protocol.FileID, mode keylock.Mode) (_ keylock.Request, isLocked bool) {
	lock := lockorder.MakeInodeLock(file, mode)
	if !v.Keys.TryLock(lock) {
		return lock, false
	}
	if !v.IsDurable(file) {
		v.Keys.Unlock(lock)
		return lock, false
	}
	return lock, true
}

// maxWalkWaiterCount bounds the threads that wait in walks for a large write or read.
const maxWalkWaiterCount = 256

// walkWaiterCount is for all volumes, because the thread limit is the process's.
var walkWaiterCount atomic.Int32

// LockForWalk is LockForRead for a walk, which has a thread to itself for the user's credentials.
// So that waits for another client take a bounded number of threads, it may postpone the call.
func (v *View) LockForWalk(call *fscall.Call, file protocol.FileID) (keylock.Request, error) {
	mustPostpone := v.IsAwaitingReplay(call, file)
	if !mustPostpone && v.Transfers.contains(file) {
		mustPostpone = walkWaiterCount.Add(1) > maxWalkWaiterCount
		defer walkWaiterCount.Add(-1)
	}
	if !mustPostpone {
		return v.LockForRead(call, file, keylock.Read)
	}
	return keylock.Request{}, call.Postpone(func() error {
		lock, err := v.LockForRead(call, file, keylock.Read)
		if err == nil {
			v.Keys.Unlock(lock)
			call.AcquireResumeToken(v.ResumeTokens)
		}
		return err
	})
}

// Stat reads the attributes that clients see. The caller has locked the inode.
func (v *View) Stat(file *tree.File) error {
	if err := v.Stamps.Stat(file); err != nil {
		return err
	}
	v.Orphans.HideLink(file)
	return nil
}

// TryStat is Stat for a caller that validates the inode's version afterwards. It returns false instead of waiting or failing.
func (v *View) TryStat(file *tree.File) bool {
	isOverlapped, err := v.Stamps.statWithoutLock(file)
	v.Orphans.HideLink(file)
	return err == nil && !isOverlapped
}

// IsRemoved reports whether only some descriptor on this server keeps a locked file, whose attributes are current.
func (v *View) IsRemoved(file *tree.File) bool {
	return file.Attributes.LinkCount == 0 && !v.Orphans.Contains(file.ID)
}

// IsDurable reports whether LockForRead would neither flush nor wait for a replay of file.
func (v *View) IsDurable(file protocol.FileID) bool {
	if !v.Marks.MayContain(file) {
		return true
	}
	m, replayed := v.Marks.Find(file)
	return replayed == nil && (isSettled(&m) || v.IsLogDurable(m.Position))
}

// isSettled reports whether m is absent, or stands for no deferred write.
func isSettled(m *record.Mark) bool { return m.Session == 0 || m.IsDurable }

// flushForReader makes the writes to file durable, so that no call sees bytes that a crash could remove.
func (v *View) flushForReader(call *fscall.Call, file protocol.FileID) error {
	m, _ := v.Marks.Find(file)
	if isSettled(&m) {
		return nil
	}
	return v.flushOrDelay(call, m.Position)
}

// flushOrDelay makes the write at position durable, now or in FlushSeenWrites. A flush under the inode lock of
// a shared log would stop its appends, so that each flush covered only a few; see journal/publish.md.
func (v *View) flushOrDelay(call *fscall.Call, position uint64) error {
	if !call.DelaysFlushes {
		return v.FlushLog(position)
	}
	if !v.IsLogDurable(position) {
		call.SeenPositions = append(call.SeenPositions, position)
	}
	return nil
}

// FlushSeenWrites makes the writes at call.SeenPositions durable, and clears call.DelaysFlushes. An error has stopped the volume.
func (v *View) FlushSeenWrites(call *fscall.Call) error {
	positions := call.SeenPositions
	call.DelaysFlushes, call.SeenPositions = false, nil
	for _, position := range positions {
		if err := v.FlushLog(position); err != nil {
			return err
		}
	}
	return nil
}

// FlushWrites makes the deferred writes to file durable, unless they are of exceptSession. It honors call.DelaysFlushes.
func (v *View) FlushWrites(call *fscall.Call, file protocol.FileID, exceptSession uint64) error {
	if m, _ := v.Marks.Find(file); m.Session != 0 && m.Session != exceptSession {
		return v.flushOrDelay(call, m.Position)
	}
	return nil
}

// SyncFile executes an OpSync of file: it makes its deferred writes durable. Every other mutation was durable before
// its reply.
func (v *View) SyncFile(call *fscall.Call, file protocol.FileID) error {
	v.Tree.CloseSharedWriter(file)
	if err := v.WaitForReplay(call, file); err != nil {
		return err
	}
	return v.flushForReader(call, file)
}
