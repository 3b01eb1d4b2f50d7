package coherence

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Recalls and holds are volatile, so the log names the files and directories for which some client
// may lack a refresh. After a restart or failover, a client that reasserts one gets an overdue refresh.
//
// Invariants:
//   - The record is durable before the change executes. It ends only when no such change
//     is in progress, every session's holds are known, and every refresh is acknowledged.
//   - A change logs its file before it lists the sessions to refresh, and a reassertion
//     grants its holds before it reads the records, so one of them sees the other.
//
// Lock order: the inode, then lockRefreshRecord.

// The lock families that mark a lock record as the start or end of a refreshRecord.
const (
	resizeFamily = firstUseFamily + protocol.LockFamily(programUseCount) + iota
	moveFamily
)

// refreshRecord is a file or directory in the refreshLog.
type refreshRecord struct {
	held        filelock.Held // constant
	callCount   atomic.Int32  // the changes in progress
	wasUsed     atomic.Bool   // since the previous sweep
	isInherited atomic.Bool   // it predates this start, and no call has waited for its refreshes since
}

func (r *refreshRecord) isDirectory() bool { return r.held.Lock.Family == moveFamily }

// refreshLog is the refreshRecords that have not ended. Its zero value is empty.
type refreshLog struct {
	records sync.Map // *refreshRecord by protocol.FileID
}

func (l *refreshLog) apply(held filelock.Held) {
	if held.Lock.Type == protocol.Unlock {
		l.records.Delete(held.File)
	} else {
		l.records.Store(held.File, &refreshRecord{held: held})
	}
}

func (l *refreshLog) findRecord(file protocol.FileID) *refreshRecord {
	value, _ := l.records.Load(file)
	found, _ := value.(*refreshRecord)
	return found
}

func (l *refreshLog) listRecords() (records []*refreshRecord) {
	for _, value := range l.records.Range {
		listed, _ := value.(*refreshRecord)
		records = append(records, listed)
	}
	return sortRefreshRecords(records)
}

// sortRefreshRecords gives the simulation a deterministic order, and removes duplicates.
func sortRefreshRecords(records []*refreshRecord) []*refreshRecord {
	slices.SortFunc(records, func(a, b *refreshRecord) int { return cmp.Compare(a.held.File.Inode, b.held.File.Inode) })
	return slices.Compact(records)
}

// lockRefreshRecord orders the starts and ends of file's record.
func (m *Manager) lockRefreshRecord(file protocol.FileID) keylock.Request {
	lock := lockorder.MakeRefreshLock(file)
	m.Keys.Lock(lock)
	return lock
}

// logRefresh gives id a refreshRecord before a change to it executes, unless no other session can hold id.
// ReleaseRefreshRecords must follow the start of the refreshes.
func (s *ChangeSet) logRefresh(id protocol.FileID, family protocol.LockFamily, files []*tree.File) {
	m := s.manager
	if m.refreshLog.findRecord(id) == nil {
		index := slices.IndexFunc(files, func(file *tree.File) bool { return file.ID == id })
		mayHaveUnknownHolder := m.Holds.HasUnknownOther(s.call.Session.ID) && (index < 0 || m.predatesStart(&files[index].Attributes))
		if !mayHaveUnknownHolder && len(findRefreshTargets(s.call, id, family)) == 0 {
			return
		}
	}
	defer m.Keys.Unlock(m.lockRefreshRecord(id))
	if m.refreshLog.findRecord(id) == nil {
		// A server that does not know the family keeps a lock beyond every file offset, until the session ends.
		const offset = math.MaxUint64 - 1 - 2*uint64(programUseCount)
		lock := protocol.Lock{Family: family, Type: protocol.ReadLock, Start: offset, End: offset}
		if err := m.Records.Commit(&record.Record{Lock: &filelock.Held{File: id, Session: s.call.Session.ID, Lock: lock}}); err != nil {
			return // the volume has stopped
		}
	}
	logged := m.refreshLog.findRecord(id)
	logged.callCount.Add(1)
	logged.wasUsed.Store(true)
	s.records = append(s.records, logged)
}

