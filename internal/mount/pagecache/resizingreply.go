package pagecache

import (
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/monotime"
)

// When a reply changes i_size, even upwards, the kernel zeroes the rest of the page at that size in
// place and discards the later pages, dirty or not (truncate_pagecache). Only then does it drop the
// zeroed page. If i_size rises in between, sendfile shows those zeros and writeback stores them.
// A SETATTR that raises i_size also zeroes the bytes that it adds, although they may be another client's.
//
// Invariant: while a file has pages, only a notification or this mount's own change raises i_size, and nothing
// does during a SETATTR or LINK reply. So the kernel is made to discard an ordinary lookup's size, a notification
// precedes every other reply, and confirmations wait. The inode lock excludes writes, and the next SETATTR or LINK.

// excludeSizeChanges makes mayChangeSize false until the kernel has applied the upcall's reply. end precedes that reply.
func (m *Manager) excludeSizeChanges(u *upcall.Request) (end func()) {
	getFile(u.Node).exclusiveReset.Store(isize.NewUnansweredReset(u))
	return func() { getFile(u.Node).exclusiveReset.Store(isize.NewReset(u)) }
}

// mayChangeSize reports whether a confirmation may change i_size now. If it returns
// true, a SETATTR or LINK in progress will fetch the size again.
func (m *Manager) mayChangeSize(file *inode.Node) bool {
	if !m.HasPages(file) {
		return true
	}
	m.nodes.Lock()
	m.nodes.MarkChangedLocked(file)
	m.nodes.Unlock()
	if getFile(file).mayBeDiscardingPages() {
		return false
	}
	reset := getFile(file).exclusiveReset.Load()
	if reset != nil && reset.MayBeUnapplied() {
		return false
	}
	getFile(file).exclusiveReset.CompareAndSwap(reset, nil)
	return true
}

// extendForTruncation is extendBeforeReply for the reply to a truncation, which can drop no page.
// The kernel must still zero what lies beyond the data that it has read.
func (m *Manager) extendForTruncation(file *inode.Node, size uint64) {
	if size = min(size, getSize(file).TakeSurplusEnd()); size > 0 {
		monotime.WaitWithTimeout(func() { m.notifySize(file, size) }, isize.ExtensionTimeout)
	}
}

// extendBeforeReply raises i_size to size, so that a reply which the kernel will apply can only lower it.
func (m *Manager) extendBeforeReply(file *inode.Node, size uint64) {
	if file.IsDirectory || size == 0 || getSize(file).IsTruncating.Load() || !m.HasPages(file) {
		return
	}
	if mayRaise := getSize(file).PrepareRaise(size); mayRaise {
		m.ExtendKernelSize(file, size)
	}
}

// DiscardResizingLookup makes the kernel discard the attributes of a registered lookup, if they could resize a file with pages. The
// size of an open file does not depend on it, and the next open or stat confirms that size.
func (m *Manager) DiscardResizingLookup(file *inode.Node) {
	if file.IsDirectory {
		return
	}
	mustDiscard, mayDiscard := getSize(file).ClassifyLookup()
	if mustDiscard || mayDiscard && m.mayHaveDirtyPages(file) { // The mtime of its own writeback would make the kernel drop the pages.
		m.device.InvalidateAttributes(file.ID)
	}
}
