package fusefs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel takes the size in the reply to a CREATE, a SETATTR or an open with O_TRUNC
// even if it has a later one. A refresh that precedes such a reply therefore goes into
// the reply, and one that follows it waits until the kernel has applied it.

// replyApplyTime is how long the kernel may take to apply a reply.
const replyApplyTime = 200 * time.Millisecond

// sizeReset is a reply that sets i_size unconditionally.
type sizeReset struct {
	thread       *caller.Thread
	systemCallID caller.SystemCallID
	end          int64 // for isBefore
}

func (u *upcall) newSizeReset() *sizeReset {
	return &sizeReset{u.thread.Thread, u.systemCallID, int64(time.Since(processStart) + replyApplyTime)}
}

// hasCallEnded reports whether the reply's thread is known to have entered another system call.
func (r *sizeReset) hasCallEnded() bool { return r.thread.GetSystemCallID() != r.systemCallID }

// expectReset precedes such a reply for file.
func (u *upcall) expectReset(file *node) {
	file.size.reset.Store(u.newSizeReset())
}

// hasRecentReset reports whether any such reply is younger than replyApplyTime.
func (s *sizeState) hasRecentReset() bool {
	reset := s.reset.Load()
	return reset != nil && isBefore(reset.end)
}

// isResetPending reports whether the kernel may not have applied the latest such reply.
func (s *sizeState) isResetPending() bool {
	reset := s.reset.Load()
	return reset != nil && isBefore(reset.end) && !reset.hasCallEnded()
}

// waitForReset waits for at most replyApplyTime.
func (s *sizeState) waitForReset() {
	start := time.Now()
	for backoff := firstSizeBackoff; s.isResetPending() && time.Since(start) < replyApplyTime; backoff = min(2*backoff, maxSizeBackoff) {
		time.Sleep(backoff)
	}
}

// expectResetByOpen follows addHandle for a CREATE or an open with O_TRUNC. It
// reports whether another client may have resized file since the server's reply.
func (u *upcall) expectResetByOpen(file *node) (mayBeResized bool) {
	u.expectReset(file)
	mayBeResized = u.fs.takeMissedResize(file) || file.size.recallCount.Load() > 0
	if mayBeResized {
		u.fs.scheduleRefresh(file)
	}
	return mayBeResized
}

// refetchEntry replaces entry, unless the server gives no answer. A scheduled refresh covers that.
func (u *upcall) refetchEntry(file *node, entry *protocol.Entry) *protocol.Entry {
	defer u.expectReset(file)
	latest, status := u.fs.fetchEntry(file, getCaller(u.header))
	if !status.Ok() {
		return entry
	}
	return latest
}

// updateCreatedEntry follows addHandle for a CREATE.
func (u *upcall) updateCreatedEntry(created *node, entry *protocol.Entry, out *fuse.EntryOut) {
	if mayBeResized := u.expectResetByOpen(created); mayBeResized {
		entry = u.refetchEntry(created, entry)
		u.fs.nodes.setAttributes(created, &entry.Attributes)
		u.fs.dropOutdatedTail(created)
		fillEntry(out, created, entry)
	}
}
