package coherence

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A client writes a shared mapping back in whole pages, which would undo another
// client's change to the same page. So whoever changes a file's data, or reads
// pages that it may dirty, first takes the file's pages from all other clients.

// takePages makes other clients write back and drop their pages of file, and keeps
// them from owning any until UnlockPages, which the caller runs after an error too.
func (m *Manager) takePages(call *fscall.Call, file protocol.FileID) error {
	call.UnlockPages(m.Keys)
	call.PrepareClientWait() // the holder of the lock may be waiting for a client
	m.waitForUnknownPages(call, file)
	if call.Request.Op == protocol.OpSetAttributes && fscall.ChangesData(call.Request) {
		m.lockPagesUnlessOwner(call, file)
	} else {
		call.ClientWait.PagesLocks = m.Keys.LockAll(lockorder.MakePagesLock(file))
	}
	err := m.recallPages(call, file, call.Account.FindOthers(file, protocol.HoldPages))
	if err != nil || call.ClientWait.PagesLocks == nil || m.getOtherPageOwner(call, file) == 0 {
		return err
	}
	return m.endPageOwnership(file)
}

// lockPagesUnlessOwner takes the pages lock for a truncation, during which its kernel writes no page back. The lock's holder
// may be waiting for that writeback, so the owner of the pages proceeds without the lock: no other client can have dirty pages.
func (m *Manager) lockPagesUnlessOwner(call *fscall.Call, file protocol.FileID) {
	const checkInterval = 10 * time.Millisecond
	lock, locked, abandoned := lockorder.MakePagesLock(file), make(chan struct{}), make(chan struct{})
	go func() {
		m.Keys.Lock(lock)
		m.Keys.Disown(lock)
		select {
		case locked <- struct{}{}:
		case <-abandoned:
			m.Keys.Unlock(lock)
		}
	}()
	for m.getPageOwner(file) != call.Session.ID { // a fault on its client may be ahead in the queue
		select {
		case <-locked:
			call.ClientWait.PagesLocks = []keylock.Request{lock}
			return
		case <-time.After(checkInterval):
		}
	}
	close(abandoned)
	call.ClientWait.OwnedFile = file
}

// recallPages waits until holders and the owner of file have written back and
// dropped their pages. It gives ETIMEDOUT if one may still be using them.
func (m *Manager) recallPages(call *fscall.Call, file protocol.FileID, holders []uint64) error {
	var batch recall.Batch
	if owner := m.getOtherPageOwner(call, file); owner != 0 && m.mayHaveDirtyPages(owner, file) {
		batch = m.Recalls.Start(recall.DirtyPages, file, owner)
		holders = slices.DeleteFunc(holders, func(holder uint64) bool { return holder == owner })
	}
	return waitForPages(call, append(batch, m.Recalls.Start(recall.CleanPages, file, holders...)...))
}

// CheckOtherClients postpones a prepared mutation while other clients may be
// executing its file, or have pages that it would make stale or that would undo it.
func (m *Manager) CheckOtherClients(call *fscall.Call, in *record.Intent) error {
	request, file := call.Request, in.File
	changesBytes := fscall.ChangesData(request) && in.Op != protocol.OpCreate
	followsWriteback := request.Op == protocol.OpSetAttributes && request.Change.IsUndoneByWrite()
	if !changesBytes && !followsWriteback || request.Flags&protocol.FlagPageCache != 0 {
		return nil
	}
	if changesBytes { // An exec can precede the reassertion of a handle whose session has ended.
		err := m.checkNoExecutors(call, file, m.findLoggedUsers)
		if err != nil {
			return err
		}
	}
	if slices.Contains(call.ClientWait.PagesLocks, lockorder.MakePagesLock(file)) || call.ClientWait.OwnedFile == file && m.getPageOwner(file) == call.Session.ID {
		return nil
	}
	if m.getOtherPageOwner(call, file) != 0 ||
		changesBytes && (len(call.Account.FindOthers(file, protocol.HoldPages)) > 0 || m.mayHaveUnknownPages(file)) {
		return call.Postpone(func() error { return m.takePages(call, file) })
	}
	return nil
}

// mayHaveUnknownPages reports whether a file predates this start, while a client
// that caches pages may not have noticed the restart.
func (m *Manager) mayHaveUnknownPages(id protocol.FileID) bool {
	if !m.Recalls.MayHaveUnknownPages() {
		return false
	}
	attributes, exists := m.readAttributes(id) // the call reports a missing file
	return exists && m.predatesStart(&attributes)
}

func (m *Manager) waitForUnknownPages(call *fscall.Call, file protocol.FileID) {
	if m.mayHaveUnknownPages(file) {
		call.PrepareClientWait()
		m.Recalls.WaitForUnknownPages()
	}
}

