// Package writeback sends the kernel's dirty pages to the server.
//
// The kernel sends a dirty page once, and calls it clean whatever the reply is. So the
// client keeps a copy, and repeats its write until the server answers. A repetition is harmless:
// no other client may change the file meanwhile, or else the server refuses its PageSession.
//
// Invariants, for the pages that WriteLocked has acknowledged before the server has them:
//   - Each later call on the file waits for them, and fails if its own timeout comes first.
//   - A recall of the file's pages, and the release of its holds, wait for them.
//   - If they are lost, the file's next fsync and close report that.
package writeback

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/holdcount"
	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// MaxParallelWritebackCount bounds the concurrent writes of one file.
	MaxParallelWritebackCount = 8
	// MaxWriteBehindSize is the queued bytes beyond which WriteLocked waits for a server that answers.
	MaxWriteBehindSize     = 32 << 20
	writebackRetryInterval = 50 * time.Millisecond
	// shutdownWritebackTimeout without a completed write ends the wait for writeback at a shutdown.
	shutdownWritebackTimeout = 10 * time.Second
	// writebackHolds are kept by a queue. The server expects dirty pages only of an owner that has them.
	writebackHolds = protocol.HoldReference | protocol.HoldWrite
)

// Session carries a Table's writes.
type Session interface {
	// SendPages makes one call.
	SendPages(write *protocol.Request) (*protocol.Reply, error)
	// IsClosing reports whether no further call can succeed.
	IsClosing() bool
	// HasAbandonedCallLocked reports whether a call has timed out and is still unanswered.
	HasAbandonedCallLocked() bool
	// ReportLostPagesLocked is told of a failed write. If isAcknowledged, no caller of WriteLocked gets cause.
	ReportLostPagesLocked(write *protocol.Request, cause unix.Errno, isAcknowledged bool)
}

// NewTable returns the table of session, which has the lock mu and ends when done is closed.
func NewTable(session Session, mu sync.Locker, holds *holdcount.Table, done <-chan struct{}) *Table {
	return &Table{session: session, done: done, mu: mu, holds: holds, queues: map[protocol.FileID]*fileQueue{}}
}

// Table is the pages that the server does not have yet.
type Table struct {
	session Session
	done    <-chan struct{}

	mu             sync.Locker // the session's; it guards the rest, and the queues and batches
	holds          *holdcount.Table
	queues         map[protocol.FileID]*fileQueue
	queuedSize     int
	lastProgress   time.Time // the end of the latest write, or the start of the shutdown
	isShuttingDown bool
}

// fileQueue is one file's batches, which one goroutine writes in order.
type fileQueue struct {
	batches []*pageBatch
	stalled chan struct{} // closed from a write's timeout until the end of its batch
	window  *window
}

type pageBatch struct {
	template       protocol.Request  // an OpWrite without Offset and Data
	pages          map[uint64][]byte // by offset; constant once isStarted
	isStarted      bool
	isAcknowledged bool     // WriteLocked has returned for some of pages
	callbacks      []func() // run at its end, with Table.mu held
	done           chan struct{}
	errno          unix.Errno // set before done is closed, unless isAcknowledged
}

// IsWriteback reports whether request writes pages of the kernel.
func IsWriteback(request *protocol.Request) bool {
	return request.Op == protocol.OpWrite && request.Flags&protocol.FlagPageCache != 0
}

// WriteLocked takes over data, and writes it at offset like template. It releases the lock while it
// waits, and succeeds before the server has the data if the server does not answer, or if mayWriteBehind.
func (t *Table) WriteLocked(template *protocol.Request, offset uint64, data []byte, mayWriteBehind bool) error {
	file := template.Target.Base.ID
	if t.queues[file] == nil {
		t.holds.AddLocal(file, writebackHolds)
	}
	batch := t.queuePagesLocked(template, offset, data)
	if !mayWriteBehind || t.queuedSize > MaxWriteBehindSize {
		stalled := t.queues[file].stalled
		t.mu.Unlock()
		select {
		case <-batch.done:
		case <-stalled:
		}
		t.mu.Lock()
	}
	if !signalchan.IsClosed(batch.done) {
		batch.isAcknowledged = true
	} else if batch.errno != 0 {
		return batch.errno
	}
	return nil
}

