package wal

import (
	"container/list"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// MaxRecordSize is the size limit of one record.
const MaxRecordSize = 2 << 20

// ErrClosed is the result of calls on a closed log.
var ErrClosed = errors.New("log is closed")

// Position orders the records of a log, across restarts too. It is never 0 for
// a record. The positions of records that a crash lost are used again.
type Position = uint64

// Options configures Create and Open.
type Options struct {
	Directory string
	// Size is the size of the ring at Create; 0 means 64 MiB. Each checkpoint
	// file is preallocated to half of it, and at most to 32 MiB.
	Size int64
	// OpenFile replaces the package's OpenFile in tests. If it is set, Create
	// leaves the creation of files to it.
	OpenFile func(path string) (File, error)
	// Snapshot returns the caller's state, which must reflect every record that
	// was replayed, or whose reservation was released, before the call began.
	// It must not wait for a goroutine that is blocked in Reserve.
	Snapshot func() ([]byte, error)
	// SyncState, if set, follows each Snapshot, and makes durable what the caller keeps outside the
	// snapshot. The checkpoint does not wait for the records that are appended meanwhile.
	SyncState func() error
	// OnReleaseWait, if set, runs when Reserve or Pause begins to wait for the release
	// of reservations. It runs under the log's mutex: it must be brief, and must not use the log.
	OnReleaseWait func()
	// Mirror, if set, gets each batch before it is written, without the records that MirrorEarly got. The
	// payload may be empty, and is valid only during the call, or from Retain to Release. The batch counts as durable once
	// wait, which runs after the write and may be nil, has returned, and all earlier batches are
	// durable. Later batches are written meanwhile. An error is a failed flush.
	Mirror func(Batch) (wait func() error)
	// MirrorEarly, which Mirror requires, gets the records that ShipEarly passes on, and the first
	// parts of a large batch. Calls of it and of Mirror do not overlap.
	MirrorEarly func(Batch)
	// OnFailure, if set, is called once, in a goroutine of its own, when a
	// write, flush or checkpoint fails.
	OnFailure func(error)
}

// Log is an open write-ahead log. It is safe for concurrent use.
//
// The goroutine that needs a flush and finds none running does the I/O itself,
// and records appended meanwhile form the next batch; see flush.go. The log has no
// goroutine of its own except during a background checkpoint.
type Log struct {
	options Options
	files   files
	durable atomic.Uint64 // End of the last durable batch; written under mutex

	flushTimes      metrics.Histogram
	checkpointTimer metrics.Timer

	// mutex guards the fields below, and is never held across I/O, or a callback other than onAppend.
	mutex   spin.Mutex
	changed sync.Cond // broadcast when flushing, checkpointing or err changes, or pins during a pause

	// head <= every pin <= batchStart, and head <= durable <= batchStart.
	// getEndLocked() + reservedSize + minimumWriteSize <= head + ringSize; the last
	// blocks are for the parity block or the end marker.
	head         Position // Start of the newest durable checkpoint
	batchStart   Position
	batch        openBatch
	reservedSize uint64
	pins         list.List      // of *Reservation, by ascending position
	waiters      []*Reservation // in order of arrival
	pauseCount   int            // no reservation is granted unless it is zero

	// needsMigration is true for a log of version 1. It grants no reservation, and
	// its ring is not written. It changes under both mutex and checkpointing.
	needsMigration bool

	flushes       []*batchFlush // in the order of the log, all above durable
	hasShipWaiter bool          // a ShipEarly waits for flushing

	flushing      bool   // held by a flush until its write has ended, or by ShipEarly
	checkpointing bool   // held by a checkpoint or by Close
	sequence      uint64 // of the newest checkpoint; guarded by checkpointing
	closed        bool
	err           error // sticky
}

// Reservation is room in the ring for some records. Until it is released, no
// checkpoint truncates the records appended since it was made.
type Reservation struct {
	log                    *Log
	byteCount, recordCount int // not yet appended
	position               Position
	pin                    *list.Element // nil unless granted and unreleased
	ready                  chan error    // only while it waits for room
}

// getSize assumes that each record has a batch of its own, with the most padding.
func (r *Reservation) getSize() uint64 {
	frameSize := r.byteCount + r.recordCount*(headerSize+lengthSize+blockDataSize)
	return uint64((frameSize*sectorSize + sectorDataSize - 1) / sectorDataSize)
}

// Reserve blocks, in order of arrival, until the ring has room for recordCount
// records of byteCount bytes in total. Room comes from the release of earlier
// reservations, so the caller must hold none, nor any lock that their holders need.
func (l *Log) Reserve(byteCount, recordCount int) (*Reservation, error) {
	r := &Reservation{log: l, byteCount: byteCount, recordCount: recordCount}
	if limit := l.files.ringSize - minimumWriteSize; uint64(byteCount) > limit || uint64(recordCount) > limit || r.getSize() > limit {
		return nil, fmt.Errorf("%d bytes in %d records do not fit in a log of %d bytes", byteCount, recordCount, l.files.ringSize)
	}
	l.mutex.Lock()
	err := l.err
	if err == nil && (len(l.waiters) > 0 || !l.grantLocked(r)) {
		r.ready = make(chan error, 1)
		l.waiters = append(l.waiters, r)
		l.notifyReleaseWaitLocked()
		l.makeRoomLocked()
	}
	l.mutex.Unlock()
	if r.ready != nil {
		err = <-r.ready
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

func (l *Log) notifyReleaseWaitLocked() {
	if l.options.OnReleaseWait != nil {
		l.options.OnReleaseWait()
	}
}

// IsAwaitingRelease reports whether Reserve or Pause may be waiting for the release of reservations.
func (l *Log) IsAwaitingRelease() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.waiters) > 0 || l.pauseCount > 0
}

func (l *Log) getEndLocked() Position {
	return l.batchStart + getBatchSize(l.batch.getFrameSize())
}

func (l *Log) grantLocked(r *Reservation) bool {
	if l.pauseCount > 0 || l.needsMigration || l.getEndLocked()+l.reservedSize+r.getSize()+minimumWriteSize > l.head+l.files.ringSize {
		return false
	}
	l.reservedSize += r.getSize()
	r.position, r.pin = l.batchStart, l.pins.PushBack(r)
	return true
}

// getOldestPinLocked returns limit if nothing is pinned.
func (l *Log) getOldestPinLocked(limit Position) Position {
	if oldest := l.pins.Front(); oldest != nil {
		return oldest.Value.(*Reservation).position
	}
	return limit
}

// makeRoomLocked admits the waiters that fit. It starts a checkpoint if that
// would free getCheckpointInterval bytes, or anything at all for a waiter. A migration counts as that.
func (l *Log) makeRoomLocked() {
	for len(l.waiters) > 0 && l.grantLocked(l.waiters[0]) {
		l.waiters[0].ready <- nil
		l.waiters = l.waiters[1:]
	}
	unpinnedSize := l.getOldestPinLocked(l.getEndLocked()) - l.head
	helpsWaiter := (unpinnedSize > 0 || l.needsMigration) && len(l.waiters) > 0 && l.pauseCount == 0
	if l.err == nil && !l.checkpointing && !l.closed && (unpinnedSize >= l.files.getCheckpointInterval() || helpsWaiter) {
		l.checkpointing = true
		// Ending the current batch takes a round trip to the mirror, during which the ring fills.
		endsBatch := l.getOldestPinLocked(l.batchStart)-l.head < l.files.getCheckpointInterval()/2
		go func() { _ = l.runCheckpoint(endsBatch) }() // a failure is sticky and goes to OnFailure
	}
}

// Append copies record into the log's buffer and returns its position. It never
// blocks. It panics if the record exceeds the reservation or MaxRecordSize.
func (r *Reservation) Append(record []byte) Position { return r.AppendWith(record, func(Position) {}) }

// AppendWith is Append, and calls onAppend before any later record is appended.
// onAppend runs under the log's mutex: it must be brief, and must not use the log.
func (r *Reservation) AppendWith(record []byte, onAppend func(Position)) Position {
	l, prepared := r.log, prepareSegment(record)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.recordCount == 0 || len(record) > min(r.byteCount, MaxRecordSize) {
		panic(fmt.Sprintf("wal: record of %d bytes exceeds MaxRecordSize or the %d bytes in %d records left in its reservation", len(record), r.byteCount, r.recordCount))
	}
	l.reservedSize -= r.getSize()
	r.byteCount -= len(record)
	r.recordCount--
	l.reservedSize += r.getSize()

	position := l.batchStart + l.batch.addRecord(record, prepared)
	onAppend(position)
	return position
}

// Release returns the unused room and the pin. A second call does nothing.
func (r *Reservation) Release() {
	l := r.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.pin == nil {
		return
	}
	l.reservedSize -= r.getSize()
	l.pins.Remove(r.pin)
	r.byteCount, r.recordCount, r.pin = 0, 0, nil
	if l.pauseCount > 0 {
		l.changed.Broadcast()
	}
	l.makeRoomLocked()
}

// GetDurablePosition returns a position above every durable record and below
// every other one. It never decreases, not even across a crash.
func (l *Log) GetDurablePosition() Position {
	return l.durable.Load()
}

// Checkpoint persists a snapshot and truncates the log below the oldest
// reservation. The log also does this in the background as the ring fills.
func (l *Log) Checkpoint() error {
	l.mutex.Lock()
	l.acquireCheckpointingLocked()
	l.mutex.Unlock()
	return l.runCheckpoint(true)
}

func (l *Log) acquireCheckpointingLocked() {
	for l.checkpointing {
		l.changed.Wait()
	}
	l.checkpointing = true
}

// runCheckpoint requires checkpointing, and releases it. Replay starts at a batch
// boundary, so the log keeps the current batch unless endsBatch is true.
func (l *Log) runCheckpoint(endsBatch bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if endsBatch {
		_ = l.flushAllLocked() // a failure is in l.err
	}
	if l.err == nil {
		start := l.getOldestPinLocked(l.batchStart)
		l.mutex.Unlock()
		err := l.persistSnapshot(start)
		l.mutex.Lock()
		if err == nil {
			l.head, l.needsMigration = start, false
		} else {
			l.failLocked(fmt.Errorf("checkpoint the log at position %d: %w", start, err))
		}
	}
	l.checkpointing = false
	l.changed.Broadcast()
	l.makeRoomLocked()
	return l.err
}

func (l *Log) persistSnapshot(start Position) error {
	l.checkpointTimer.Start()
	defer l.checkpointTimer.Stop()
	snapshot, err := l.options.Snapshot()
	if err != nil {
		return err
	}
	l.mutex.Lock()
	snapshotEnd := l.getEndLocked()
	if l.mutex.Unlock(); l.options.SyncState != nil {
		if err := l.options.SyncState(); err != nil {
			return err
		}
	}
	// The snapshot may reflect records that are not durable yet.
	if err := l.Flush(snapshotEnd); err != nil {
		return err
	}
	l.sequence++
	h := header{Start: start, End: l.durable.Load(), Sequence: l.sequence}
	if err := l.files.writeCheckpoint(h, snapshot); err != nil || !l.needsMigration {
		return err
	}
	return l.migrate(h, snapshot)
}

// Fail stops the log as a failed flush would. A caller that abandons a
// reservation must call it, or Reserve could wait for that pin forever.
func (l *Log) Fail(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failLocked(cause)
}

// failLocked makes every later call fail. After a failed flush the contents of
// the disk are unknown, and a second flush could succeed without writing them.
func (l *Log) failLocked(err error) {
	if l.err != nil {
		return
	}
	l.err = err
	for _, r := range l.waiters {
		r.ready <- err
	}
	for _, flush := range l.flushes {
		flush.wakeWaiters()
	}
	l.waiters, l.flushes = nil, nil
	l.changed.Broadcast()
	if l.options.OnFailure != nil && !errors.Is(err, ErrClosed) {
		go l.options.OnFailure(err)
	}
}

// Close waits for a running checkpoint, flushes the log and closes its files.
// It writes nothing to a log that has failed, and returns that failure.
func (l *Log) Close() error {
	l.mutex.Lock()
	if l.closed {
		l.mutex.Unlock()
		return ErrClosed
	}
	l.closed = true
	l.acquireCheckpointingLocked()
	_ = l.flushAllLocked() // a failure is in l.err
	for l.flushing {
		l.changed.Wait()
	}
	err, needsMigration := l.err, l.needsMigration
	l.failLocked(ErrClosed)
	l.checkpointing = false
	l.changed.Broadcast()
	l.mutex.Unlock()
	if err == nil && !needsMigration {
		err = l.files.writeEndMarker(l.durable.Load())
	}
	return errors.Join(err, l.files.close())
}
