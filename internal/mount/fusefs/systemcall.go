package fusefs

import (
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// systemCallState is everything that one upcall leaves for the later upcalls of
// the same system call. Upcalls reach it through getState, which alone decides
// whether that system call has ended.
type systemCallState struct {
	id        caller.SystemCallID
	registers caller.SystemCall // zero until they have been read
	paths     *[2]string        // nil until they have been read

	// These hold answers of the server, which must never reach a later call. They
	// are filled only if mayKeepAnswers, or from an announcement.
	plan           plan
	raced          racedEntry
	splitRead      splitRead
	lastAttributes *protocol.Attributes // of lastDirectory

	prediction     prediction
	foundFile      foundFile
	renameLookups  renameLookups
	followedLinks  followedLinks
	splitWrite     splitWrite
	lastDirectory  *node // the latest that a lookup found
	movedDirectory *node // see confirmMove
	mayBeLastWalk  bool  // the kernel may have used its retry after ESTALE
	isWalkingAgain bool  // see translateStatus

	deferredFailures []deferredFailure
	aliasedWatches   []*node // see registerDirectory
}

// announcement is what an upcall of libnelfs.so has prepared for the system call
// that follows it, which shows ticket in an unused argument.
type announcement struct {
	number, ticket uint64
	plan           plan
	prediction     prediction
}

// getState returns the state of the caller's system call.
func (u *upcall) getState() *systemCallState {
	state := &u.thread.state
	if u.hasState {
		return state
	}
	if !u.continuesSystemCall() {
		if state.foundFile.isLinkSource {
			u.fs.links.endLink(u.header.Pid)
		}
		u.fs.resetState(state)
		u.adoptAnnouncement()
	}
	if state.registers == (caller.SystemCall{}) {
		state.registers, state.paths = u.systemCall, u.paths
	}
	state.id, u.hasState = u.systemCallID, true
	return state
}

// continuesSystemCall reports whether the thread's state belongs to the caller's
// system call. Without both IDs, it takes an identical call for the same one.
func (u *upcall) continuesSystemCall() bool {
	state := &u.thread.state
	if u.systemCallID != 0 && (state.id != 0 || state.registers == caller.SystemCall{}) {
		return u.systemCallID == state.id
	}
	registers, paths := *u.getSystemCall(), u.getPaths()
	if registers == (caller.SystemCall{}) { // registers that cannot be read do not show that the call has ended
		return true
	}
	// A thread that rewrites the path must not make a prediction lose its unverified directories, nor escape a failure.
	return registers == state.registers && (state.paths == nil || *state.paths == paths || state.prediction.base != nil || len(state.deferredFailures) > 0)
}

// adoptAnnouncement gives a new system call what was announced for it, and discards what was not.
func (u *upcall) adoptAnnouncement() {
	announced, state := &u.thread.announced, &u.thread.state
	if announced.ticket == 0 {
		return
	}
	if call := u.getSystemCall(); call.Number == announced.number && call.Arguments[5] == announced.ticket {
		state.plan, announced.plan = announced.plan, plan{}
		if isPredictable(call) {
			state.prediction = announced.prediction
		}
	}
	u.fs.discardAnnouncement(u.thread)
}

func (fs *fileSystem) discardAnnouncement(t *thread) {
	fs.discardSteps(&t.announced.plan)
	t.announced = announcement{}
}

// mayKeepAnswers reports whether the end of the caller's operation is certain to
// reset its state. A system call that cannot be decoded may run many operations.
func (u *upcall) mayKeepAnswers() bool {
	return u.systemCallID != 0 && u.getSystemCall().Kind != caller.KindUnknown
}

// resetState follows the end of state's system call.
func (fs *fileSystem) resetState(state *systemCallState) {
	fs.discardAnswers(state)
	*state = systemCallState{}
}

// discardAnswers releases the holds of state. The rest of its system call asks the server again.
func (fs *fileSystem) discardAnswers(state *systemCallState) {
	fs.discardSteps(&state.plan)
	fs.discardRacedEntry(state)
	state.splitRead.discard()
}

// getSystemCall returns the caller's registers. They are read once for each system call that has an ID.
func (u *upcall) getSystemCall() *caller.SystemCall {
	state := &u.thread.state
	switch {
	case u.hasSystemCall:
	case !u.isStateCurrent():
		u.systemCall = u.thread.ReadSystemCall()
	case state.registers == caller.SystemCall{}:
		state.registers = u.thread.ReadSystemCall()
		fallthrough
	default:
		u.systemCall = state.registers
	}
	u.hasSystemCall = true
	return &u.systemCall
}

// getPaths returns the caller's path arguments, which are read as rarely as its registers.
func (u *upcall) getPaths() [2]string {
	if u.paths == nil && u.isStateCurrent() {
		u.paths = u.thread.state.paths
	}
	if u.paths == nil {
		u.paths = new(u.thread.ReadPaths(u.getSystemCall()))
	}
	if u.isStateCurrent() {
		u.thread.state.paths = u.paths
	}
	return *u.paths
}

func (u *upcall) isStateCurrent() bool {
	return u.systemCallID != 0 && u.systemCallID == u.thread.state.id
}
