package volume

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/metrics"
	"nelmark.example/nelfs/internal/session"
)

// monitor is what a volume counts as it happens. Everything else is computed when it is asked for.
type monitor struct {
	calls                                      metrics.Monitor[*session.Session]
	duplicateCount, expiryCount, evictionCount atomic.Uint64
}

// RecordCall counts an answered call whose request arrived when metrics.ReadClock returned start.
func (v *Volume) RecordCall(call *Call, start time.Duration) {
	v.monitor.calls.Record(call.Session, call.Request, &call.Reply, start)
}
