package isize

import (
	"math"
	"time"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/monotime"
)

// The first and the longest interval at which the mount polls for the kernel's progress.
const (
	FirstBackoff = 100 * time.Microsecond
	MaxBackoff   = 20 * time.Millisecond
)

// ReplyApplyTime is how long the kernel may take to apply a reply.
const ReplyApplyTime = 200 * time.Millisecond

// maxReplyApplyTime bounds the wait for a thread that is seen not to have applied its reply.
const maxReplyApplyTime = 10 * time.Second

// Reset is a reply that sets i_size unconditionally.
type Reset struct {
	thread       *caller.Thread
	systemCallID caller.SystemCallID
	end          int64 // for monotime.IsBefore
}

// NewReset returns the reply that u is about to give.
func NewReset(u *upcall.Request) *Reset {
	return &Reset{u.Thread.Thread, u.SystemCallID, monotime.NewDeadline(ReplyApplyTime)}
}

// NewUnansweredReset returns the reply of u while its time is not known. It may be unapplied for ever.
func NewUnansweredReset(u *upcall.Request) *Reset {
	return &Reset{u.Thread.Thread, u.SystemCallID, math.MaxInt64}
}

// hasCallEnded reports whether the reply's thread is known to have entered another system call.
func (r *Reset) hasCallEnded() bool { return r.thread.GetSystemCallID() != r.systemCallID }

// MayBeUnapplied reports whether the kernel may yet apply the reply to a SETATTR or LINK. A thread that is not
// scheduled can exceed ReplyApplyTime, but then it shows its stack.
func (r *Reset) MayBeUnapplied() bool {
	if r.end == math.MaxInt64 {
		return true
	} else if r.hasCallEnded() || !monotime.IsBefore(r.end+int64(maxReplyApplyTime)) {
		return false
	}
	if stack := r.thread.SampleKernelStack(); stack.IsComplete() {
		return stack.ContainsAny("fuse_do_setattr", "fuse_link")
	}
	return monotime.IsBefore(r.end)
}

// ExpectReset records that u is about to give a Reset.
func (s *Model) ExpectReset(u *upcall.Request) { s.reset.Store(NewReset(u)) }

// HasRecentReset reports whether any Reset is younger than ReplyApplyTime.
func (s *Model) HasRecentReset() bool {
	reset := s.reset.Load()
	return reset != nil && monotime.IsBefore(reset.end)
}

// IsResetPending reports whether the kernel may not have applied the latest Reset.
func (s *Model) IsResetPending() bool {
	reset := s.reset.Load()
	return reset != nil && monotime.IsBefore(reset.end) && !reset.hasCallEnded()
}

// WaitForReset waits while IsResetPending, for at most ReplyApplyTime.
func (s *Model) WaitForReset() {
	start := time.Now()
	for backoff := FirstBackoff; s.IsResetPending() && time.Since(start) < ReplyApplyTime; backoff = min(2*backoff, MaxBackoff) {
		time.Sleep(backoff)
	}
}
