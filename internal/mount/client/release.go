package client

import (
	"slices"
	"time"

	"nelmark.example/nelfs/internal/mount/holdcount"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Release gives up one hold of each of kinds on file. It does no I/O.
func (c *Client) Release(file protocol.FileID, kinds protocol.HoldSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holds.Release(file, kinds)
}

// reassertBatchSize bounds what a restarted server keeps of each client that waits for its turn.
const reassertBatchSize = 256

// enqueueWithReleasesLocked is enqueueLocked for a new call.
func (c *Client) enqueueWithReleasesLocked(connection *connection, pending *call) {
	request := &pending.request
	mayCarry := connection.features&protocol.FeatureReleases != 0 && (request.Op == protocol.OpPing || !request.Op.IsControl())
	if mayCarry && c.holds.AttachReleases(request) {
		defer func() { request.Holds = nil }() // a retransmission must not release them again
	}
	connection.enqueueLocked(pending)
}

// mayDelayReleasesLocked reports whether the queued releases can wait for a further call. The next ping bounds that wait.
func (c *Client) mayDelayReleasesLocked(connection *connection) bool {
	return connection.features&protocol.FeatureReleases != 0 && c.holds.MayDelayReleases(func() bool {
		for _, pending := range c.calls {
			if pending.sentSize > 0 && !pending.isBound && !pending.isAbandoned { // it is on the main connection
				return true
			}
		}
		return false
	})
}

// reportHolds reasserts holds on a new connection, and then sends releases for
// as long as it lasts. One goroutine does both, so that a release never
// overtakes the reassertion that it returns.
func (c *Client) reportHolds(connection *connection, pending []<-chan struct{}, holds []protocol.Hold) {
	for batch := range slices.Chunk(holds, reassertBatchSize) {
		<-c.startBoundCall(connection, &protocol.Request{Op: protocol.OpReassert, Holds: batch}).done
	}
	c.mu.Lock()
	connection.endReassertionLocked()
	c.mu.Unlock()
	// Concurrently: a retransmitted call may be queued behind a recall to this client.
	go c.completeReassertion(connection, pending)

	c.mu.Lock()
	releasesTrigger, recallsTrigger := c.holds.GetTriggers()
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
			case <-time.After(holdcount.PromptReleaseDelay):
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
	for _, request := range c.holds.TakeRequests(connection.isReasserted) {
		c.startBoundCallLocked(connection, request)
	}
}
