package visibility

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// DefaultReplayTimeout is how long after a start calls wait for the writers of
// marked files. It exceeds the longest outage that a writer's own calls survive.
// A file that no call needs waits for as long as its writer's session lasts.
const DefaultReplayTimeout = 23 * time.Second

// maxReplayWait ends a call's wait for a replay or its abort that a slow or hung disk keeps from finishing.
const maxReplayWait = DefaultReplayTimeout + 2*time.Second

// IsAwaitingReplay reports whether call must wait, because file lacks writes that were acknowledged before this start.
func (v *View) IsAwaitingReplay(call *fscall.Call, file protocol.FileID) bool {
	if !v.Marks.MayAwaitReplays() || call.Request.Op == protocol.OpReplay {
		return false
	}
	_, replayed := v.Marks.Find(file)
	return replayed != nil
}

// WaitForReplay blocks while IsAwaitingReplay. It precedes the inode lock, which the replay needs.
// Any number of calls may wait here, so none may have a thread to itself or run as a user.
func (v *View) WaitForReplay(call *fscall.Call, file protocol.FileID) error {
	if !v.IsAwaitingReplay(call, file) {
		return nil
	}
	if m, replayed := v.Marks.Find(file); replayed != nil {
		v.Marks.AddWaiter(m.Session)
		call.PrepareReplayWait()
		defer call.ResumeWork()
		select {
		case <-replayed:
			call.AcquireResumeToken(v.ResumeTokens)
		case <-v.Lifecycle.Done():
		case <-time.After(maxReplayWait):
			return unix.ETIMEDOUT
		}
	}
	return v.Lifecycle.Err()
}
