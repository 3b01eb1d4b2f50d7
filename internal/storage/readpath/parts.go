package readpath

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A client splits a large read into concurrent parts, and accepts them if their data versions
// are equal. If they are not, it repeats them under a readLock. The versions alone make the
// result right; the lock only keeps writers from starving the read. See journal/large-files.md.

const (
	maxReadLockCount = 4096
	// maxLockedPartCount is more parts than the largest read has.
	maxLockedPartCount = 2 * protocol.MaxWriteSize / protocol.MaxDataSize
)

var versionSeed = maphash.MakeSeed()

// GetDataVersion returns a number that changes with each mutation of a file, which the caller has locked.
func (r *Reader) GetDataVersion(file protocol.FileID) uint64 {
	return maphash.Comparable(versionSeed, r.StartTime) + r.Resolver.Directories.ReadVersion(file.Inode)
}

// VersionClock is the time, and the count of other processes' changes, before a file's attributes are read.
type VersionClock struct {
	readTime    unix.Timespec
	changeCount uint64
}

// ReadVersionClock returns the present VersionClock.
func (r *Reader) ReadVersionClock() (clock VersionClock) {
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &clock.readTime) // the zero time gives no version
	r.Watch.Refresh()
	clock.changeCount = r.Watch.GetChangeCount()
	return clock
}

// GetPageVersion identifies the content of a file that had attributes after
// clock. Unlike the data version, it does not change with mutations of other files.
func (r *Reader) GetPageVersion(attributes *protocol.Attributes, clock VersionClock) uint64 {
	// File systems take the ctime from the coarse clock, and some store only its seconds.
	earliestChange := protocol.Timestamp{Seconds: clock.readTime.Sec, Nanoseconds: uint32(clock.readTime.Nsec)}
	if attributes.ChangeTime.Nanoseconds == 0 {
		earliestChange.Nanoseconds = 0
	}
	if attributes.ChangeTime.Compare(earliestChange) >= 0 {
		return 0
	}
	return 1 | maphash.Comparable(versionSeed, struct {
		startTime, changeTime protocol.Timestamp
		size, changeCount     uint64
	}{r.StartTime, attributes.ChangeTime, attributes.Size, clock.changeCount})
}

// readVersionedFile executes an OpRead that has a Mode.
func (r *Reader) readVersionedFile(call *fscall.Call, access uint32) error {
	if err := call.RequireHandle(access); err != nil {
		return err
	}
	request, locks := call.Request, &r.readLocks
	key := readLockKey{call.Session.ID, request.StageID, r.Resolver.GetBaseID(&request.Target)}
	switch request.Mode {
	case protocol.BeginLockedRead:
		return r.beginLockedRead(call, key)
	case protocol.EndLockedRead:
		locks.remove(key)
		return nil
	case protocol.ReadPart, protocol.ReadAhead:
		if lock := locks.use(key); lock != nil {
			defer lock.parts.Done()
			return r.readLockedPart(call, lock)
		}
		return r.readOpenFile(call, access, 0, r.readPart)
	}
	return unix.EINVAL
}

func (r *Reader) readPart(call *fscall.Call, file *tree.File) error {
	call.Reply.Count = r.GetDataVersion(file.ID)
	if call.Request.Flags&protocol.FlagPageCache == 0 {
		return r.readData(call, file)
	}
	if call.Request.Mode == protocol.ReadAhead {
		call.Request.Flags &^= protocol.FlagPageCache
	}
	clock := r.ReadVersionClock()
	err := r.readData(call, file)
	call.Reply.Offset = r.GetPageVersion(&file.Attributes, clock)
	return err
}

