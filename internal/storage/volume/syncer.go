package volume

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// defaultFlushDelay is the longest that a record stays in memory. A serial caller's
	// next mutation comes sooner, so this flush is rarely in its way.
	defaultFlushDelay = 10 * time.Millisecond
	// The tree is synced at least this often, which bounds the work of recovery.
	defaultSyncInterval = 5 * time.Second
	syncChangeCount     = 16384
)

// backlog is what the background flush and sync have yet to cover.
type backlog struct {
	lastPosition atomic.Uint64 // of any record
	changeCount  atomic.Int64  // since the last sync
	deferrals    deferral.Window

	hasRecords, hasChanges, isLarge, hasPayloads chan struct{}
}

func (b *backlog) initialize() {
	b.hasPayloads = make(chan struct{}, 1)
	b.hasRecords, b.hasChanges, b.isLarge = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
}

// appendRecord appends a record that is not an intent. It becomes durable soon,
// and is applied to the marks at once.
func (v *Volume) appendRecord(reservation *wal.Reservation, data []byte, r *record.Record) wal.Position {
	b := &v.backlog
	position := v.marks.AppendRecord(reservation, data, r)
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
	return position
}

// logRecord appends a record by itself, and calls finish, if it is not nil,
// before a checkpoint can drop the record.
func (v *Volume) logRecord(r *record.Record, finish func(wal.Position) error) error {
	data := codec.Append(nil, r)
	reservation, err := v.log.Reserve(len(data), 1)
	if err != nil {
		return v.lifecycle.Fail(err)
	}
	if position := v.appendRecord(reservation, data, r); finish != nil {
		if err := finish(position); err != nil {
			return v.lifecycle.Fail(err)
		}
	}
	reservation.Release()
	return nil
}

// commitRecord makes a record that has no effect on the tree durable, and applies it.
func (v *Volume) commitRecord(r *record.Record) error {
	return v.logRecord(r, func(position wal.Position) error {
		err := v.log.Flush(position)
		if err == nil {
			v.applyRecord(position, r)
		}
		return err
	})
}

func (v *Volume) flushLog(position wal.Position) error {
	if position < v.log.GetDurablePosition() {
		return nil
	}
	if err := v.log.Flush(position); err != nil {
		return v.lifecycle.Fail(err)
	}
	return nil
}

func (v *Volume) runFlusher() {
	for v.lifecycle.WaitForSignal(v.backlog.hasRecords, nil) {
		if position := v.backlog.lastPosition.Load(); v.lifecycle.WaitForSignal(v.backlog.hasPayloads, time.After(v.options.FlushDelay)) {
			_ = v.flushLog(position) // an error has stopped the volume
		}
	}
}

func (v *Volume) runSyncer() {
	b := &v.backlog
	for v.lifecycle.WaitForSignal(b.hasChanges, nil) && v.lifecycle.WaitForSignal(b.isLarge, time.After(v.options.SyncInterval)) {
		b.changeCount.Store(0)
		position := b.lastPosition.Load()
		if err := v.store.SyncTree(); err != nil {
			_ = v.lifecycle.Fail(err)
			return
		}
		_ = v.logRecord(&record.Record{SyncedPosition: position}, nil) // an error has stopped the volume
	}
}
