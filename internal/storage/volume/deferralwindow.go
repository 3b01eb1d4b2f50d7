package volume

import (
	"math"

	"nelmark.example/nelfs/internal/storage/wal"
)

// waitForDeferralWindow precedes the acknowledgement of the deferred write at position.
func (v *Volume) waitForDeferralWindow(position wal.Position, size uint64) error {
	if overduePosition := v.backlog.deferrals.Add(position, v.log.GetDurablePosition(), size, v.options.FlushDelay); overduePosition != 0 {
		return v.log.Flush(overduePosition)
	}
	return nil
}

// EndDeferral precedes a planned handover. Once it returns nil, every write that
// has been or will be acknowledged is durable, on the standby too.
func (v *Volume) EndDeferral() error {
	v.backlog.deferrals.Close()
	return v.flushLog(math.MaxUint64)
}
