package recalls

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A recall is overdue if another client's call may have returned without it. The
// server says so before its next reply, and a lost connection or page lease implies it.

const (
	// OverdueDelay after its arrival, an overdue recall stops delaying calls on other files.
	OverdueDelay = 2 * time.Second
	// overdueTimeout after its arrival, it fails the calls on its own file.
	overdueTimeout = 20 * time.Second
	// overduePollInterval is how often a hard mount checks whether that timeout applies.
	overduePollInterval = 50 * time.Millisecond
)

// overdueRecall is the kernel's work on one file or, if file is zero, a reassertion.
type overdueRecall struct {
	file      protocol.FileID
	arrivedAt time.Time
	done      chan struct{}
	// precedesChanges: see WaitForChangedFile. It is set before Handler.mu is released.
	precedesChanges bool
}

// markOverdueLocked has the kernel handle file, and makes WaitForOverdueRecalls wait for that.
func (h *Handler) markOverdueLocked(kind protocol.HoldSet, file protocol.FileID) *overdueRecall {
	overdue, completeLocked := h.addOverdueLocked(file)
	h.queueRecallLocked(kind, []protocol.FileID{file}, completeLocked)
	return overdue
}

// addOverdueLocked makes WaitForOverdueRecalls wait for completeLocked.
func (h *Handler) addOverdueLocked(file protocol.FileID) (_ *overdueRecall, completeLocked func()) {
	overdue := &overdueRecall{file: file, arrivedAt: time.Now(), done: make(chan struct{})}
	h.overdueRecalls = append(h.overdueRecalls, overdue)
	h.overdueCount.Add(1)
	return overdue, func() {
		close(overdue.done)
		if h.overdueCount.Add(-1) == 0 {
			h.overdueRecalls = nil
		}
	}
}

// HasOverdueRecalls reports, without a lock, whether WaitForOverdueRecalls may block.
func (h *Handler) HasOverdueRecalls() bool { return h.overdueCount.Load() != 0 }

// WaitForOverdueRecalls follows a call on file. It returns once the kernel has dropped
// what that call's reply may have shown to be stale, or gives ETIMEDOUT.
func (h *Handler) WaitForOverdueRecalls(file protocol.FileID) error {
	repliedAt := time.Now()
	isReassertion := func(overdue *overdueRecall) bool { return overdue.file == protocol.FileID{} }
	for _, overdue := range h.listOverdueRecalls() {
		if isReassertion(overdue) { // first, since it adds recalls
			overdue.waitUntilAge(OverdueDelay)
		}
	}
	for _, overdue := range h.listOverdueRecalls() {
		switch {
		case isReassertion(overdue):
		case overdue.file != file:
			overdue.waitUntilAge(OverdueDelay)
		default:
			// The recall may have waited for the server as long as the call has, as for an absent writer's replay.
			overdue.waitUntilAge(max(overdueTimeout, repliedAt.Sub(overdue.arrivedAt)+OverdueDelay))
			for h.timeouts.IsHard() && !signalchan.IsClosed(overdue.done) && !h.timeouts.HasWaitExpired(overdue.arrivedAt, overdueTimeout) {
				overdue.waitUntilAge(time.Since(overdue.arrivedAt) + overduePollInterval)
			}
			if !signalchan.IsClosed(overdue.done) {
				return unix.ETIMEDOUT
			}
		}
	}
	return nil
}

func (h *Handler) listOverdueRecalls() []*overdueRecall {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.overdueRecalls = slices.DeleteFunc(h.overdueRecalls, func(overdue *overdueRecall) bool { return signalchan.IsClosed(overdue.done) })
	return slices.Clone(h.overdueRecalls)
}

// waitUntilAge returns when r is done, or age after its arrival.
func (r *overdueRecall) waitUntilAge(age time.Duration) {
	select {
	case <-r.done:
	case <-time.After(time.Until(r.arrivedAt.Add(age))):
	}
}

// DropChangedFileLocked follows a change of file's data whose outcome its caller does not know.
func (h *Handler) DropChangedFileLocked(file protocol.FileID) {
	if h.holds.HasPages(file) {
		h.StartLocked(&protocol.Recall{Kind: protocol.HoldPages, Files: []protocol.FileID{file}})
		h.markOverdueLocked(protocol.HoldPages, file).precedesChanges = true
	}
	h.StartLocked(&protocol.Recall{Kind: protocol.RecallRefresh, Files: []protocol.FileID{file}})
	h.markOverdueLocked(protocol.RecallRefresh, file)
}

// WaitForChangedFile waits for the pages that DropChangedFileLocked drops, and returns false if timeout expires first.
func (h *Handler) WaitForChangedFile(file protocol.FileID, timeout *expiry.Timeout) bool {
	for _, overdue := range h.listOverdueRecalls() {
		if overdue.precedesChanges && overdue.file == file && !timeout.WaitFor(overdue.done) {
			return false
		}
	}
	return true
}

// BeginReassertionLocked makes WaitForOverdueRecalls wait for endLocked, if a file is open for reading or a
// directory may be held. A restarted server can send the refreshes that this client has missed only after that.
func (h *Handler) BeginReassertionLocked() (endLocked func()) {
	if !h.holds.MayHoldDirectory && !h.holds.HasReadHold() {
		return func() {}
	}
	_, endLocked = h.addOverdueLocked(protocol.FileID{})
	return endLocked
}

// RefreshDirectoriesLocked has the kernel locate its directories, and makes WaitForOverdueRecalls wait for that.
// It must not run while the server is silent, which fails the calls of a refresh at once.
func (h *Handler) RefreshDirectoriesLocked() {
	refresher, ok := h.kernel.(Refresher)
	if !ok || !h.holds.MayHoldDirectory {
		return
	}
	_, completeLocked := h.addOverdueLocked(protocol.FileID{})
	go func() {
		refresher.RefreshAll()
		h.mu.Lock()
		defer h.mu.Unlock()
		completeLocked()
	}()
}
