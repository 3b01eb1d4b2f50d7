package replica

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/mirror/health"
)

const (
	// exclusionSuffix ends the answer to the Join of a slow standby, which then asks again after exclusionRetryDelay.
	exclusionSuffix     = "; it is left out until it has been as fast as the primary for a while"
	exclusionRetryDelay = time.Second
)

// SetMonitor makes the primary compare itself with its standby. It precedes the first connection.
func (p *Primary) SetMonitor(monitor *health.Monitor) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.monitor = monitor
}

// reviewHealthLocked has a slow standby dropped.
func (p *Primary) reviewHealthLocked() {
	own, a := p.monitor.ReadReport(), p.standby
	if a == nil || p.record != recordsStandby { // a catch-up loads the standby alone
		_ = p.judge.Review(time.Now(), own, health.Report{})
	} else {
		a.dropCause = cmp.Or(a.dropCause, p.judge.Review(time.Now(), own, a.health))
	}
}

// checkHealth returns an error if a standby with report may not join.
func (p *Primary) checkHealth(report health.Report) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.judge.CheckJoin(time.Now(), p.monitor.ReadReport(), report); err != nil {
		return fmt.Errorf("%w%s", err, exclusionSuffix)
	}
	return nil
}

func isExclusion(err error) bool { return strings.HasSuffix(err.Error(), exclusionSuffix) }
