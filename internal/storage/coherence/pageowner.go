package coherence

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	ownerSweepInterval = 10 * time.Second
	// endedOwnerRetention is how long a mount whose session has ended may come back with its stores.
	endedOwnerRetention = 24 * time.Hour
)

// pageOwners changes for a file only under its pages lock.
type pageOwners struct {
	sessions sync.Map // by protocol.FileID
	// readOnlyFiles has the files whose owner took the pages through a handle that may not write. It is not logged.
	readOnlyFiles sync.Map
	lostFiles     sync.Map // see MarkLostPages, which needs no pages lock
	// endedSessions has an endedOwner by session ID. It is not logged.
	endedSessions sync.Map
}

// endedOwner is a session that may have owned pages when it ended.
type endedOwner struct {
	session.Identity
	endTime time.Time
}

// getEndTime counts from now for a session that ended before this start.
func (t *pageOwners) getEndTime(id uint64) time.Time {
	value, _ := t.endedSessions.LoadOrStore(id, endedOwner{endTime: time.Now()})
	ended, _ := value.(endedOwner)
	return ended.endTime
}

// forgetEndedSessions keeps those that own pages.
func (t *pageOwners) forgetEndedSessions() {
	isOwner := map[any]bool{}
	for _, owner := range t.list() {
		isOwner[owner.Session] = true
	}
	for id := range t.endedSessions.Range {
		if !isOwner[id] {
			t.endedSessions.Delete(id)
		}
	}
}

func (t *pageOwners) apply(owner record.PageOwner) {
	switch owner.Session {
	case record.PagesLost:
		t.lostFiles.Store(owner.File, true)
	case record.PageLossForgotten:
		t.lostFiles.Delete(owner.File)
	case 0:
		t.readOnlyFiles.Delete(owner.File)
		t.sessions.Delete(owner.File)
	default:
		t.readOnlyFiles.Delete(owner.File)
		t.sessions.Store(owner.File, owner.Session)
	}
}

func (t *pageOwners) clear() {
	t.sessions.Clear()
	t.readOnlyFiles.Clear()
	t.lostFiles.Clear()
}

func (t *pageOwners) get(file protocol.FileID) uint64 {
	value, _ := t.sessions.Load(file)
	session, _ := value.(uint64)
	return session
}

// list includes the files with record.PagesLost.
func (t *pageOwners) list() (owners []record.PageOwner) {
	for key := range t.lostFiles.Range {
		file, _ := key.(protocol.FileID)
		owners = append(owners, record.PageOwner{File: file, Session: record.PagesLost})
	}
	for key := range t.sessions.Range {
		file, _ := key.(protocol.FileID)
		owners = append(owners, record.PageOwner{File: file, Session: t.get(file)})
	}
	return slices.DeleteFunc(owners, func(owner record.PageOwner) bool { return owner.Session == 0 })
}

// getOtherPageOwner returns the session that owns the pages of file, or zero if file has no owner, or the call's client is the
// owner. That orders its calls with its own writeback, also if it has the pages from a session that has ended.
func (m *Manager) getOtherPageOwner(call *fscall.Call, file protocol.FileID) uint64 {
	owner := m.pageOwners.get(file)
	if owner == 0 || owner == call.Session.ID {
		return 0
	}
	value, _ := m.pageOwners.endedSessions.Load(owner)
	if ended, exists := value.(endedOwner); exists && ended.Host == call.Session.Host && ended.Instance == call.Session.Instance {
		return 0
	}
	return owner
}

// CheckWriter is CheckOpener for a change. An owner's writeback was permitted when it took the pages:
// the stores may precede a revocation, and the kernel sends those of all users through one handle.
// If that handle has lost its permission, the pages are recalled, so that the next fault is checked.
func (m *Manager) CheckWriter(call *fscall.Call, file *tree.File) error {
	request := call.Request
	err := call.CheckOpener(file)
	if owner := request.PageSession; owner != 0 && owner != call.Session.ID {
		// The inode lock orders this check with the read or write that ends the ownership.
		if m.pageOwners.get(file.ID) != owner || m.Sessions.Get(owner) != nil {
			return unix.EIO
		}
		return err
	}
	if err == nil || request.Op != protocol.OpWrite || request.Flags&(protocol.FlagPageCache|protocol.FlagAppend) != protocol.FlagPageCache {
		return err
	}
	if _, isReadOnly := m.pageOwners.readOnlyFiles.Load(file.ID); isReadOnly || m.pageOwners.get(file.ID) != call.Session.ID {
		return err
	}
	if call.User == nil { // the database does not know the opener
		call.User = &fscall.User{User: identity.User{Granted: request.Handle.Opener}}
	}
	m.Recalls.Start(recall.DirtyPages, file.ID, call.Session.ID)
	return nil
}

// mayHaveDirtyPages reports whether owner may have stores that it has not written back. It
// relies on a writable mapping keeping its file open for writing.
func (m *Manager) mayHaveDirtyPages(owner record.PageOwner) bool {
	return m.Holds.MayHold(owner.Session, owner.File, protocol.HoldWrite)
}

// HasPageOwner reports whether a session may have stores to file that it has not written back. It never waits.
func (m *Manager) HasPageOwner(file protocol.FileID) bool { return m.pageOwners.get(file) != 0 }

// ReportStores sets MayHaveStores in the reply to a lookup. It also gives that entry a block if it has none, in case the
// stores remain unwritten. Otherwise `tar --sparse` takes the file for one hole, and does not ask with SEEK_DATA.
func (m *Manager) ReportStores(call *fscall.Call) {
	reply := &call.Reply
	if call.Request.Op != protocol.OpLookup || len(reply.Entries) == 0 {
		return
	}
	last := reply.GetLastEntry()
	owner := record.PageOwner{File: last.Node.ID, Session: m.pageOwners.get(last.Node.ID)}
	if owner.Session != 0 && last.Attributes.Size != 0 && m.mayHaveDirtyPages(owner) {
		reply.Count, last.Attributes.BlockCount = protocol.MayHaveStores, max(last.Attributes.BlockCount, 1)
	}
}

// RecallStores has the owner of a file's pages write them back, for a lookup with FlagPageCache. An owner that does
// not answer fails no stat: the mtime is then the server's.
func (m *Manager) RecallStores(call *fscall.Call) {
	request := call.Request
	if request.Op != protocol.OpLookup || request.Flags&protocol.FlagPageCache == 0 || request.Target.Path != "" {
		return
	}
	file, err := m.Resolver.OpenBase(&request.Target, unix.O_PATH)
	if err != nil { // the lookup reports it
		return
	}
	id := file.ID
	file.Close()
	call.WaitForRecalls(m.Recalls.Start(recall.Stores, id, m.pageOwners.get(id)))
}

// endPageOwnership logs that file has no owner. It needs no flush: whatever depends on it comes later in the log.
func (m *Manager) endPageOwnership(file protocol.FileID) error {
	m.space.Release(file)
	return m.Records.ApplyUnflushed(&record.Record{PageOwner: &record.PageOwner{File: file}})
}
