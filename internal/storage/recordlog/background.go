package recordlog

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/record"
)

const (
	// DefaultFlushDelay is the longest that a record stays in memory. A serial caller's
	// next mutation comes sooner, so this flush is rarely in its way.
	DefaultFlushDelay = 10 * time.Millisecond
	// DefaultSyncInterval is the longest time between syncs of a changed tree, which bounds the work of recovery.
	DefaultSyncInterval = 5 * time.Second
)

// syncChangeCount is the number of changes that start a sync before its interval has passed.
const syncChangeCount = 16384

// backlog is what the background flush and sync have yet to cover.
type backlog struct {
	lastPosition atomic.Uint64 // of any record
	changeCount  atomic.Int64  // since the last sync
	deferrals    deferral.Window

	hasRecords, hasChanges, isLarge chan struct{}
}

// Initialize prepares the background flush and sync.
func (l *Log) Initialize() {
	b := &l.backlog
	l.payloads.initialize()
	b.hasRecords, b.hasChanges, b.isLarge = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
}

// RunFlusher flushes each record within FlushDelay, until the volume stops.
func (l *Log) RunFlusher() {
	for l.Lifecycle.WaitForSignal(l.backlog.hasRecords, nil) {
		if position := l.backlog.lastPosition.Load(); l.Lifecycle.WaitForSignal(nil, time.After(l.FlushDelay)) {
			_ = l.Flush(position) // an error has stopped the volume
		}
	}
}

// RunSyncer syncs the changed tree within SyncInterval, and logs how far that has covered the log, until the volume
// stops.
func (l *Log) RunSyncer() {
	b := &l.backlog
	for l.Lifecycle.WaitForSignal(b.hasChanges, nil) && l.Lifecycle.WaitForSignal(b.isLarge, time.After(l.SyncInterval)) {
		b.changeCount.Store(0)
		position := b.lastPosition.Load()
		if err := l.Store.SyncTree(); err != nil {
			_ = l.Lifecycle.Fail(err)
			return
		}
		_ = l.Append(&record.Record{SyncedPosition: position}, nil) // an error has stopped the volume
	}
}

// RequestTreeSync starts the background sync before SyncInterval has passed.
func (l *Log) RequestTreeSync() { lifecycle.SendSignal(l.backlog.isLarge) }
