package pathwalk

import (
	"slices"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Whole-path forwarding: a system call's first LOOKUP sends the rest of its path
// and, unless that is a mutation, its operation. The reply becomes a plan.

// LibraryPrefix starts the names of the extended attributes that are requests of libnelfs.so. No walk forwards them.
const LibraryPrefix = "system.nelfs.1."

// walk is one call that forwards the start of a route.
type walk struct {
	route   Route
	count   int // the components in request
	request *protocol.Request
	// finalOp is what the kernel asks of the last file after its LOOKUP, or zero.
	finalOp    protocol.Op
	fullRoute  Route        // empty, except from newRepeatingWalk
	next       continuation // zero, except from addContinuation
	stepBuffer []step       // for makeSteps to overwrite; may be nil

	reply  *protocol.Reply
	status fuse.Status
}

// sendLookup is send for the lookup of name, from a plan if possible.
func (u *Upcall) sendLookup(name string) (*protocol.Reply, fuse.Status) {
	request := remote.NewRequest(protocol.OpLookup, name) // stays on the stack
	reply := u.takeStep(request)
	if reply == nil && u.walker.isForwarding && u.MayKeepAnswers() {
		var status fuse.Status
		if reply, status = u.makePlan(name); !status.Ok() {
			return nil, status
		}
	}
	if reply != nil && u.mayHaveWrongSearchCheck(name, reply) {
		u.walker.DiscardSteps(&u.getState().plan) // a directory's step has no holds
		reply = nil
	}
	if reply == nil {
		return u.sendSingleLookup(name)
	}
	return u.acceptReply(request, reply)
}

// makePlan forwards the caller's path from name on, and returns the reply for
// name, or nil if the path does not help. A failure is one to reach the server.
func (u *Upcall) makePlan(name string) (*protocol.Reply, fuse.Status) {
	p := &u.getState().plan
	walks := u.chooseWalks(name)
	*p = Plan{owner: u.Header.Owner, clock: u.walker.nodes.GetClock()}
	if len(walks) == 0 {
		return nil, fuse.OK
	}
	if status := u.sendWalks(walks); !status.Ok() {
		return nil, status
	}
	walks[0].stepBuffer = u.state.stepBuffer
	p.steps, p.rest = walks[0].makeContinuedSteps(u.Node.Reference.ID)
	u.state.stepBuffer = p.steps
	if len(walks) > 1 {
		u.addSecondWalk(walks[0], walks[1])
	}
	if len(p.steps) == 0 || p.steps[0].key.path != name {
		u.walker.DiscardSteps(p)
		return nil, fuse.OK
	}
	first := &p.steps[0]
	p.steps = p.steps[1:]
	return &first.reply, fuse.OK
}

// chooseWalks returns the walks that start with the lookup of name.
func (u *Upcall) chooseWalks(name string) []*walk {
	exact, isKnown := u.Thread.GetWalk(name)
	route, pathCount := ParseRoute(exact.Path), u.GetSystemCall().CountPaths()
	switch {
	case !isKnown, pathCount == 0, exact.IsComplete && pathCount == 2 && !hasDotAfterName(exact.Path):
		return u.guessWalks(name)
	case exact.IsComplete && route.countRepeats() > 0:
		return []*walk{u.newRepeatingWalk(route)}
	case exact.IsComplete:
		// Only here is it certain that the kernel follows the same symlinks, and so needs no hold on them.
		w := u.newWalk(route)
		w.request.SetSymlinkLimit(maxSymlinkCount)
		u.addContinuation(w)
		return []*walk{w}
	}
	// The path is a symlink's target. Only a plan knows what follows that.
	if planned, ok := u.getState().plan.rest.findContinuation(route); ok {
		return []*walk{u.newWalk(planned)}
	} else if len(route.names) == 1 {
		return nil
	}
	return []*walk{u.newWalk(Route{names: route.names[:len(route.names)-1], ending: endsWithDot})}
}

// guessWalks locates a lookup of name in the caller's paths.
func (u *Upcall) guessWalks(name string) []*walk {
	paths, state := u.GetPaths(), u.getState()
	parentName := u.walker.nodes.GetName(u.Node)
	if index := state.plan.rest.find(parentName, name); index >= 0 {
		return []*walk{u.newWalk(state.plan.rest.skip(index))}
	}
	routes := [2]Route{ParseRoute(paths[0]), ParseRoute(paths[1])}
	for _, found := range routes {
		index := found.find(parentName, name)
		if index < 0 {
			continue
		}
		// Two paths that reach this directory in the same way are forwarded together,
		// unless the kernel has already walked a part of them.
		if state.lastDirectory == nil && min(len(routes[0].names), len(routes[1].names)) > index && u.hasCommonStart() &&
			slices.Equal(routes[0].names[:index], routes[1].names[:index]) && routes[0].names[index] != ".." && routes[1].names[index] != ".." {
			return []*walk{u.newWalk(routes[0].skip(index)), u.newWalk(routes[1].skip(index))}
		}
		return []*walk{u.newWalk(found.skip(index))}
	}
	return nil
}

func (u *Upcall) hasCommonStart() bool {
	isAbsolute := strings.HasPrefix(u.GetPaths()[0], "/")
	return isAbsolute == strings.HasPrefix(u.GetPaths()[1], "/") && (isAbsolute || u.GetSystemCall().HasOneDirectory())
}

func (u *Upcall) newWalk(r Route) *walk {
	w := &walk{route: r, count: r.cut()}
	w.request = remote.NewRequest(protocol.OpLookup, strings.Join(r.names[:w.count], "/"))
	follows := w.count < len(r.names) || r.ending == endsWithDot
	switch {
	case r.searchesLast(w.count): // the kernel would not check this
		w.request.Op, w.request.Mode = protocol.OpAccess, unix.X_OK
	case w.count == len(r.names):
		// A wrong guess would set the symlink's atime: mkdir and rename ignore a final slash.
		follows = u.addFinalOp(w)
	}
	if follows {
		w.request.Flags |= protocol.FlagFollow
	}
	return w
}

// addFinalOp makes w's request the caller's operation, if that changes nothing.
// It returns whether the system call is known to follow a final symlink.
func (u *Upcall) addFinalOp(w *walk) (follows bool) {
	call := u.GetSystemCall()
	flags := call.GetFlags()
	switch call.Kind {
	case caller.KindStat:
		if flags&unix.AT_STATX_DONT_SYNC == 0 && call.GetMask()&(unix.STATX_BASIC_STATS|unix.STATX_BTIME) != 0 {
			w.finalOp = protocol.OpLookup
		}
	case caller.KindAccess:
		w.finalOp, w.request.Op, w.request.Mode = protocol.OpAccess, protocol.OpAccess, call.GetMask()&7
	case caller.KindExecute:
		w.finalOp, w.request = protocol.OpOpen, remote.NewOpenRequest(w.request.Target.Path, unix.O_RDONLY|remote.ExecuteFlag)
	case caller.KindReadLink:
		w.finalOp, w.request.Op = protocol.OpReadLink, protocol.OpReadLink
		return false
	case caller.KindOpenHow:
		flags, _ = u.Thread.ReadOpenHowFlags(call)
		fallthrough
	case caller.KindOpen:
		if IsForwardableOpen(flags) {
			w.finalOp, w.request = protocol.OpOpen, remote.NewOpenRequest(w.request.Target.Path, flags&^remote.ExecuteFlag)
		}
		return !isExclusiveOpen(flags) && flags&unix.O_NOFOLLOW == 0 && (flags&unix.O_CREAT == 0 || w.route.ending != endsWithSlash)
	case caller.KindGetXattr:
		name := u.Thread.ReadXattrName(call)
		if name == "" || len(name) > protocol.MaxNameSize || strings.HasPrefix(name, LibraryPrefix) {
			return false
		}
		w.finalOp, w.request.Op, w.request.Name = protocol.OpGetXattr, protocol.OpGetXattr, name
	default:
		if call.Number != unix.SYS_LISTXATTR && call.Number != unix.SYS_LLISTXATTR {
			return false
		}
		w.finalOp, w.request.Op = protocol.OpListXattrs, protocol.OpListXattrs
	}
	return flags&unix.AT_SYMLINK_NOFOLLOW == 0
}

func isExclusiveOpen(flags uint32) bool {
	return flags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL
}

// IsForwardableOpen reports whether the kernel sends an OPEN for an existing file, and that changes nothing.
func IsForwardableOpen(flags uint32) bool {
	return !isExclusiveOpen(flags) && flags&(unix.O_PATH|unix.O_TRUNC|unix.O_TMPFILE&^unix.O_DIRECTORY) == 0
}

// sendWalks makes the calls at the same time. It fails only if one has no reply.
func (u *Upcall) sendWalks(walks []*walk) fuse.Status {
	credentials, status := u.ReadCredentials()
	if !status.Ok() {
		return status
	}
	send := func(w *walk) {
		w.request.Target.Base, w.request.Caller = u.Node.Reference, credentials
		w.reply, w.status = u.walker.server.SendForThread(u.Header.Pid, w.request)
	}
	var group sync.WaitGroup
	for _, other := range walks[1:] {
		group.Go(func() { send(other) })
	}
	send(walks[0])
	group.Wait()
	for _, w := range walks {
		if w.reply == nil {
			status = w.status
		} else {
			u.KeepReply(w.reply)
		}
	}
	return status
}

// makeSteps splits w's reply into the upcalls that the kernel will make, which
// take over its holds, and returns where the kernel goes on from there.
func (w *walk) makeSteps(base protocol.FileID) (steps []step, rest Route) {
	steps = w.stepBuffer[:0]
	segment, directories := *w, []protocol.FileID{base}
	for segment.reply = w.reply.CutSegment(); segment.reply != nil; segment.reply = w.reply.CutSegment() {
		steps, rest = segment.appendSteps(steps, directories[len(directories)-1])
		entries := segment.reply.Entries
		for index := range len(entries) - 1 {
			directories = append(directories, entries[index].Node.ID)
		}
		for len(directories) > 1 && len(rest.names) > 0 && rest.names[0] == ".." {
			directories, rest = directories[:len(directories)-1], rest.skip(1)
		}
		// The components after those of the request have not changed.
		segment.route, segment.count = rest, len(rest.names)-(len(segment.route.names)-segment.count)
	}
	segment.reply = w.reply
	return segment.appendSteps(steps, directories[len(directories)-1])
}

// appendSteps is makeSteps for a reply with one segment.
func (w *walk) appendSteps(earlier []step, base protocol.FileID) (steps []step, rest Route) {
	reply, entries := w.reply, w.reply.Entries
	steps = slices.Grow(earlier, len(entries)+2)
	add := func(request *protocol.Request, result protocol.Reply, kinds protocol.HoldSet) {
		if len(result.Entries) > 0 && result.Entries[0].Node.ID == reply.GrantedFile {
			result.GrantedFile, result.Granted = reply.GrantedFile, inode.TakeHolds(reply, kinds)
		}
		steps = append(steps, step{getStepKey(base, request), result})
	}
	for index := range entries {
		add(remote.NewRequest(protocol.OpLookup, w.route.names[index]), protocol.Reply{Entries: entries[index : index+1]}, protocol.HoldReference)
		base = entries[index].Node.ID
	}
	last := entries[max(len(entries), 1)-1:]
	switch {
	case reply.Status == protocol.StatusSymlink:
		add(remote.NewRequest(protocol.OpReadLink, ""), protocol.Reply{Data: reply.Data}, 0)
		return steps, w.route.skip(len(entries) - 1).follow(string(reply.Data))
	case len(entries) < w.count:
		// Any other error may belong to the operation and not to this component.
		// So may EACCES without any entry: the check with the groups that the server drops reports none.
		isDenied := reply.Errno == unix.EACCES && (len(entries) > 0 || w.count == 1 && w.request.Op == protocol.OpLookup)
		if reply.Errno == unix.ENOENT || isDenied {
			add(remote.NewRequest(protocol.OpLookup, w.route.names[len(entries)]), protocol.Reply{Errno: reply.Errno}, 0)
		}
		return steps, Route{}
	case w.route.searchesLast(w.count) && reply.Errno == unix.EACCES && last[0].Attributes.IsDirectory():
		steps[len(steps)-1].reply = protocol.Reply{Errno: unix.EACCES, Entries: last} // see mayHaveWrongSearchCheck
		return steps, Route{}
	}

	fileType, final := last[0].Attributes.GetType(), *w.request
	final.Target.Path, final.Flags = "", final.Flags&^protocol.FlagFollow
	// The kernel refreshes a regular file's mode before it checks for execution.
	checksExecution := fileType == unix.S_IFREG && w.finalOp != 0 && (final.Flags&protocol.FlagExecute != 0 || final.Mode&unix.X_OK != 0)
	if w.finalOp == protocol.OpLookup || checksExecution {
		add(remote.NewRequest(protocol.OpLookup, ""), protocol.Reply{Entries: last, Count: reply.Count}, 0)
	}
	if w.finalOp == protocol.OpAccess || w.finalOp == protocol.OpGetXattr || w.finalOp == protocol.OpListXattrs ||
		w.finalOp == protocol.OpReadLink && fileType == unix.S_IFLNK ||
		w.finalOp == protocol.OpOpen && (fileType == unix.S_IFREG || fileType == unix.S_IFDIR) {
		result := protocol.Reply{Errno: reply.Errno, Handle: reply.Handle, Data: reply.Data}
		result.GrantedFile, result.Granted = reply.GrantedFile, inode.TakeHolds(reply, protocol.OpenHolds)
		add(&final, result, 0)
	}
	return steps, w.route.skip(w.count)
}

// addSecondWalk merges the steps for the second path of a rename or link into
// the plan, in the kernel's order.
func (u *Upcall) addSecondWalk(first, second *walk) {
	if !first.reachesEnd() || !second.reachesEnd() || first.reply.Errno != 0 || u.isRefusedByKernel(first.reply, second.reply) {
		return
	}
	p := &u.getState().plan
	firstCount := len(p.steps)
	if u.GetSystemCall().Kind == caller.KindRename {
		firstCount-- // It walks to both parents before it looks up either name.
	}
	steps, _ := second.makeSteps(u.Node.Reference.ID)
	parentCount := len(steps) - 1
	p.steps = slices.Concat(p.steps[:firstCount], steps[:parentCount], p.steps[firstCount:], steps[parentCount:])
}

// isRefusedByKernel reports whether the kernel would fail a link or rename after these two
// lookups. It must then look the target up again, since the server may have done so first.
func (u *Upcall) isRefusedByKernel(source, target *protocol.Reply) bool {
	call, hasTarget := u.GetSystemCall(), target.Errno == 0
	switch {
	case call.Kind != caller.KindRename, call.GetFlags()&unix.RENAME_NOREPLACE != 0:
		return hasTarget
	case call.GetFlags()&unix.RENAME_EXCHANGE != 0:
		return !hasTarget
	}
	return hasTarget && source.GetLastEntry().Attributes.IsDirectory() != target.GetLastEntry().Attributes.IsDirectory()
}

// reachesEnd reports whether w has exactly one step for each component of a
// path that ends with a name, and all but the last found a directory.
func (w *walk) reachesEnd() bool {
	missingCount := len(w.route.names) - len(w.reply.Entries)
	return w.count == len(w.route.names) && w.route.ending == endsWithName &&
		(missingCount == 0 && w.reply.Errno == 0 || missingCount == 1 && w.reply.Errno == unix.ENOENT)
}
