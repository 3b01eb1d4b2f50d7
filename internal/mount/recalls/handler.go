// Package recalls has the kernel act on the server's recalls, and delays the calls that could otherwise show stale pages or sizes.
//
// Invariant: a recall is acknowledged, and its pages' holds are released, only after the kernel has
// handled it and the acknowledged writeback of its files has ended.
//
// The package has no lock of its own. A method whose name ends in Locked needs that of the session.
package recalls

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/holdcount"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Handler handles the recalls of one session.
type Handler struct {
	timeouts *expiry.Tracker
	// overdueCount is the unfinished elements of overdueRecalls.
	overdueCount atomic.Int32

	mu         sync.Locker // the session's; it guards the rest, and is not held during a blocking call of kernel
	kernel     Kernel
	holds      *holdcount.Table
	writebacks *writeback.Table
	// pageDrops are closed when the pages whose holds have left the table are gone.
	pageDrops []<-chan struct{}
	// stalePageDrops are those of pages from a session that has ended.
	stalePageDrops []<-chan struct{}
	recallQueues   map[protocol.HoldSet]*recallQueue // by Recall.Kind
	overdueRecalls []*overdueRecall
}

// NewHandler returns a handler without a kernel, for the session that has the lock mu.
func NewHandler(mu sync.Locker, holds *holdcount.Table, writebacks *writeback.Table, timeouts *expiry.Tracker) *Handler {
	return &Handler{timeouts: timeouts, mu: mu, kernel: NoKernel{}, holds: holds, writebacks: writebacks, recallQueues: map[protocol.HoldSet]*recallQueue{}}
}

// SetKernelLocked selects the receiver of the recalls.
func (h *Handler) SetKernelLocked(kernel Kernel) { h.kernel = kernel }

// GetKernelLocked returns that receiver.
func (h *Handler) GetKernelLocked() Kernel { return h.kernel }

// cleanDropDelay is well within the second by which the server outlasts the page lease.
const cleanDropDelay = 100 * time.Millisecond

// cleanPagesKind is the recallQueue of DropCleanPages. No server sends it.
const cleanPagesKind = protocol.HoldPages | protocol.HoldRead

// StartLocked has the kernel handle recall, and then releases its pages and acknowledges it.
func (h *Handler) StartLocked(recall *protocol.Recall) {
	if refresher, ok := h.kernel.(Refresher); ok && recall.Kind&protocol.RecallRefresh != 0 {
		for _, file := range recall.Files {
			refresher.NoteRecalledSize(file, recall.Size)
		}
	}
	if claimer, ok := h.kernel.(PageClaimer); ok && recall.Kind&^protocol.RecallOverdue == protocol.HoldPages {
		for _, file := range recall.Files {
			claimer.NotePageRecall(file, recall.Number)
		}
	}
	if kind := recall.Kind &^ protocol.RecallOverdue; kind != recall.Kind {
		for _, file := range recall.Files {
			h.markOverdueLocked(kind, file)
		}
		return
	}
	// Page holds are counted before the pages go, since a later read needs a new
	// hold, and returned afterwards, since a write waits only for holders.
	var pageHolds []protocol.Hold
	if recall.Kind == protocol.HoldPages {
		pageHolds = h.holds.TakePages(recall.Files)
	}
	kind, files, done := recall.Kind, recall.Files, make(chan struct{})
	switch kind {
	case protocol.HoldPages:
		h.pageDrops = append(slices.DeleteFunc(h.pageDrops, signalchan.IsClosed), done)
	case protocol.HoldReference, protocol.RecallRefresh, protocol.RecallStores:
	default: // one drain serves every file
		kind, files = protocol.HoldWrite, []protocol.FileID{{}}
	}
	if recall.Number == 0 && kind != protocol.HoldPages {
		h.queueRecallLocked(kind, files, nil)
		return
	}
	generation := h.holds.GetGeneration()
	completeLocked := func() {
		close(done)
		if h.holds.GetGeneration() != generation { // a new connection counts its holds anew
			return
		}
		for _, hold := range pageHolds {
			h.holds.QueueRelease(hold.File, hold.Kind, hold.Count)
		}
		if recall.Number != 0 {
			h.holds.AcknowledgeRecall(recall.Number)
		}
	}
	h.queueRecallLocked(kind, files, func() {
		if kind == protocol.HoldPages || kind == protocol.RecallStores {
			h.writebacks.RunAfterWritesLocked(files, completeLocked)
		} else {
			completeLocked()
		}
	})
}

// DropAllPagesLocked runs when recalls may no longer be arriving.
func (h *Handler) DropAllPagesLocked() {
	if _, ok := h.kernel.(CleanPageDropper); ok && (h.holds.HasAnyPages() || len(h.listUnfinishedLocked(protocol.HoldPages)) > 0) {
		time.AfterFunc(cleanDropDelay, h.dropRemainingCleanPages)
	}
	files := h.holds.ListPageFiles()
	if len(files) == 0 {
		return
	}
	h.StartLocked(&protocol.Recall{Kind: protocol.HoldPages, Files: files})
	for _, file := range files {
		// Dirty pages are never stale, and their writeback may take long.
		if !h.holds.Has(file, protocol.HoldWrite) {
			h.markOverdueLocked(protocol.HoldPages, file)
		}
	}
}

// dropRemainingCleanPages has workers of its own, since writebacks and unanswered page reads can block all those of DropPages.
func (h *Handler) dropRemainingCleanPages() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.queueRecallLocked(cleanPagesKind, h.listUnfinishedLocked(protocol.HoldPages), nil)
}

// ListPageDropsLocked returns a channel for each unfinished drop of pages.
func (h *Handler) ListPageDropsLocked() []<-chan struct{} {
	h.pageDrops = slices.DeleteFunc(h.pageDrops, signalchan.IsClosed)
	return slices.Clone(h.pageDrops)
}

// MayHavePagesLocked reports whether a file has HoldPages, or its pages are still being dropped.
func (h *Handler) MayHavePagesLocked() bool {
	return len(h.ListPageDropsLocked()) > 0 || h.holds.HasAnyPages()
}

// MarkPagesStaleLocked follows the end of the session that had the pages which are being dropped.
func (h *Handler) MarkPagesStaleLocked() { h.stalePageDrops = h.ListPageDropsLocked() }

// HasStalePagesLocked reports whether the kernel may still have such a page.
func (h *Handler) HasStalePagesLocked() bool {
	h.stalePageDrops = slices.DeleteFunc(h.stalePageDrops, signalchan.IsClosed)
	return len(h.stalePageDrops) > 0
}

// IsStaleWritebackLocked reports whether request may write back such a page, and so undo
// other clients' writes. The server checks one that has a PageSession.
func (h *Handler) IsStaleWritebackLocked(request *protocol.Request) bool {
	return writeback.IsWriteback(request) && request.PageSession == 0 && h.HasStalePagesLocked()
}
