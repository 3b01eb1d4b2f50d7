package client

import (
	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// SetKernel selects the receiver of the server's recalls.
func (c *Client) SetKernel(kernel recalls.Kernel) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalls.SetKernelLocked(kernel)
	if c.connection != nil && c.connection.isReasserted { // without this pass, the next connection's would not be paced
		c.startRefreshLocked()
	}
}

// startRefreshLocked follows a connection's reassertion, or SetKernel if that is later.
func (c *Client) startRefreshLocked() {
	if refresher, ok := c.recalls.GetKernelLocked().(recalls.Refresher); ok {
		go refresher.RefreshAll()
	}
}

// HasOverdueRecalls reports, without a lock, whether WaitForOverdueRecalls may block.
func (c *Client) HasOverdueRecalls() bool { return c.recalls.HasOverdueRecalls() }

// WaitForOverdueRecalls is recalls.Handler.WaitForOverdueRecalls.
func (c *Client) WaitForOverdueRecalls(file protocol.FileID) error {
	return c.recalls.WaitForOverdueRecalls(file)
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
	pageDrops := c.recalls.ListPageDropsLocked()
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
	c.holds.HastenReleases() // sendReleasesLocked has withheld some
	c.startRefreshLocked()
}
