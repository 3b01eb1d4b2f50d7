package transfer

import (
	"time"

	"nelmark.example/nelfs/internal/sys/spin"
)

// workerPollTime covers the gap between two large calls of a sequential reader.
const workerPollTime = 500 * time.Microsecond

// maxPollingWorkerCount bounds the goroutines that poll for a task.
const maxPollingWorkerCount = 8

// A polling worker has an element in idleWorkers until a task is promised to one. It may exit only by removing an element.
var (
	idleWorkers   = make(chan struct{}, maxPollingWorkerCount)
	promisedTasks = make(chan func(), maxPollingWorkerCount)
)

// runInParallel returns once task has run count times, one of them on this goroutine.
func runInParallel(count int, mayPoll bool, task func()) {
	if count == 0 {
		return
	}
	done := make(chan struct{}, count-1)
	runAndReport := func() {
		task()
		done <- struct{}{}
	}
	if mayPoll && count > 1 {
		spin.RecordParallelTransfer()
	}
	for range cap(done) {
		if mayPoll {
			startTask(runAndReport)
		} else {
			go runAndReport()
		}
	}
	task()
	if mayPoll {
		spin.Until(workerPollTime, func() bool { return len(done) == cap(done) })
	}
	for range cap(done) {
		<-done
	}
}

// startTask is the go statement, except that the goroutine then polls for another task. Go
// wakes threads one after the other, which takes about as long as a part of a read.
func startTask(task func()) {
	select {
	case <-idleWorkers:
		promisedTasks <- task
	default:
		go func() {
			for next := task; next != nil; next = pollForTask() {
				next()
			}
		}()
	}
}

// pollForTask returns nil if no task comes, or no CPU is free to wait for one.
func pollForTask() (task func()) {
	select {
	case idleWorkers <- struct{}{}:
	default:
		return nil
	}
	spin.Until(workerPollTime, func() bool {
		select {
		case task = <-promisedTasks:
		default:
		}
		return task != nil
	})
	if task == nil {
		select {
		case task = <-promisedTasks:
		case <-idleWorkers:
		}
	}
	return task
}
