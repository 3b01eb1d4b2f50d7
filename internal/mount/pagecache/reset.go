package pagecache

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel takes the size in the reply to a CREATE, a LINK, a SETATTR or an open with O_TRUNC
// even if it has a later one, and discards the dirty pages beyond it. A size that precedes such a
// reply therefore goes into the reply, and a refresh that follows it waits until the kernel has applied it.

// ReplyApplyTime is how long the kernel may take to apply a reply.
const ReplyApplyTime = 200 * time.Millisecond

// sizeReset is a reply that sets i_size unconditionally.
type sizeReset struct {
	thread       *caller.Thread
	systemCallID caller.SystemCallID
	end          int64 // for monotime.IsBefore
}

func newSizeReset(u *upcall.Request) *sizeReset {
	return &sizeReset{u.Thread.Thread, u.SystemCallID, monotime.NewDeadline(ReplyApplyTime)}
}

// hasCallEnded reports whether the reply's thread is known to have entered another system call.
func (r *sizeReset) hasCallEnded() bool { return r.thread.GetSystemCallID() != r.systemCallID }

// expectReset records that u is about to give such a reply for file.
func (m *Manager) expectReset(u *upcall.Request, file *inode.Node) {
	getSize(file).reset.Store(newSizeReset(u))
}

// hasRecentReset reports whether any such reply is younger than ReplyApplyTime.
func (s *sizeState) hasRecentReset() bool {
	reset := s.reset.Load()
	return reset != nil && monotime.IsBefore(reset.end)
}

// isResetPending reports whether the kernel may not have applied the latest such reply.
func (s *sizeState) isResetPending() bool {
	reset := s.reset.Load()
	return reset != nil && monotime.IsBefore(reset.end) && !reset.hasCallEnded()
}

// waitForReset waits for at most ReplyApplyTime.
func (s *sizeState) waitForReset() {
	start := time.Now()
	for backoff := firstSizeBackoff; s.isResetPending() && time.Since(start) < ReplyApplyTime; backoff = min(2*backoff, maxSizeBackoff) {
		time.Sleep(backoff)
	}
}

// SizeVersion changes when a node is recalled, or the kernel may get another size for it.
type SizeVersion struct{ recallCount, changedAt uint64 }

// GetSizeVersion returns the argument for PrepareReset. It must be called before the request.
func (m *Manager) GetSizeVersion(file *inode.Node) SizeVersion {
	if file.IsDirectory {
		return SizeVersion{}
	}
	m.nodes.Lock()
	defer m.nodes.Unlock()
	return SizeVersion{getSize(file).recallCount.Load(), file.ChangedAt}
}

// PrepareReset excludes other size changes from a SETATTR or LINK reply about the node of u, and returns the entry for it.
// version is from before the request that gave entry.
func (m *Manager) PrepareReset(u *upcall.Request, entry *protocol.Entry, version SizeVersion) (*protocol.Entry, fuse.Status) {
	m.expectReset(u, u.Node)
	defer m.excludeSizeChanges(u)() // first, so that a confirmation sees it or changes the version
	if status := m.waitForDiscardedPages(u.Node); !status.Ok() {
		return nil, status
	}
	if m.GetSizeVersion(u.Node) != version {
		entry = m.refetchEntry(u, u.Node, entry)
		m.scheduleRefresh(u.Node)
	}
	if getSize(u.Node).isTruncating.Load() { // by this upcall, which has the inode lock
		m.extendForTruncation(u.Node, entry.Attributes.Size)
	} else {
		m.extendBeforeReply(u.Node, entry.Attributes.Size)
	}
	return entry, fuse.OK
}

// expectResetByOpen is expectReset for a CREATE or an open with O_TRUNC, whose handle has been added. It
// reports whether another client may have resized file since the server's reply.
func (m *Manager) expectResetByOpen(u *upcall.Request, file *inode.Node, reply *protocol.Reply) (mayBeResized bool) {
	m.expectReset(u, file)
	if m.findMissedResize(file) != nil || reply.IsRetransmitted() { // after a restart, no hold made the server recall the size
		getSize(file).recallCount.Add(1)
	}
	return getSize(file).recallCount.Load() > 0
}

// hasOtherWriter reports whether a write of this mount may have overlapped the open with O_TRUNC that gave
// truncating. The kernel zeroes its size at the end of that open, even if the write followed the truncation.
func (m *Manager) hasOtherWriter(truncating *inode.Handle) bool {
	return m.nodes.HasHandle(truncating.Node, func(open *inode.Handle) bool { return open != truncating && open.Holds&protocol.HoldWrite != 0 })
}

// ConfirmTruncatedSize repairs such a size, or one that lacks another client's write, at a read or close that is the handle's first use.
func (m *Manager) ConfirmTruncatedSize(used *inode.Handle) {
	if used.HasPendingTruncation.Load() && (getSize(used.Node).recallCount.Load() > 0 || m.hasOtherWriter(used)) {
		m.EndPendingTruncation(used)
		// After a failure the open's scheduled refresh remains.
		m.ConfirmSizeOnce(used.Node, used.GetOpener())
	}
}

// refetchEntry replaces entry, unless the server gives no answer. A scheduled refresh covers that.
func (m *Manager) refetchEntry(u *upcall.Request, file *inode.Node, entry *protocol.Entry) *protocol.Entry {
	defer m.expectReset(u, file)
	latest, status := m.fetchEntry(file, inode.GetCaller(u.Header))
	if !status.Ok() {
		return entry
	}
	return latest
}

// UpdateCreatedEntry refetches out if another client may have resized the file of a CREATE. The handle must have been added.
func (m *Manager) UpdateCreatedEntry(u *upcall.Request, created *inode.Node, reply *protocol.Reply, out *fuse.EntryOut) {
	if mayBeResized := m.expectResetByOpen(u, created, reply); mayBeResized {
		m.scheduleRefresh(created)
		entry := m.refetchEntry(u, created, reply.GetLastEntry())
		m.nodes.SetAttributes(created, &entry.Attributes)
		m.DropOutdatedTail(created)
		inode.FillEntry(out, created, entry)
	}
}