// PreparePageRead takes or waits for the pages that a read into the page cache asks for. The caller runs UnlockPages
// and EndAllocation afterwards, after an error too.
func (m *Manager) PreparePageRead(call *fscall.Call) error {
	if !call.Session.HasHadPages.Load() {
		if err := m.Records.Commit(&record.Record{ID: record.RequestID{Session: call.Session.ID}, HasPages: true}); err != nil {
			return err
		}
	}
	file := m.Resolver.GetBaseID(&call.Request.Target)
	if err := m.waitForPageOwner(call, file); err != nil {
		return err
	}
	return m.checkLostPages(file) // afterwards, since the end of the owner's session may have ended the wait
}

// waitForPageOwner does what the flags of a page read ask for.
func (m *Manager) waitForPageOwner(call *fscall.Call, file protocol.FileID) error {
	flags := call.Request.Flags
	if flags&protocol.FlagExclusive == 0 {
		return m.CheckPagesComplete(call)
	}
	if err := m.checkPageReader(call); err != nil {
		return err
	}
	if flags&protocol.FlagComplete != 0 {
		return m.evictPageOwner(call, file)
	}
	m.makeRoomForFault(call)
	return m.grantPageOwnership(call, file)
}

// checkPageReader keeps a handle that has lost its permission from taking pages.
func (m *Manager) checkPageReader(call *fscall.Call) error {
	file, err := m.Resolver.OpenBase(&call.Request.Target, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	return call.CheckOpener(file)
}

// CheckPagesComplete gives EAGAIN to a read with FlagComplete, without FlagExclusive, if
// another client may have stores. It must be repeated once the read has its hold.
func (m *Manager) CheckPagesComplete(call *fscall.Call) error {
	request := call.Request
	if request.Flags&(protocol.FlagComplete|protocol.FlagExclusive) == protocol.FlagComplete && m.getOtherPageOwner(call, m.Resolver.GetBaseID(&request.Target)) != 0 {
		return unix.EAGAIN
	}
	return nil
}

// evictPageOwner is takePages for a reader, which leaves the pages of other readers.
func (m *Manager) evictPageOwner(call *fscall.Call, file protocol.FileID) error {
	call.PrepareClientWait()
	call.ClientWait.PagesLocks = m.Keys.LockAll(lockorder.MakePagesLock(file))
	owner := m.getOtherPageOwner(call, file)
	if owner == 0 {
		return nil
	}
	if m.Holds.MayHold(owner, file, protocol.HoldPages) {
		if err := m.recallPages(call, file, []uint64{owner}); err != nil {
			return err
		}
	}
	return m.endPageOwnership(file)
}

func (m *Manager) grantPageOwnership(call *fscall.Call, file protocol.FileID) error {
	if err := m.takePages(call, file); err != nil {
		return err
	}
	isNewOwner := m.getPageOwner(file) != call.Session.ID
	if isNewOwner {
		if err := m.Records.Commit(&record.Record{Use: &record.Use{Kind: record.UsePages, File: file, Session: call.Session.ID}}); err != nil {
			return err
		}
	}
	if entry := m.Uses.findEntry(record.UsePages, file); entry != nil {
		entry.isReadOnly.Store(call.Request.Handle.Access&unix.W_OK == 0)
	}
	if !isNewOwner {
		return nil
	}
	// A reader either has its hold by now, or finds this owner in CheckPagesComplete.
	return m.recallPages(call, file, call.Account.FindOthers(file, protocol.HoldPages))
}

// WriteBackPages returns once other clients' stores to their mappings of file have arrived.
func (m *Manager) WriteBackPages(call *fscall.Call, file protocol.FileID) error {
	owner := m.getOtherPageOwner(call, file)
	if owner == 0 {
		return nil
	}
	if m.Holds.MayHold(owner, file, protocol.HoldPages) {
		if err := m.recallPages(call, file, nil); err != nil {
			return err
		}
	}
	if m.Sessions.Get(owner) != nil {
		return nil
	}
	// Stores that this read misses must never arrive.
	defer call.UnlockPages(m.Keys)
	return m.evictPageOwner(call, file)
}

// invalidatePages makes other clients drop the pages that they read while the
// successful mutation was running.
func (m *Manager) invalidatePages(call *fscall.Call) error {
	request := call.Request
	if !fscall.ChangesData(request) {
		return nil
	}
	file := getChangedFile(call)
	// For a retransmission. A writeback is itself part of what this waits for.
	if request.Flags&protocol.FlagPageCache == 0 {
		m.waitForUnknownPages(call, file)
	}
	return waitForPages(call, m.Recalls.Start(recall.CleanPages, file, call.Account.FindOthers(file, protocol.HoldPages)...))
}

func waitForPages(call *fscall.Call, batch recall.Batch) error {
	unanswered := call.WaitForRecalls(batch)
	if len(unanswered) > 0 {
		return unix.ETIMEDOUT
	}
	return nil
}

// getChangedFile returns the file of a successful call that fscall.ChangesData.
func getChangedFile(call *fscall.Call) protocol.FileID {
	if len(call.Reply.Entries) > 0 {
		return call.Reply.GetLastEntry().Node.ID
	}
	return call.Request.Target.Base.ID
}
