package server

import (
	"context"
	"runtime"
	"sync"

	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Limits on what one volume executes at a time. They also bound descriptors and threads.
const maxReadCount, maxMutationCount = 256, 512

// callQueue gives out the tokens with which a volume's reads, or its mutations, run. A call that waits for one has no
// goroutine: Go's scheduler would give a loop one share among thousands of those (journal/bugs/loops-1.md).
type callQueue struct {
	mu       sync.Mutex // taken last, and never held while blocking
	tickets  fairqueue.Queue[eventloop.Job]
	capacity int
}

// ticket is a call's position in a callQueue, and then its token. If it has had to wait, its Value runs once it has the token.
type ticket = fairqueue.Item[eventloop.Job]

// getOwner returns whose share request counts toward. A host may claim any user here, as it may for the call itself.
func (c *connection) getOwner(request *protocol.Request) fairqueue.Owner {
	claimed, _ := auth.FindClaim(request, true)
	return fairqueue.Owner{UID: claimed.UID, Host: c.hostKey}
}

// enter returns false if t has to wait.
func (q *callQueue) enter(t *ticket, owner fairqueue.Owner) (hasToken bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tickets.Add(t, owner)
	return q.tickets.Start(q.capacity) != nil // no other could start before
}

// leave releases the token of t.
func (q *callQueue) leave(t *ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tickets.Finish(t)
	for next := q.tickets.Start(q.capacity); next != nil; next = q.tickets.Start(q.capacity) {
		go runAfterOthers(next.Value)
	}
}

// runAfterOthers yields first. A new goroutine inherits its parent's time slice, so a chain
// of calls that each start the next would keep every other goroutine from that P.
func runAfterOthers(job eventloop.Job) {
	runtime.Gosched()
	job.Run()
}

// cancel returns false if t has a token already.
func (q *callQueue) cancel(t *ticket) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	isWaiting := t.IsWaiting()
	if isWaiting {
		q.tickets.Remove(t)
	}
	return isWaiting
}

// signalJob is a channel that its Run closes.
type signalJob chan struct{}

func (s signalJob) Run() { close(s) }

// acquire waits for a token, and returns false if ctx ends first. release may be called repeatedly.
func (q *callQueue) acquire(ctx context.Context, owner fairqueue.Owner) (release func(), hasToken bool) {
	granted := make(signalJob)
	t := &ticket{Value: granted}
	if !q.enter(t, owner) {
		select {
		case <-granted:
		case <-ctx.Done():
			if q.cancel(t) {
				return nil, false
			}
		}
	}
	return sync.OnceFunc(func() { q.leave(t) }), true
}
