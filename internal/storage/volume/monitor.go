package volume

import (
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// monitor is what a volume counts as it happens. Everything else is computed when it is asked for.
type monitor struct {
	calls                                      metrics.Monitor[*session.Session]
	readers                                    readerCounter
	duplicateCount, expiryCount, evictionCount atomic.Uint64
	isDiskSuspect                              atomic.Bool  // see ProbeDisk
	inspections                                sync.RWMutex // shared while an administrator's request uses the tree or the log
}

// runInspection runs action unless the volume has stopped. Unlike a call, an
// administrator's request may outlast the server's use of the volume.
func (v *Volume) runInspection(action func() error) error {
	v.monitor.inspections.RLock()
	defer v.monitor.inspections.RUnlock()
	if err := v.lifecycle.Err(); err != nil {
		return err
	}
	return action()
}

// RecordCall counts an answered call whose request arrived when metrics.ReadClock returned start.
func (v *Volume) RecordCall(call *fscall.Call, start time.Duration) {
	if call.Request.IsTimed {
		call.SetReplyTiming(start)
	}
	v.monitor.readers.recordCall(call)
	v.monitor.calls.Record(call.Session, call.Request, &call.Reply, start)
}

// RecordImmediateCall is RecordCall for a call that needed no goroutine.
func (v *Volume) RecordImmediateCall(call *fscall.Call, start time.Duration) {
	v.RecordCall(call, start)
	v.monitor.calls.CountImmediate(call.Request.Op)
}
