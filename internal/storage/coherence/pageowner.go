package coherence

import (
	"errors"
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

// Invariant: a file's record.UsePages changes only under its pages lock. MarkLostPages needs none.

// endedOwner is a session that may have owned pages when it ended.
type endedOwner struct {
	session.Identity
	endTime time.Time
}

// getOwnerEndTime counts from now for a session that ended before this start.
func (m *Manager) getOwnerEndTime(id uint64) time.Time {
	value, _ := m.endedOwners.LoadOrStore(id, endedOwner{endTime: time.Now()})
	ended, _ := value.(endedOwner)
	return ended.endTime
}

// forgetEndedOwners keeps those that own pages.
func (m *Manager) forgetEndedOwners() {
	isOwner := map[any]bool{}
	for _, entry := range m.Uses.listEntries(record.UsePages) {
		isOwner[entry.start.Session] = true
	}
	for id := range m.endedOwners.Range {
		if !isOwner[id] {
			m.endedOwners.Delete(id)
		}
	}
}

// getPageOwner returns the session that owns the pages of file, or zero.
func (m *Manager) getPageOwner(file protocol.FileID) uint64 {
	if entry := m.Uses.findEntry(record.UsePages, file); entry != nil {
		return entry.start.Session
	}
	return 0
}

// getOtherPageOwner returns the session that owns the pages of file, or zero if file has no owner, or the call's client is the
// owner. That orders its calls with its own writeback, also if it has the pages from a session that has ended.
func (m *Manager) getOtherPageOwner(call *fscall.Call, file protocol.FileID) uint64 {
	owner := m.getPageOwner(file)
	if owner == 0 || owner == call.Session.ID {
		return 0
	}
	value, _ := m.endedOwners.Load(owner)
	if ended, exists := value.(endedOwner); exists && ended.Host == call.Session.Host && ended.Instance == call.Session.Instance {
		return 0
	}
	return owner
}

// CheckWriter is CheckOpener for a change. An owner's writeback was permitted when it took the pages:
// the stores may precede a revocation, and the kernel sends those of all users through one handle.
// If that handle has lost its permission, the pages are recalled, so that the next fault is checked.
// The export rules have no such exception, since the faults of a read-only host succeed.
func (m *Manager) CheckWriter(call *fscall.Call, file *tree.File) error {
	request := call.Request
	err := call.CheckOpener(file)
	if owner := request.PageSession; owner != 0 && owner != call.Session.ID {
		// The inode lock orders this check with the read or write that ends the ownership.
		if m.getPageOwner(file.ID) != owner || m.Sessions.Get(owner) != nil {
			return unix.EIO
		}
		return err
	}
	if err == nil || errors.Is(err, unix.EROFS) || errors.Is(err, fscall.ErrExcludedHost) ||
		request.Op != protocol.OpWrite || request.Flags&(protocol.FlagPageCache|protocol.FlagAppend) != protocol.FlagPageCache {
		return err
	}
	if entry := m.Uses.findEntry(record.UsePages, file.ID); entry == nil || entry.isReadOnly.Load() || entry.start.Session != call.Session.ID {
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
func (m *Manager) mayHaveDirtyPages(owner uint64, file protocol.FileID) bool {
	return m.Holds.MayHold(owner, file, protocol.HoldWrite)
}

// HasPageOwner reports whether a session may have stores to file that it has not written back. It never waits.
func (m *Manager) HasPageOwner(file protocol.FileID) bool { return m.getPageOwner(file) != 0 }

// ReportStores sets MayHaveStores in the reply to a lookup. It also gives that entry a block if it has none, in case the
// stores remain unwritten. Otherwise `tar --sparse` takes the file for one hole, and does not ask with SEEK_DATA.
func (m *Manager) ReportStores(call *fscall.Call) {
	reply := &call.Reply
	if call.Request.Op != protocol.OpLookup || len(reply.Entries) == 0 {
		return
	}
	last := reply.GetLastEntry()
	if owner := m.getPageOwner(last.Node.ID); owner != 0 && last.Attributes.Size != 0 && m.mayHaveDirtyPages(owner, last.Node.ID) {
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
	call.WaitForRecalls(m.Recalls.Start(recall.Stores, id, m.getPageOwner(id)))
}

// endPageOwnership logs that file has no owner.
func (m *Manager) endPageOwnership(file protocol.FileID) error {
	m.space.Release(file)
	return m.logEnd(record.Use{Kind: record.UsePages, File: file})
}
