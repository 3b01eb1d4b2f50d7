// Package callqueue bounds the calls that one volume runs at a time, and shares those and the disk's queue fairly. See journal/fair-shares.md.
package callqueue

import (
	"context"
	"runtime"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/eventloop"
)

// Queue gives out the tokens with which a volume's reads, or its mutations, run. A call that waits for one has no
// goroutine: Go's scheduler would give a loop one share among thousands of those (journal/bugs/loops-1.md).
type Queue struct {
	mu        spin.Mutex // taken last, and never held while blocking
	tickets   fairqueue.Queue[*Ticket]
	Capacity  int             // running calls; constant
	regulator *depthRegulator // may be nil
}

// Ticket is a call's position in a Queue, and then its token. If it has had to wait, its Job runs once it has the token.
type Ticket struct {
	item      fairqueue.Item[*Ticket]
	Job       eventloop.Job
	startTime time.Time // when it got the token
}

// Enter returns false if t has to wait.
func (q *Queue) Enter(t *Ticket, owner fairqueue.Owner) (hasToken bool) {
	t.item.Value, t.startTime = t, time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	_, runningCount := q.tickets.GetCounts()
	q.regulator.noteRunningCount(runningCount)
	return q.tickets.AddOrStart(&t.item, owner, q.Capacity)
}

// Leave releases the token of t.
func (q *Queue) Leave(t *Ticket) {
	q.regulator.noteDuration(time.Since(t.startTime))
	q.mu.Lock()
	q.tickets.Finish(&t.item)
	q.unlockAndStartWaiting()
}

// unlockAndStartWaiting starts the jobs without mu, since each can take a system call to wake a thread.
func (q *Queue) unlockAndStartWaiting() {
	jobs := make([]eventloop.Job, 0, 4)
	for next := q.tickets.Start(q.Capacity); next != nil; next = q.tickets.Start(q.Capacity) {
		next.Value.startTime, jobs = time.Now(), append(jobs, next.Value.Job)
	}
	q.mu.Unlock()
	for _, job := range jobs {
		go runAfterOthers(job)
	}
}

// setUserLimit returns at most how many running calls exceed limit. Zero is no limit.
func (q *Queue) setUserLimit(limit int) (excessCount int) {
	q.mu.Lock()
	if _, runningCount := q.tickets.GetCounts(); limit != q.tickets.UserLimit && limit != 0 {
		excessCount = runningCount - limit
	}
	q.tickets.UserLimit = limit
	q.unlockAndStartWaiting()
	return excessCount
}

// GetCounts returns the numbers of tickets.
func (q *Queue) GetCounts() (waitingCount, runningCount int) {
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

// Cancel returns false if t has a token already.
func (q *Queue) Cancel(t *Ticket) bool {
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

// Acquire waits for a token, and returns false if ctx ends first. release may be called repeatedly.
func (q *Queue) Acquire(ctx context.Context, owner fairqueue.Owner) (release func(), hasToken bool) {
	granted := make(signalJob)
	t := &Ticket{Job: granted}
	if !q.Enter(t, owner) {
		select {
		case <-granted:
		case <-ctx.Done():
			if q.Cancel(t) {
				return nil, false
			}
		}
	}
	return sync.OnceFunc(func() { q.Leave(t) }), true
}
