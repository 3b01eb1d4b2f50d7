package volume

import (
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A file that one client executes cannot be written by another, and the reverse.
// Each client's kernel handles its own conflicts. A client that does not answer
// keeps what it holds, after a restart too (programuse.go).

// findLoggedUsers returns the other sessions that the log shows with use of file,
// and that may not have ended it. One that has answered the call has reasserted its holds.
func (v *Volume) findLoggedUsers(call *fscall.Call, use programUse, file protocol.FileID) []uint64 {
	return slices.DeleteFunc(v.programUses.listSessions(use, file), func(id uint64) bool {
		if call.ClientWait.DrainedSessions[id] && !slices.Contains(call.ClientWait.SilentSessions, id) {
			return !v.holds.Holds(id, file, use.getHoldKind())
		}
		return id == call.Session.ID || !v.holds.MayHold(id, file, use.getHoldKind())
	})
}

// findUsers adds the sessions whose open is in progress to findLoggedUsers.
func (v *Volume) findUsers(call *fscall.Call, use programUse, file protocol.FileID) []uint64 {
	sessions := append(call.Account.FindOthers(file, use.getHoldKind()), v.findLoggedUsers(call, use, file)...)
	slices.Sort(sessions)
	return slices.Compact(sessions)
}

// checkNoHolders gives ETXTBSY if findHolders finds any even after their releases are drained.
func (v *Volume) checkNoHolders(call *fscall.Call, findHolders func() []uint64) error {
	holders := findHolders()
	if len(holders) == 0 {
		return nil
	}
	v.drainReleases(call, holders)
	v.waitForReassertions(call, findHolders())
	if len(findHolders()) > 0 {
		return unix.ETXTBSY
	}
	return nil
}

// checkNotExecuted is checkNoHolders for a mutation, which holds the lock of file.
func (p *plan) checkNotExecuted(file protocol.FileID, findUsers func(*fscall.Call, programUse, protocol.FileID) []uint64) error {
	v, call := p.volume, p.call
	switch executors := findUsers(call, useExecution, file); {
	case len(executors) == 0:
		return nil
	case len(call.SelectUndrained(executors)) == 0:
		return unix.ETXTBSY
	}
	return call.Postpone(func() error {
		return v.checkNoHolders(call, func() []uint64 { return findUsers(call, useExecution, file) })
	})
}

// checkTextBusy completes an OpOpen, which has no lock. The reply keeps its holds after an error too.
func (v *Volume) checkTextBusy(call *fscall.Call) error {
	use, isUse := getProgramUse(call.Reply.Handle.Access)
	if !isUse {
		return nil
	}
	err := v.startUse(call, use, call.Reply.GetLastEntry().Node.ID)
	if err != nil {
		call.Reply.Handle = nil
	}
	return err
}

// startUse checks for conflicts after the grant, so of two concurrent opens at least one sees the other.
func (v *Volume) startUse(call *fscall.Call, use programUse, file protocol.FileID) error {
	findConflicts := func() []uint64 { return v.findUsers(call, use.getOpposite(), file) }
	if call.Reply.Granted&use.getHoldKind() == 0 { // issueHandle found a conflict
		if err := v.checkNoHolders(call, findConflicts); err != nil {
			return err
		}
		if err := v.grantAfterConflict(call, use, file); err != nil {
			return err
		}
	}
	if err := v.checkNoHolders(call, findConflicts); err != nil {
		return err
	}
	if use == useWriting {
		return v.startWriting(call)
	}
	v.endFinishedUses(useWriting, file)
	return v.logUse(useExecution, file, call.Session.ID, v.records.Commit)
}

// grantAfterConflict also renews the reply's attributes, which the conflicting writer or a chmod may have changed.
func (v *Volume) grantAfterConflict(call *fscall.Call, use programUse, file protocol.FileID) error {
	lock, err := v.view.LockForRead(call, file, keylock.Read)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(lock)
	call.GrantHolds(file, use.getHoldKind())
	opened, err := v.tree.OpenFile(file, unix.O_PATH)
	if err != nil {
		return err
	}
	defer opened.Close()
	if err = v.view.Stat(opened); err == nil {
		call.Reply.GetLastEntry().Attributes = opened.Attributes
	}
	return err
}

// startWriting precedes a successful reply that grants HoldWrite. The call has no lock.
func (v *Volume) startWriting(call *fscall.Call) error {
	v.endFinishedUses(useExecution, call.Reply.GrantedFile)
	return v.logWriter(call)
}
