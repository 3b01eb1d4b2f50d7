package pathwalk

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// DeferredFailure is the result of every request that a system call makes on a
// node, which it has reached through a lookup that should have failed.
type DeferredFailure struct {
	Node   protocol.Node
	Status fuse.Status
}

// GetDeferredFailure returns OK unless the caller's system call must not use base.
func (u *Upcall) GetDeferredFailure(base protocol.Node) fuse.Status {
	if !u.MayHaveDeferredFailure() {
		return fuse.OK
	}
	for _, failure := range u.getState().deferredFailures {
		if failure.Node == base {
			return failure.Status
		}
	}
	return fuse.OK
}

// checkDeferredFailures is GetDeferredFailure for both nodes of request.
func (u *Upcall) checkDeferredFailures(request *protocol.Request) fuse.Status {
	status := u.GetDeferredFailure(u.Node.Reference)
	if status.Ok() && request.Destination != nil {
		return u.GetDeferredFailure(request.Destination.Base)
	}
	return status
}

// MayHaveDeferredFailure reports, without inspecting the caller, whether its system call may have a DeferredFailure.
func (u *Upcall) MayHaveDeferredFailure() bool { return len(u.state.call.deferredFailures) > 0 }

// DeferFailure makes the requests of the caller's system call on failed give status, if the end of that call can be detected.
func (u *Upcall) DeferFailure(failed protocol.Node, status fuse.Status) {
	if u.MayKeepAnswers() {
		state := u.getState()
		u.walker.discardAnswers(state)
		state.deferredFailures = append(state.deferredFailures, DeferredFailure{failed, status})
	}
}

// ClearStaleFailure removes a deferred ESTALE for file, which the second walk has found.
func (u *Upcall) ClearStaleFailure(file protocol.Node) {
	if u.MayHaveDeferredFailure() {
		state := u.getState()
		state.deferredFailures = slices.DeleteFunc(state.deferredFailures, func(failure DeferredFailure) bool { return failure == DeferredFailure{file, kernel.StatusStale} })
	}
}