// readLockedPart must not lock the inode, which would queue it behind the writers that wait for lock.
func (r *Reader) readLockedPart(call *fscall.Call, lock *readLock) error {
	if call.Request.Length > protocol.MaxDataSize {
		return unix.E2BIG
	}
	file, err := r.Resolver.OpenBase(&call.Request.Target, getReadFlags(call.Request))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := call.CheckOpener(file); err != nil {
		return err
	}
	call.Reply.Count = lock.dataVersion
	if r.needsSnapshot(call, file, lock) {
		if err := r.replaceLockWithSnapshot(call, file, lock); err != nil {
			return err
		}
	}
	lock.sourceMu.RLock()
	defer lock.sourceMu.RUnlock()
	if lock.snapshot != nil {
		return lock.readSnapshot(call)
	}
	start := time.Now()
	err = r.readData(call, file)
	lock.diskTime.Add(int64(time.Since(start)))
	lock.sentSize.Add(uint64(len(call.Reply.Data)))
	return r.CheckRead(file, err)
}

func (r *Reader) beginLockedRead(call *fscall.Call, key readLockKey) error {
	if key.stageID == 0 {
		return unix.EINVAL
	}
	if err := call.LoadUser(); err != nil {
		return err
	}
	if err := r.Coherence.WriteBackPages(call, key.file); err != nil {
		return err
	}
	inodeLock, err := r.View.LockForRead(call, key.file, keylock.Read)
	if err != nil {
		return err
	}
	r.Keys.Disown(inodeLock) // a later call or the expiry unlocks it
	lock := &readLock{
		dataVersion: r.GetDataVersion(key.file), offset: call.Request.Offset, length: min(call.Request.Length, protocol.MaxWriteSize),
		transfers: &r.View.Transfers, lockedAt: time.Now(), unlock: func() { r.Keys.Unlock(inodeLock) },
	}
	if !r.readLocks.add(key, lock) {
		lock.unlock()
	}
	return nil
}

type readLockKey struct {
	session, stageID uint64
	file             protocol.FileID
}

// readLock is a shared lock on an inode that outlasts the call which took it.
type readLock struct {
	transfers      *visibility.TransferTable // has the file while the lock is in its table
	dataVersion    uint64
	offset, length uint64 // of the whole read
	lockedAt       time.Time
	expiry         *time.Timer
	parts          sync.WaitGroup // that are being read
	partCount      int            // guarded by readLockTable.mu
	// These are totals of the parts that were read from the file.
	diskTime atomic.Int64
	sentSize atomic.Uint64
	// hasSnapshotAttempt is set once, and isCopying during that attempt, in which the lock does not expire.
	hasSnapshotAttempt, isCopying atomic.Bool

	// sourceMu is held shared while a part is read, and exclusively to change the fields below.
	sourceMu sync.RWMutex
	snapshot []byte // nil while the inode is locked
	unlock   func() // releases the inode or the snapshot
}

// readLockTable has a volume's readLocks. Its zero value is empty.
type readLockTable struct {
	mu    sync.Mutex
	byKey map[readLockKey]*readLock
}

// add returns false for a retransmission, and if the table is full.
func (t *readLockTable) add(key readLockKey, lock *readLock) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byKey == nil {
		t.byKey = map[readLockKey]*readLock{}
	}
	if t.byKey[key] != nil || len(t.byKey) == maxReadLockCount {
		return false
	}
	lock.expiry = time.AfterFunc(visibility.MaxPartGap, func() { t.expireLock(key, lock) })
	t.byKey[key] = lock
	lock.transfers.Add(key.file)
	return true
}

// use returns nil, or a lock that lasts until the caller has called its parts.Done.
func (t *readLockTable) use(key readLockKey) *readLock {
	if key.stageID == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	lock := t.byKey[key]
	if lock == nil || lock.partCount == maxLockedPartCount {
		return nil
	}
	lock.expiry.Reset(visibility.MaxPartGap)
	lock.partCount++
	lock.parts.Add(1)
	return lock
}

func (t *readLockTable) expireLock(key readLockKey, lock *readLock) {
	if !lock.isCopying.Load() { // or else the end of the copy restarts the timer
		t.remove(key)
	}
}

func (t *readLockTable) remove(key readLockKey) {
	t.mu.Lock()
	lock := t.byKey[key]
	if lock == nil {
		t.mu.Unlock()
		return
	}
	delete(t.byKey, key)
	lock.transfers.Remove(key.file)
	t.mu.Unlock()
	lock.expiry.Stop()
	lock.parts.Wait()
	lock.unlock()
}
