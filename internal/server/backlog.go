package server

import (
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/server/fairqueue"
)

// maxBacklogSize bounds the bytes of one connection's tasks that wait for a volume's token. It has room for all
// calls without data that a client may send, so its pings and cached reads pass them. Beyond it, the requests stay in the socket.
const maxBacklogSize = 128 << 10

// Reads pass waiting mutations, so callers that alternate between them would all collect in the volume's queue, which
// then takes ten times as long to drain. While that has minCongestedCount mutations, a connection with minThrottledCount
// of them is throttled: its further requests stay in the socket. See journal/pause-storm.md.
const minCongestedCount, minThrottledCount = 8 * maxMutationCount, 4

// backlog is the tasks of one connection that wait for a volume's token.
type backlog struct {
	mu        sync.Mutex // taken before callqueue.Queue.mu, and never held while blocking
	tasks     map[*task]bool
	size      int
	hasShrunk chan struct{} // has room for one
	// mutationCount of tasks are mutations. It is written under mu.
	mutationCount atomic.Int32
}

// isThrottled reports whether the loop should receive no further requests of c; see minCongestedCount.
func (c *connection) isThrottled() bool {
	if c.backlog.mutationCount.Load() < minThrottledCount {
		return false
	}
	waitingCount, _ := c.volume.mutations.GetCounts()
	return waitingCount >= minCongestedCount
}

// countLocked follows the addition of t to tasks, with a change of 1, or its removal, with -1.
func (b *backlog) countLocked(t *task, change int) {
	if b.size += change * t.size; t.queue == &t.connection.volume.mutations {
		b.mutationCount.Add(int32(change))
	}
}

func (b *backlog) hasSpace(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size+size <= maxBacklogSize
}

// enterQueue returns false if the volume's queue will run t, or if the connection has ended.
func (t *task) enterQueue(owner fairqueue.Owner) (hasToken bool) {
	c, b := t.connection, &t.connection.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.ctx.Err() != nil { // cancelBacklog may have run
		return false
	}
	c.activeCalls.Add(1)
	t.ticket.Job = (*queuedTask)(t)
	if t.queue.Enter(&t.ticket, owner) {
		return true
	}
	if b.tasks == nil {
		b.tasks = map[*task]bool{}
	}
	b.tasks[t] = true
	b.countLocked(t, 1)
	return false
}

// queuedTask is a task that has had to wait for its token.
type queuedTask task

// Run implements eventloop.Job.
func (q *queuedTask) Run() {
	t, b := (*task)(q), &q.connection.backlog
	b.mu.Lock()
	delete(b.tasks, t)
	b.countLocked(t, -1)
	b.mu.Unlock()
	select {
	case b.hasShrunk <- struct{}{}:
	default:
	}
	t.Run()
}

// waitForBacklog blocks the connection's reader while its backlog exceeds maxBacklogSize, and it has not ended.
func (c *connection) waitForBacklog() {
	c.blockReaderWhile(func() bool { return !c.backlog.hasSpace(0) })
}

// blockReaderWhile checks isBlocked whenever a task leaves the backlog, until the connection ends.
func (c *connection) blockReaderWhile(isBlocked func() bool) {
	if !isBlocked() {
		return
	}
	defer c.startBlockedReports()()
	for isBlocked() {
		select {
		case <-c.backlog.hasShrunk:
		case <-c.ctx.Done():
			return
		}
	}
}

// cancelBacklog drops the waiting tasks of a connection that has ended.
func (c *connection) cancelBacklog() {
	b := &c.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	for t := range b.tasks {
		if t.queue.Cancel(&t.ticket) {
			c.activeCalls.Done()
		}
	}
	b.tasks = nil
}

// throttle is the reader of a suspended connection that isThrottled, and whose buffers are empty. It counts in activeCalls.
type throttle connection

// Run implements eventloop.Job.
func (t *throttle) Run() {
	c := (*connection)(t)
	defer c.activeCalls.Done()
	c.blockReaderWhile(c.isThrottled)
	if err := c.socket.Resume(); err != nil {
		c.closeAfterError(err)
	}
}
