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
	// drainTimeout bounds the wait for a client to process its closes.
	drainTimeout = 3 * time.Second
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

// recall sends a Recall, and reports whether it was acknowledged before the
// timeout passed or abort was closed.
func (a *Account) recall(kind protocol.HoldSet, file protocol.FileID, timeout time.Duration, abort <-chan struct{}) bool {
	acknowledged := make(chan struct{})
	a.mu.Lock()
	a.lastRecall++
	number := a.lastRecall
	a.recalls[number] = acknowledged
	a.mu.Unlock()
	defer a.Acknowledge(number)
	a.sendRecall(&protocol.Recall{Number: number, Kind: kind, Files: []protocol.FileID{file}})
	select {
	case <-acknowledged:
		return true
	case <-time.After(timeout):
	case <-abort:
	}
	return false
}

// DrainReleases waits until the closes that have returned on the client have
// reached the server, and returns false if the client does not answer.
func (a *Account) DrainReleases(file protocol.FileID) bool {
	return a.recall(protocol.HoldWrite, file, drainTimeout, a.closed)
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

// InvalidatePages makes other sessions drop their pages of file. If shouldWait,
// it returns once each has done so or has lost its page lease.
func (a *Account) InvalidatePages(file protocol.FileID, shouldWait bool) {
	var group sync.WaitGroup
	for _, other := range a.findOthers(file, protocol.HoldPages) {
		timeout := pageTimeout - (time.Since(other.openedAt) - time.Duration(other.lastHeard.Load()))
		if shouldWait && timeout > 0 {
			group.Go(func() { other.recall(protocol.HoldPages, file, timeout, nil) })
		} else {
			other.SendRecall(protocol.HoldPages, []protocol.FileID{file})
		}
	}
	group.Wait()
}

func (a *Account) findOthers(file protocol.FileID, kind protocol.HoldSet) []*Account {
	return slices.DeleteFunc(a.table.FindAccounts(file, kind), func(other *Account) bool { return other.holder == a.holder })
}
