package deferral

import (
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
)

// WindowFactor times Options.FlushDelay is the longest time that the
// acknowledged writes which are not durable may span.
const WindowFactor = 10

// maxDeferredSize bounds the disk space of those writes, so that their replays fit the undo reserve, on a standby too.
const maxDeferredSize = backing.DefaultUndoReserveSize * 3 / 4

// Window bounds what exists only in the memory of this server and its
// clients, however slow the disk is and however long a standby has been unreachable.
type Window struct {
	mu       spin.Mutex
	groups   []windowGroup // oldest first; each spans at most FlushDelay
	isClosed bool          // no write may be acknowledged before it is durable
}

type windowGroup struct {
	startTime    time.Time
	lastPosition wal.Position
	size         uint64
}

// Add notes a deferred write of size bytes. It returns the position that must be durable before that write is acknowledged.
// pendingSize is that of the writes which the log does not make durable.
func (w *Window) Add(position, durablePosition wal.Position, size, pendingSize uint64, flushDelay time.Duration) (overduePosition wal.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isClosed {
		return position
	}
	for len(w.groups) > 0 && w.groups[0].lastPosition < durablePosition {
		w.groups = w.groups[1:]
	}
	now := time.Now()
	if len(w.groups) == 0 || now.Sub(w.groups[len(w.groups)-1].startTime) > flushDelay {
		w.groups = append(w.groups, windowGroup{startTime: now})
	}
	latest := &w.groups[len(w.groups)-1]
	latest.lastPosition = max(latest.lastPosition, position)
	latest.size += size + backing.PageSize // it may begin a block
	totalSize := pendingSize
	for _, group := range slices.Backward(w.groups) {
		if totalSize += group.size; totalSize > maxDeferredSize || now.Sub(group.startTime) > WindowFactor*flushDelay {
			overduePosition = max(overduePosition, group.lastPosition)
		}
	}
	return overduePosition
}

// Close makes Add require every later write to be durable before its acknowledgement.
func (w *Window) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.isClosed = true // a write that has passed Add is in the log already
}
