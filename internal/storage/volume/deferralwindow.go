package volume

import (
	"math"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
)

// deferralWindowFactor times Options.FlushDelay is the longest time that the
// acknowledged writes which are not durable may span.
const deferralWindowFactor = 10

// maxDeferredSize bounds the disk space of those writes, so that their replays fit the undo reserve, on a standby too.
const maxDeferredSize = backing.DefaultUndoReserveSize * 3 / 4

// deferralWindow bounds what exists only in the memory of this server and its
// clients, however slow the disk is and however long a standby has been unreachable.
type deferralWindow struct {
	mu       spin.Mutex
	groups   []deferralGroup // oldest first; each spans at most FlushDelay
	isClosed bool            // no write may be acknowledged before it is durable
}

type deferralGroup struct {
	startTime    time.Time
	lastPosition wal.Position
	size         uint64
}

// add notes a deferred write of size bytes. It returns the position that must be durable before that write is acknowledged.
func (w *deferralWindow) add(position, durablePosition wal.Position, size uint64, flushDelay time.Duration) (overduePosition wal.Position) {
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
		w.groups = append(w.groups, deferralGroup{startTime: now})
	}
	latest := &w.groups[len(w.groups)-1]
	latest.lastPosition = max(latest.lastPosition, position)
	latest.size += size + backing.PageSize // it may begin a block
	totalSize := uint64(0)
	for _, group := range slices.Backward(w.groups) {
		if totalSize += group.size; totalSize > maxDeferredSize || now.Sub(group.startTime) > deferralWindowFactor*flushDelay {
			overduePosition = max(overduePosition, group.lastPosition)
		}
	}
	return overduePosition
}

// waitForDeferralWindow precedes the acknowledgement of the deferred write at position.
func (v *Volume) waitForDeferralWindow(position wal.Position, size uint64) error {
	if overduePosition := v.backlog.deferrals.add(position, v.log.GetDurablePosition(), size, v.options.FlushDelay); overduePosition != 0 {
		return v.log.Flush(overduePosition)
	}
	return nil
}

// EndDeferral precedes a planned handover. Once it returns nil, every write that
// has been or will be acknowledged is durable, on the standby too.
func (v *Volume) EndDeferral() error {
	w := &v.backlog.deferrals
	w.mu.Lock()
	w.isClosed = true // a write that has passed add is in the log already
	w.mu.Unlock()
	return v.flushLog(math.MaxUint64)
}
