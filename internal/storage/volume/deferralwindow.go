package volume

import (
	"math"
	"time"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
)

// deferralWindowFactor times Options.FlushDelay is the longest time that the
// acknowledged writes which are not durable may span.
const deferralWindowFactor = 10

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
}

// add notes a deferred write. It returns the position that must be durable before that write is acknowledged.
func (w *deferralWindow) add(position, durablePosition wal.Position, flushDelay time.Duration) (overduePosition wal.Position) {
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
	for _, group := range w.groups {
		if now.Sub(group.startTime) > deferralWindowFactor*flushDelay {
			overduePosition = max(overduePosition, group.lastPosition)
		}
	}
	return overduePosition
}

// waitForDeferralWindow precedes the acknowledgement of the deferred write at position.
func (v *Volume) waitForDeferralWindow(position wal.Position) error {
	if overduePosition := v.backlog.deferrals.add(position, v.log.GetDurablePosition(), v.options.FlushDelay); overduePosition != 0 {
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
