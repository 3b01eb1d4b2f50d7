package client

import (
	"slices"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// No caller waits for a release, so releases travel in batches. One is prompt if its delay could matter:
//
//   - A client that dies keeps its HoldWrite, HoldExecute and HoldPages, which refuse other clients' calls.
//   - The HoldReference of an unlinked file keeps its space. The server names those files in a recall.
//
// The other holds only make the server send a recall, and any recall makes the queued releases prompt. See journal/holds.md.
//
// With FeatureReleases, each call and ping on the main connection carries the queued releases. None travels on a
// secondary connection, where the acknowledgement of a recall could overtake it.

const (
	promptReleaseDelay = 20 * time.Millisecond
	// lazyReleaseTickCount monitorIntervals, or maxLazyReleaseCount releases, end the delay of the others.
	lazyReleaseTickCount = 3
	maxLazyReleaseCount  = 256
	// maxCarriedReleaseCount keeps a call's frame small enough for the server's event loop.
	maxCarriedReleaseCount = 128
	// orphanRecallTime is how long every release is prompt after the recall of an unlinked file. That recall
	// may have overtaken the grant of the file's hold, and the server repeats it within a second.
	orphanRecallTime = 2 * time.Second
)

// reassertBatchSize bounds what a restarted server keeps of each client that waits for its turn.
const reassertBatchSize = 256

func (t *holdTable) queueRelease(file protocol.FileID, kind protocol.HoldSet, count uint32) {
	t.releases = append(t.releases, protocol.Hold{File: file, Kind: kind, Count: count})
	mayBeOrphan := kind == protocol.HoldReference && (t.orphans[file] || time.Since(t.orphanRecalledAt) <= orphanRecallTime)
	if kind == protocol.HoldReference {
		delete(t.orphans, file)
	}
	if mayBeOrphan || len(t.releases) >= maxLazyReleaseCount {
		t.raiseUrgency(releaseNow)
	} else if kind != protocol.HoldRead && kind != protocol.HoldReference {
		t.raiseUrgency(releaseAfterCalls)
	}
}

// queueCancellation takes a call that was sent to a cache age ago, and whose holds may be of any file that was recalled since.
func (t *holdTable) queueCancellation(canceled protocol.CacheCall, age time.Duration) {
	t.cancellations = append(t.cancellations, canceled)
	if time.Since(t.orphanRecalledAt) <= age+orphanRecallTime || len(t.cancellations) >= maxCarriedReleaseCount {
		t.raiseUrgency(releaseNow)
	}
}

func (t *holdTable) hasQueuedReleases() bool { return len(t.releases)+len(t.cancellations) > 0 }

// releaseUrgency is when the queued releases need a request of their own.
type releaseUrgency uint8

const (
	releaseLazily releaseUrgency = iota
	// releaseAfterCalls is releaseNow, except that it waits while the primary has a call whose successor could carry them.
	releaseAfterCalls
	releaseNow // after promptReleaseDelay
)

func (t *holdTable) raiseUrgency(urgency releaseUrgency) {
	t.releaseUrgency = max(t.releaseUrgency, urgency)
	trigger(t.releasesTrigger)
}

func (t *holdTable) takeReleases() (releases []protocol.Hold) {
	if releases, t.releases = t.releases, nil; len(t.cancellations) == 0 {
		t.releaseTickCount, t.releaseUrgency = 0, releaseLazily
	}
	return releases
}

// noteFinishedCall gives the caller's next request promptReleaseDelay to carry the releases that have waited for it.
func (t *holdTable) noteFinishedCall() {
	if t.releaseUrgency == releaseAfterCalls {
		trigger(t.releasesTrigger)
	}
}

// enqueueWithReleasesLocked is enqueueLocked for a new call.
func (c *Client) enqueueWithReleasesLocked(connection *connection, pending *call) {
	request, count := &pending.request, len(c.holds.releases)
	mayCarry := connection.features&protocol.FeatureReleases != 0 && (request.Op == protocol.OpPing || !request.Op.IsControl())
	if mayCarry && count <= maxCarriedReleaseCount && c.holds.hasQueuedReleases() {
		if request.Op == protocol.OpPing {
			request.CanceledCalls, c.holds.cancellations = c.holds.cancellations, nil
		}
		request.Holds = c.holds.takeReleases()
		defer func() { request.Holds = nil }() // a retransmission must not release them again
	}
	connection.enqueueLocked(pending)
}

// mayDelayReleasesLocked reports whether the queued releases can wait for a further call. The next ping bounds that wait.
func (c *Client) mayDelayReleasesLocked(connection *connection) bool {
	if connection.features&protocol.FeatureReleases == 0 || c.holds.releaseUrgency == releaseNow {
		return false
	}
	for _, pending := range c.calls {
		if pending.sentSize > 0 && !pending.isBound && !pending.isAbandoned { // it is on the main connection
			return true
		}
	}
	return c.holds.releaseUrgency == releaseLazily // a call has carried those that were prompt
}

// noteRecall makes the releases prompt that recall may be for.
func (t *holdTable) noteRecall(recall *protocol.Recall) {
	if recall.Kind == protocol.HoldReference {
		t.orphanRecalledAt = time.Now()
		for _, file := range recall.Files {
			if _, isHeld := t.counts[holdKey{file, protocol.HoldReference}]; isHeld {
				t.orphans[file] = true
			}
		}
	}
	if t.hasQueuedReleases() {
		t.raiseUrgency(releaseNow)
	}
}

// ageReleases runs once in each monitorInterval.
func (t *holdTable) ageReleases() {
	if !t.hasQueuedReleases() {
		return
	}
	if t.releaseTickCount++; t.releaseTickCount >= lazyReleaseTickCount {
		trigger(t.recallsTrigger)
	}
}

// reportHolds reasserts holds on a new connection, and then sends releases for
// as long as it lasts. One goroutine does both, so that a release never
// overtakes the reassertion that it returns.
func (c *Client) reportHolds(connection *connection, pending []<-chan struct{}, holds []protocol.Hold) {
	for batch := range slices.Chunk(holds, reassertBatchSize) {
		<-c.startBoundCall(connection, &protocol.Request{Op: protocol.OpReassert, Holds: batch}).done
	}
	c.endReassertion(connection)
	// Concurrently: a retransmitted call may be queued behind a recall to this client.
	go c.completeReassertion(connection, pending)

	c.mu.Lock()
	releasesTrigger, recallsTrigger := c.holds.releasesTrigger, c.holds.recallsTrigger
	isCurrent := c.connection == connection
	c.mu.Unlock()
	for isCurrent {
		mayDelay := false
		select {
		case <-connection.closed:
			return
		case <-recallsTrigger:
		case <-releasesTrigger:
			select {
			case <-connection.closed:
			case <-recallsTrigger:
			case <-time.After(promptReleaseDelay):
				mayDelay = true
			}
		}
		isCurrent = c.sendReleases(connection, mayDelay)
	}
}

// sendReleases returns false if connection has ended.
func (c *Client) sendReleases(connection *connection, mayDelay bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.connection != connection {
		return false
	}
	if !mayDelay || !c.mayDelayReleasesLocked(connection) {
		c.sendReleasesLocked(connection)
	}
	return true
}

func (c *Client) sendReleasesLocked(connection *connection) {
	canceled := c.holds.cancellations
	c.holds.cancellations = nil
	releases, recallNumbers := c.holds.takeReleases(), c.holds.recallNumbers
	c.holds.recallNumbers = nil
	if !connection.isReasserted { // a release removes the previous connection's hold too
		isReference := func(hold protocol.Hold) bool { return hold.Kind == protocol.HoldReference }
		c.holds.releases = slices.DeleteFunc(slices.Clone(releases), func(hold protocol.Hold) bool { return !isReference(hold) })
		releases = slices.DeleteFunc(releases, isReference)
	}
	for len(releases)+len(recallNumbers)+len(canceled) > 0 {
		count := min(len(releases), protocol.MaxHoldsPerCall)
		request := &protocol.Request{Op: protocol.OpRelease, Holds: releases[:count], CanceledCalls: canceled}
		canceled = nil
		if releases = releases[count:]; len(releases) == 0 && len(recallNumbers) > 0 { // the server releases Holds first
			request.Offset, recallNumbers = recallNumbers[0], recallNumbers[1:]
		}
		c.startBoundCallLocked(connection, request)
	}
}
