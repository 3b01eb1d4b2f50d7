package upcall

import "nelmark.example/nelfs/internal/mount/caller"

// callIdentity is the system call to which a thread's state belongs.
type callIdentity struct {
	id        caller.SystemCallID
	registers caller.SystemCall // zero until they have been read
	paths     *[2]string        // nil until they have been read
}

// StateOwner has what one upcall leaves for the later upcalls of the same system call.
type StateOwner interface {
	// BeginSystemCall replaces the state of a call that has ended with that of the caller's.
	BeginSystemCall()
	// ClearState releases and zeroes the state.
	ClearState()
	// DistrustState discards what must not reach a later system call, and keeps what the same one needs.
	DistrustState()
	// MustSurvivePathChange reports whether the state remains valid if only the bytes of the path arguments differ.
	MustSurvivePathChange() bool
}

// SyncState makes the thread's state that of the caller's system call. It must precede each use of
// that state, and alone decides whether the earlier system call has ended.
func (u *Request) SyncState() {
	if u.hasState {
		return
	}
	call := &u.Thread.call
	if !u.continuesSystemCall() {
		*call = callIdentity{}
		u.owner.BeginSystemCall()
	}
	if call.registers == (caller.SystemCall{}) {
		call.registers, call.paths = u.systemCall, u.paths
	}
	call.id, u.hasState = u.SystemCallID, true
}

// detectSkippedRun precedes every use of the thread's state. If the kernel may have skipped the BPF program
// since the thread's previous upcall, an unchanged ID does not show that the system call is the same.
func (u *Request) detectSkippedRun() {
	mayHaveEnded := u.isStateCurrent() && caller.HasSkippedSince(u.Thread.skipCount)
	u.Thread.skipCount = caller.GetEarlierSkipCount()
	if !mayHaveEnded {
		return
	}
	u.owner.DistrustState()
	if call := &u.Thread.call; call.registers != (caller.SystemCall{}) {
		call.id = 0 // continuesSystemCall reads the registers again, and compares them
	}
}

// ResetState discards the thread's state, whichever system call it belongs to.
func (u *Request) ResetState() {
	u.Thread.call = callIdentity{}
	u.owner.ClearState()
}

// continuesSystemCall reports whether the thread's state belongs to the caller's
// system call. Without both IDs, it takes an identical call for the same one.
func (u *Request) continuesSystemCall() bool {
	call := &u.Thread.call
	if u.SystemCallID != 0 && (call.id != 0 || call.registers == caller.SystemCall{}) {
		return u.SystemCallID == call.id
	}
	registers, paths := *u.GetSystemCall(), u.GetPaths()
	if registers == (caller.SystemCall{}) { // registers that cannot be read do not show that the call has ended
		return true
	}
	return registers == call.registers && (call.paths == nil || *call.paths == paths || u.owner.MustSurvivePathChange())
}

// MayKeepAnswers reports whether the end of the caller's operation is certain to
// reset its state. A system call that cannot be decoded may run many operations.
func (u *Request) MayKeepAnswers() bool {
	return u.SystemCallID != 0 && u.GetSystemCall().Kind != caller.KindUnknown
}

// GetSystemCall returns the caller's registers. They are read once for each system call that has an ID.
func (u *Request) GetSystemCall() *caller.SystemCall {
	call := &u.Thread.call
	switch {
	case u.hasSystemCall:
	case !u.isStateCurrent():
		u.systemCall = u.Thread.ReadSystemCall()
	case call.registers == caller.SystemCall{}:
		call.registers = u.Thread.ReadSystemCall()
		fallthrough
	default:
		u.systemCall = call.registers
	}
	u.hasSystemCall = true
	return &u.systemCall
}

// GetPaths returns the caller's path arguments, which are read as rarely as its registers.
func (u *Request) GetPaths() [2]string {
	if u.paths == nil && u.isStateCurrent() {
		u.paths = u.Thread.call.paths
	}
	if u.paths == nil {
		u.paths = new(u.Thread.ReadPaths(u.GetSystemCall()))
	}
	if u.isStateCurrent() {
		u.Thread.call.paths = u.paths
	}
	return *u.paths
}

func (u *Request) isStateCurrent() bool {
	return u.SystemCallID != 0 && u.SystemCallID == u.Thread.call.id
}
