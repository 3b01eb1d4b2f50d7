package server

import (
	"sync"

	"nelmark.example/nelfs/internal/server/fairqueue"
)

// maxBacklogSize bounds the bytes of one connection's tasks that wait for a volume's token. It has room for all
// calls without data that a client may send, so its pings and cached reads pass them. Beyond it, the requests stay in the socket.
const maxBacklogSize = 128 << 10

// backlog is the tasks of one connection that wait for a volume's token.
type backlog struct {
	mu        sync.Mutex // taken before callqueue.Queue.mu, and never held while blocking
	tasks     map[*task]bool
	size      int
	hasShrunk chan struct{} // has room for one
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
	b.size += t.size
	return false
}

// queuedTask is a task that has had to wait for its token.
type queuedTask task

// Run implements eventloop.Job.
func (q *queuedTask) Run() {
	t, b := (*task)(q), &q.connection.backlog
	b.mu.Lock()
	delete(b.tasks, t)
	b.size -= t.size
	b.mu.Unlock()
	select {
	case b.hasShrunk <- struct{}{}:
	default:
	}
	t.Run()
}

// waitForBacklog blocks the connection's reader while its backlog exceeds maxBacklogSize, and it has not ended.
func (c *connection) waitForBacklog() {
	if c.backlog.hasSpace(0) {
		return
	}
	defer c.startBlockedReports()()
	for !c.backlog.hasSpace(0) {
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
