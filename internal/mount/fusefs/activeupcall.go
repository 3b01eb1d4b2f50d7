package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/asyncio"
	"nelmark.example/nelfs/internal/mount/dentry"
	"nelmark.example/nelfs/internal/mount/linkcount"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// threadState is what one upcall leaves for the later upcalls of its thread. The thread's lock guards it.
type threadState struct {
	walk   pathwalk.ThreadState
	lookup activeUpcall // see beginLookup

	// The rest ends with the system call: see upcall.SyncState.
	dentries   dentry.CallState
	links      linkcount.CallState
	splitRead  splitRead
	splitWrite asyncio.SplitWrite
}

// activeUpcall binds one upcall to each mechanism that keeps state for its system call. It implements upcall.StateOwner.
type activeUpcall struct {
	pathwalk.Upcall
	dentries dentry.Upcall
	links    linkcount.Upcall

	fs          *fileSystem
	threadState *threadState
	request     upcall.Request
}

// beginUpcall locks the thread of header until the end of the result.
func (fs *fileSystem) beginUpcall(header *fuse.InHeader) *activeUpcall {
	thread, state := fs.threads.Acquire(header.Pid)
	return fs.bindUpcall(new(activeUpcall), header, thread, state)
}

// beginLookup is beginUpcall without an allocation. The result is invalid after its end.
func (fs *fileSystem) beginLookup(header *fuse.InHeader) *activeUpcall {
	thread, state := fs.threads.Acquire(header.Pid)
	return fs.bindUpcall(&state.lookup, header, thread, state)
}

func (fs *fileSystem) bindUpcall(u *activeUpcall, header *fuse.InHeader, thread *upcall.Thread, state *threadState) *activeUpcall {
	*u = activeUpcall{fs: fs, threadState: state}
	u.request.Begin(header, thread, fs.server, fs.logger, u)
	u.Upcall = fs.walker.Bind(&u.request, &state.walk)
	u.dentries = fs.dentries.Bind(&u.Upcall, &state.dentries)
	u.links = fs.links.Bind(&u.request, &state.links)
	u.Identify(fs.nodes, fs.device.GetNumber())
	u.dentries.ConfirmMove()
	return u
}

func (u *activeUpcall) BeginSystemCall() {
	u.links.EndEarlierLink()
	u.ClearState()
	u.AdoptAnnouncement()
}

func (u *activeUpcall) ClearState() {
	state := u.threadState
	u.fs.walker.EndCall(&state.walk)
	state.splitRead.discard()
	state.dentries, state.links, state.splitWrite = dentry.CallState{}, linkcount.CallState{}, asyncio.SplitWrite{}
}

// DistrustState keeps a split transfer in progress, whose offset tells its next part from another call.
func (u *activeUpcall) DistrustState() {
	u.fs.walker.DistrustAnswers(&u.threadState.walk)
	u.threadState.splitWrite.ClearIfComplete()
}

func (u *activeUpcall) MustSurvivePathChange() bool {
	return u.threadState.walk.MustSurvivePathChange()
}

// releaseThreadState releases the holds and the memory of state, and reports whether a result may depend on the rest.
func (fs *fileSystem) releaseThreadState(state *threadState) (isNeeded bool) {
	state.splitRead.discard()
	state.lookup = activeUpcall{}
	return fs.walker.ReleaseState(&state.walk) || state.splitWrite.IsPending()
}

// closeIdleThreads releases the descriptors and the state of idle callers. It runs once a second.
func (fs *fileSystem) closeIdleThreads() {
	fs.threads.CloseIdle(fs.keepsSplitRead, fs.releaseThreadState)
}

// sendOnce handles an upcall that is one call and has no result but its status.
func (fs *fileSystem) sendOnce(header *fuse.InHeader, request *protocol.Request) fuse.Status {
	u := fs.beginUpcall(header)
	defer u.End()
	_, status := u.Send(request)
	return status
}
