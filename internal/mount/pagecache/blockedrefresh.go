package pagecache

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
)

// The kernel applies a lookup's size, discards the pages beyond it (truncate_pagecache), and then drops the
// others (invalidate_inode_pages2). Both steps wait for the pages of a READ, which may be waiting for another
// client's writeback. That client writes nothing back until its truncation, and so this mount's refresh, has ended.
//
// Invariant: a recall is acknowledged in either step. A confirmation ends only in the second, and
// nothing raises i_size before that, also after a timeout, since the first would discard later stores.

const blockedRefreshPollInterval = 5 * time.Millisecond

// hiddenLookup is the system call of statHiddenName that gives the kernel a size.
type hiddenLookup struct {
	call   *hiddenCall
	thread *caller.Thread
}

// findBlockedAnswer returns the answer that the kernel is applying, if its thread sleeps in one of functions.
func (s *refreshSource) findBlockedAnswer(functions ...string) *hiddenAnswer {
	lookup := s.activeLookup.Load()
	if lookup == nil || lookup.call.answer.Load() == nil || !lookup.thread.SampleKernelStack().ContainsAny(functions...) || s.activeLookup.Load() != lookup {
		return nil
	}
	return lookup.call.answer.Load()
}

// confirmBlockedRefresh reports whether the lookup for source has reached the second step, and records its size.
func (m *Manager) confirmBlockedRefresh(source *refreshSource) bool {
	answer := source.findBlockedAnswer("invalidate_inode_pages2")
	if answer == nil || source.needsLinkCount {
		return false
	}
	getSize(source.node).RecordPadding(answer.attributes.Size) // the first step may have zeroed the rest of that page
	return getSize(source.node).RecordConfirmation(&answer.attributes, answer.attempt, true)
}

// startRefresh runs refreshOpenFile in the background. Each later isize.Observation has at least clock.
func (m *Manager) startRefresh(file *inode.Node) (clock uint64, _ <-chan struct{}) {
	m.nodes.Lock()
	clock = m.nodes.AdvanceClockLocked()
	m.nodes.Unlock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		m.refreshOpenFile(file)
	}()
	return clock, done
}

// acknowledgeBlockedRefresh reports whether the kernel is in the first step, with a size
// that the file has had since clock. A write of this mount would raise that size by itself.
func (m *Manager) acknowledgeBlockedRefresh(file *inode.Node, clock uint64) bool {
	source := getFile(file).replacement.Load()
	if source == nil || getFile(file).activeWriteCount.Load() > 0 {
		return false
	}
	answer := source.findBlockedAnswer("truncate_pagecache", "truncate_inode_pages")
	if answer == nil {
		return false
	}
	if source.observed.Clock < clock { // an earlier confirmation may already have the size that the recall is for
		if entry, status := m.fetchEntry(file, source.user); !status.Ok() || entry.Attributes.Size != answer.attributes.Size {
			return false
		}
	}
	source.isAcknowledged.Store(true)
	return true
}

// mayBeDiscardingPages reports whether the kernel has the answer to a lookup, and may not have ended its first step.
func (f *FileState) mayBeDiscardingPages() bool {
	source := f.lastChange.Load()
	if source == nil {
		return false
	}
	lookup := source.activeLookup.Load()
	return lookup != nil && lookup.call.answer.Load() != nil && source.findBlockedAnswer("invalidate_inode_pages2") == nil
}

// waitForDiscardedPages waits for the first step of a refresh, before a reply after which the kernel may raise i_size by itself. The caller
// must not count as an active write, for which a READ would wait. After confirmTimeout it returns ETIMEDOUT,
// which must replace that reply even if the server has made the change. A refresh then gives the kernel the size.
func (m *Manager) waitForDiscardedPages(file *inode.Node) fuse.Status {
	start := time.Now()
	for backoff := isize.FirstBackoff; getFile(file).mayBeDiscardingPages() && m.HasPages(file); backoff = min(2*backoff, isize.MaxBackoff) {
		if m.client.HasWaitExpired(start, confirmTimeout) {
			m.logger.Error("a change of a file timed out, since page reads still block the refresh of its size", "inode", file.Reference.ID.Inode,
				"remedy", "check the file, and repeat the call")
			getSize(file).RecordWithheldSize()
			m.scheduleRefresh(file)
			return fuse.Status(unix.ETIMEDOUT)
		}
		time.Sleep(backoff)
	}
	return fuse.OK
}

// HasAcknowledgedRefresh reports, for tests, whether a recall of file has been acknowledged whose refresh is still blocked.
func HasAcknowledgedRefresh(file *inode.Node) bool {
	source := getFile(file).replacement.Load()
	return source != nil && source.isAcknowledged.Load()
}
