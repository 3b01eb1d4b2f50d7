package client

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel changes its pages and sizes only after a call has succeeded, and the server recalls
// them only from other clients. So a client recalls from itself what a failed call may have changed.
//
// Invariant: no later change of that file is sent while the kernel has the earlier pages. After an
// extension they would show truncated bytes, and a store would write those back.

// mayChangeData is also valid for an abandoned request, which has no Change.
func mayChangeData(request *protocol.Request) bool {
	return request.Op == protocol.OpWrite && !writeback.IsWriteback(request) || request.Op == protocol.OpAllocate ||
		request.Op == protocol.OpCreate && request.OpenFlags&unix.O_TRUNC != 0 ||
		request.Op == protocol.OpSetAttributes && (request.Change == nil || request.Change.Mask == protocol.ChangeSize)
}

func mayMoveDirectory(request *protocol.Request) bool {
	return request.Op == protocol.OpRename || request.Op == protocol.OpRemoveDirectory
}

// recallFailedCall follows a call whose outcome is unknown to its caller. reply may be nil.
func (c *Client) recallFailedCall(failed *call, reply *protocol.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recallFailedCallLocked(failed, reply)
}

func (c *Client) recallFailedCallLocked(failed *call, reply *protocol.Reply) {
	request, file := &failed.request, failed.request.Target.Base.ID
	if failed.sentAt.IsZero() || c.isClosing.Load() {
		return
	}
	// The end of an outage refreshes them too.
	if mayMoveDirectory(request) && reply != nil && reply.Errno == 0 && len(c.outage.abandoned) == 0 {
		c.refreshDirectoriesLocked()
	}
	if !mayChangeData(request) {
		return
	}
	if reply != nil && len(reply.Entries) > 0 {
		file = reply.GetLastEntry().Node.ID
	} else if request.Target.Path != "" {
		return
	}
	c.recalls.DropChangedFileLocked(file)
}

func (c *Client) refreshDirectoriesLocked() {
	if !c.isClosing.Load() {
		c.recalls.RefreshDirectoriesLocked()
	}
}

// refreshAfterAbandonedMoveLocked precedes the delivery of a reply that may show the move, whose own reply may come much later.
func (c *Client) refreshAfterAbandonedMoveLocked() {
	c.outage.hasAbandonedMove = false
	c.refreshDirectoriesLocked()
}

// waitForAbandonedWrite precedes request, and returns false if timeout expires first. A deferred
// change cannot be replayed without the reply to the file's previous one.
func (c *Client) waitForAbandonedWrite(request *protocol.Request, timeout *expiry.Timeout) bool {
	if request.Flags&protocol.FlagDeferrable == 0 {
		return true
	}
	for _, done := range c.listAbandonedWrites(request.Target.Base.ID) {
		if !timeout.WaitFor(done) {
			return false
		}
	}
	return true
}

func (c *Client) listAbandonedWrites(file protocol.FileID) (ends []<-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for abandoned := range c.outage.abandoned {
		if request := &abandoned.request; request.Op == protocol.OpWrite && request.Target.Base.ID == file {
			ends = append(ends, abandoned.done)
		}
	}
	return ends
}

// waitForStalePages precedes request, and returns false if timeout expires first.
func (c *Client) waitForStalePages(request *protocol.Request, timeout *expiry.Timeout) bool {
	return !c.HasOverdueRecalls() || !mayChangeData(request) || c.recalls.WaitForChangedFile(request.Target.Base.ID, timeout)
}
