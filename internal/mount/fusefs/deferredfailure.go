package fusefs

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// deferredFailure is the result of every request that a system call makes on a
// node, which it has reached through a lookup that should have failed.
type deferredFailure struct {
	Node   protocol.Node
	Status fuse.Status
}

// getDeferredFailure returns OK unless the caller's system call must not use base.
func (u *walkUpcall) getDeferredFailure(base protocol.Node) fuse.Status {
	if !u.mayHaveDeferredFailure() {
		return fuse.OK
	}
	for _, failure := range u.getState().deferredFailures {
		if failure.Node == base {
			return failure.Status
		}
	}
	return fuse.OK
}

// checkDeferredFailures is getDeferredFailure for both nodes of request.
func (u *walkUpcall) checkDeferredFailures(request *protocol.Request) fuse.Status {
	status := u.getDeferredFailure(u.Node.Reference)
	if status.Ok() && request.Destination != nil {
		return u.getDeferredFailure(request.Destination.Base)
	}
	return status
}

// mayHaveDeferredFailure reports, without inspecting the caller, whether its system call may have a deferredFailure.
func (u *walkUpcall) mayHaveDeferredFailure() bool { return len(u.state.call.deferredFailures) > 0 }

// deferFailure makes the requests of the caller's system call on failed give status, if the end of that call can be detected.
func (u *walkUpcall) deferFailure(failed protocol.Node, status fuse.Status) {
	if u.MayKeepAnswers() {
		state := u.getState()
		u.walker.discardAnswers(state)
		state.deferredFailures = append(state.deferredFailures, deferredFailure{failed, status})
	}
}

// clearStaleFailure removes a deferred ESTALE for file, which the second walk has found.
func (u *walkUpcall) clearStaleFailure(file protocol.Node) {
	if u.mayHaveDeferredFailure() {
		state := u.getState()
		state.deferredFailures = slices.DeleteFunc(state.deferredFailures, func(failure deferredFailure) bool { return failure == deferredFailure{file, kernel.StatusStale} })
	}
}
