// Package recordlog appends typed records to a volume's write-ahead log, and keeps the
// state in memory in step with them. It flushes the log, and syncs payloads and the tree, in the background.
//
// Invariants:
//   - A record is applied before its reservation is released, so no checkpoint drops one that its snapshot lacks.
//   - Every error of the log stops the volume.
//
// Lock order: that of package lockorder, which has the reservation.
package recordlog

import (
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Log appends the records of one volume. Initialize must precede its first use.
type Log struct {
	WAL       *wal.Log
	Marks     *deferral.MarkTable
	Store     *backing.Store
	Lifecycle *lifecycle.State
	// Apply applies a record to the state in memory, other than the marks.
	Apply func(*record.Record)
	// SyncFiles makes the unlogged payloads durable. Its calls do not overlap.
	SyncFiles                func() error
	FlushDelay, SyncInterval time.Duration

	backlog  backlog
	payloads payloadQueue
}

// AppendReserved appends a record that is not an intent. It becomes durable soon,
// and is applied to the marks at once.
func (l *Log) AppendReserved(reservation *wal.Reservation, data []byte, r *record.Record) wal.Position {
	position := l.Marks.AppendRecord(reservation, data, r)
	l.addToBacklog(position, r)
	return position
}

// addToBacklog has the background flush and sync cover r, which is appended at position.
func (l *Log) addToBacklog(position wal.Position, r *record.Record) {
	b := &l.backlog
	for last := b.lastPosition.Load(); last < position && !b.lastPosition.CompareAndSwap(last, position); {
		last = b.lastPosition.Load()
	}
	lifecycle.SendSignal(b.hasRecords)
	if r.Effects != nil || r.FreedOrphan != (protocol.FileID{}) {
		switch b.changeCount.Add(1) {
		case 1:
			lifecycle.SendSignal(b.hasChanges)
		case syncChangeCount:
			lifecycle.SendSignal(b.isLarge)
		}
	}
}

// Append appends a record by itself, and calls finish, if it is not nil,
// before a checkpoint can drop the record.
func (l *Log) Append(r *record.Record, finish func(wal.Position) error) error {
	data := codec.Append(nil, r)
	reservation, err := l.WAL.Reserve(len(data), 1)
	if err != nil {
		return l.Lifecycle.Fail(err)
	}
	if position := l.AppendReserved(reservation, data, r); finish != nil {
		if err := finish(position); err != nil {
			return l.Lifecycle.Fail(err)
		}
	}
	reservation.Release()
	return nil
}

// Commit makes a record that has no effect on the tree durable, and applies it.
func (l *Log) Commit(r *record.Record) error {
	if r.ChangesMarks() { // a later outcome would set a mark of that session again
		if err := l.appendOutcomesOf(r.ID.Session); err != nil {
			return err
		}
	}
	return l.Append(r, func(position wal.Position) error {
		err := l.WAL.Flush(position)
		if err == nil {
			l.Marks.ReplayRecord(position, r)
			l.Apply(r)
		}
		return err
	})
}

// ApplyUnflushed logs and applies a record, and does not wait until it is durable.
func (l *Log) ApplyUnflushed(r *record.Record) error {
	return l.Append(r, func(uint64) error {
		l.Apply(r)
		return nil
	})
}

// Flush makes the record at position and all before it durable, with the outcome if position is that of
// an intent whose outcome is pending. math.MaxUint64 stands for all of those too. An error has stopped the volume.
func (l *Log) Flush(position wal.Position) error {
	if l.IsDurable(position) {
		return nil
	}
	if err := l.AppendPendingOutcome(position); err != nil {
		return err
	}
	position, _ = l.payloads.findOutcome(position)
	if err := l.WAL.Flush(position); err != nil {
		return l.Lifecycle.Fail(err)
	}
	return nil
}

// IsDurable reports whether Flush has nothing to do for position.
func (l *Log) IsDurable(position wal.Position) bool {
	position, roundNumber := l.payloads.findOutcome(position)
	return roundNumber == 0 && position < l.WAL.GetDurablePosition()
}

// GetLastPosition returns the position of the latest record that is not an intent.
func (l *Log) GetLastPosition() wal.Position { return l.backlog.lastPosition.Load() }
