package pathwalk

import (
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel resolves "." and ".." without an upcall, so the mount checks the search permission
// that they need at the lookup of the directory before them. newWalk does that for a plan.

// sendSingleLookup sends the lookup of one component that no plan has answered.
func (u *Upcall) sendSingleLookup(name string) (*protocol.Reply, fuse.Status) {
	request := remote.NewRequest(protocol.OpLookup, name)
	if u.IsOwnCall() || !u.mayPrecedeDot(name) {
		return u.SendToServer(request)
	}
	reply, status := u.SendToServer(&protocol.Request{Op: protocol.OpAccess, Target: request.Target, Mode: unix.X_OK})
	if reply == nil || status != fuse.EACCES {
		return reply, status
	}
	if len(reply.Entries) == 0 { // The check with the groups that the server drops does not report which step it denied.
		reply, status = u.SendToServer(request)
		if !status.Ok() {
			return reply, status
		}
	}
	entry := reply.GetLastEntry()
	if entry.Attributes.IsDirectory() && u.Thread.ReadComponentPosition(false) == caller.InnerComponent && !u.isCoveredForCaller(entry.Node.ID) {
		return nil, fuse.EACCES
	}
	reply.Errno = 0
	return reply, fuse.OK
}

// mayPrecedeDot returns false if "." or ".." certainly does not follow name. Without an annotation, that is so if name
// is in the caller's paths or in the targets of their symlinks, and none of those has a dot after a name.
func (u *Upcall) mayPrecedeDot(name string) bool {
	if a := u.Thread.GetAnnotation(); a != nil {
		walk, _ := a.GetWalk(name)
		route := ParseRoute(walk.Path)
		return a.IsInnerComponent() && (len(route.names) < 2 || route.names[1] == "..")
	}
	paths := u.GetPaths()
	if paths[0] == "" { // It cannot be decoded, and followedLinks may be those of an earlier io_uring request.
		return true
	}
	texts := u.getState().followedLinks.listTexts(paths)
	isKnown := slices.ContainsFunc(texts, func(text string) bool { return slices.Contains(strings.Split(text, "/"), name) })
	return !isKnown || slices.ContainsFunc(texts, hasDotAfterName)
}

func hasDotAfterName(path string) bool {
	hasName := false
	for component := range strings.SplitSeq(path, "/") {
		isDot := component == "." || component == ".."
		if isDot && hasName {
			return true
		}
		hasName = hasName || !isDot && component != ""
	}
	return false
}

// expectTarget makes the target of a READLINK the rest of p. If p has not predicted that, a name in target
// could otherwise be taken for one in the path argument, which no dot follows.
func (p *Plan) expectTarget(target string) {
	if len(p.steps) == 0 && len(p.rest.names) == 0 && hasDotAfterName(target) {
		p.rest = ParseRoute(target)
	}
}

// mayHaveWrongSearchCheck reports whether the planned step for name may have made a check that this lookup does not
// need, or omitted one. A lookup in one of two paths can equal a step for the other, and a guess can place a final name
// wrongly. If a mount covers the directory for the caller, the kernel searches that mount's root instead.
func (u *Upcall) mayHaveWrongSearchCheck(name string, step *protocol.Reply) bool {
	if len(step.Entries) == 0 || !step.GetLastEntry().Attributes.IsDirectory() {
		return false
	}
	hasTwoPaths := u.GetSystemCall().CountPaths() == 2
	if step.Errno == unix.EACCES {
		return hasTwoPaths || !u.mayPrecedeDot(name) || u.isCoveredForCaller(step.GetLastEntry().Node.ID)
	}
	return hasTwoPaths && u.mayPrecedeDot(name)
}