// ReleaseRefreshRecords lets the sweeper end the records that AddIntent has logged, after StartRefreshes.
func (s *ChangeSet) ReleaseRefreshRecords() {
	for _, logged := range s.records {
		logged.callCount.Add(-1)
	}
}

// SweepRefreshLog ends the records that are no longer needed, and were not used since the previous sweep.
func (m *Manager) SweepRefreshLog() {
	if !m.Holds.IsComplete() {
		return
	}
	idle := slices.DeleteFunc(m.refreshLog.listRecords(), func(logged *refreshRecord) bool {
		return logged.wasUsed.Swap(false) || logged.callCount.Load() > 0
	})
	if len(idle) == 0 {
		return
	}
	isUnanswered := m.Recalls.FindUnanswered(recall.Attributes)
	for _, logged := range idle {
		ended := logged.held
		ended.Lock.Type = protocol.Unlock
		lock := m.lockRefreshRecord(ended.File)
		if !isUnanswered[ended.File] && !logged.wasUsed.Load() {
			_ = m.Records.ApplyUnflushed(&record.Record{Lock: &ended}) // an error has stopped the volume
		}
		m.Keys.Unlock(lock)
	}
}

// RefreshReassertedFiles sends an overdue refresh for each of holds that has a refresh record. It must run between
// their grant and the reply.
func (m *Manager) RefreshReassertedFiles(connection *fscall.Connection, holds []protocol.Hold) {
	if m.Holds.IsComplete() {
		return
	}
	var stale []*refreshRecord
	for _, held := range holds {
		logged := m.refreshLog.findRecord(held.File)
		if logged != nil && (held.Kind&(protocol.HoldRead|protocol.HoldWrite) != 0 || logged.isDirectory()) {
			stale = append(stale, logged)
		}
	}
	for _, logged := range sortRefreshRecords(stale) {
		m.Recalls.Start(recall.Attributes, logged.held.File, connection.Session.ID).Wait(time.Now()) // which marks it overdue
	}
}

// repeatInheritedRefreshes repeats the refreshes that the previous process or primary may have left unfinished, if the
// call's successful reply depends on them.
func (m *Manager) repeatInheritedRefreshes(call *fscall.Call, isDuplicate bool) {
	var inherited []*refreshRecord
	switch request := call.Request; {
	case fscall.ChangesData(request) && request.Flags&protocol.FlagPageCache == 0: // a refresh can wait for a writeback
		if logged := m.refreshLog.findRecord(getChangedFile(call)); logged != nil && logged.isInherited.Load() {
			inherited = append(inherited, logged)
		}
	case isDuplicate && (request.Op == protocol.OpRename || request.Op == protocol.OpRemoveDirectory): // its result may not name the directories
		inherited = slices.DeleteFunc(m.refreshLog.listRecords(), func(logged *refreshRecord) bool {
			return !logged.isDirectory() || !logged.isInherited.Load()
		})
	}
	var batch recall.Batch
	for _, logged := range inherited {
		file := logged.held.File
		batch = append(batch, m.Recalls.Start(recall.Attributes, file, findRefreshTargets(call, file, logged.held.Lock.Family)...)...)
	}
	call.WaitForRecalls(batch)
	for _, logged := range inherited {
		logged.isInherited.Store(false)
	}
}

// findRefreshTargets returns the other sessions whose kernels keep the size or, for moveFamily, the location of file.
func findRefreshTargets(call *fscall.Call, file protocol.FileID, family protocol.LockFamily) []uint64 {
	if family == moveFamily {
		return call.Account.FindOthers(file, protocol.HoldReference)
	}
	sessions := append(call.Account.FindOthers(file, protocol.HoldRead), call.Account.FindOthers(file, protocol.HoldWrite)...)
	slices.Sort(sessions)
	return slices.Compact(sessions)
}
