package fusefs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel takes the size in the reply to a CREATE, a LINK, a SETATTR or an open with O_TRUNC
// even if it has a later one, and discards the dirty pages beyond it. A size that precedes such a
// reply therefore goes into the reply, and a refresh that follows it waits until the kernel has applied it.

// replyApplyTime is how long the kernel may take to apply a reply.
const replyApplyTime = 200 * time.Millisecond

// sizeReset is a reply that sets i_size unconditionally.
type sizeReset struct {
	thread       *caller.Thread
	systemCallID caller.SystemCallID
	end          int64 // for monotime.IsBefore
}

func (u *upcall) newSizeReset() *sizeReset {
	return &sizeReset{u.thread.Thread, u.systemCallID, monotime.NewDeadline(replyApplyTime)}
}

// hasCallEnded reports whether the reply's thread is known to have entered another system call.
func (r *sizeReset) hasCallEnded() bool { return r.thread.GetSystemCallID() != r.systemCallID }

// expectReset precedes such a reply for file.
func (u *upcall) expectReset(file *node) {
	file.size.reset.Store(u.newSizeReset())
}

// hasRecentReset reports whether any such reply is younger than replyApplyTime.
func (s *sizeState) hasRecentReset() bool {
	reset := s.reset.Load()
	return reset != nil && monotime.IsBefore(reset.end)
}

// isResetPending reports whether the kernel may not have applied the latest such reply.
func (s *sizeState) isResetPending() bool {
	reset := s.reset.Load()
	return reset != nil && monotime.IsBefore(reset.end) && !reset.hasCallEnded()
}

// waitForReset waits for at most replyApplyTime.
func (s *sizeState) waitForReset() {
	start := time.Now()
	for backoff := firstSizeBackoff; s.isResetPending() && time.Since(start) < replyApplyTime; backoff = min(2*backoff, maxSizeBackoff) {
		time.Sleep(backoff)
	}
}

// sizeVersion changes when a node is recalled, or the kernel may get another size for it.
type sizeVersion struct{ recallCount, changedAt uint64 }

func (t *nodeTable) getSizeVersion(file *node) sizeVersion {
	if file.isDirectory {
		return sizeVersion{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return sizeVersion{file.size.recallCount.Load(), file.changedAt}
}

// prepareReset precedes such a reply about the upcall's node, and returns the entry for it.
// version is from before the request that gave entry.
func (u *upcall) prepareReset(entry *protocol.Entry, version sizeVersion) (*protocol.Entry, fuse.Status) {
	u.expectReset(u.node)
	defer u.excludeSizeChanges()() // first, so that a confirmation sees it or changes the version
	if status := u.fs.waitForDiscardedPages(u.node); !status.Ok() {
		return nil, status
	}
	if u.fs.nodes.getSizeVersion(u.node) != version {
		entry = u.refetchEntry(u.node, entry)
		u.fs.scheduleRefresh(u.node)
	}
	if u.node.size.isTruncating.Load() { // by this upcall, which has the inode lock
		u.fs.extendForTruncation(u.node, entry.Attributes.Size)
	} else {
		u.fs.extendBeforeReply(u.node, entry.Attributes.Size)
	}
	return entry, fuse.OK
}

// expectResetByOpen follows addHandle for a CREATE or an open with O_TRUNC. It
// reports whether another client may have resized file since the server's reply.
func (u *upcall) expectResetByOpen(file *node, reply *protocol.Reply) (mayBeResized bool) {
	u.expectReset(file)
	if u.fs.takeMissedResize(file) || reply.IsRetransmitted() { // after a restart, no hold made the server recall the size
		file.size.recallCount.Add(1)
	}
	return file.size.recallCount.Load() > 0
}

// hasOtherWriter reports whether a write of this mount may have overlapped the open with O_TRUNC that gave
// truncating. The kernel zeroes its size at the end of that open, even if the write followed the truncation.
func (t *nodeTable) hasOtherWriter(truncating *handle) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for open := range truncating.node.handles {
		if open != truncating && open.holds&protocol.HoldWrite != 0 {
			return true
		}
	}
	return false
}

// confirmEmptiedSize repairs such a size, or one that lacks another client's write, at a read or close that is the handle's first use.
func (fs *fileSystem) confirmEmptiedSize(used *handle) {
	if used.isEmptying.Load() && (used.node.size.recallCount.Load() > 0 || fs.nodes.hasOtherWriter(used)) {
		fs.nodes.endEmptying(used)
		// After a failure the open's scheduled refresh remains.
		fs.confirmSizeUntil(used.node, used.getOpener(), sizeObservation{}, true, func() bool { return true })
	}
}

// refetchEntry replaces entry, unless the server gives no answer. A scheduled refresh covers that.
func (u *upcall) refetchEntry(file *node, entry *protocol.Entry) *protocol.Entry {
	defer u.expectReset(file)
	latest, status := u.fs.fetchEntry(file, getCaller(u.header))
	if !status.Ok() {
		return entry
	}
	return latest
}

// updateCreatedEntry follows addHandle for a CREATE.
func (u *upcall) updateCreatedEntry(created *node, reply *protocol.Reply, out *fuse.EntryOut) {
	if mayBeResized := u.expectResetByOpen(created, reply); mayBeResized {
		u.fs.scheduleRefresh(created)
		entry := u.refetchEntry(created, reply.GetLastEntry())
		u.fs.nodes.setAttributes(created, &entry.Attributes)
		u.fs.dropOutdatedTail(created)
		fillEntry(out, created, entry)
	}
}
