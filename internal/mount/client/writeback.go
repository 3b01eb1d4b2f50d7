package client

import (
	"bytes"
	"cmp"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// WriteBack is Call for an OpWrite with FlagPageCache, at an offset that is a multiple of the page size.
// It succeeds before the server has the data if the server does not answer, or if mayWriteBehind.
func (c *Client) WriteBack(request *protocol.Request, mayWriteBehind bool) error {
	template, data := *request, bytes.Clone(request.Data)
	template.Offset, template.Data = 0, nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recalls.IsStaleWritebackLocked(&template) {
		c.log.LogLostPages(request, unix.EIO)
		return unix.EIO
	}
	template.PageSession = cmp.Or(template.PageSession, c.session)
	return c.writebacks.WriteLocked(&template, request.Offset, data, mayWriteBehind)
}

// GetSession returns the ID of the latest session, for Request.PageSession.
func (c *Client) GetSession() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session
}

// waitForAcknowledgedPages precedes request, and returns false if timeout expires first.
func (c *Client) waitForAcknowledgedPages(request *protocol.Request, timeout *expiry.Timeout) bool {
	if writeback.IsWriteback(request) || request.Op == protocol.OpAwaitRecalls { // a writeback may end with the latter
		return true
	}
	done := c.findWriteEnd(request.Target.Base.ID)
	return done == nil || timeout.WaitFor(done)
}

// WaitForWriteback returns once no page of file is left that WriteBack has acknowledged, or gives the
// error of a call by the thread with threadID. Without a thread, it has a timeout on a hard mount too.
func (c *Client) WaitForWriteback(file protocol.FileID, threadID uint32) error {
	if c.findWriteEnd(file) == nil {
		return nil
	}
	wait := &call{request: protocol.Request{Op: protocol.OpSync, Target: protocol.Location{Base: protocol.Node{ID: file}}}}
	if wait.request.SetWaitingThread(threadID); threadID == 0 {
		wait.request.MarkRepeated()
	}
	timeout := c.startTimeout(wait, c.timeouts.NewStart())
	defer timeout.Stop()
	if !c.isAvailable(timeout) || !c.waitForAcknowledgedPages(&wait.request, timeout) {
		return timeout.GetError()
	}
	return nil
}

// WriteBackAllPages precedes a shutdown. It has the kernel drop every page, and
// waits for that and for the writeback as long as the server makes progress.
func (c *Client) WriteBackAllPages() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalls.DropAllPagesLocked()
	c.writebacks.WaitAtShutdownLocked(func() bool { return len(c.recalls.ListPageDropsLocked()) == 0 && c.writebacks.IsEmptyLocked() })
	if c.connection != nil { // before the goodbye, or else the server counts the dropped pages as lost
		c.sendReleasesLocked(c.connection)
	}
}

func (c *Client) findWriteEnd(file protocol.FileID) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writebacks.FindWriteEndLocked(file)
}
