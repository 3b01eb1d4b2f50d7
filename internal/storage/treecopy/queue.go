package treecopy

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/lifecycle"
)

const (
	workerCount = 64
	// queueTimeout is how long a round works on each queue. The source keeps its
	// changes in memory for that long.
	queueTimeout = 3 * time.Second
)

// task carries no result of the source, which a later round could have outdated.
type task func(ctx context.Context, q *queue) error

// queue is last in, first out, which keeps it short.
type queue struct {
	limiter *rate.Limiter
	mu      sync.Mutex
	tasks   []task
	pushed  chan struct{} // set by run, so that a task's successor starts while that task still runs
}

func (q *queue) push(next task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tasks = append(q.tasks, next)
	lifecycle.SendSignal(q.pushed)
}

func (q *queue) pop() (next task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if last := len(q.tasks) - 1; last >= 0 {
		next = q.tasks[last]
		q.tasks = slices.Delete(q.tasks, last, last+1)
	}
	return next
}

// run returns, with no task running, once the queue is empty or queueTimeout has passed.
func (q *queue) run(ctx context.Context) error {
	deadline := time.Now().Add(queueTimeout)
	group, taskCtx := errgroup.WithContext(ctx)
	finished := make(chan struct{}, workerCount)
	q.pushed = make(chan struct{}, 1)
	for runningCount := 0; taskCtx.Err() == nil && time.Now().Before(deadline); {
		for ; runningCount < workerCount; runningCount++ {
			next := q.pop()
			if next == nil {
				break
			}
			group.Go(func() error {
				defer func() { finished <- struct{}{} }()
				return next(taskCtx, q)
			})
		}
		if runningCount == 0 {
			break
		}
		select {
		case <-finished:
			runningCount--
		case <-q.pushed:
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
