package dentry

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/mount/upcall"
)

// newTestTracker returns a tracker without a mount or a server.
func newTestTracker() *Tracker {
	return NewTracker(inode.NewTable("root", pagecache.AllocateNode), nil, nil, nil, nil, nil)
}

type emptyState struct{}

func (emptyState) BeginSystemCall() {}

func (emptyState) ClearState()    {}
func (emptyState) DistrustState() {}

func (emptyState) MustSurvivePathChange() bool { return false }

// beginStat returns an upcall whose caller is in stat.
func beginStat(tracker *Tracker) Upcall {
	thread, state := new(upcall.ThreadTable[pathwalk.ThreadState]).Acquire(0)
	thread.SetCall(1, caller.Registers{unix.SYS_STATX})
	request := &upcall.Request{SystemCallID: 1}
	request.Begin(new(fuse.InHeader), thread, nil, nil, emptyState{})
	return tracker.Bind(new(new(pathwalk.Walker).Bind(request, state)), new(CallState))
}
