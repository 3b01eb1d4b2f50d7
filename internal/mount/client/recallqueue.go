package client

import (
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// recallLimits bounds the work on one kind of recall, since each worker may block
// a thread in the kernel. Kinds share no workers, since one may wait for another.
type recallLimits struct{ workerCount, batchSize int }

func getRecallLimits(kind protocol.HoldSet) recallLimits {
	switch kind {
	case protocol.HoldReference:
		return recallLimits{8, protocol.MaxHoldsPerCall}
	case protocol.HoldPages:
		return recallLimits{128, 1}
	default:
		return recallLimits{32, 1}
	}
}

// recallQueue is the files that await one kind of recall. A file is queued once
// however often it is recalled, and has one worker at a time. Client.mu guards it.
type recallQueue struct {
	kind        protocol.HoldSet
	callbacks   map[protocol.FileID][]func() // of each queued file
	runnable    []protocol.FileID            // the queued files that have no worker
	isRunning   map[protocol.FileID]bool
	workerCount int
}

// queueRecallLocked has the kernel handle files, and then calls onDone, unless
// it is nil, with Client.mu held. Work that began earlier does not count.
func (c *Client) queueRecallLocked(kind protocol.HoldSet, files []protocol.FileID, onDone func()) {
	queue := c.holds.recallQueues[kind]
	if queue == nil {
		queue = &recallQueue{kind: kind, callbacks: map[protocol.FileID][]func(){}, isRunning: map[protocol.FileID]bool{}}
		c.holds.recallQueues[kind] = queue
	}
	remainingCount := len(files) + 1
	countDown := func() {
		remainingCount--
		if remainingCount == 0 && onDone != nil {
			onDone()
		}
	}
	for _, file := range files {
		callbacks, isQueued := queue.callbacks[file]
		if onDone != nil {
			callbacks = append(callbacks, countDown)
		}
		queue.callbacks[file] = callbacks
		if !isQueued && !queue.isRunning[file] {
			queue.runnable = append(queue.runnable, file)
		}
	}
	countDown()
	limits := getRecallLimits(kind)
	for range min(limits.workerCount-queue.workerCount, (len(queue.runnable)+limits.batchSize-1)/limits.batchSize) {
		queue.workerCount++
		go c.runRecallWorker(queue, limits.batchSize)
	}
}

// listUnfinishedLocked returns the files that are queued or running for kind. One that is both appears twice.
func (c *Client) listUnfinishedLocked(kind protocol.HoldSet) []protocol.FileID {
	queue := c.holds.recallQueues[kind]
	if queue == nil {
		return nil
	}
	return slices.AppendSeq(slices.Collect(maps.Keys(queue.callbacks)), maps.Keys(queue.isRunning))
}

func (c *Client) runRecallWorker(queue *recallQueue, batchSize int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(queue.runnable) > 0 {
		count := min(batchSize, len(queue.runnable))
		files := queue.runnable[:count:count]
		queue.runnable = queue.runnable[count:]
		var callbacks []func()
		for _, file := range files {
			callbacks = append(callbacks, queue.callbacks[file]...)
			delete(queue.callbacks, file)
			queue.isRunning[file] = true
		}
		kernel := c.kernel
		c.mu.Unlock()
		deliverRecall(kernel, queue.kind, files)
		c.mu.Lock()
		for _, file := range files {
			delete(queue.isRunning, file)
			if _, isQueued := queue.callbacks[file]; isQueued {
				queue.runnable = append(queue.runnable, file)
			}
		}
		for _, callback := range callbacks {
			callback()
		}
	}
	queue.workerCount--
}

func deliverRecall(kernel Kernel, kind protocol.HoldSet, files []protocol.FileID) {
	switch kind {
	case protocol.HoldReference:
		kernel.EvictFiles(files)
	case protocol.HoldPages:
		kernel.DropPages(files)
	case cleanPagesKind:
		if dropper, ok := kernel.(CleanPageDropper); ok {
			dropper.DropCleanPages(files)
		}
	case protocol.RecallRefresh:
		if refresher, ok := kernel.(Refresher); ok {
			refresher.RefreshFiles(files)
		}
	case protocol.RecallStores:
		if claimer, ok := kernel.(PageClaimer); ok {
			claimer.WriteBackStores(files)
		}
	default:
		kernel.DrainReleases()
	}
}
