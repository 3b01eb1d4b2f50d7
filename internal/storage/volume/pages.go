package volume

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
func (v *Volume) takePages(call *fscall.Call, file protocol.FileID) error {
	call.UnlockPages(v.keys)
	call.PrepareClientWait() // the holder of the lock may be waiting for a client
	v.waitForUnknownPages(call, file)
	if call.Request.Op == protocol.OpSetAttributes && fscall.ChangesData(call.Request) {
		v.lockPagesUnlessOwner(call, file)
	} else {
		call.ClientWait.PagesLocks = v.keys.LockAll(lockorder.MakePagesLock(file))
	}
	err := v.recallPages(call, file, call.Account.FindOthers(file, protocol.HoldPages))
	if err != nil || call.ClientWait.PagesLocks == nil || v.getOtherPageOwner(call, file) == 0 {
		return err
	}
	return v.endPageOwnership(file)
}

// lockPagesUnlessOwner is for a truncation, during which its kernel writes no page
// back. The lock's holder may be waiting for that writeback, so the owner of the
// pages proceeds without the lock: no other client can have dirty pages.
func (v *Volume) lockPagesUnlessOwner(call *fscall.Call, file protocol.FileID) {
	const checkInterval = 10 * time.Millisecond
	lock, locked, abandoned := lockorder.MakePagesLock(file), make(chan struct{}), make(chan struct{})
	go func() {
		v.keys.Lock(lock)
		select {
		case locked <- struct{}{}:
		case <-abandoned:
			v.keys.Unlock(lock)
		}
	}()
	for v.pageOwners.get(file) != call.Session.ID { // a fault on its client may be ahead in the queue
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
func (v *Volume) recallPages(call *fscall.Call, file protocol.FileID, holders []uint64) error {
	var batch recall.Batch
	if owner := v.getOtherPageOwner(call, file); owner != 0 && v.mayHaveDirtyPages(record.PageOwner{File: file, Session: owner}) {
		batch = v.recalls.Start(recall.DirtyPages, file, owner)
		holders = slices.DeleteFunc(holders, func(holder uint64) bool { return holder == owner })
	}
	return waitForPages(call, append(batch, v.recalls.Start(recall.CleanPages, file, holders...)...))
}

// checkOtherClients postpones a prepared mutation while other clients may be
// executing its file, or have pages that it would make stale or that would undo it.
func (p *plan) checkOtherClients() error {
	v, call, request, file := p.volume, p.call, p.call.Request, p.intent.File
	changesBytes := fscall.ChangesData(request) && p.intent.Op != protocol.OpCreate
	followsWriteback := request.Op == protocol.OpSetAttributes && request.Change.IsUndoneByWrite()
	if !changesBytes && !followsWriteback || request.Flags&protocol.FlagPageCache != 0 {
		return nil
	}
	if changesBytes { // An exec can precede the reassertion of a handle whose session has ended.
		err := p.checkNotExecuted(file, v.findLoggedUsers)
		if err != nil {
			return err
		}
	}
	if slices.Contains(call.ClientWait.PagesLocks, lockorder.MakePagesLock(file)) || call.ClientWait.OwnedFile == file && v.pageOwners.get(file) == call.Session.ID {
		return nil
	}
	if v.getOtherPageOwner(call, file) != 0 ||
		changesBytes && (len(call.Account.FindOthers(file, protocol.HoldPages)) > 0 || v.mayHaveUnknownPages(file)) {
		return call.Postpone(func() error { return v.takePages(call, file) })
	}
	return nil
}

// mayHaveUnknownPages reports whether a file predates this start, while a client
// that caches pages may not have noticed the restart.
func (v *Volume) mayHaveUnknownPages(id protocol.FileID) bool {
	if !v.recalls.MayHaveUnknownPages() {
		return false
	}
	attributes, exists := v.readAttributes(id) // the call reports a missing file
	return exists && v.predatesStart(&attributes)
}

// predatesStart reports whether a client may have got the file from the previous process or primary.
func (v *Volume) predatesStart(attributes *protocol.Attributes) bool {
	return attributes.BirthTime.Compare(v.startTime) <= 0
}

// readAttributes is for the server's own decisions, and checks no permission.
func (v *Volume) readAttributes(id protocol.FileID) (attributes protocol.Attributes, exists bool) {
	file, err := v.tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return attributes, false
	}
	defer file.Close()
	err = file.Stat()
	return file.Attributes, err == nil
}

func (v *Volume) waitForUnknownPages(call *fscall.Call, file protocol.FileID) {
	if v.mayHaveUnknownPages(file) {
		call.PrepareClientWait()
		v.recalls.WaitForUnknownPages()
	}
}

// preparePageRead precedes a read into the page cache. The caller runs
// UnlockPages afterwards, after an error too.
func (v *Volume) preparePageRead(call *fscall.Call) error {
	if !call.Session.HasHadPages.Load() {
		if err := v.records.Commit(&record.Record{ID: record.RequestID{Session: call.Session.ID}, HasPages: true}); err != nil {
			return err
		}
	}
	file := v.resolver.GetBaseID(&call.Request.Target)
	if err := v.waitForPageOwner(call, file); err != nil {
		return err
	}
	return v.checkLostPages(file) // afterwards, since the end of the owner's session may have ended the wait
}

// waitForPageOwner does what the flags of a page read ask for.
func (v *Volume) waitForPageOwner(call *fscall.Call, file protocol.FileID) error {
	flags := call.Request.Flags
	if flags&protocol.FlagExclusive == 0 {
		return v.checkPagesComplete(call)
	}
	if err := v.checkPageReader(call); err != nil {
		return err
	}
	if flags&protocol.FlagComplete != 0 {
		return v.evictPageOwner(call, file)
	}
	return v.grantPageOwnership(call, file)
}

// checkPageReader keeps a handle that has lost its permission from taking pages.
func (v *Volume) checkPageReader(call *fscall.Call) error {
	file, err := v.resolver.OpenBase(&call.Request.Target, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	return call.CheckOpener(file)
}

// checkPagesComplete gives EAGAIN to a read with FlagComplete, without FlagExclusive, if
// another client may have stores. It must be repeated once the read has its hold.
func (v *Volume) checkPagesComplete(call *fscall.Call) error {
	request := call.Request
	if request.Flags&(protocol.FlagComplete|protocol.FlagExclusive) == protocol.FlagComplete && v.getOtherPageOwner(call, v.resolver.GetBaseID(&request.Target)) != 0 {
		return unix.EAGAIN
	}
	return nil
}

// evictPageOwner is takePages for a reader, which leaves the pages of other readers.
func (v *Volume) evictPageOwner(call *fscall.Call, file protocol.FileID) error {
	call.PrepareClientWait()
	call.ClientWait.PagesLocks = v.keys.LockAll(lockorder.MakePagesLock(file))
	owner := v.getOtherPageOwner(call, file)
	if owner == 0 {
		return nil
	}
	if v.holds.MayHold(owner, file, protocol.HoldPages) {
		if err := v.recallPages(call, file, []uint64{owner}); err != nil {
			return err
		}
	}
	return v.endPageOwnership(file)
}

func (v *Volume) grantPageOwnership(call *fscall.Call, file protocol.FileID) error {
	if err := v.takePages(call, file); err != nil {
		return err
	}
	isNewOwner := v.pageOwners.get(file) != call.Session.ID
	if isNewOwner {
		if err := v.records.Commit(&record.Record{PageOwner: &record.PageOwner{File: file, Session: call.Session.ID}}); err != nil {
			return err
		}
	}
	if call.Request.Handle.Access&unix.W_OK == 0 {
		v.pageOwners.readOnlyFiles.Store(file, true)
	} else {
		v.pageOwners.readOnlyFiles.Delete(file)
	}
	if !isNewOwner {
		return nil
	}
	// A reader either has its hold by now, or finds this owner in checkPagesComplete.
	return v.recallPages(call, file, call.Account.FindOthers(file, protocol.HoldPages))
}

// writeBackPages returns once other clients' stores to their mappings of file have arrived.
func (v *Volume) writeBackPages(call *fscall.Call, file protocol.FileID) error {
	owner := v.getOtherPageOwner(call, file)
	if owner == 0 {
		return nil
	}
	if v.holds.MayHold(owner, file, protocol.HoldPages) {
		if err := v.recallPages(call, file, nil); err != nil {
			return err
		}
	}
	if v.sessions.Get(owner) != nil {
		return nil
	}
	// Stores that this read misses must never arrive.
	defer call.UnlockPages(v.keys)
	return v.evictPageOwner(call, file)
}

// invalidatePages makes other clients drop the pages that they read while the
// successful mutation was running.
func (v *Volume) invalidatePages(call *fscall.Call) error {
	request := call.Request
	if !fscall.ChangesData(request) {
		return nil
	}
	file := getChangedFile(call)
	// For a retransmission. A writeback is itself part of what this waits for.
	if request.Flags&protocol.FlagPageCache == 0 {
		v.waitForUnknownPages(call, file)
	}
	return waitForPages(call, v.recalls.Start(recall.CleanPages, file, call.Account.FindOthers(file, protocol.HoldPages)...))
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
