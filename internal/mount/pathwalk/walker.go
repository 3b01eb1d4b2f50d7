// Package pathwalk resolves the path of a system call in as few round trips as possible, and makes
// the permission checks of a walk that FUSE omits. See journal/whole-path-forwarding.md.
//
// Invariants: an answer of the server reaches only the system call that it was fetched for, in
// order and once. Paths and predictions are guesses: a wrong one costs a round trip and changes no result.
//
// The package imports neither pagecache nor dentry, and has no lock of its own. The caller's
// upcall.Thread guards a ThreadState, and the node table's lock is taken after that.
package pathwalk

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

// Walker resolves the paths of one volume's system calls.
type Walker struct {
	nodes        *inode.Table
	server       *remote.Volume
	device       *kernel.Device
	ownCalls     *selfcall.Runner
	isCovered    func(threadID uint32, file protocol.FileID) bool
	isForwarding bool
}

// NewWalker returns a walker that forwards whole paths if isForwarding. isCovered reports
// whether a mount covers file in the mount namespace of ThreadID.
func NewWalker(nodes *inode.Table, server *remote.Volume, device *kernel.Device, ownCalls *selfcall.Runner,
	isCovered func(threadID uint32, file protocol.FileID) bool, isForwarding bool,
) *Walker {
	return &Walker{nodes, server, device, ownCalls, isCovered, isForwarding}
}

// ThreadState is what the walks of one thread leave for its later upcalls. Its zero value is empty.
type ThreadState struct {
	call       callState // see getState
	announced  announcement
	stepBuffer []step // of the latest plan, for the next to reuse
}

// callState is the part of a ThreadState that ends with its system call.
type callState struct {
	// These hold answers of the server, which must never reach a later call. They
	// are filled only if MayKeepAnswers, or from an announcement.
	plan           Plan
	raced          racedEntry
	lastAttributes *protocol.Attributes // of lastDirectory

	prediction       prediction
	followedLinks    followedLinks
	lastDirectory    *inode.Node // the latest that a lookup found
	mayBeLastWalk    bool        // the kernel may have used its retry after ESTALE
	isWalkingAgain   bool        // see translateStatus
	deferredFailures []DeferredFailure
}

// Upcall is an upcall that sends its requests as part of a path walk.
type Upcall struct {
	*upcall.Request
	// HasLostDirectory: the node is a directory that was removed after this system call found it.
	HasLostDirectory bool

	walker *Walker
	state  *ThreadState
}

// Bind returns the Upcall for request, whose thread has state.
func (w *Walker) Bind(request *upcall.Request, state *ThreadState) Upcall {
	return Upcall{Request: request, walker: w, state: state}
}

// getState returns the state of the caller's system call.
func (u *Upcall) getState() *callState {
	u.SyncState()
	return &u.state.call
}

// IsOwnCall reports whether the caller is the mount itself.
func (u *Upcall) IsOwnCall() bool { return u.walker.ownCalls.IsOwnThread(u.Header.Pid) }

func (u *Upcall) isCoveredForCaller(file protocol.FileID) bool {
	return u.walker.isCovered(u.Header.Pid, file)
}

// FinishLookup gives the kernel a node whose lookup has been counted.
func (u *Upcall) FinishLookup(found *inode.Node, entry *protocol.Entry, out *fuse.EntryOut) {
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

// MustSurvivePathChange reports whether a thread that rewrites its path must keep s: it must
// not make a prediction lose its unverified directories, nor escape a failure.
func (s *ThreadState) MustSurvivePathChange() bool {
	return s.call.prediction.base != nil || len(s.call.deferredFailures) > 0
}

// EndCall releases and zeroes the part of state that belongs to a system call.
func (w *Walker) EndCall(state *ThreadState) {
	w.discardAnswers(&state.call)
	state.call = callState{}
}

// ReleaseState releases all holds of state, and reports whether a result may depend on the rest.
func (w *Walker) ReleaseState(state *ThreadState) (isNeeded bool) {
	w.discardAnswers(&state.call)
	w.discardAnnouncement(state)
	return len(state.call.deferredFailures) > 0 || len(state.call.prediction.unverified) > 0
}

// DistrustAnswers discards every answer of the server that state has.
func (w *Walker) DistrustAnswers(state *ThreadState) {
	w.discardAnswers(&state.call)
	state.call.lastAttributes = nil
}

// ReleaseOpenHolds discards the plan of state if it holds a file for writing or execution. The kernel may have refused that open.
func (w *Walker) ReleaseOpenHolds(state *ThreadState) {
	if slices.ContainsFunc(state.call.plan.steps, func(s step) bool { return s.reply.Granted&(protocol.HoldWrite|protocol.HoldExecute) != 0 }) {
		w.DiscardSteps(&state.call.plan)
	}
}

// discardAnswers releases the holds of state. The rest of its system call asks the server again.
func (w *Walker) discardAnswers(state *callState) {
	w.DiscardSteps(&state.plan)
	w.discardRacedEntry(state)
}