// queuePagesLocked takes over data. A new queue takes over writebackHolds.
func (t *Table) queuePagesLocked(template *protocol.Request, offset uint64, data []byte) *pageBatch {
	file := template.Target.Base.ID
	queue := t.queues[file]
	if queue == nil {
		queue = &fileQueue{stalled: make(chan struct{}), window: newWindow()}
		t.queues[file] = queue
		go t.runWritebackQueue(file, queue)
	}
	if len(queue.batches) == 0 || !queue.getLastBatch().acceptsPages(template) {
		queue.batches = append(queue.batches, &pageBatch{template: *template, pages: map[uint64][]byte{}, done: make(chan struct{})})
	}
	batch := queue.getLastBatch()
	for page := range slices.Chunk(data, os.Getpagesize()) {
		t.queuedSize += len(page) - len(batch.pages[offset])
		batch.pages[offset] = page
		offset += uint64(len(page))
	}
	return batch
}

func (q *fileQueue) getLastBatch() *pageBatch { return q.batches[len(q.batches)-1] }

func (b *pageBatch) acceptsPages(template *protocol.Request) bool {
	return !b.isStarted && b.template.LockSession == template.LockSession && b.template.PageSession == template.PageSession
}

// visitWrites joins adjacent pages into requests, in ascending order.
func (b *pageBatch) visitWrites(visit func(*protocol.Request)) {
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

func (t *Table) runWritebackQueue(file protocol.FileID, queue *fileQueue) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(queue.batches) > 0 {
		batch := queue.batches[0]
		batch.isStarted = true
		t.mu.Unlock()
		errno, _ := errors.AsType[unix.Errno](t.writeBatch(queue, batch))
		t.mu.Lock()
		queue.batches = slices.Delete(queue.batches, 0, 1)
		if signalchan.IsClosed(queue.stalled) {
			queue.stalled = make(chan struct{})
		}
		t.endBatchLocked(batch, errno)
	}
	delete(t.queues, file)
	t.holds.Release(file, writebackHolds)
}

// writeBatch writes the file's first page last. A header there, such as that of
// SQLite's WAL index, must not refer to pages that are lost if this host fails meanwhile.
func (t *Table) writeBatch(queue *fileQueue, batch *pageBatch) error {
	var group errgroup.Group
	group.SetLimit(MaxParallelWritebackCount)
	header := new(protocol.Request)
	batch.visitWrites(func(write *protocol.Request) {
		if write.Offset == 0 {
			header = write
		} else {
			release := queue.window.acquireSpace(len(write.Data))
			group.Go(func() error {
				defer release()
				return t.writePages(queue, write)
			})
		}
	})
	err := group.Wait()
	return cmp.Or(err, t.writePages(queue, header))
}

func (t *Table) endBatchLocked(batch *pageBatch, errno unix.Errno) {
	for _, page := range batch.pages {
		t.queuedSize -= len(page)
	}
	if errno != 0 {
		t.session.ReportLostPagesLocked(&batch.template, errno, batch.isAcknowledged)
		if !batch.isAcknowledged {
			batch.errno = errno
		}
	}
	close(batch.done)
	for _, callback := range batch.callbacks {
		callback()
	}
}

// writePages repeats write after each timeout, and continues it after a short count.
func (t *Table) writePages(queue *fileQueue, write *protocol.Request) error {
	for len(write.Data) > 0 {
		reply, err := t.session.SendPages(write)
		switch {
		case err != nil && t.session.IsClosing():
			return err
		case errors.Is(err, unix.EIO): // the session has ended during the call
			continue
		case err != nil, reply.Errno == unix.ETIMEDOUT:
			t.waitToRetry(queue)
			continue
		case reply.Errno != 0:
			return reply.Errno
		case reply.Count == 0: // the file ends before these pages
			write.Data = nil
		default:
			write.Offset, write.Data = write.Offset+reply.Count, write.Data[min(reply.Count, uint64(len(write.Data))):]
		}
		t.mu.Lock()
		t.lastProgress = time.Now()
		t.mu.Unlock()
	}
	return nil
}

