package replica

import (
	"context"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/volume"
)

const (
	// payloadQueueCount is the number of connections, and so of cores on each side, that carry payloads.
	payloadQueueCount = 3
	// maxUnsyncedPayloadSize may be shipped while the previous sync runs.
	// It bounds the primary's memory, and what the standby must sync within flushTimeout.
	maxUnsyncedPayloadSize = 8 << 20
)

// PayloadRequest acknowledges the first DoneCount tasks of a queue, and asks for the next.
type PayloadRequest struct{ Queue, DoneCount uint64 }

// PayloadTask is a payload to write, or a sync of the queue's earlier ones. It is zero if there is nothing new.
type PayloadTask struct {
	Payload *volume.Payload
	Syncs   bool
}

// payloadQueue is the tasks that one connection has yet to finish, in order.
type payloadQueue struct {
	tasks      []PayloadTask
	advancedAt time.Duration // when the first task became the first
	doneCount  uint64
	added      chan struct{} // closed by the next task; Primary.changed would also wake it for every batch
}

// payloadQueues is an attachment's payloads. Primary.mu guards it.
type payloadQueues struct {
	queues       [payloadQueueCount]payloadQueue
	shippedCount uint64
	unsyncedSize int                       // shipped since the latest sync was queued
	syncEnds     [payloadQueueCount]uint64 // the doneCounts at which that sync has ended

	isPrimarySyncing bool // its own files
	primarySyncStart time.Duration
}

func (q *payloadQueue) add(task PayloadTask, now time.Duration) {
	if len(q.tasks) == 0 {
		q.advancedAt = now
	}
	q.tasks = append(q.tasks, task)
	if q.added != nil {
		close(q.added)
		q.added = nil
	}
}

// getLag returns the longest time for which a task has been first in its queue.
func (s *payloadQueues) getLag(now time.Duration) (lag time.Duration) {
	for index := range s.queues {
		if queue := &s.queues[index]; len(queue.tasks) > 0 {
			lag = max(lag, now-queue.advancedAt)
		}
	}
	return lag
}

// isPrimarySyncOverdue reports whether the standby has synced what the primary has not within flushTimeout.
func (s *payloadQueues) isPrimarySyncOverdue(now time.Duration) bool {
	for index, end := range s.syncEnds {
		if s.queues[index].doneCount < end {
			return false
		}
	}
	return s.isPrimarySyncing && now-s.primarySyncStart > flushTimeout
}

// ShipPayload implements volume.Mirror.
func (a *attachment) ShipPayload(payload volume.Payload) {
	p, s := a.primary, &a.payloads
	p.mu.Lock()
	defer p.mu.Unlock()
	for s.unsyncedSize >= maxUnsyncedPayloadSize {
		previousEnds := s.syncEnds
		a.waitForSyncLocked()
		if s.syncEnds == previousEnds {
			a.startSyncLocked()
		}
	}
	if p.standby != a || p.volume.Err() != nil { // nothing would fetch it
		return
	}
	s.queues[s.shippedCount%payloadQueueCount].add(PayloadTask{Payload: &payload}, p.volume.ReadClock())
	s.shippedCount++
	s.unsyncedSize += len(payload.Data)
}

// SyncPayloads implements volume.Mirror.
func (a *attachment) SyncPayloads() (wait func() error) {
	p := a.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	a.startSyncLocked()
	a.payloads.isPrimarySyncing, a.payloads.primarySyncStart = true, p.volume.ReadClock()
	return func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		a.payloads.isPrimarySyncing = false
		a.waitForSyncLocked()
		return p.volume.Err()
	}
}

func (a *attachment) startSyncLocked() {
	s := &a.payloads
	if s.unsyncedSize == 0 {
		return
	}
	s.unsyncedSize = 0
	for index := range s.queues {
		queue := &s.queues[index]
		queue.add(PayloadTask{Syncs: true}, a.primary.volume.ReadClock())
		s.syncEnds[index] = queue.doneCount + uint64(len(queue.tasks))
	}
}

// waitForSyncLocked waits for the latest sync, unless the standby is dropped or the volume stops.
func (a *attachment) waitForSyncLocked() {
	p, ends := a.primary, a.payloads.syncEnds
	for index, end := range ends {
		for a.payloads.queues[index].doneCount < end && p.standby == a && p.volume.Err() == nil {
			p.waitLocked(nil)
		}
	}
}

// FetchPayload returns a queue's next task, or nothing after pollTimeout.
func (s *Service) FetchPayload(request *Request[PayloadRequest], task *PayloadTask) error {
	var added chan struct{}
	findTask := func(a *attachment) error {
		queue := &a.payloads.queues[request.Argument.Queue%payloadQueueCount]
		if len(queue.tasks) > 0 && request.Argument.DoneCount == queue.doneCount+1 {
			if queue.tasks[0].Syncs {
				s.primary.notifyLocked()
			}
			queue.tasks, queue.advancedAt = slices.Delete(queue.tasks, 0, 1), s.primary.volume.ReadClock()
			queue.doneCount++
		}
		if len(queue.tasks) > 0 {
			*task = queue.tasks[0]
		} else if queue.added == nil {
			queue.added = make(chan struct{})
		}
		added = queue.added
		return nil
	}
	if err := s.runLocked(request.Token, findTask); err != nil || added == nil {
		return err
	}
	select {
	case <-added:
	case <-s.primary.ctx.Done():
		return errDetached
	case <-time.After(pollTimeout):
	}
	return s.runLocked(request.Token, findTask)
}

// receivePayloads works through one queue until the attachment ends.
func (f *Follower) receivePayloads(primary *remote, queue uint64) error {
	channel := newChannel(&f.options)
	defer channel.close()
	writer := f.standby.NewPayloadWriter()
	defer writer.Close()
	for request := (PayloadRequest{Queue: queue}); ; {
		ctx, cancel := context.WithTimeout(primary.ctx, pollTimeout+flushTimeout)
		task, err := call[PayloadTask](ctx, channel, "FetchPayload", &Request[PayloadRequest]{primary.token, request})
		hasTimedOut := ctx.Err() != nil && primary.ctx.Err() == nil
		cancel()
		switch {
		case err != nil && hasTimedOut: // a connection that has gone silent may never fail by itself
			continue
		case err != nil:
		case task.Payload != nil:
			err = writer.Write(task.Payload)
		case task.Syncs:
			err = writer.Sync()
		default:
			continue
		}
		if err != nil {
			return err
		}
		request.DoneCount++
	}
}
