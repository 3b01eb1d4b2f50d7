package coherence

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Tables is the part of the coherence state that the log and the checkpoints have. Its zero value is empty.
type Tables struct {
	pageOwners  pageOwners
	programUses programUseTable
	refreshLog  refreshLog
}

// IsByteRangeLock returns false for a lock record that stands for a program use or a refresh record.
func IsByteRangeLock(held filelock.Held) bool { return held.Lock.Family < firstUseFamily }

// ApplyLock applies the lock of a record or a snapshot if it stands for a program use or a refresh record, and reports whether it does.
func (t *Tables) ApplyLock(held filelock.Held) bool {
	switch family := held.Lock.Family; {
	case firstUseFamily <= family && family < firstUseFamily+protocol.LockFamily(programUseCount):
		t.programUses.apply(held)
	case family == resizeFamily || family == moveFamily:
		t.refreshLog.apply(held)
	default:
		return false
	}
	return true
}

// ApplyPageOwner applies the page owner of a record or a snapshot.
func (t *Tables) ApplyPageOwner(owner record.PageOwner) { t.pageOwners.apply(owner) }

// ApplyOutcome records the use of a mutation that has opened a program for writing, which spares it a second flush.
func (t *Tables) ApplyOutcome(session uint64, outcome *session.Result) {
	if outcome.Open.Access&unix.W_OK != 0 && isProgram(&outcome.Attributes) {
		t.programUses.apply(*useWriting.makeLock(outcome.File, session, protocol.ReadLock))
	}
}

// ListLocks returns the program uses and refresh records in the form that ApplyLock takes.
func (t *Tables) ListLocks() []filelock.Held {
	locks := t.programUses.listLocks()
	for _, logged := range t.refreshLog.listRecords() {
		locks = append(locks, logged.held)
	}
	return locks
}

// ListPageOwners returns the owners and the files with lost pages in the form that ApplyPageOwner takes.
func (t *Tables) ListPageOwners() []record.PageOwner { return t.pageOwners.list() }

// Clear empties the tables. No call may be running.
func (t *Tables) Clear() {
	t.pageOwners.clear()
	t.programUses.clear()
	t.refreshLog.records.Clear()
}

// MarkInherited notes that every refresh record predates this start. It ends a recovery.
func (t *Tables) MarkInherited() {
	for _, logged := range t.refreshLog.listRecords() {
		logged.isInherited.Store(true)
	}
}
