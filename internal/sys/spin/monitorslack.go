package spin

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// The timer slack of a thread is how much later than it has asked for it may wake.
const (
	defaultSlack = 50 * time.Microsecond
	monitorSlack = 2 * time.Millisecond
	// idleMonitorSlack applies while sleeps are infrequent. Each call would wake the monitor twice (journal/sparse-calls.md).
	idleMonitorSlack = 100 * time.Millisecond
)

// MonitorSlack slows the Go runtime's monitor, which would wake every 20 µs while threads sleep in system calls,
// to take their Ps. It is for a process that has enough of those: see EnablePriority. The zero value is ready.
type MonitorSlack struct {
	slack       time.Duration
	threadCount int // at the latest change of any slack
}

// Update must be called periodically. isIdle: no sleeper of package blocking keeps its P.
func (m *MonitorSlack) Update(isIdle bool) {
	slack := monitorSlack
	if isIdle {
		slack = idleMonitorSlack
	}
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	if slack == m.slack && threadCount == m.threadCount {
		return
	}
	for index, id := range listThreads() {
		switch {
		case index == 1: // the monitor is the first thread that the runtime starts
			setTimerSlack(id, slack)
			if slack < m.slack { // the runtime ignores the signal, which ends a sleep that has the earlier slack
				_ = unix.Tgkill(os.Getpid(), id, unix.SIGURG)
			}
		case threadCount != m.threadCount: // a thread that the monitor has started has inherited its slack
			setTimerSlack(id, defaultSlack)
		}
	}
	m.slack, m.threadCount = slack, threadCount
}

func setTimerSlack(threadID int, slack time.Duration) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", threadID), fmt.Append(nil, slack.Nanoseconds()), 0) // an error costs only time
}
