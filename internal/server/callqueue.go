package server

import (
	"context"
	"runtime"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Limits on what one volume executes at a time. They also bound descriptors and threads.
const maxReadCount, maxMutationCount = 256, 512

// callQueue gives out the tokens with which a volume's reads, or its mutations, run. A call that waits for one has no
// goroutine: Go's scheduler would give a loop one share among thousands of those (journal/bugs/loops-1.md).
type callQueue struct {
	mu        spin.Mutex // taken last, and never held while blocking
	tickets   fairqueue.Queue[*ticket]
	capacity  int
	regulator *depthRegulator // may be nil
}

// ticket is a call's position in a callQueue, and then its token. If it has had to wait, its job runs once it has the token.
type ticket struct {
	item      fairqueue.Item[*ticket]
	job       eventloop.Job
	startTime time.Time // when it got the token
}

// getOwner returns whose share request counts toward. A host may claim any user here, as it may for the call itself.
func (c *connection) getOwner(request *protocol.Request) fairqueue.Owner {
	claimed, _ := auth.FindClaim(request, true)
	return fairqueue.Owner{UID: claimed.UID, Host: c.hostKey}
}

// enter returns false if t has to wait.
func (q *callQueue) enter(t *ticket, owner fairqueue.Owner) (hasToken bool) {
	t.item.Value, t.startTime = t, time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	_, runningCount := q.tickets.GetCounts()
	q.regulator.noteRunningCount(runningCount)
	return q.tickets.AddOrStart(&t.item, owner, q.capacity)
}

// leave releases the token of t.
func (q *callQueue) leave(t *ticket) {
	q.regulator.noteDuration(time.Since(t.startTime))
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tickets.Finish(&t.item)
	q.startWaitingLocked()
}

func (q *callQueue) startWaitingLocked() {
	for next := q.tickets.Start(q.capacity); next != nil; next = q.tickets.Start(q.capacity) {
		next.Value.startTime = time.Now()
		go runAfterOthers(next.Value.job)
	}
}

// setUserLimit returns at most how many running calls exceed limit. Zero is no limit.
func (q *callQueue) setUserLimit(limit int) (excessCount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, runningCount := q.tickets.GetCounts(); limit != q.tickets.UserLimit && limit != 0 {
		excessCount = runningCount - limit
	}
	q.tickets.UserLimit = limit
	q.startWaitingLocked()
	return excessCount
}

func (q *callQueue) getCounts() (waitingCount, runningCount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.tickets.GetCounts()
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
	isWaiting := t.item.IsWaiting()
	if isWaiting {
		q.tickets.Remove(&t.item)
	}
	return isWaiting
}

// signalJob is a channel that its Run closes.
type signalJob chan struct{}

func (s signalJob) Run() { close(s) }

// acquire waits for a token, and returns false if ctx ends first. release may be called repeatedly.
func (q *callQueue) acquire(ctx context.Context, owner fairqueue.Owner) (release func(), hasToken bool) {
	granted := make(signalJob)
	t := &ticket{job: granted}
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
