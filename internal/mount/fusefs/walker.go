package fusefs

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// walker resolves the paths of one volume's system calls.
type walker struct {
	nodes        *inode.Table
	server       *remote.Volume
	device       *kernel.Device
	ownCalls     *selfcall.Runner
	isCovered    func(threadID uint32, file protocol.FileID) bool
	isForwarding bool
}

// newWalker returns a walker that forwards whole paths if isForwarding. isCovered reports
// whether a mount covers file in the mount namespace of ThreadID.
func newWalker(nodes *inode.Table, server *remote.Volume, device *kernel.Device, ownCalls *selfcall.Runner,
	isCovered func(threadID uint32, file protocol.FileID) bool, isForwarding bool,
) *walker {
	return &walker{nodes, server, device, ownCalls, isCovered, isForwarding}
}

// walkState is what the walks of one thread leave for its later upcalls. Its zero value is empty.
type walkState struct {
	call       walkCallState // see getState
	announced  announcement
	stepBuffer []step // of the latest plan, for the next to reuse
}

// walkCallState is the part of a walkState that ends with its system call.
type walkCallState struct {
	// These hold answers of the server, which must never reach a later call. They
	// are filled only if MayKeepAnswers, or from an announcement.
	plan           plan
	raced          racedEntry
	lastAttributes *protocol.Attributes // of lastDirectory

	prediction       prediction
	followedLinks    followedLinks
	lastDirectory    *inode.Node // the latest that a lookup found
	mayBeLastWalk    bool        // the kernel may have used its retry after ESTALE
	isWalkingAgain   bool        // see translateStatus
	deferredFailures []deferredFailure
}

// walkUpcall is an upcall that sends its requests as part of a path walk.
type walkUpcall struct {
	*upcall.Request
	// hasLostDirectory: the node is a directory that was removed after this system call found it.
	hasLostDirectory bool

	walker *walker
	state  *walkState
}

// bindWalk returns the walkUpcall for request, whose thread has state.
func (w *walker) bindWalk(request *upcall.Request, state *walkState) walkUpcall {
	return walkUpcall{Request: request, walker: w, state: state}
}

// getState returns the state of the caller's system call.
func (u *walkUpcall) getState() *walkCallState {
	u.SyncState()
	return &u.state.call
}

// isOwnCall reports whether the caller is the mount itself.
func (u *walkUpcall) isOwnCall() bool { return u.walker.ownCalls.IsOwnThread(u.Header.Pid) }

// isParentWalk reports whether the caller's system call opens a parent directory for the library.
func (u *walkUpcall) isParentWalk() bool { return u.getState().plan.isParentWalk }

func (u *walkUpcall) isCoveredForCaller(file protocol.FileID) bool {
	return u.walker.isCovered(u.Header.Pid, file)
}

// finishLookup gives the kernel a node whose lookup has been counted.
func (u *walkUpcall) finishLookup(found *inode.Node, entry *protocol.Entry, out *fuse.EntryOut) {
	inode.FillEntry(out, found, entry)
	u.Thread.LastNode = found
	if found.IsDirectory {
		state := u.getState()
		state.lastDirectory, state.lastAttributes = found, nil
		if u.MayKeepAnswers() {
			state.lastAttributes = &entry.Attributes
		}
	}
}

// mustSurvivePathChange reports whether a thread that rewrites its path must keep s: it must
// not make a prediction lose its unverified directories, nor escape a failure.
func (s *walkState) mustSurvivePathChange() bool {
	return s.call.prediction.base != nil || len(s.call.deferredFailures) > 0
}

// endCall releases and zeroes the part of state that belongs to a system call.
func (w *walker) endCall(state *walkState) {
	w.discardAnswers(&state.call)
	state.call = walkCallState{}
}

// releaseState releases all holds of state, and reports whether a result may depend on the rest.
func (w *walker) releaseState(state *walkState) (isNeeded bool) {
	w.discardAnswers(&state.call)
	w.discardAnnouncement(state)
	return len(state.call.deferredFailures) > 0 || len(state.call.prediction.unverified) > 0
}

// releaseOpenHolds discards the plan of state if it holds a file for writing or execution. The kernel may have refused that open.
func (w *walker) releaseOpenHolds(state *walkState) {
	if slices.ContainsFunc(state.call.plan.steps, func(s step) bool { return s.reply.Granted&(protocol.HoldWrite|protocol.HoldExecute) != 0 }) {
		w.discardSteps(&state.call.plan)
	}
}

// discardAnswers releases the holds of state. The rest of its system call asks the server again.
func (w *walker) discardAnswers(state *walkCallState) {
	w.discardSteps(&state.plan)
	w.discardRacedEntry(state)
}
