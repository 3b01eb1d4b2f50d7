package coherence

import (
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A file that one client executes cannot be written by another, and the reverse.
// Each client's kernel handles its own conflicts. A client that does not answer
// keeps what it holds, after a restart too (programuse.go).

// findLoggedUsers returns the other sessions that the log shows with use of file,
// and that may not have ended it. One that has answered the call has reasserted its holds.
func (m *Manager) findLoggedUsers(call *fscall.Call, use record.UseKind, file protocol.FileID) []uint64 {
	return slices.DeleteFunc(m.Uses.listSessions(use, file), func(id uint64) bool {
		if call.ClientWait.DrainedSessions[id] && !slices.Contains(call.ClientWait.SilentSessions, id) {
			return !m.Holds.Holds(id, file, programHolds[use])
		}
		return id == call.Session.ID || !m.Holds.MayHold(id, file, programHolds[use])
	})
}

// findUsers adds the sessions whose open is in progress to findLoggedUsers.
func (m *Manager) findUsers(call *fscall.Call, use record.UseKind, file protocol.FileID) []uint64 {
	sessions := append(call.Account.FindOthers(file, programHolds[use]), m.findLoggedUsers(call, use, file)...)
	slices.Sort(sessions)
	return slices.Compact(sessions)
}

// checkNoHolders gives ETXTBSY if findHolders finds any even after their releases are drained.
func (m *Manager) checkNoHolders(call *fscall.Call, findHolders func() []uint64) error {
	holders := findHolders()
	if len(holders) == 0 {
		return nil
	}
	m.drainReleases(call, holders)
	m.waitForReassertions(call, findHolders())
	if len(findHolders()) > 0 {
		return unix.ETXTBSY
	}
	return nil
}

// CheckNotExecuted gives ETXTBSY to a mutation, which holds the lock of file, if another client executes that. It may postpone the call.
func (m *Manager) CheckNotExecuted(call *fscall.Call, file protocol.FileID) error {
	return m.checkNoExecutors(call, file, m.findUsers)
}

// checkNoExecutors is checkNoHolders for a mutation, which holds the lock of file.
func (m *Manager) checkNoExecutors(call *fscall.Call, file protocol.FileID, findUsers func(*fscall.Call, record.UseKind, protocol.FileID) []uint64) error {
	switch executors := findUsers(call, record.UseExecution, file); {
	case len(executors) == 0:
		return nil
	case len(call.SelectUndrained(executors)) == 0:
		return unix.ETXTBSY
	}
	return call.Postpone(func() error {
		return m.checkNoHolders(call, func() []uint64 { return findUsers(call, record.UseExecution, file) })
	})
}

// CheckTextBusy gives ETXTBSY to an OpOpen that conflicts with another client's use of a program, and otherwise logs
// its use. The call has no lock. The reply keeps its holds after an error too.
func (m *Manager) CheckTextBusy(call *fscall.Call) error {
	use, isUse := getProgramUse(call.Reply.Handle.Access)
	if !isUse {
		return nil
	}
	err := m.startUse(call, use, call.Reply.GetLastEntry().Node.ID)
	if err != nil {
		call.Reply.Handle = nil
	}
	return err
}

// startUse checks for conflicts after the grant, so of two concurrent opens at least one sees the other.
func (m *Manager) startUse(call *fscall.Call, use record.UseKind, file protocol.FileID) error {
	findConflicts := func() []uint64 { return m.findUsers(call, getOppositeUse(use), file) }
	if call.Reply.Granted&programHolds[use] == 0 { // IssueHandle found a conflict
		if err := m.checkNoHolders(call, findConflicts); err != nil {
			return err
		}
		if err := m.grantAfterConflict(call, use, file); err != nil {
			return err
		}
	}
	if err := m.checkNoHolders(call, findConflicts); err != nil {
		return err
	}
	if use == record.UseWriting {
		return m.startWriting(call)
	}
	m.endFinishedUses(record.UseWriting, file)
	return m.logUse(record.UseExecution, file, call.Session.ID, m.Records.Commit)
}

// grantAfterConflict also renews the reply's attributes, which the conflicting writer or a chmod may have changed.
func (m *Manager) grantAfterConflict(call *fscall.Call, use record.UseKind, file protocol.FileID) error {
	lock, err := m.View.LockForRead(call, file, keylock.Read)
	if err != nil {
		return err
	}
	defer m.Keys.Unlock(lock)
	call.GrantHolds(file, programHolds[use])
	opened, err := m.Tree.OpenFile(file, unix.O_PATH)
	if err != nil {
		return err
	}
	defer opened.Close()
	if err = m.View.Stat(opened); err == nil {
		call.Reply.GetLastEntry().Attributes = opened.Attributes
	}
	return err
}

// startWriting logs the HoldWrite that the call's successful reply grants, and ends the finished executions of its
// file. The call has no lock.
func (m *Manager) startWriting(call *fscall.Call) error {
	m.endFinishedUses(record.UseExecution, call.Reply.GrantedFile)
	return m.logWriter(call)
}
