package health

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The part of a stall before the next tick is due does not count, so the interval is much shorter than a CPU quota's period.
	stallTickInterval = 10 * time.Millisecond
	minStallTime      = 40 * time.Millisecond
	// A late tick is a stall only if the process has had under 1/maxCPUShareDivisor of one CPU meanwhile.
	// A process that is late because of its own load has had more, and that load would follow the role.
	maxCPUShareDivisor = 4
)

// stallMeter adds up the time in which this process is stopped, throttled, or without a CPU.
type stallMeter struct {
	mu        sync.Mutex
	userCount int
	timer     *time.Timer // nil without users
	lastTick  time.Time
	cpuTime   time.Duration // at lastTick
	total     time.Duration
}

var processStalls stallMeter

// start keeps the meter running until stop is called.
func (m *stallMeter) start() (stop func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.userCount++; m.timer == nil {
		m.lastTick, m.cpuTime, m.timer = time.Now(), readCPUTime(), time.AfterFunc(stallTickInterval, m.runTick)
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.userCount--
	}
}

func (m *stallMeter) runTick() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.accountLocked(); m.userCount == 0 {
		m.timer = nil
	} else {
		m.timer.Reset(stallTickInterval)
	}
}

// readTotal includes a stall that has just ended, and whose tick has yet to run.
func (m *stallMeter) readTotal() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.accountLocked()
	return m.total
}

func (m *stallMeter) accountLocked() {
	now, cpuTime := time.Now(), readCPUTime()
	if lateness := now.Sub(m.lastTick) - stallTickInterval; lateness > minStallTime && cpuTime-m.cpuTime < lateness/maxCPUShareDivisor {
		m.total += lateness
	}
	m.lastTick, m.cpuTime = now, cpuTime
}

func readCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // fails only for an invalid clock
	return time.Duration(used.Nano())
}
