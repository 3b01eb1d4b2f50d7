package acceptor

import (
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/metrics"
)

// While a server answers for no volume because it is redoing a log, it keeps the handshakes of mounts waiting, and
// sends them queue notices. Those stop the timeouts of their calls for as long as the redo makes progress.

// minReportedRecoveryTime spares a short recovery the notices, so that its clients' handshakes run beside it.
const minReportedRecoveryTime = time.Second

// recoveryState is the volumes that are being opened. Its lock is taken last.
type recoveryState struct {
	mu           sync.Mutex
	runningCount int
	start        time.Duration // by metrics.ReadClock, of the first that is running
	lastStep     time.Duration
	isLong       chan struct{} // closed at the first step after minReportedRecoveryTime; then replaced once none is running
	hasBeenLong  bool
}

// BeginRecovery says that a volume is being opened, until end is called. noteStep reports progress, and never blocks.
func (a *Acceptor) BeginRecovery() (noteStep, end func()) {
	r := &a.recovery
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.runningCount++; r.runningCount == 1 {
		r.start = metrics.ReadClock()
	}
	var hasEnded atomic.Bool
	noteStep = func() {
		if !hasEnded.Load() {
			r.noteStep()
		}
	}
	return noteStep, func() {
		hasEnded.Store(true)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.runningCount--; r.runningCount == 0 && r.hasBeenLong {
			r.isLong, r.hasBeenLong = nil, false
		}
	}
}

func (r *recoveryState) noteStep() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lastStep = metrics.ReadClock(); r.runningCount > 0 && !r.hasBeenLong && r.lastStep-r.start > minReportedRecoveryTime {
		r.hasBeenLong = true
		close(r.getLongSignalLocked())
	}
}

func (r *recoveryState) getLongSignalLocked() chan struct{} {
	if r.isLong == nil {
		r.isLong = make(chan struct{})
	}
	return r.isLong
}

// getLongSignal returns a channel that is closed once a recovery is long.
func (r *recoveryState) getLongSignal() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.getLongSignalLocked()
}

// checkRecovery implements rpc.HoldCheck.
func (a *Acceptor) checkRecovery() (isHeld, isProgressing bool) {
	r := &a.recovery
	r.mu.Lock()
	isHeld, isProgressing = r.hasBeenLong, metrics.ReadClock()-r.lastStep < MaxProgressAge
	if r.mu.Unlock(); !isHeld || !a.isReady() {
		return isHeld, isProgressing
	}
	if a.options.HasServedVolume() { // the handshake does not name its volume
		return false, false
	}
	return true, isProgressing
}

func (a *Acceptor) isReady() bool {
	select {
	case <-a.options.Ready:
		return true
	default:
		return a.options.Ready == nil
	}
}

// waitUntilReady follows a handshake. It returns false if a client that takes notices is to dial again, since none can follow a handshake.
func (a *Acceptor) waitUntilReady(takesNotices bool) bool {
	if a.isReady() {
		return true
	}
	var isLong <-chan struct{}
	if takesNotices {
		isLong = a.recovery.getLongSignal()
	}
	select {
	case <-a.options.Ready:
	case <-a.ctx.Done():
	case <-isLong:
		return false
	}
	return true
}
