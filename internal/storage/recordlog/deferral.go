package recordlog

import (
	"math"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
)

// AddDeferredWrite returns the position that must be durable before the deferred write of size bytes at position is acknowledged, or zero.
func (l *Log) AddDeferredWrite(position wal.Position, size uint64) (overduePosition wal.Position) {
	return l.backlog.deferrals.Add(position, l.WAL.GetDurablePosition(), size, uint64(l.payloads.deferrableSize.Load()), l.FlushDelay)
}

// EndDeferral makes every write that has been or will be acknowledged durable, on the standby too. It prepares a
// planned handover.
func (l *Log) EndDeferral() error {
	l.backlog.deferrals.Close()
	return l.Flush(math.MaxUint64)
}

// ExpireMarks removes the marks that have been idle since the covered position
// before, so that a crash blocks only the files that were being written.
func (l *Log) ExpireMarks(before uint64) {
	if l.Marks.CanExpire() {
		_ = l.Append(&record.Record{MarksExpireBefore: before}, nil) // an error has stopped the volume
	}
}
