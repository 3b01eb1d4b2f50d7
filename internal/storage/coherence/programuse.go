package coherence

import (
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Holds are volatile, so the two that cause ETXTBSY are logged too. After a restart
// the log shows which programs an absent client may be running or writing.
//
// Invariant: a session whose HoldExecute has been reported to its client is in the
// log, and so is one with a HoldWrite on a file that has an execute permission.
//
// Lock order: the inode, then lockUse.

// programUse is a way to use a program that excludes the other way.
type programUse uint8

const (
	useExecution programUse = iota
	useWriting
	programUseCount
)

// firstUseFamily plus a programUse marks a lock record as the start or end of that use.
const firstUseFamily = protocol.FlockLock + 1

// getProgramUse returns the use of a handle with access, if it has one.
func getProgramUse(access uint32) (use programUse, isUse bool) {
	if access&unix.W_OK != 0 {
		return useWriting, true
	}
	return useExecution, access == unix.X_OK
}

func (u programUse) getOpposite() programUse { return useExecution + useWriting - u }

func (u programUse) getHoldKind() protocol.HoldSet {
	return [...]protocol.HoldSet{useExecution: protocol.HoldExecute, useWriting: protocol.HoldWrite}[u]
}

// makeLock returns a range beyond every file offset, so a server that does not
// know the family keeps it as a lock that conflicts with nothing.
func (u programUse) makeLock(file protocol.FileID, session uint64, lockType protocol.LockType) *filelock.Held {
	offset := math.MaxUint64 - 1 - 2*uint64(u)
	lock := protocol.Lock{Family: firstUseFamily + protocol.LockFamily(u), Type: lockType, Start: offset, End: offset}
	return &filelock.Held{File: file, Session: session, Lock: lock}
}

type programUseKey struct {
	use  programUse
	file protocol.FileID
}

// programUseTable is the sessions that the log shows as using each program.
type programUseTable struct {
	mu       sync.RWMutex                          // never held while blocking
	sessions map[programUseKey]map[uint64]struct{} // a farm's program has thousands
}

func (t *programUseTable) apply(held filelock.Held) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sessions == nil {
		t.sessions = map[programUseKey]map[uint64]struct{}{}
	}
	key := programUseKey{programUse(held.Lock.Family - firstUseFamily), held.File}
	switch sessions := t.sessions[key]; {
	case held.Lock.Type == protocol.Unlock:
		if delete(sessions, held.Session); len(sessions) == 0 {
			delete(t.sessions, key)
		}
	case sessions == nil:
		t.sessions[key] = map[uint64]struct{}{held.Session: {}}
	default:
		sessions[held.Session] = struct{}{}
	}
}

func (t *programUseTable) contains(use programUse, file protocol.FileID, session uint64) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	_, exists := t.sessions[programUseKey{use, file}][session]
	return exists
}

func (t *programUseTable) clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sessions = nil
}

func (t *programUseTable) listSessions(use programUse, file protocol.FileID) []uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Sorted(maps.Keys(t.sessions[programUseKey{use, file}]))
}

func (t *programUseTable) listKeys() []programUseKey {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Keys(t.sessions))
}

func (t *programUseTable) listLocks() (locks []filelock.Held) {
	for _, key := range t.listKeys() {
		for _, id := range t.listSessions(key.use, key.file) {
			locks = append(locks, *key.use.makeLock(key.file, id, protocol.ReadLock))
		}
	}
	return locks
}

// isProgram reports whether some user may be allowed to execute the file. The mode includes an ACL's mask.
func isProgram(attributes *protocol.Attributes) bool {
	return attributes.GetType() == unix.S_IFREG && attributes.Mode&0o111 != 0
}

// lockUse orders the records of one session's uses of file.
func (m *Manager) lockUse(file protocol.FileID, session uint64) keylock.Request {
	lock := lockorder.MakeUseLock(file, session)
	m.Keys.Lock(lock)
	return lock
}

// logUse gives write the record of a use, unless the log already shows that use.
func (m *Manager) logUse(use programUse, file protocol.FileID, session uint64, write func(*record.Record) error) error {
	defer m.Keys.Unlock(m.lockUse(file, session))
	if m.programUses.contains(use, file, session) {
		return nil
	}
	return write(&record.Record{Lock: use.makeLock(file, session, protocol.ReadLock)})
}

// logWriter makes the HoldWrite in the call's reply durable, if its file is a program.
func (m *Manager) logWriter(call *fscall.Call) error {
	reply := &call.Reply
	if !isProgram(&reply.GetLastEntry().Attributes) {
		return nil
	}
	if reply.Deferral != nil { // the outcome that shows the use is not durable yet
		if err := m.Records.Flush(reply.Deferral.Position); err != nil {
			return err
		}
	}
	return m.logUse(useWriting, reply.GrantedFile, call.Session.ID, m.Records.Commit)
}

// LogReassertedUses logs the holds that may be from a session that has ended. It
// takes no inode lock, since the client answers no recall until it returns.
func (m *Manager) LogReassertedUses(holder *session.Session, holds []protocol.Hold) {
	needsRecord := func(use programUse, file protocol.FileID) bool {
		if use == useExecution || holder.AcceptNumber == 0 { // the log shows a recovered session's writers
			return use == useExecution
		}
		attributes, exists := m.readAttributes(file)
		return exists && isProgram(&attributes)
	}
	for use := range programUseCount {
		for _, held := range holds {
			if held.Kind == use.getHoldKind() && needsRecord(use, held.File) {
				_ = m.logUse(use, held.File, holder.ID, m.Records.Commit) // an error has stopped the volume
			}
		}
	}
}

// LogPossibleWriters logs the sessions that may have file open for writing, before a mutation that may make it a
// program. The caller holds its lock, and the mutation's flush covers the records.
func (m *Manager) LogPossibleWriters(file *tree.File) error {
	if file.Attributes.GetType() != unix.S_IFREG || isProgram(&file.Attributes) {
		return nil
	}
	writers := m.Holds.FindSessions(file.ID, protocol.HoldWrite)
	if !m.Holds.IsComplete() && m.predatesStart(&file.Attributes) {
		for _, candidate := range m.Sessions.List() {
			if m.Holds.MayHold(candidate.ID, file.ID, protocol.HoldWrite) {
				writers = append(writers, candidate.ID)
			}
		}
	}
	for _, id := range writers {
		if err := m.logUse(useWriting, file.ID, id, m.Records.ApplyUnflushed); err != nil {
			return err
		}
	}
	return nil
}

// endFinishedUses logs the end of each use of file whose hold is gone. It needs no flush:
// whatever depends on it comes later in the log. The caller has no lock.
func (m *Manager) endFinishedUses(use programUse, file protocol.FileID) {
	isFinished := func(id uint64) bool { return !m.Holds.MayHold(id, file, use.getHoldKind()) }
	sessions := m.programUses.listSessions(use, file)
	if !slices.ContainsFunc(sessions, isFinished) {
		return
	}
	inodeLock := lockorder.MakeInodeLock(file, keylock.Read) // a mutation grants its hold after ApplyOutcome
	m.Keys.Lock(inodeLock)
	defer m.Keys.Unlock(inodeLock)
	for _, id := range sessions {
		lock := m.lockUse(file, id)
		if isFinished(id) {
			_ = m.Records.ApplyUnflushed(&record.Record{Lock: use.makeLock(file, id, protocol.Unlock)}) // an error has stopped the volume
		}
		m.Keys.Unlock(lock)
	}
}
