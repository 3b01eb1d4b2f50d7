// Package mirroring is what a primary's mutations need of replication: the Mirror that takes
// their records to an in-sync standby, and the ChangeTracker for a replica that is still copying.
// Package replica implements the Mirror. docs/design/replication.md has the argument.
//
// Invariant: each change is either tracked before its log reservation is released, or shipped with the log.
//
// ChangeTracker.mu is taken last, and never held while blocking.
package mirroring

import (
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Link connects the mutations of a primary to its standby, if it has one.
type Link struct {
	Lifecycle *lifecycle.State
	Clock     func() time.Duration // that deadlines refer to
	// CheckClock runs before and after each change to the tree, to notice a system clock that was set back.
	CheckClock func()
	Journal    *changejournal.Journal

	// Mirror is set only while the log is paused, so it is constant for the holder of a reservation, or becomes nil.
	Mirror atomic.Pointer[Mirror]
	// Has32BitTimes: the latest standby to join stores no time after 2038, so calls set none.
	Has32BitTimes atomic.Bool

	runningUnitCount atomic.Int64 // the data of the running large writes, in dataUnitSize

	trackersMu sync.Mutex // held while trackers is replaced
	trackers   atomic.Pointer[[]*ChangeTracker]
}

// Mirror takes a primary's log to its standby.
type Mirror interface {
	// Ship is called for one batch at a time, and must retain it. wait returns once the standby has
	// flushed it, or can no longer be promoted; an error stops the volume.
	Ship(batch *record.ShippedBatch) (wait func() error)
	// AcceptsEarlyParts reports whether the standby applies what ShipEarly sends without waiting for Ship. Once it is true, it stays so.
	AcceptsEarlyParts() bool
	// ShipEarly sends the next records of a batch. Ship later gets the rest of that batch.
	ShipEarly(part *record.ShippedBatch)
	// ShipPayload keeps the payload's Data. It blocks while the standby is far behind.
	ShipPayload(payload Payload)
	// SyncPayloads has the standby make the shipped payloads durable. wait is as for Ship.
	SyncPayloads() (wait func() error)
	// WaitUntilApplied returns once the standby's tree has the shipped record at
	// position, or the standby can no longer be promoted, or the volume has stopped.
	WaitUntilApplied(position wal.Position)
	// WaitForUndoRecord is like WaitUntilApplied, for the standby's report that it has saved the large undo
	// record whose header is at position. It calls onProgress, which must not block, while that work advances.
	WaitForUndoRecord(position wal.Position, onProgress func())
	// Drop returns once the standby can no longer be promoted, or the volume has stopped.
	Drop(cause error)
}

// Payload is the data of an unlogged write.
type Payload struct {
	File   protocol.FileID
	Offset uint64
	Data   []byte
	// PriorPosition is a durable record that the standby must apply first.
	PriorPosition wal.Position
}
