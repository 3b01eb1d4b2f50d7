package wal

import (
	"time"

	"nelmark.example/nelfs/internal/wire/metrics"
)

// Statistics describe a log since it was opened.
type Statistics struct {
	UsedSize, Size       uint64 // of the ring
	Position             Position
	WaiterCount          int // reservations that wait for room
	Flushes, Checkpoints metrics.Distribution
	FlushAge             time.Duration // of the running flush
}

// ReadStatistics does not wait for any I/O.
func (l *Log) ReadStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statistics := Statistics{
		UsedSize: l.getEndLocked() - l.head, Size: l.files.ringSize, Position: l.durable.Load(),
		WaiterCount: len(l.waiters), FlushAge: l.getFlushAgeLocked(),
	}
	statistics.Flushes.Add(&l.flushTimes)
	statistics.Checkpoints.Add(&l.checkpointTimer.Histogram)
	return statistics
}
