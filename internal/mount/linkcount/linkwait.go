package linkcount

import (
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/sys/monotime"
)

// After its lookups, link(2) may wait for kernel locks behind any number of slow
// calls, and can then fail without another upcall. So a node's LinkEnd moves on
// for as long as the thread is seen to be blocked in link(2).

const (
	// linkTime is how long MayGainLink outlasts the last sign of a link(2).
	linkTime = 25 * time.Second
	// linkCheckDelay spares the threads whose link(2) has ended in the usual time a check each second.
	linkCheckDelay = 5 * time.Second
	// maxLinkNodeCount is the most non-directories that one link(2) looks up: each
	// of its two paths ends in one, after at most 40 symlinks.
	maxLinkNodeCount = 2 * (40 + 1)
)

// linkCall is the latest link(2) of a thread.
type linkCall struct {
	id     caller.SystemCallID
	nodes  []*inode.Node
	seenAt time.Time
}

// Table has the threads that may be in link(2), by their IDs.
type Table struct {
	nodes *inode.Table
	pages *pagecache.Manager

	mu       sync.Mutex
	byThread map[uint32]*linkCall
}

// NewTable returns an empty table, which raises link counts through pages.
func NewTable(nodes *inode.Table, pages *pagecache.Manager) *Table {
	return &Table{nodes: nodes, pages: pages}
}

// beginLink records that link(2) has looked found up. CallID may be zero.
func (t *Table) beginLink(threadID uint32, callID caller.SystemCallID, found *inode.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	extendLinkEnd(found)
	if t.byThread == nil {
		t.byThread = map[uint32]*linkCall{}
	}
	call := t.byThread[threadID]
	if call == nil || call.id != callID {
		call = &linkCall{id: callID}
		t.byThread[threadID] = call
	}
	call.nodes, call.seenAt = append(call.nodes[max(0, len(call.nodes)+1-maxLinkNodeCount):], found), time.Now()
}

// EndLink records that the kernel has checked the link count for a thread's link(2), or never will.
func (t *Table) EndLink(threadID uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endLinkLocked(threadID)
}

// endFinishedLinks is EndLink for the threads that have returned from a link(2) of file.
func (t *Table) endFinishedLinks(file *inode.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for threadID, call := range t.byThread {
		if slices.Contains(call.nodes, file) && hasCallEnded(threadID, call.id) {
			t.endLinkLocked(threadID)
		}
	}
}

func (t *Table) endLinkLocked(threadID uint32) {
	call := t.byThread[threadID]
	if call == nil {
		return
	}
	delete(t.byThread, threadID)
	for _, found := range call.nodes {
		if !t.hasLinkLocked(found) {
			found.LinkEnd.Store(0)
		}
	}
}

// HasLink reports whether a link(2) of file may be in progress.
func (t *Table) HasLink(file *inode.Node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasLinkLocked(file)
}

func (t *Table) hasLinkLocked(file *inode.Node) bool {
	for _, call := range t.byThread {
		if slices.Contains(call.nodes, file) {
			return true
		}
	}
	return false
}

// ExtendBlockedLinks advances LinkEnd for the threads that are blocked in link(2). It must be called once a second.
func (t *Table) ExtendBlockedLinks() { t.extendLinks(isBlockedInLink) }

// extendLinks is ExtendBlockedLinks with the inspection isInLink, which may block.
func (t *Table) extendLinks(isInLink func(threadID uint32) bool) {
	var due []uint32
	t.mu.Lock()
	for id, call := range t.byThread {
		if age := time.Since(call.seenAt); age > linkTime {
			delete(t.byThread, id)
		} else if age > linkCheckDelay {
			due = append(due, id)
		}
	}
	t.mu.Unlock()
	for _, id := range due {
		if !isInLink(id) {
			continue
		}
		t.mu.Lock()
		if call := t.byThread[id]; call != nil {
			call.seenAt = time.Now()
			for _, found := range call.nodes {
				extendLinkEnd(found)
			}
		}
		t.mu.Unlock()
	}
}

func extendLinkEnd(n *inode.Node) { n.LinkEnd.Store(monotime.NewDeadline(linkTime)) }

func isBlockedInLink(threadID uint32) bool {
	thread := caller.NewThread(threadID)
	defer thread.Close()
	invocation, isAsleep := thread.ReadInvocation()
	return isAsleep && invocation.IsLink()
}
