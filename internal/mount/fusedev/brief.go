package fusedev

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// lingerTime is how long the last brief worker waits for its caller's next upcall. A wake-up takes as much CPU time.
	lingerTime = 30 * time.Microsecond
	// maxArmingDelay bounds how long a brief request that blocks delays the others.
	maxArmingDelay = time.Millisecond
	// deferralPause without any deferral follows such a request.
	deferralPause = 20 * time.Millisecond
)

// briefWorkers are those that will read again within microseconds, since most upcalls of
// a path walk need no call to the server. While there is one, the device stays disarmed:
// waking another thread would take longer, and more CPU time, than waiting for it.
type briefWorkers struct {
	count                  atomic.Int32 // less every goroutine that waits for the server
	isArmingDeferred       atomic.Bool
	hasTimer               atomic.Bool
	lastProgress, pauseEnd atomic.Int64 // since processStart
}

func isBrief(next request) bool {
	opcode := next.getHeader().Opcode
	return opcode == lookupOpcode || opcode == getAttributesOpcode || opcode == openOpcode
}

// shouldLinger reports whether no other worker will read soon, and the caller can run meanwhile.
func (b *briefWorkers) shouldLinger() bool {
	return b.isArmingDeferred.Load() && b.count.Load() <= 1 && runtime.NumCPU() > 1
}

func (b *briefWorkers) noteProgress() (now time.Duration) {
	now = time.Since(processStart)
	b.lastProgress.Store(int64(now))
	return now
}

// armAfterRead arms the device, or defers that if the read has returned a brief request.
func (c *Connection) armAfterRead(next request, err error) {
	b := &c.brief
	if err != nil || !isBrief(next) || c.dispatch.isActive() || int64(time.Since(processStart)) < b.pauseEnd.Load() {
		c.armDevice()
		return
	}
	b.noteProgress()
	b.isArmingDeferred.Store(true)
	if !b.hasTimer.Load() && b.hasTimer.CompareAndSwap(false, true) {
		time.AfterFunc(maxArmingDelay, func() {
			now := time.Since(processStart)
			if b.isArmingDeferred.Load() && now-time.Duration(b.lastProgress.Load()) > maxArmingDelay/2 {
				b.pauseEnd.Store(int64(now + deferralPause))
			}
			b.hasTimer.Store(false)
			c.armIfDeferred()
		})
	}
}

func (c *Connection) armIfDeferred() {
	if b := &c.brief; b.isArmingDeferred.Load() && b.isArmingDeferred.CompareAndSwap(true, false) {
		c.armDevice()
	}
}

// BeginWait precedes a handler's wait for the server, so that another thread reads meanwhile.
func (c *Connection) BeginWait() { c.endBriefWork(false) }

func (c *Connection) endBriefWork(hasMore bool) {
	remainingCount := c.brief.count.Add(-1)
	if remainingCount <= 0 && !hasMore {
		c.armIfDeferred()
	}
}

// EndWait undoes BeginWait.
func (c *Connection) EndWait() { c.brief.count.Add(1) }
