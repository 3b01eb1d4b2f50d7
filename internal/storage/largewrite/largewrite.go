// Package largewrite makes a write atomic that is too large for one frame or log record. Its parts go
// directly into the file, behind an undo record, or else into a stage. See journal/large-writes.md.
//
// Invariants:
//   - An undo record is durable before the write's first byte, and until its outcome is.
//   - A stage is durable before the intent that names it, and until its outcome is.
//   - The file stays locked from the first part to the outcome or the undo, so no call sees a part.
//
// Lock order: the file's inode, Manager.running, Directory.reserveMu, and then those of package backing.
package largewrite

import (
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/visibility"
)

const (
	// MaxUnsyncedSize bounds a large write's dirty pages, for which the flushes of other calls may have to wait.
	MaxUnsyncedSize = 16 << 20
	// ReservePollInterval paces a write that waits for the undo reserve.
	ReservePollInterval = 20 * time.Millisecond
)

// StageKey identifies a large write.
type StageKey struct{ Session, StageID uint64 }

// Directory is the stages, undo records and undo reserve of one replica, in any role.
type Directory struct {
	*backing.Store
	LogSize int64 // of the volume, or zero for the default; the undo reserve has the same

	reserveMu      sync.Mutex  // held while the undo reserve gets or loses an image
	hasLentReserve atomic.Bool // a replay has shrunk the undo reserve, which SweepStages restores
}

// Manager receives the large writes of one serving volume.
type Manager struct {
	*backing.Store
	Stages   *Directory
	Keys     *keylock.Table
	Marks    *deferral.MarkTable
	View     *visibility.View
	Resolver *resolve.Resolver
	Records  *recordlog.Log
	Link     *mirroring.Link
	// FreeSpeculativeSpace is that method of coherence.Manager.
	FreeSpeculativeSpace func()

	receivers sync.Map // from StageKey to *partReceiver, while parts are missing
	// running is held shared by each in-place write, after the file's lock. No log record
	// describes an undo, so the last round of a copy of the tree holds it exclusively.
	running    sync.RWMutex
	isExcluded atomic.Bool // the running writes must give up, and start again
	isEnded    atomic.Bool // the same, until Resume: the volume is about to stop
}
