package server

import (
	"context"
	"time"

	"nelmark.example/nelfs/internal/server/acceptor"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// A progress report stops the timeouts of its client. So it is sent only while
// that client's requests are known to arrive: when one was read, or when the
// reader waits for a token, and so cannot read the client's pings.

const (
	minReportInterval     = 500 * time.Millisecond
	blockedReportInterval = time.Second
)

// enqueueProgressReport does nothing if a report is more recent than
// minReportInterval. now is a result of metrics.ReadClock.
func (c *connection) enqueueProgressReport(now time.Duration) {
	if now-time.Duration(c.lastReport.Load()) < minReportInterval || c.isSecondary() {
		return
	}
	c.lastReport.Store(int64(now))
	if c.enqueueProgress() {
		c.secondaries.sendHeartbeats()
	}
}

// enqueueProgress returns false, and enqueues no report, while the volume may send no reply.
func (c *connection) enqueueProgress() bool {
	progressTime, isServing := c.volume.ReadProgressTime()
	if isServing {
		c.enqueueFrame(&protocol.Reply{Status: protocol.StatusProgress, Offset: uint64(progressTime), Count: uint64(rpc.ReadOverloadTime())})
	}
	return isServing
}

// noteQueuedClient runs while a client's handshake waits for CPU time, and reports
// whether the server is making progress. The client's volume is still unknown, so
// every volume that may answer must be, and there must be one.
func (s *Server) noteQueuedClient() (isProgressing bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hasStalledVolume := false
	for _, served := range s.volumes {
		if served.Volume == nil || served.Err() != nil {
			continue
		}
		served.SlowLeases()
		if progressTime, isServing := served.ReadProgressTime(); isServing {
			isProgressing = true
			hasStalledVolume = hasStalledVolume || served.ReadClock()-progressTime > acceptor.MaxProgressAge
		}
	}
	return isProgressing && !hasStalledVolume
}

func (t tokens) tryAcquire() bool {
	select {
	case t <- struct{}{}:
		return true
	default:
		return false
	}
}

// acquire takes a token, and returns false if the connection ends first.
func (c *connection) acquire(from tokens) bool { return from.acquireUntil(c.ctx) }

// acquireUntil returns false if ctx ends first.
func (t tokens) acquireUntil(ctx context.Context) bool {
	if t.tryAcquire() {
		return true
	}
	select {
	case t <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// acquireAsReader is acquire for the connection's reader.
func (c *connection) acquireAsReader(from tokens) bool {
	if from.tryAcquire() {
		return true
	}
	defer c.startBlockedReports()()
	return c.acquire(from)
}

// startBlockedReports precedes a wait of the connection's reader.
func (c *connection) startBlockedReports() (stop func()) {
	c.isReaderBlocked.Store(true)
	c.reportTimer.Reset(blockedReportInterval)
	return func() {
		c.isReaderBlocked.Store(false)
		c.reportTimer.Stop()
	}
}

// reportWhileBlocked is the function of reportTimer.
func (c *connection) reportWhileBlocked() {
	if c.isReaderBlocked.Load() {
		c.reportTimer.Reset(blockedReportInterval)
		c.link.Session.RenewLease()
		c.link.Recalls.MarkHeard() // its acknowledgements are among the unread frames
		c.enqueueProgressReport(metrics.ReadClock())
		c.stream.Flush()
	}
}
