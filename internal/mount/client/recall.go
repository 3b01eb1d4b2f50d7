package client

import (
	"maps"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// cleanDropDelay is well within the second by which the server outlasts the page lease.
const cleanDropDelay = 100 * time.Millisecond

// cleanPagesKind is the recallQueue of DropCleanPages. No server sends it.
const cleanPagesKind = protocol.HoldPages | protocol.HoldRead

// Kernel is the user of a Client's holds. Its methods run on background
// goroutines, and may block and make calls.
type Kernel interface {
	// EvictFiles is told of files that lost their last name. Each should be
	// released as soon as nothing uses it, so that the server frees its space.
	EvictFiles(files []protocol.FileID)
	// DropPages invalidates the files' cached pages and sizes.
	DropPages(files []protocol.FileID)
	// DrainReleases returns once every close that has returned to a program has
	// released its holds and locks.
	DrainReleases()
}

// Refresher is a Kernel that caches the sizes of files or the locations of directories.
type Refresher interface {
	// RefreshFiles is told of files that another client has resized, and of
	// directories that it has moved or removed.
	RefreshFiles(files []protocol.FileID)
	// NoteRecalledSize precedes RefreshFiles and every later reply, and gets zero for an
	// unknown size. It runs under the Client's lock, so it must not block or use the Client.
	NoteRecalledSize(file protocol.FileID, size uint64)
	// RefreshAll follows each new connection, since recalls may have been lost.
	RefreshAll()
}

// PageClaimer is a Kernel that makes reads with FlagExclusive.
type PageClaimer interface {
	// NotePageRecall precedes the DropPages for a recall, whose number may be zero.
	// It runs under the Client's lock, so it must not block or use the Client.
	NotePageRecall(file protocol.FileID, number uint64)
	// WriteBackStores writes the files' dirty pages back, and keeps them.
	WriteBackStores(files []protocol.FileID)
}

// CleanPageDropper is a Kernel whose DropPages can wait for the server.
type CleanPageDropper interface {
	// DropCleanPages follows a DropPages that is queued or running after the end of the
	// page lease. It drops the pages that may become stale, and does not wait for the server.
	DropCleanPages(files []protocol.FileID)
}

type noKernel struct{}

func (noKernel) EvictFiles([]protocol.FileID) {}
func (noKernel) DropPages([]protocol.FileID)  {}
func (noKernel) DrainReleases()               {}

// SetKernel selects the receiver of the server's recalls.
func (c *Client) SetKernel(kernel Kernel) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kernel = kernel
}

func (c *Client) startRecallLocked(connection *connection, recall *protocol.Recall) {
	if refresher, ok := c.kernel.(Refresher); ok && recall.Kind&protocol.RecallRefresh != 0 {
		for _, file := range recall.Files {
			refresher.NoteRecalledSize(file, recall.Size)
		}
	}
	if claimer, ok := c.kernel.(PageClaimer); ok && recall.Kind&^protocol.RecallOverdue == protocol.HoldPages {
		for _, file := range recall.Files {
			claimer.NotePageRecall(file, recall.Number)
		}
	}
	if kind := recall.Kind &^ protocol.RecallOverdue; kind != recall.Kind {
		for _, file := range recall.Files {
			c.markOverdueLocked(kind, file)
		}
		return
	}
	// Page holds are counted before the pages go, since a later read needs a new
	// hold, and returned afterwards, since a write waits only for holders.
	var pageHolds []protocol.Hold
	for _, file := range recall.Files {
		if count, ok := c.holds.pages[file]; ok && recall.Kind == protocol.HoldPages {
			delete(c.holds.pages, file)
			pageHolds = append(pageHolds, protocol.Hold{File: file, Kind: protocol.HoldPages, Count: count})
		}
	}
	kind, files, done := recall.Kind, recall.Files, make(chan struct{})
	switch kind {
	case protocol.HoldPages:
		c.holds.pageDrops = append(slices.DeleteFunc(c.holds.pageDrops, isClosed), done)
	case protocol.HoldReference, protocol.RecallRefresh, protocol.RecallStores:
	default: // one drain serves every file
		kind, files = protocol.HoldWrite, []protocol.FileID{{}}
	}
	if recall.Number == 0 && kind != protocol.HoldPages {
		c.queueRecallLocked(kind, files, nil)
		return
	}
	completeLocked := func() {
		close(done)
		if connection == nil || c.connection != connection {
			return
		}
		for _, hold := range pageHolds {
			c.holds.queueRelease(hold.File, hold.Kind, hold.Count)
		}
		if recall.Number != 0 {
			c.holds.recallNumbers = append(c.holds.recallNumbers, recall.Number)
			trigger(c.holds.recallsTrigger)
		}
	}
	c.queueRecallLocked(kind, files, func() {
		if kind == protocol.HoldPages || kind == protocol.RecallStores {
			c.runAfterWritebackLocked(files, completeLocked)
		} else {
			completeLocked()
		}
	})
}

