package fusefs

import "nelmark.example/nelfs/internal/mount/caller"

// callIdentity is the system call to which a thread's state belongs.
type callIdentity struct {
	id        caller.SystemCallID
	registers caller.SystemCall // zero until they have been read
	paths     *[2]string        // nil until they have been read
}

// stateOwner has what one upcall leaves for the later upcalls of the same system call.
type stateOwner interface {
	// BeginSystemCall replaces the state of a call that has ended with that of the caller's.
	BeginSystemCall()
	// ClearState releases and zeroes the state.
	ClearState()
	// MustSurvivePathChange reports whether the state remains valid if only the bytes of the path arguments differ.
	MustSurvivePathChange() bool
}

// syncState makes the thread's state that of the caller's system call. It must precede each use of
// that state, and alone decides whether the earlier system call has ended.
func (u *upcall) syncState() {
	if u.hasState {
		return
	}
	call := &u.thread.call
	if !u.continuesSystemCall() {
		*call = callIdentity{}
		u.owner.BeginSystemCall()
	}
	if call.registers == (caller.SystemCall{}) {
		call.registers, call.paths = u.systemCall, u.paths
	}
	call.id, u.hasState = u.systemCallID, true
}

// resetState discards the thread's state, whichever system call it belongs to.
func (u *upcall) resetState() {
	u.thread.call = callIdentity{}
	u.owner.ClearState()
}

// continuesSystemCall reports whether the thread's state belongs to the caller's
// system call. Without both IDs, it takes an identical call for the same one.
func (u *upcall) continuesSystemCall() bool {
	call := &u.thread.call
	if u.systemCallID != 0 && (call.id != 0 || call.registers == caller.SystemCall{}) {
		return u.systemCallID == call.id
	}
	registers, paths := *u.getSystemCall(), u.getPaths()
	if registers == (caller.SystemCall{}) { // registers that cannot be read do not show that the call has ended
		return true
	}
	return registers == call.registers && (call.paths == nil || *call.paths == paths || u.owner.MustSurvivePathChange())
}

// mayKeepAnswers reports whether the end of the caller's operation is certain to
// reset its state. A system call that cannot be decoded may run many operations.
func (u *upcall) mayKeepAnswers() bool {
	return u.systemCallID != 0 && u.getSystemCall().Kind != caller.KindUnknown
}

// getSystemCall returns the caller's registers. They are read once for each system call that has an ID.
func (u *upcall) getSystemCall() *caller.SystemCall {
	call := &u.thread.call
	switch {
	case u.hasSystemCall:
	case !u.isStateCurrent():
		u.systemCall = u.thread.ReadSystemCall()
	case call.registers == caller.SystemCall{}:
		call.registers = u.thread.ReadSystemCall()
		fallthrough
	default:
		u.systemCall = call.registers
	}
	u.hasSystemCall = true
	return &u.systemCall
}

// getPaths returns the caller's path arguments, which are read as rarely as its registers.
func (u *upcall) getPaths() [2]string {
	if u.paths == nil && u.isStateCurrent() {
		u.paths = u.thread.call.paths
	}
	if u.paths == nil {
		u.paths = new(u.thread.ReadPaths(u.getSystemCall()))
	}
	if u.isStateCurrent() {
		u.thread.call.paths = u.paths
	}
	return *u.paths
}

func (u *upcall) isStateCurrent() bool {
	return u.systemCallID != 0 && u.systemCallID == u.thread.call.id
}
