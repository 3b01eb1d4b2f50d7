package wal

import (
	"fmt"
	"math"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/wire/metrics"
)

// The ring gets one batch at a time, so a crash can tear only the last. The wait for the
// mirror follows that write, and overlaps with later ones. With one batch in flight, each flush
// took a round trip to the standby, and each caller waited for two; see journal/publish.md.
//
// The first caller that needs a batch runs its flush. The others wait on that
// batch's channel, so a flush wakes only the callers whose records it has made durable.

// batchFlush is the flush of one batch, from the first call that needs it until it is durable. Log.mutex guards it.
type batchFlush struct {
	end        Position      // openEnd while the batch still takes records
	startTime  time.Duration // by metrics.ReadClock, once end is set
	isComplete bool          // the batch is written and mirrored
	done       chan struct{} // closed once it is durable or the log has failed; nil without a waiter
}

const openEnd = math.MaxUint64

func (f *batchFlush) wakeWaiters() {
	if f.done != nil {
		close(f.done)
	}
}

// Flush returns once the record at position and all earlier ones are durable.
// A position beyond the end of the log stands for all records appended so far.
func (l *Log) Flush(position Position) error {
	l.mutex.Lock()
	position = min(position, l.getEndLocked())
	done, err := l.startFlushLocked(position), l.err
	if l.mutex.Unlock(); done == nil {
		return err
	}
	if <-done; l.durable.Load() >= position {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

// flushAllLocked releases the mutex while it waits or writes.
func (l *Log) flushAllLocked() error {
	if done := l.startFlushLocked(l.getEndLocked()); done != nil {
		l.mutex.Unlock()
		<-done
		l.mutex.Lock()
	}
	return l.err
}

// startFlushLocked returns what to wait for, or nil if position is durable or the log has failed. It may release the mutex.
func (l *Log) startFlushLocked(position Position) (done <-chan struct{}) {
	for l.err == nil && l.durable.Load() < position {
		index := slices.IndexFunc(l.flushes, func(flush *batchFlush) bool { return flush.end >= position })
		if index < 0 {
			l.runFlushLocked()
			continue
		}
		if l.flushes[index].done == nil {
			l.flushes[index].done = make(chan struct{})
		}
		return l.flushes[index].done
	}
	return nil
}

// hasOpenFlushLocked reports whether some caller is about to flush the batch that takes records.
func (l *Log) hasOpenFlushLocked() bool {
	return len(l.flushes) > 0 && l.flushes[len(l.flushes)-1].end == openEnd
}

// runFlushLocked writes and mirrors the batch that takes records. It releases the mutex while it waits or writes.
func (l *Log) runFlushLocked() {
	flush := &batchFlush{end: openEnd}
	l.flushes = append(l.flushes, flush)
	for l.flushing && l.err == nil {
		l.changed.Wait()
	}
	if l.err != nil {
		return
	}
	batch, start := l.batch, l.batchStart
	flush.end, flush.startTime = l.getEndLocked(), metrics.ReadClock()
	l.flushing, l.batchStart, l.batch = true, flush.end, openBatch{}
	l.mutex.Unlock()
	waitForMirror, err := l.writeBatch(&batch, start, flush.end)
	l.mutex.Lock()
	l.flushing = false
	if l.changed.Broadcast(); err == nil && waitForMirror != nil {
		l.mutex.Unlock()
		err = waitForMirror()
		l.mutex.Lock()
	}
	l.flushTimes.Record(metrics.ReadClock() - flush.startTime)
	if flush.isComplete = true; err != nil {
		l.failLocked(fmt.Errorf("flush the log at position %d: %w", start, err))
	}
	var awaited []*batchFlush
	for len(l.flushes) > 0 && l.flushes[0].isComplete {
		if l.durable.Store(l.flushes[0].end); l.flushes[0].done != nil {
			awaited = append(awaited, l.flushes[0])
		}
		l.flushes = slices.Delete(l.flushes, 0, 1)
	}
	if len(awaited) > 0 { // hundreds may wake, and each then appends its outcome
		l.mutex.Unlock()
		for _, durable := range awaited {
			durable.wakeWaiters()
		}
		l.mutex.Lock()
	}
}

// getFlushAgeLocked returns how long the oldest running flush has taken, or zero.
func (l *Log) getFlushAgeLocked() time.Duration {
	if len(l.flushes) == 0 || l.flushes[0].end == openEnd {
		return 0
	}
	return metrics.ReadClock() - l.flushes[0].startTime
}

// writeBatch also releases batch, which lasts from position start to end.
func (l *Log) writeBatch(batch *openBatch, start, end Position) (waitForMirror func() error, _ error) {
	defer batch.release()
	if l.options.Mirror != nil {
		parts := batch.takeUnshipped(start)
		l.shipParts(parts[:len(parts)-1])
		last := parts[len(parts)-1]
		last.End = end
		waitForMirror = l.options.Mirror(last)
		last.Release()
	}
	return waitForMirror, l.files.writeBatch(batch.listPayloads(), start)
}
