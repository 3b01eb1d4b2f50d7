package client

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel sends a dirty page once, and calls it clean whatever the reply is. So the
// client keeps a copy, and repeats its write until the server answers. A repetition is harmless:
// no other client may change the file meanwhile, or else the server refuses its PageSession.
//
// Invariants, for the pages that WriteBack has acknowledged before the server has them:
//   - Each later call on the file waits for them, and fails if its own timeout comes first.
//   - A recall of the file's pages, and the release of its holds, wait for them.
//   - If they are lost, the file's next fsync and close report that.

const (
	maxParallelWritebackCount = 8 // of one file
	// maxWriteBehindSize is the queued bytes beyond which WriteBack waits for a server that answers.
	maxWriteBehindSize     = 32 << 20
	writebackRetryInterval = 50 * time.Millisecond
	// shutdownWritebackTimeout without a completed write ends the wait for writeback at a shutdown.
	shutdownWritebackTimeout = 10 * time.Second
	// writebackHolds are kept by a queue. The server expects dirty pages only of an owner that has them.
	writebackHolds = protocol.HoldReference | protocol.HoldWrite
)

// writebackTable is the pages that the server does not have yet. Client.mu guards it, and its queues and batches.
type writebackTable struct {
	queues         map[protocol.FileID]*writebackQueue
	queuedSize     int
	lastProgress   time.Time // the end of the latest write, or the start of the shutdown
	isShuttingDown bool
	nextLossLog    time.Time
}

// writebackQueue is one file's batches, which one goroutine writes in order.
type writebackQueue struct {
	batches []*writebackBatch
	stalled chan struct{} // closed from a write's timeout until the end of its batch
	window  *writebackWindow
}

type writebackBatch struct {
	template       protocol.Request  // an OpWrite without Offset and Data
	pages          map[uint64][]byte // by offset; constant once isStarted
	isStarted      bool
	isAcknowledged bool     // WriteBack has returned for some of pages
	callbacks      []func() // run at its end, with Client.mu held
	done           chan struct{}
	errno          unix.Errno // set before done is closed, unless isAcknowledged
}

func isWriteback(request *protocol.Request) bool {
	return request.Op == protocol.OpWrite && request.Flags&protocol.FlagPageCache != 0
}

// GetSession returns the ID of the latest session, for Request.PageSession.
func (c *Client) GetSession() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session
}

// WriteBack is Call for an OpWrite with FlagPageCache, at an offset that is a multiple of the page size.
// It succeeds before the server has the data if the server does not answer, or if mayWriteBehind.
func (c *Client) WriteBack(request *protocol.Request, mayWriteBehind bool) error {
	template, data := *request, bytes.Clone(request.Data)
	template.Offset, template.Data = 0, nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isStaleWritebackLocked(&call{request: template}) {
		c.logLostPagesLocked(request, unix.EIO)
		return unix.EIO
	}
	template.PageSession = cmp.Or(template.PageSession, c.session)
	file := request.Target.Base.ID
	if c.writebacks.queues[file] == nil {
		c.holds.addLocal(file, writebackHolds)
	}
	batch := c.queuePagesLocked(&template, request.Offset, data)
	if !mayWriteBehind || c.writebacks.queuedSize > maxWriteBehindSize {
		stalled := c.writebacks.queues[file].stalled
		c.mu.Unlock()
		select {
		case <-batch.done:
		case <-stalled:
		}
		c.mu.Lock()
	}
	if !isClosed(batch.done) {
		batch.isAcknowledged = true
	} else if batch.errno != 0 {
		return batch.errno
	}
	return nil
}

// queuePagesLocked takes over data. A new queue takes over writebackHolds.
func (c *Client) queuePagesLocked(template *protocol.Request, offset uint64, data []byte) *writebackBatch {
	table, file := &c.writebacks, template.Target.Base.ID
	queue := table.queues[file]
	if queue == nil {
		queue = &writebackQueue{stalled: make(chan struct{}), window: newWritebackWindow()}
		table.queues[file] = queue
		go c.runWritebackQueue(file, queue)
	}
	if len(queue.batches) == 0 || !queue.getLastBatch().acceptsPages(template) {
		queue.batches = append(queue.batches, &writebackBatch{template: *template, pages: map[uint64][]byte{}, done: make(chan struct{})})
	}
	batch := queue.getLastBatch()
	for page := range slices.Chunk(data, os.Getpagesize()) {
		table.queuedSize += len(page) - len(batch.pages[offset])
		batch.pages[offset] = page
		offset += uint64(len(page))
	}
	return batch
}

