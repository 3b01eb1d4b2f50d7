package fusefs

import (
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel resolves "." and ".." without an upcall, so the mount checks the search permission
// that they need at the lookup of the directory before them. newWalk does that for a plan.

// sendSingleLookup sends the lookup of one component that no plan has answered.
func (u *upcall) sendSingleLookup(name string) (*protocol.Reply, fuse.Status) {
	request := newRequest(protocol.OpLookup, name)
	if u.getOwnCall() != nil || !u.mayPrecedeDot(name) {
		return u.sendToServer(request)
	}
	reply, status := u.sendToServer(&protocol.Request{Op: protocol.OpAccess, Target: request.Target, Mode: unix.X_OK})
	if reply == nil || status != fuse.EACCES {
		return reply, status
	}
	if len(reply.Entries) == 0 { // The check with the groups that the server drops does not report which step it denied.
		reply, status = u.sendToServer(request)
		if !status.Ok() {
			return reply, status
		}
	}
	entry := reply.GetLastEntry()
	if entry.Attributes.IsDirectory() && u.thread.ReadKernelStack().IsInnerComponent() && !u.isCoveredForCaller(entry.Node.ID) {
		return nil, fuse.EACCES
	}
	reply.Errno = 0
	return reply, fuse.OK
}

// mayPrecedeDot returns false if name is in the caller's paths or in the targets of their
// symlinks, and none of those has "." or ".." after a name.
func (u *upcall) mayPrecedeDot(name string) bool {
	isKnown := false
	for _, text := range u.getState().followedLinks.listTexts(u.getPaths()) {
		components, hasName := strings.Split(text, "/"), false
		for _, component := range components {
			isDot := component == "." || component == ".."
			if isDot && hasName {
				return true
			}
			hasName = hasName || !isDot && component != ""
		}
		isKnown = isKnown || slices.Contains(components, name)
	}
	return !isKnown
}

// isDeniedUnderMount reports whether a step denies the search of a directory that a mount covers for
// the caller. The kernel then searches that mount's root instead.
func (u *upcall) isDeniedUnderMount(step *protocol.Reply) bool {
	return step.Errno == unix.EACCES && len(step.Entries) > 0 && u.isCoveredForCaller(step.GetLastEntry().Node.ID)
}
