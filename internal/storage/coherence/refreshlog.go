package coherence

import (
	"slices"
	"time"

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

// lockRefreshRecord orders the starts and ends of file's record.
func (m *Manager) lockRefreshRecord(file protocol.FileID) keylock.Request {
	lock := lockorder.MakeRefreshLock(file)
	m.Keys.Lock(lock)
	return lock
}

// logRefresh gives id a use of kind before a change to it executes, unless no other session can hold id.
// ReleaseRefreshRecords must follow the start of the refreshes.
func (s *ChangeSet) logRefresh(id protocol.FileID, kind record.UseKind, files []*tree.File) {
	m := s.manager
	if m.Uses.findEntry(kind, id) == nil {
		index := slices.IndexFunc(files, func(file *tree.File) bool { return file.ID == id })
		mayHaveUnknownHolder := m.Holds.HasUnknownOther(s.call.Session.ID) && (index < 0 || m.predatesStart(&files[index].Attributes))
		if !mayHaveUnknownHolder && len(findRefreshTargets(s.call, id, kind)) == 0 {
			return
		}
	}
	defer m.Keys.Unlock(m.lockRefreshRecord(id))
	if m.Uses.findEntry(kind, id) == nil {
		if err := m.Records.Commit(&record.Record{Use: &record.Use{Kind: kind, File: id, Session: s.call.Session.ID}}); err != nil {
			return // the volume has stopped
		}
	}
	logged := m.Uses.findEntry(kind, id)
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
	idle := slices.DeleteFunc(m.Uses.listEntries(record.UseStaleSize, record.UseStaleLocation), func(logged *useEntry) bool {
		return logged.wasUsed.Swap(false) || logged.callCount.Load() > 0
	})
	if len(idle) == 0 {
		return
	}
	isUnanswered := m.Recalls.FindUnanswered(recall.Attributes)
	for _, logged := range idle {
		ended := logged.start
		lock := m.lockRefreshRecord(ended.File)
		if !isUnanswered[ended.File] && !logged.wasUsed.Load() {
			_ = m.logEnd(ended) // an error has stopped the volume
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
	var stale []*useEntry
	for _, held := range holds {
		logged := m.Uses.findEntry(record.UseStaleLocation, held.File)
		if logged == nil && held.Kind&(protocol.HoldRead|protocol.HoldWrite) != 0 {
			logged = m.Uses.findEntry(record.UseStaleSize, held.File)
		}
		if logged != nil {
			stale = append(stale, logged)
		}
	}
	for _, logged := range sortUseEntries(stale) {
		m.Recalls.Start(recall.Attributes, logged.start.File, connection.Session.ID).Wait(time.Now()) // which marks it overdue
	}
}

// repeatInheritedRefreshes repeats the refreshes that the previous process or primary may have left unfinished, if the
// call's successful reply depends on them.
func (m *Manager) repeatInheritedRefreshes(call *fscall.Call, isDuplicate bool) {
	var inherited []*useEntry
	switch request := call.Request; {
	case fscall.ChangesData(request) && request.Flags&protocol.FlagPageCache == 0: // a refresh can wait for a writeback
		if logged := m.Uses.findEntry(record.UseStaleSize, getChangedFile(call)); logged != nil && logged.isInherited.Load() {
			inherited = append(inherited, logged)
		}
	case isDuplicate && (request.Op == protocol.OpRename || request.Op == protocol.OpRemoveDirectory): // its result may not name the directories
		inherited = slices.DeleteFunc(m.Uses.listEntries(record.UseStaleLocation), func(logged *useEntry) bool { return !logged.isInherited.Load() })
	}
	var batch recall.Batch
	for _, logged := range inherited {
		file := logged.start.File
		batch = append(batch, m.Recalls.Start(recall.Attributes, file, findRefreshTargets(call, file, logged.start.Kind)...)...)
	}
	call.WaitForRecalls(batch)
	for _, logged := range inherited {
		logged.isInherited.Store(false)
	}
}

// findRefreshTargets returns the other sessions whose kernels keep the size or, for record.UseStaleLocation, the location of file.
func findRefreshTargets(call *fscall.Call, file protocol.FileID, kind record.UseKind) []uint64 {
	if kind == record.UseStaleLocation {
		return call.Account.FindOthers(file, protocol.HoldReference)
	}
	sessions := append(call.Account.FindOthers(file, protocol.HoldRead), call.Account.FindOthers(file, protocol.HoldWrite)...)
	slices.Sort(sessions)
	return slices.Compact(sessions)
}