func (q *writebackQueue) getLastBatch() *writebackBatch { return q.batches[len(q.batches)-1] }

func (b *writebackBatch) acceptsPages(template *protocol.Request) bool {
	return !b.isStarted && b.template.LockSession == template.LockSession && b.template.PageSession == template.PageSession
}

// visitWrites joins adjacent pages into requests, in ascending order.
func (b *writebackBatch) visitWrites(visit func(*protocol.Request)) {
	for offsets := slices.Sorted(maps.Keys(b.pages)); len(offsets) > 0; {
		write := b.template
		write.Offset = offsets[0]
		for ; len(offsets) > 0; offsets = offsets[1:] {
			page := b.pages[offsets[0]]
			if offsets[0] != write.Offset+uint64(len(write.Data)) || len(write.Data)+len(page) > protocol.MaxDataSize {
				break
			}
			write.Data = append(write.Data, page...)
		}
		visit(&write)
	}
}

func (c *Client) runWritebackQueue(file protocol.FileID, queue *writebackQueue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(queue.batches) > 0 {
		batch := queue.batches[0]
		batch.isStarted = true
		c.mu.Unlock()
		errno, _ := errors.AsType[unix.Errno](c.writeBatch(queue, batch))
		c.mu.Lock()
		queue.batches = slices.Delete(queue.batches, 0, 1)
		if isClosed(queue.stalled) {
			queue.stalled = make(chan struct{})
		}
		c.endBatchLocked(batch, errno)
	}
	delete(c.writebacks.queues, file)
	c.releaseLocked(file, writebackHolds)
}

// writeBatch writes the file's first page last. A header there, such as that of
// SQLite's WAL index, must not refer to pages that are lost if this host fails meanwhile.
func (c *Client) writeBatch(queue *writebackQueue, batch *writebackBatch) error {
	var group errgroup.Group
	group.SetLimit(maxParallelWritebackCount)
	header := new(protocol.Request)
	batch.visitWrites(func(write *protocol.Request) {
		if write.Offset == 0 {
			header = write
		} else {
			release := queue.window.acquireSpace(len(write.Data))
			group.Go(func() error {
				defer release()
				return c.writePages(queue, write)
			})
		}
	})
	err := group.Wait()
	return cmp.Or(err, c.writePages(queue, header))
}

func (c *Client) endBatchLocked(batch *writebackBatch, errno unix.Errno) {
	for _, page := range batch.pages {
		c.writebacks.queuedSize -= len(page)
	}
	if errno != 0 {
		c.logLostPagesLocked(&batch.template, errno)
		if batch.isAcknowledged {
			c.recordPageLossLocked(batch.template.Target.Base.ID, errno)
		} else {
			batch.errno = errno
		}
	}
	close(batch.done)
	for _, callback := range batch.callbacks {
		callback()
	}
}

// writePages repeats write after each timeout, and continues it after a short count.
func (c *Client) writePages(queue *writebackQueue, write *protocol.Request) error {
	for len(write.Data) > 0 {
		reply, err := c.call(write, nil)
		switch {
		case err != nil && c.isClosing.Load():
			return err
		case errors.Is(err, unix.EIO): // the session has ended during the call
			continue
		case err != nil, reply.Errno == unix.ETIMEDOUT:
			c.waitToRetry(queue)
			continue
		case reply.Errno != 0:
			return reply.Errno
		case reply.Count == 0: // the file ends before these pages
			write.Data = nil
		default:
			write.Offset, write.Data = write.Offset+reply.Count, write.Data[min(reply.Count, uint64(len(write.Data))):]
		}
		c.mu.Lock()
		c.writebacks.lastProgress = time.Now()
		c.mu.Unlock()
	}
	return nil
}

// waitToRetry lets the queue's WriteBack calls return, and waits for the end of any
// outage. It leaves the outage's probes to the calls of programs.
func (c *Client) waitToRetry(queue *writebackQueue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !isClosed(queue.stalled) {
		close(queue.stalled)
	}
	for hasOutage := true; hasOutage; hasOutage = c.outage.abandonedCount > 0 {
		c.mu.Unlock()
		select {
		case <-time.After(writebackRetryInterval):
		case <-c.ctx.Done():
		}
		c.mu.Lock()
	}
}

