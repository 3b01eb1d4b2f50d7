package hold

import (
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/protocol"
)

const (
	// pageTimeout is how long a silent client may still be using its pages.
	pageTimeout = protocol.PageLease + time.Second
	// writebackTimeout bounds the wait for a live client to write back and drop its pages.
	writebackTimeout = 20 * time.Second
	// drainTimeout bounds the wait for a client to process its closes.
	drainTimeout = 3 * time.Second
	pollInterval = 5 * time.Millisecond
)

// SendRecall asks the client to release files, and does not wait.
func (a *Account) SendRecall(kind protocol.HoldSet, files []protocol.FileID) {
	for batch := range slices.Chunk(files, protocol.MaxHoldsPerCall) {
		a.sendRecall(&protocol.Recall{Kind: kind, Files: batch})
	}
}

// Acknowledge ends the wait for the recall number.
func (a *Account) Acknowledge(number uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if acknowledged := a.recalls[number]; acknowledged != nil {
		delete(a.recalls, number)
		close(acknowledged)
	}
}

// startRecall sends a Recall. The caller must Acknowledge number when it stops waiting.
func (a *Account) startRecall(kind protocol.HoldSet, file protocol.FileID) (number uint64, acknowledged chan struct{}) {
	acknowledged = make(chan struct{})
	a.mu.Lock()
	a.lastRecall++
	number = a.lastRecall
	a.recalls[number] = acknowledged
	a.mu.Unlock()
	a.sendRecall(&protocol.Recall{Number: number, Kind: kind, Files: []protocol.FileID{file}})
	return number, acknowledged
}

// DrainReleases waits until the closes that have returned on the client have
// reached the server, and returns false if the client does not answer.
func (a *Account) DrainReleases(file protocol.FileID) bool {
	number, acknowledged := a.startRecall(protocol.HoldWrite, file)
	defer a.Acknowledge(number)
	select {
	case <-acknowledged:
		return true
	case <-time.After(drainTimeout):
	case <-a.closed:
	}
	return false
}

// RecallPages waits until the client has dropped its pages of file, or has been
// silent for so long that it no longer uses them. It returns true in the first case.
func (a *Account) RecallPages(file protocol.FileID) bool {
	return a.recallPagesUntil(file, time.Now().Add(writebackTimeout))
}

func (a *Account) recallPagesUntil(file protocol.FileID, limit time.Time) bool {
	number, acknowledged := a.startRecall(protocol.HoldPages, file)
	defer a.Acknowledge(number)
	for {
		leaseEnd := a.openedAt.Add(time.Duration(a.lastHeard.Load()) + pageTimeout)
		remaining := min(time.Until(leaseEnd), time.Until(limit))
		if remaining <= 0 {
			return false
		}
		select {
		case <-acknowledged:
			return true
		case <-a.replaced: // the recall may have been lost with its connection
			return a.successor.recallPagesUntil(file, limit)
		case <-time.After(remaining):
		}
	}
}

// IsHeldByOthers reports whether another session has file open as kind, which
// is HoldWrite or HoldExecute. A client that does not answer counts as having
// closed it: its release may be lost, and must not make a finished file busy.
func (a *Account) IsHeldByOthers(file protocol.FileID, kind protocol.HoldSet) bool {
	for _, other := range a.findOthers(file, kind) {
		if other.DrainReleases(file) && slices.Contains(a.findOthers(file, kind), other) {
			return true
		}
	}
	return false
}

// InvalidatePages returns once each other session has dropped its pages of file,
// or has lost its page lease.
func (a *Account) InvalidatePages(file protocol.FileID) {
	var group sync.WaitGroup
	for _, other := range a.findOthers(file, protocol.HoldPages) {
		group.Go(func() { other.RecallPages(file) })
	}
	group.Wait()
}

// WriteBackPages returns once the stores to other sessions' shared mappings of file have arrived.
func (a *Account) WriteBackPages(file protocol.FileID) {
	for _, writer := range a.findOthers(file, protocol.HoldWrite) {
		if slices.Contains(a.findOthers(file, protocol.HoldPages), writer) {
			writer.RecallPages(file)
		}
	}
}

// MayHaveUnknownPages reports whether a client that has not noticed a restart
// may still be using pages under the previous process's lease.
func (t *Table) MayHaveUnknownPages() bool {
	if end := t.pageWaitEnd.Load(); end == nil || !time.Now().Before(*end) {
		return false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.pageHolderCount > 0
}

// WaitForUnknownPages blocks while MayHaveUnknownPages.
func (t *Table) WaitForUnknownPages() {
	for t.MayHaveUnknownPages() {
		time.Sleep(pollInterval)
	}
}

// HasOthers reports whether another session holds file as kind, without asking it.
func (a *Account) HasOthers(file protocol.FileID, kind protocol.HoldSet) bool {
	return len(a.findOthers(file, kind)) > 0
}

func (a *Account) findOthers(file protocol.FileID, kind protocol.HoldSet) []*Account {
	return slices.DeleteFunc(a.table.FindAccounts(file, kind), func(other *Account) bool { return other.holder == a.holder })
}
