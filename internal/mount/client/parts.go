package client

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/admission"
	"nelmark.example/nelfs/internal/mount/calllog"
	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/holdcount"
	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/mount/transfer"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// session is a Client as its parts see it. It implements the Session of each of their packages.
type session struct{ c *Client }

func (c *Client) createParts() {
	s := session{c}
	c.log = calllog.New(c.logger, c.options.Volume, s)
	c.timeouts = expiry.NewTracker(s, &c.mu, c.options.IsKilled, c.ctx.Done())
	c.admission = admission.NewPool(c.ctx.Done())
	c.holds = holdcount.NewTable(c.logger)
	c.writebacks = writeback.NewTable(s, &c.mu, c.holds, c.ctx.Done())
	c.recalls = recalls.NewHandler(&c.mu, c.holds, c.writebacks, c.timeouts)
	c.Reader = transfer.NewReader(s, c.timeouts, c.options.MaxSecondaryCount > 0)
}

func (s session) IsHard() bool                  { return s.c.IsHard() }
func (s session) IsClosing() bool               { return s.c.isClosing.Load() }
func (s session) IsConnectedLocked() bool       { return s.c.connection != nil }
func (s session) GetLastHeardLocked() time.Time { return s.c.lastHeard }
func (s session) HasAbandonedCallLocked() bool  { return len(s.c.outage.abandoned) > 0 }
func (s session) CountReads() int               { return s.c.admission.CountReads() }

func (s session) GetOverdueTimeLocked(now time.Time) time.Duration {
	if s.c.connection == nil {
		return 0
	}
	return s.c.connection.reports.OwnDelay.GetOverdueTime(now)
}

func (s session) FindCallStartLocked(threadID uint32) (start time.Time, isKnown bool) {
	if inspector, ok := s.c.recalls.GetKernelLocked().(CallInspector); ok {
		return inspector.FindCallStart(threadID)
	}
	return start, false
}

func (s session) FindLocalPathLocked(file protocol.FileID) (path string, isKnown bool) {
	if finder, ok := s.c.recalls.GetKernelLocked().(PathFinder); ok {
		return finder.FindPath(file)
	}
	return "", false
}

func (s session) LogHardWaitLocked(request *protocol.Request, waitTime time.Duration) {
	s.c.log.LogHardWait(request, waitTime)
}

func (s session) ReportLostPagesLocked(write *protocol.Request, cause unix.Errno, isAcknowledged bool) {
	if s.c.log.LogLostPages(write, cause); isAcknowledged {
		s.c.retained.RecordPageLoss(write.Target.Base.ID, cause)
	}
}

func (s session) SendPages(write *protocol.Request) (*protocol.Reply, error) {
	return s.c.call(write, nil)
}

func (s session) SendPart(request *protocol.Request) (*protocol.Reply, error) {
	return s.c.callFrom(request, nil, s.c.timeouts.NewStart())
}

func (s session) RecordCall(request *protocol.Request, reply *protocol.Reply, err error, start time.Duration) {
	s.c.recordCall(request, reply, err, start)
}

func (s session) MayUseCache(request *protocol.Request) bool {
	s.c.mu.Lock()
	defer s.c.mu.Unlock()
	return s.c.mayUseCacheLocked(s.c.connection, request)
}
