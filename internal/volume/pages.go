package volume

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
)

// A client writes a shared mapping back in whole pages, which would undo another
// client's change to the same page. So whoever changes a file's data, or reads
// pages that it may dirty, first takes the file's pages from all other clients.

// changesData reports whether a successful request changes a file's bytes or size.
func changesData(request *protocol.Request) bool {
	return request.Op == protocol.OpWrite || request.Op == protocol.OpAllocate ||
		request.Op == protocol.OpCreate && request.OpenFlags&unix.O_TRUNC != 0 ||
		request.Op == protocol.OpSetAttributes && request.Change != nil && request.Change.Mask == protocol.ChangeSize
}

// makePagesLock returns the lock that precedes all others. Writeback and plain
// page reads, which a client must finish to drop its pages, never take it.
func makePagesLock(file protocol.FileID) keylock.Request {
	return makeNameLock(file, "/pages", keylock.Exclusive) // no entry has a slash in its name
}

// takePages makes other clients write back and drop their pages of the call's
// base, and keeps them from taking any until the returned lock is released,
// which the caller does after an error too.
func (v *Volume) takePages(call *Call) (keylock.Request, error) {
	file, deadline := v.GetBaseID(&call.Request.Target), time.Now().Add(ownerTimeout)
	if owner := v.pageOwners.get(file); !call.mayWaitFor(file, protocol.HoldPages) && owner != 0 && owner != call.Session.ID {
		call.BeforeClientWait()
	}
	v.waitForUnknownPages(call, file)
	lock := makePagesLock(file)
	v.keys.Lock(lock)
	err := v.evictPageOwner(call, file, deadline)
	if err == nil && call.mayWaitFor(file, protocol.HoldPages) {
		call.Account.InvalidatePages(file)
	}
	return lock, err
}

// waitForUnknownPages delays a change to a file that predates this start, while
// a client that caches pages may not have noticed the restart.
func (v *Volume) waitForUnknownPages(call *Call, id protocol.FileID) {
	if !v.holds.MayHaveUnknownPages() {
		return
	}
	file, err := v.tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return // the call reports it
	}
	defer file.Close()
	if file.Stat() == nil && file.Attributes.BirthTime.Compare(v.startTime) <= 0 {
		call.BeforeClientWait()
		v.holds.WaitForUnknownPages()
	}
}

// preparePageRead precedes a read into the page cache. It returns the locks to
// release afterwards, after an error too.
func (v *Volume) preparePageRead(call *Call) ([]keylock.Request, error) {
	if !call.Session.HasHadPages.Load() {
		if err := v.commitRecord(&record{id: requestID{session: call.Session.ID}, hasPages: true}); err != nil {
			return nil, err
		}
	}
	if call.Request.Flags&protocol.FlagExclusive == 0 {
		return nil, nil
	}
	lock, err := v.takePages(call)
	if owner := (pageOwner{v.GetBaseID(&call.Request.Target), call.Session.ID}); err == nil && v.pageOwners.get(owner.file) != owner.session {
		err = v.commitRecord(&record{pageOwner: &owner})
	}
	return []keylock.Request{lock}, err
}

// writeBackPages returns once other clients' stores to their mappings of file have arrived.
func (c *Call) writeBackPages(file protocol.FileID) {
	if c.Account.HasOthers(file, protocol.HoldWrite) && c.mayWaitFor(file, protocol.HoldPages) {
		c.Account.WriteBackPages(file)
	}
}

// InvalidatePages makes other clients drop the pages that they read while the
// finished mutation was running. It runs without locks, which those reads need.
func (v *Volume) InvalidatePages(c *Call) {
	request, reply := c.Request, &c.Reply
	if !changesData(request) || reply.Errno != 0 || reply.Status != protocol.StatusExecuted {
		return
	}
	file := request.Target.Base.ID
	if len(reply.Entries) > 0 {
		file = reply.GetLastEntry().Node.ID
	}
	// For a retransmission, or a truncation by path. A writeback is itself part of what this waits for.
	if request.Flags&protocol.FlagPageCache == 0 {
		v.waitForUnknownPages(c, file)
	}
	c.Account.InvalidatePages(file)
}
