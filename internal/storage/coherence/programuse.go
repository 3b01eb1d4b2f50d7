package coherence

import (
	"slices"

	"golang.org/x/sys/unix"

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

// getProgramUse returns the use of a handle with access, if it has one.
func getProgramUse(access uint32) (use record.UseKind, isUse bool) {
	if access&unix.W_OK != 0 {
		return record.UseWriting, true
	}
	return record.UseExecution, access == unix.X_OK
}

// programHolds has the hold of each way to use a program.
var programHolds = [...]protocol.HoldSet{record.UseExecution: protocol.HoldExecute, record.UseWriting: protocol.HoldWrite}

func getOppositeUse(use record.UseKind) record.UseKind {
	return record.UseExecution + record.UseWriting - use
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
func (m *Manager) logUse(use record.UseKind, file protocol.FileID, session uint64, write func(*record.Record) error) error {
	defer m.Keys.Unlock(m.lockUse(file, session))
	started := record.Use{Kind: use, File: file, Session: session}
	if m.Uses.contains(started) {
		return nil
	}
	return write(&record.Record{Use: new(started)})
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
	return m.logUse(record.UseWriting, reply.GrantedFile, call.Session.ID, m.Records.Commit)
}

// LogReassertedUses logs the holds that may be from a session that has ended. It
// takes no inode lock, since the client answers no recall until it returns.
func (m *Manager) LogReassertedUses(holder *session.Session, holds []protocol.Hold) {
	needsRecord := func(use record.UseKind, file protocol.FileID) bool {
		if use == record.UseExecution || holder.AcceptNumber == 0 { // the log shows a recovered session's writers
			return use == record.UseExecution
		}
		attributes, exists := m.readAttributes(file)
		return exists && isProgram(&attributes)
	}
	for _, use := range [...]record.UseKind{record.UseExecution, record.UseWriting} {
		for _, held := range holds {
			if held.Kind == programHolds[use] && needsRecord(use, held.File) {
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
		if err := m.logUse(record.UseWriting, file.ID, id, m.Records.ApplyUnflushed); err != nil {
			return err
		}
	}
	return nil
}

// endFinishedUses logs the end of each use of file whose hold is gone. The caller has no lock.
func (m *Manager) endFinishedUses(use record.UseKind, file protocol.FileID) {
	isFinished := func(id uint64) bool { return !m.Holds.MayHold(id, file, programHolds[use]) }
	sessions := m.Uses.listSessions(use, file)
	if !slices.ContainsFunc(sessions, isFinished) {
		return
	}
	inodeLock := lockorder.MakeInodeLock(file, keylock.Read) // a mutation grants its hold after ApplyOutcome
	m.Keys.Lock(inodeLock)
	defer m.Keys.Unlock(inodeLock)
	for _, id := range sessions {
		lock := m.lockUse(file, id)
		if isFinished(id) {
			_ = m.logEnd(record.Use{Kind: use, File: file, Session: id}) // an error has stopped the volume
		}
		m.Keys.Unlock(lock)
	}
}