// dropAllPagesLocked runs when recalls may no longer be arriving.
func (c *Client) dropAllPagesLocked() {
	if _, ok := c.kernel.(CleanPageDropper); ok && len(c.holds.pages)+len(c.listUnfinishedLocked(protocol.HoldPages)) > 0 {
		time.AfterFunc(cleanDropDelay, c.dropRemainingCleanPages)
	}
	files := slices.Collect(maps.Keys(c.holds.pages))
	if len(files) == 0 {
		return
	}
	c.startRecallLocked(c.connection, &protocol.Recall{Kind: protocol.HoldPages, Files: files})
	for _, file := range files {
		// Dirty pages are never stale, and their writeback may take long.
		if _, isWritable := c.holds.counts[holdKey{file, protocol.HoldWrite}]; !isWritable {
			c.markOverdueLocked(protocol.HoldPages, file)
		}
	}
}

// dropRemainingCleanPages has workers of its own, since writebacks and unanswered page reads can block all those of DropPages.
func (c *Client) dropRemainingCleanPages() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queueRecallLocked(cleanPagesKind, c.listUnfinishedLocked(protocol.HoldPages), nil)
}

// isStaleWritebackLocked reports whether a call may write back a page that this
// client lost with its session, and so undo other clients' writes.
func (c *Client) isStaleWritebackLocked(pending *call) bool {
	if !isWriteback(&pending.request) || pending.request.PageSession != 0 { // the server checks that one
		return false
	}
	c.holds.stalePageDrops = slices.DeleteFunc(c.holds.stalePageDrops, isClosed)
	return len(c.holds.stalePageDrops) > 0
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// waitForAll returns false if the connection ends before all channels are closed.
func (c *connection) waitForAll(channels []<-chan struct{}) bool {
	for _, done := range channels {
		select {
		case <-done:
		case <-c.closed:
			return false
		}
	}
	return true
}

// completeReassertion lets the server void the previous connection's holds once
// its pages are gone and the pending calls have finished. Until then only those
// holds protect a create whose reply was lost.
func (c *Client) completeReassertion(connection *connection, pending []<-chan struct{}) {
	c.mu.Lock()
	pageDrops := slices.Clone(c.holds.pageDrops)
	c.mu.Unlock()
	if !connection.waitForAll(pageDrops) {
		return
	}
	if len(pageDrops) > 0 || connection.hello.HasPages { // at once: after a restart, a retransmitted write waits for this
		c.startBoundCall(connection, &protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagPageCache})
	}
	if !connection.waitForAll(pending) {
		return
	}
	go c.enableFeatures(connection, c.startBoundCall(connection, &protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete, Mode: uint32(c.getFeatures())}))
	c.mu.Lock()
	defer c.mu.Unlock()
	connection.isReasserted = true
	c.holds.raiseUrgency(releaseNow) // sendReleasesLocked has withheld some
	if refresher, ok := c.kernel.(Refresher); ok {
		go refresher.RefreshAll()
	}
}
