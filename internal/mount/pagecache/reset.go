package pagecache

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel takes the size in the reply to a CREATE, a LINK, a SETATTR or an open with O_TRUNC
// even if it has a later one, and discards the dirty pages beyond it. A size that precedes such a
// reply therefore goes into the reply, and a refresh that follows it waits until the kernel has applied it.

// SizeVersion changes when a node is recalled, or the kernel may get another size for it.
type SizeVersion struct{ recallCount, changedAt uint64 }

// GetSizeVersion returns the argument for PrepareReset. It must be called before the request.
func (m *Manager) GetSizeVersion(file *inode.Node) SizeVersion {
	if file.IsDirectory {
		return SizeVersion{}
	}
	m.nodes.Lock()
	defer m.nodes.Unlock()
	return SizeVersion{getFile(file).recallCount.Load(), file.ChangedAt}
}

// PrepareReset excludes other size changes from a SETATTR or LINK reply about the node of u, and returns the entry for it.
// version is from before the request that gave entry.
func (m *Manager) PrepareReset(u *upcall.Request, entry *protocol.Entry, version SizeVersion) (*protocol.Entry, fuse.Status) {
	getSize(u.Node).ExpectReset(u)
	defer m.excludeSizeChanges(u)() // first, so that a confirmation sees it or changes the version
	if status := m.waitForDiscardedPages(u.Node); !status.Ok() {
		return nil, status
	}
	if m.GetSizeVersion(u.Node) != version {
		entry = m.refetchEntry(u, u.Node, entry)
		m.scheduleRefresh(u.Node)
	}
	if getSize(u.Node).IsTruncating.Load() { // by this upcall, which has the inode lock
		m.extendForTruncation(u.Node, entry.Attributes.Size)
	} else {
		m.extendBeforeReply(u.Node, entry.Attributes.Size)
	}
	return entry, fuse.OK
}

// expectResetByOpen is ExpectReset for a CREATE or an open with O_TRUNC, whose handle has been added. It
// reports whether another client may have resized file since the server's reply.
func (m *Manager) expectResetByOpen(u *upcall.Request, file *inode.Node, reply *protocol.Reply) (mayBeResized bool) {
	getSize(file).ExpectReset(u)
	if m.findMissedResize(file) != nil || reply.IsRetransmitted() { // after a restart, no hold made the server recall the size
		getFile(file).recallCount.Add(1)
	}
	return getFile(file).recallCount.Load() > 0
}

// hasOtherWriter reports whether a write of this mount may have overlapped the open with O_TRUNC that gave
// truncating. The kernel zeroes its size at the end of that open, even if the write followed the truncation.
func (m *Manager) hasOtherWriter(truncating *inode.Handle) bool {
	return m.nodes.HasHandle(truncating.Node, func(open *inode.Handle) bool { return open != truncating && open.Holds&protocol.HoldWrite != 0 })
}

// ConfirmTruncatedSize repairs such a size, or one that lacks another client's write, at a read or close that is the handle's first use.
func (m *Manager) ConfirmTruncatedSize(used *inode.Handle) {
	if used.HasPendingTruncation.Load() && (getFile(used.Node).recallCount.Load() > 0 || m.hasOtherWriter(used)) {
		getSize(used.Node).EndPendingTruncation(used)
		start := time.Now()
		status := m.confirmSizeUntil(used.Node, used.GetOpener(), isize.Observation{}, true, func() bool {
			return getSize(used.Node).IsTruncating.Load() || time.Since(start) > selfcall.RefreshTimeout
		})
		if !status.Ok() {
			m.scheduleRefresh(used.Node)
		}
	}
}

// waitForConfirmation lets a confirmation in progress end before the reply to an open with O_TRUNC. Its size may precede the truncation.
// If the kernel got that afterwards, the next append would begin there. The wait is bounded, since a confirmation can wait for the server.
func (f *FileState) waitForConfirmation() {
	for start, backoff := time.Now(), isize.FirstBackoff; time.Since(start) < selfcall.RefreshTimeout; backoff = min(2*backoff, isize.MaxBackoff) {
		if f.confirmMu.TryLock() {
			f.confirmMu.Unlock()
			return
		}
		time.Sleep(backoff)
	}
}

// refetchEntry replaces entry, unless the server gives no answer. A scheduled refresh covers that.
func (m *Manager) refetchEntry(u *upcall.Request, file *inode.Node, entry *protocol.Entry) *protocol.Entry {
	defer getSize(file).ExpectReset(u)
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
