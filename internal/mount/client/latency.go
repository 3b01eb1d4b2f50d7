package client

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// spinTimeout is how long a caller polls for its reply before it sleeps.
	spinTimeout = 1500 * time.Microsecond
	// After maxSlowCount consecutive calls that have outlasted a kind of wait, callers omit it.
	maxSlowCount = 4
)

// slowCount counts the consecutive calls that have outlasted one kind of wait.
type slowCount struct{ atomic.Int32 }

// getWaitTime returns limit, or zero if that wait would probably be in vain.
func (s *slowCount) getWaitTime(limit time.Duration) time.Duration {
	if s.Load() < maxSlowCount {
		return limit
	}
	return 0
}

func (s *slowCount) record(isSlow bool) {
	if isSlow {
		s.Store(min(s.Load()+1, maxSlowCount))
	} else if s.Load() != 0 { // all callers share its cache line
		s.Store(0)
	}
}

// latencyHistory decides how a caller waits on its own thread.
type latencyHistory struct{ polling, sleeping slowCount }

func (h *latencyHistory) record(latency time.Duration) {
	h.polling.record(latency > spinTimeout)
	h.sleeping.record(latency > directWaitTime)
}

// getLatencies returns those of the calls that wait for the disk, or of the others.
func (c *connection) getLatencies(op protocol.Op) *latencyHistory {
	if op.IsMutation() || op == protocol.OpSync {
		return &c.latencies[1]
	}
	return &c.latencies[0]
}
