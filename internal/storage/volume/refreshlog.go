package volume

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
func (v *Volume) lockRefreshRecord(file protocol.FileID) keylock.Request {
	lock := lockorder.MakeRefreshLock(file)
	v.keys.Lock(lock)
	return lock
}

// logRefresh precedes the execution of a change to id. It logs nothing if no other session can hold id.
// releaseRefreshRecords must follow the start of the refreshes.
func (p *plan) logRefresh(id protocol.FileID, family protocol.LockFamily) {
	v := p.volume
	if v.refreshLog.findRecord(id) == nil {
		file := p.findFile(id)
		mayHaveUnknownHolder := v.holds.HasUnknownOther(p.call.Session.ID) && (file == nil || v.predatesStart(&file.Attributes))
		if !mayHaveUnknownHolder && len(findRefreshTargets(p.call, id, family)) == 0 {
			return
		}
	}
	defer v.keys.Unlock(v.lockRefreshRecord(id))
	if v.refreshLog.findRecord(id) == nil {
		// A server that does not know the family keeps a lock beyond every file offset, until the session ends.
		const offset = math.MaxUint64 - 1 - 2*uint64(programUseCount)
		lock := protocol.Lock{Family: family, Type: protocol.ReadLock, Start: offset, End: offset}
		if err := v.records.Commit(&record.Record{Lock: &filelock.Held{File: id, Session: p.call.Session.ID, Lock: lock}}); err != nil {
			return // the volume has stopped
		}
	}
	logged := v.refreshLog.findRecord(id)
	logged.callCount.Add(1)
	logged.wasUsed.Store(true)
	p.changes.records = append(p.changes.records, logged)
}

func (s *changeSet) releaseRefreshRecords() {
	for _, logged := range s.records {
		logged.callCount.Add(-1)
	}
}

// sweepRefreshLog ends the records that are no longer needed, and were not used since the previous sweep.
func (v *Volume) sweepRefreshLog() {
	if !v.holds.IsComplete() {
		return
	}
	idle := slices.DeleteFunc(v.refreshLog.listRecords(), func(logged *refreshRecord) bool {
		return logged.wasUsed.Swap(false) || logged.callCount.Load() > 0
	})
	if len(idle) == 0 {
		return
	}
	isUnanswered := v.recalls.FindUnanswered(recall.Attributes)
	for _, logged := range idle {
		ended := logged.held
		ended.Lock.Type = protocol.Unlock
		lock := v.lockRefreshRecord(ended.File)
		if !isUnanswered[ended.File] && !logged.wasUsed.Load() {
			_ = v.records.ApplyUnflushed(&record.Record{Lock: &ended}) // an error has stopped the volume
		}
		v.keys.Unlock(lock)
	}
}

// refreshReassertedFiles follows the grant of reasserted holds, and precedes the reply.
func (v *Volume) refreshReassertedFiles(connection *fscall.Connection, holds []protocol.Hold) {
	if v.holds.IsComplete() {
		return
	}
	var stale []*refreshRecord
	for _, held := range holds {
		logged := v.refreshLog.findRecord(held.File)
		if logged != nil && (held.Kind&(protocol.HoldRead|protocol.HoldWrite) != 0 || logged.isDirectory()) {
			stale = append(stale, logged)
		}
	}
	for _, logged := range sortRefreshRecords(stale) {
		v.recalls.Start(recall.Attributes, logged.held.File, connection.Session.ID).Wait(time.Now()) // which marks it overdue
	}
}

// repeatInheritedRefreshes precedes a successful reply that may depend on a change of the previous process or primary.
func (v *Volume) repeatInheritedRefreshes(call *fscall.Call, isDuplicate bool) {
	var inherited []*refreshRecord
	switch request := call.Request; {
	case fscall.ChangesData(request) && request.Flags&protocol.FlagPageCache == 0: // a refresh can wait for a writeback
		if logged := v.refreshLog.findRecord(getChangedFile(call)); logged != nil && logged.isInherited.Load() {
			inherited = append(inherited, logged)
		}
	case isDuplicate && (request.Op == protocol.OpRename || request.Op == protocol.OpRemoveDirectory): // its result may not name the directories
		inherited = slices.DeleteFunc(v.refreshLog.listRecords(), func(logged *refreshRecord) bool {
			return !logged.isDirectory() || !logged.isInherited.Load()
		})
	}
	var batch recall.Batch
	for _, logged := range inherited {
		file := logged.held.File
		batch = append(batch, v.recalls.Start(recall.Attributes, file, findRefreshTargets(call, file, logged.held.Lock.Family)...)...)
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