// waitToRetry lets the queue's WriteLocked calls return, and waits for the end of any
// outage. It leaves the outage's probes to the calls of programs.
func (t *Table) waitToRetry(queue *fileQueue) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !signalchan.IsClosed(queue.stalled) {
		close(queue.stalled)
	}
	for hasOutage := true; hasOutage; hasOutage = t.session.HasAbandonedCallLocked() {
		t.mu.Unlock()
		select {
		case <-time.After(writebackRetryInterval):
		case <-t.done:
		}
		t.mu.Lock()
	}
}

// findAcknowledgedBatchLocked returns the last batch of file that isAcknowledged, or nil.
func (t *Table) findAcknowledgedBatchLocked(file protocol.FileID) *pageBatch {
	if queue := t.queues[file]; queue != nil {
		for _, batch := range slices.Backward(queue.batches) {
			if batch.isAcknowledged {
				return batch
			}
		}
	}
	return nil
}

// RunAfterWritesLocked calls action, with Table.mu held, once the acknowledged pages of files have been written.
func (t *Table) RunAfterWritesLocked(files []protocol.FileID, action func()) {
	for index, file := range files {
		if batch := t.findAcknowledgedBatchLocked(file); batch != nil {
			batch.callbacks = append(batch.callbacks, func() { t.RunAfterWritesLocked(files[index+1:], action) })
			return
		}
	}
	action()
}

// WaitAtShutdownLocked waits for isDone as long as writes make progress. It releases the lock meanwhile.
func (t *Table) WaitAtShutdownLocked(isDone func() bool) {
	const pollInterval = 5 * time.Millisecond
	if !t.isShuttingDown {
		t.isShuttingDown, t.lastProgress = true, time.Now()
	}
	for !isDone() && time.Since(t.lastProgress) < shutdownWritebackTimeout {
		t.mu.Unlock()
		time.Sleep(pollInterval)
		t.mu.Lock()
	}
}

// ExportLocked includes the writes that have been sent, whose outcome may be unknown.
func (t *Table) ExportLocked() (writes []protocol.Request) {
	for _, queue := range t.queues {
		for _, batch := range queue.batches {
			batch.visitWrites(func(write *protocol.Request) { writes = append(writes, *write) })
		}
	}
	return writes
}

// ImportLocked follows the import of the holds, which include those of the queues.
func (t *Table) ImportLocked(writes []protocol.Request) {
	for _, write := range writes {
		offset, data := write.Offset, write.Data
		write.Offset, write.Data = 0, nil
		t.queuePagesLocked(&write, offset, data).isAcknowledged = true
	}
}

// FindWriteEndLocked returns a channel that is closed once the acknowledged pages of file have been written, or nil if it has none.
func (t *Table) FindWriteEndLocked(file protocol.FileID) <-chan struct{} {
	if batch := t.findAcknowledgedBatchLocked(file); batch != nil {
		return batch.done
	}
	return nil
}

// IsEmptyLocked reports whether the server has all pages.
func (t *Table) IsEmptyLocked() bool { return len(t.queues) == 0 }

// ListFilesLocked returns the files that have queued pages.
func (t *Table) ListFilesLocked() []protocol.FileID { return slices.Collect(maps.Keys(t.queues)) }

// FinishLocked is WaitAtShutdownLocked for all pages, and reports those that are left as lost.
func (t *Table) FinishLocked() {
	t.WaitAtShutdownLocked(t.IsEmptyLocked)
	for _, queue := range t.queues {
		t.session.ReportLostPagesLocked(&queue.getLastBatch().template, unix.ETIMEDOUT, false)
	}
}
