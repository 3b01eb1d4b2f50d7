package simulation

import "time"

const (
	maxReplyGap  = 3 * time.Second
	recoveryTime = 10 * time.Second
)

// serviceRecord measures when a mount was served: a server whose disk was not
// hung kept answering its calls. It does not use the server's progress reports.
type serviceRecord struct {
	total, runStart, lastReply time.Duration
	// recoveredAt is the latest time at which service had lasted for recoveryTime.
	recoveredAt, totalAtRecovery time.Duration
}

func (r *serviceRecord) noteReply(now time.Duration) {
	if gap := now - r.lastReply; gap <= maxReplyGap {
		r.total += gap
	} else {
		r.runStart = now
	}
	r.lastReply = now
	if now-r.runStart >= recoveryTime {
		r.recoveredAt, r.totalAtRecovery = now, r.total
	}
}

// getOutageTime returns the time without service since start or a later recovery.
func (r *serviceRecord) getOutageTime(start, totalAtStart, now time.Duration) time.Duration {
	return now - max(start, r.recoveredAt) - (r.total - max(totalAtStart, r.totalAtRecovery))
}
