package pagecache

import (
	"math"
	"time"

	"nelmark.example/nelfs/internal/mount/inode"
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

// maxReplyApplyTime bounds the wait for a thread that is seen not to have applied its reply.
const maxReplyApplyTime = 10 * time.Second

// excludeSizeChanges makes mayChangeSize false until the kernel has applied the upcall's reply. end precedes that reply.
func (m *Manager) excludeSizeChanges(u *upcall.Request) (end func()) {
	unanswered := newSizeReset(u)
	unanswered.end = math.MaxInt64
	getSize(u.Node).exclusiveReset.Store(unanswered)
	return func() { getSize(u.Node).exclusiveReset.Store(newSizeReset(u)) }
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
	if getSize(file).mayBeDiscardingPages() {
		return false
	}
	reset := getSize(file).exclusiveReset.Load()
	if reset != nil && reset.mayBeUnapplied() {
		return false
	}
	getSize(file).exclusiveReset.CompareAndSwap(reset, nil)
	return true
}

// mayBeUnapplied reports whether the kernel may yet apply the reply to a SETATTR or LINK. A thread that is not
// scheduled can exceed ReplyApplyTime, but then it shows its stack.
func (r *sizeReset) mayBeUnapplied() bool {
	if r.end == math.MaxInt64 {
		return true
	} else if r.hasCallEnded() || !monotime.IsBefore(r.end+int64(maxReplyApplyTime)) {
		return false
	}
	if stack := r.thread.SampleKernelStack(); stack.IsComplete() {
		return stack.ContainsAny("fuse_do_setattr", "fuse_link")
	}
	return monotime.IsBefore(r.end)
}

// extendForTruncation is extendBeforeReply for the reply to a truncation, which can drop no page.
// The kernel must still zero what lies beyond the data that it has read.
func (m *Manager) extendForTruncation(file *inode.Node, size uint64) {
	m.nodes.Lock()
	size, getSize(file).tail.surplusEnd = min(size, getSize(file).tail.surplusEnd), 0
	m.nodes.Unlock()
	if size > 0 {
		monotime.WaitWithTimeout(func() { m.notifySize(file, size) }, extensionTimeout)
	}
}

// extendBeforeReply raises i_size to size, so that a reply which the kernel will apply can only lower it.
func (m *Manager) extendBeforeReply(file *inode.Node, size uint64) {
	if file.IsDirectory || size == 0 || getSize(file).isTruncating.Load() || !m.HasPages(file) {
		return
	}
	m.nodes.Lock()
	s := getSize(file)
	mayRaise := size > s.minimum || s.mayHaveUnappliedWrite(true)
	s.maximum = max(s.maximum, size)
	m.nodes.Unlock()
	if mayRaise {
		m.ExtendKernelSize(file, size)
	}
}

// DiscardResizingLookup makes the kernel discard the attributes of a registered lookup, if they could resize a file with pages. The
// size of an open file does not depend on it, and the next open or stat confirms that size.
func (m *Manager) DiscardResizingLookup(file *inode.Node) {
	if file.IsDirectory {
		return
	}
	m.nodes.Lock()
	s := getSize(file)
	// Without an upper bound every lookup would be discarded, and link(2) would never see a new owner.
	mayResize := (s.minimum != s.maximum || s.mayHaveUnappliedWrite(!s.hasPermissionChange)) && (s.maximum != math.MaxUint64 || !s.hasPermissionChange)
	mustDiscard := mayResize && getFile(file).pages != nil && len(file.Handles) > 0
	mayDiscard := getFile(file).pages != nil && !s.hasPermissionChange
	m.nodes.Unlock()
	if mustDiscard || mayDiscard && m.mayHaveDirtyPages(file) { // The mtime of its own writeback would make the kernel drop the pages.
		m.device.InvalidateAttributes(file.ID)
	}
}
