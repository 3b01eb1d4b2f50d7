package recalls

import (
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// MaxPageWorkerCount bounds the concurrent calls of Kernel.DropPages.
const MaxPageWorkerCount = 128

// recallLimits bounds the work on one kind of recall, since each worker may block
// a thread in the kernel. Kinds share no workers, since one may wait for another.
type recallLimits struct{ workerCount, batchSize int }

func getRecallLimits(kind protocol.HoldSet) recallLimits {
	switch kind {
	case protocol.HoldReference:
		return recallLimits{8, protocol.MaxHoldsPerCall}
	case protocol.HoldPages:
		return recallLimits{MaxPageWorkerCount, 1}
	default:
		return recallLimits{32, 1}
	}
}

// recallQueue is the files that await one kind of recall. A file is queued once
// however often it is recalled, and has one worker at a time. Handler.mu guards it.
type recallQueue struct {
	kind        protocol.HoldSet
	callbacks   map[protocol.FileID][]func() // of each queued file
	runnable    []protocol.FileID            // the queued files that have no worker
	isRunning   map[protocol.FileID]bool
	workerCount int
}

// queueRecallLocked has the kernel handle files, and then calls onDone, unless
// it is nil, with Handler.mu held. Work that began earlier does not count.
func (h *Handler) queueRecallLocked(kind protocol.HoldSet, files []protocol.FileID, onDone func()) {
	queue := h.recallQueues[kind]
	if queue == nil {
		queue = &recallQueue{kind: kind, callbacks: map[protocol.FileID][]func(){}, isRunning: map[protocol.FileID]bool{}}
		h.recallQueues[kind] = queue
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
		go h.runRecallWorker(queue, limits.batchSize)
	}
}

// listUnfinishedLocked returns the files that are queued or running for kind. One that is both appears twice.
func (h *Handler) listUnfinishedLocked(kind protocol.HoldSet) []protocol.FileID {
	queue := h.recallQueues[kind]
	if queue == nil {
		return nil
	}
	return slices.AppendSeq(slices.Collect(maps.Keys(queue.callbacks)), maps.Keys(queue.isRunning))
}

func (h *Handler) runRecallWorker(queue *recallQueue, batchSize int) {
	h.mu.Lock()
	defer h.mu.Unlock()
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
		kernel := h.kernel
		h.mu.Unlock()
		deliverRecall(kernel, queue.kind, files)
		h.mu.Lock()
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