// logLostPagesLocked logs at most once a second.
func (c *Client) logLostPagesLocked(write *protocol.Request, cause unix.Errno) {
	if now := time.Now(); now.After(c.writebacks.nextLossLog) {
		c.writebacks.nextLossLog = now.Add(time.Second)
		c.logger.Error("stores to a shared mapping are lost, since the server refused them, or another client used the file after this session had ended", "error", cause,
			"path", metrics.EscapeName(c.findPathLocked(&write.Target)), "uid", write.Caller.UID, "remedy", "write the file again")
	}
}

// findAcknowledgedBatchLocked returns the last batch of file that isAcknowledged, or nil.
func (c *Client) findAcknowledgedBatchLocked(file protocol.FileID) *writebackBatch {
	if queue := c.writebacks.queues[file]; queue != nil {
		for _, batch := range slices.Backward(queue.batches) {
			if batch.isAcknowledged {
				return batch
			}
		}
	}
	return nil
}

func (c *Client) findAcknowledgedBatch(file protocol.FileID) *writebackBatch {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findAcknowledgedBatchLocked(file)
}

// runAfterWritebackLocked calls action, with Client.mu held, once the acknowledged pages of files have been written.
func (c *Client) runAfterWritebackLocked(files []protocol.FileID, action func()) {
	for index, file := range files {
		if batch := c.findAcknowledgedBatchLocked(file); batch != nil {
			batch.callbacks = append(batch.callbacks, func() { c.runAfterWritebackLocked(files[index+1:], action) })
			return
		}
	}
	action()
}

// waitForAcknowledgedPages precedes request, and returns false if timeout expires first.
func (c *Client) waitForAcknowledgedPages(request *protocol.Request, timeout *callTimeout) bool {
	if isWriteback(request) || request.Op == protocol.OpAwaitRecalls { // a writeback may end with the latter
		return true
	}
	batch := c.findAcknowledgedBatch(request.Target.Base.ID)
	return batch == nil || timeout.waitFor(batch.done)
}

// WaitForWriteback returns once no page of file is left that WriteBack has acknowledged, or gives the
// error of a call by the thread with threadID. Without a thread, it has a timeout on a hard mount too.
func (c *Client) WaitForWriteback(file protocol.FileID, threadID uint32) error {
	if c.findAcknowledgedBatch(file) == nil {
		return nil
	}
	wait := &call{request: protocol.Request{Op: protocol.OpSync, Target: protocol.Location{Base: protocol.Node{ID: file}}}}
	if wait.request.SetWaitingThread(threadID); threadID == 0 {
		wait.request.MarkRepeated()
	}
	timeout := c.startTimeout(wait, c.newCallStart())
	defer timeout.stop()
	if !c.isAvailable(timeout) || !c.waitForAcknowledgedPages(&wait.request, timeout) {
		return timeout.getError()
	}
	return nil
}

// WriteBackAllPages precedes a shutdown. It has the kernel drop every page, and
// waits for that and for the writeback as long as the server makes progress.
func (c *Client) WriteBackAllPages() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropAllPagesLocked()
	c.waitAtShutdownLocked(func() bool {
		c.holds.pageDrops = slices.DeleteFunc(c.holds.pageDrops, isClosed)
		return len(c.holds.pageDrops)+len(c.writebacks.queues) == 0
	})
	if c.connection != nil { // before the goodbye, or else the server counts the dropped pages as lost
		c.sendReleasesLocked(c.connection)
	}
}

func (c *Client) waitAtShutdownLocked(isDone func() bool) {
	const pollInterval = 5 * time.Millisecond
	table := &c.writebacks
	if !table.isShuttingDown {
		table.isShuttingDown, table.lastProgress = true, time.Now()
	}
	for !isDone() && time.Since(table.lastProgress) < shutdownWritebackTimeout {
		c.mu.Unlock()
		time.Sleep(pollInterval)
		c.mu.Lock()
	}
}

// exportWritebacksLocked includes the writes that have been sent, whose outcome may be unknown.
func (c *Client) exportWritebacksLocked() (writes []protocol.Request) {
	for _, queue := range c.writebacks.queues {
		for _, batch := range queue.batches {
			batch.visitWrites(func(write *protocol.Request) { writes = append(writes, *write) })
		}
	}
	return writes
}

// importWritebacksLocked follows the import of the holds, which include those of the queues.
func (c *Client) importWritebacksLocked(writes []protocol.Request) {
	for _, write := range writes {
		offset, data := write.Offset, write.Data
		write.Offset, write.Data = 0, nil
		c.queuePagesLocked(&write, offset, data).isAcknowledged = true
	}
}
