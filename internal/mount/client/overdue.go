package client

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A recall is overdue if another client's call may have returned without it. The
// server says so before its next reply, and a lost connection or page lease implies it.

const (
	// overdueDelay after its arrival, an overdue recall stops delaying calls on other files.
	overdueDelay = 2 * time.Second
	// overdueTimeout after its arrival, it fails the calls on its own file.
	overdueTimeout = 20 * time.Second
)

// overdueRecall is the kernel's work on one file or, if file is zero, a reassertion.
type overdueRecall struct {
	file      protocol.FileID
	arrivedAt time.Time
	done      chan struct{}
	// precedesChanges: see waitForStalePages. It is set before Client.mu is released.
	precedesChanges bool
}

// markOverdueLocked has the kernel handle file, and makes WaitForOverdueRecalls wait for that.
func (c *Client) markOverdueLocked(kind protocol.HoldSet, file protocol.FileID) *overdueRecall {
	overdue, completeLocked := c.addOverdueLocked(file)
	c.queueRecallLocked(kind, []protocol.FileID{file}, completeLocked)
	return overdue
}

// addOverdueLocked makes WaitForOverdueRecalls wait for completeLocked.
func (c *Client) addOverdueLocked(file protocol.FileID) (_ *overdueRecall, completeLocked func()) {
	overdue := &overdueRecall{file: file, arrivedAt: time.Now(), done: make(chan struct{})}
	c.holds.overdueRecalls = append(c.holds.overdueRecalls, overdue)
	c.overdueCount.Add(1)
	return overdue, func() {
		close(overdue.done)
		if c.overdueCount.Add(-1) == 0 {
			c.holds.overdueRecalls = nil
		}
	}
}

func (c *Client) hasReadHoldLocked() bool {
	for key := range c.holds.counts {
		if key.kind == protocol.HoldRead {
			return true
		}
	}
	return false
}

// beginReassertionLocked makes WaitForOverdueRecalls wait for endReassertion, if a file is open for reading
// or a directory may be held. A restarted server can send the refreshes that this client has missed only after that.
func (c *Client) beginReassertionLocked(connection *connection) {
	if c.holds.mayHoldDirectory || c.hasReadHoldLocked() {
		_, connection.endReassertionLocked = c.addOverdueLocked(protocol.FileID{})
	}
}

func (c *Client) endReassertion(connection *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if connection.endReassertionLocked != nil {
		connection.endReassertionLocked()
	}
}

// HasOverdueRecalls reports, without a lock, whether WaitForOverdueRecalls may block.
func (c *Client) HasOverdueRecalls() bool { return c.overdueCount.Load() != 0 }

// WaitForOverdueRecalls follows a call on file. It returns once the kernel has dropped
// what that call's reply may have shown to be stale, or gives ETIMEDOUT.
func (c *Client) WaitForOverdueRecalls(file protocol.FileID) error {
	repliedAt := time.Now()
	isReassertion := func(overdue *overdueRecall) bool { return overdue.file == protocol.FileID{} }
	for _, overdue := range c.listOverdueRecalls() {
		if isReassertion(overdue) { // first, since it adds recalls
			overdue.waitUntilAge(overdueDelay)
		}
	}
	for _, overdue := range c.listOverdueRecalls() {
		switch {
		case isReassertion(overdue):
		case overdue.file != file:
			overdue.waitUntilAge(overdueDelay)
		default:
			// The recall may have waited for the server as long as the call has, as for an absent writer's replay.
			overdue.waitUntilAge(max(overdueTimeout, repliedAt.Sub(overdue.arrivedAt)+overdueDelay))
			for c.IsHard() && !isClosed(overdue.done) && !c.HasWaitExpired(overdue.arrivedAt, overdueTimeout) {
				overdue.waitUntilAge(time.Since(overdue.arrivedAt) + hardPollInterval)
			}
			if !isClosed(overdue.done) {
				return unix.ETIMEDOUT
			}
		}
	}
	return nil
}

func (c *Client) listOverdueRecalls() []*overdueRecall {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holds.overdueRecalls = slices.DeleteFunc(c.holds.overdueRecalls, func(overdue *overdueRecall) bool { return isClosed(overdue.done) })
	return slices.Clone(c.holds.overdueRecalls)
}

// waitUntilAge returns when r is done, or age after its arrival.
func (r *overdueRecall) waitUntilAge(age time.Duration) {
	select {
	case <-r.done:
	case <-time.After(time.Until(r.arrivedAt.Add(age))):
	}
}
