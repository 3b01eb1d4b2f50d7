package pathwalk

import (
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// StatusDeclined means that the kernel must walk the path, in the ordinary system call.
	StatusDeclined = fuse.Status(-2)
	// maxSymlinkCount leaves long chains, and so ELOOP, to the kernel.
	maxSymlinkCount = 8
)

// emptyReply is that of a Resolution that has made no call. It is never changed.
var emptyReply protocol.Reply

// Resolution is a walk of a whole path that does the kernel's part too.
type Resolution struct {
	Route      Route
	Final      protocol.Request // for the last component
	KeepsSteps bool

	Names []string        // the canonical path so far, including a name that was not found
	Nodes []protocol.Node // of names
	Plan  Plan            // if KeepsSteps; the caller must announce or discard it
	Reply *protocol.Reply // the last one, or nil if it did not arrive
}

// ResolvePath makes one call, and another after each ".." and each symlink that the server has not followed. It
// returns the walk's status, not the final operation's, and declines whatever
// leaves the upcall's node or is rare.
func (u *Upcall) ResolvePath(r *Resolution) fuse.Status {
	r.Reply, r.Plan = &emptyReply, Plan{owner: u.Header.Owner, clock: u.walker.nodes.GetClock()}
	credentials, status := u.ReadCredentials()
	var unused *protocol.Reply // the segments of the latest reply that the walk has yet to reach
	for symlinkCount := 0; status.Ok(); {
		if len(r.Route.names) > 0 && r.Route.names[0] == ".." && u.Thread.MayHaveRootOn(u.walker.device.GetNumber()) {
			return StatusDeclined // ".." stays at the caller's root
		}
		for len(r.Route.names) > 0 && r.Route.names[0] == ".." && len(r.Names) > 0 {
			r.Route, r.Names, r.Nodes = r.Route.skip(1), r.Names[:len(r.Names)-1], r.Nodes[:len(r.Nodes)-1]
		}
		if len(r.Route.names) == 0 || r.Route.names[0] == ".." || r.Route.ending == endsWithDot {
			return StatusDeclined
		}
		w := r.newWalk()
		w.request.Caller, w.request.Target.Base = credentials, u.Node.Reference
		if len(r.Nodes) > 0 {
			w.request.Target.Base = r.Nodes[len(r.Nodes)-1]
		}
		if unused == nil {
			w.request.SetSymlinkLimit(maxSymlinkCount - symlinkCount)
			if unused, status = u.walker.server.SendForThread(u.Header.Pid, w.request); unused == nil {
				r.Reply = nil
				break
			}
			u.KeepReply(unused)
		}
		if r.Reply = unused.CutSegment(); r.Reply == nil {
			r.Reply, unused = unused, nil
		}
		w.reply, status = r.Reply, remote.GetStatus(r.Reply)
		if r.KeepsSteps {
			r.Plan.steps, _ = w.appendSteps(r.Plan.steps, w.request.Target.Base.ID)
		}
		foundCount := len(r.Reply.Entries)
		isSymlink := r.Reply.Status == protocol.StatusSymlink
		if isSymlink {
			foundCount--
		}
		r.Names, r.Nodes = append(r.Names, r.Route.names[:foundCount]...), slices.Grow(r.Nodes, foundCount)
		for index := range foundCount {
			r.Nodes = append(r.Nodes, r.Reply.Entries[index].Node)
		}
		switch r.Route = r.Route.skip(foundCount); {
		case isSymlink:
			if symlinkCount++; symlinkCount > maxSymlinkCount || strings.HasPrefix(string(r.Reply.Data), "/") || !u.mayFollow(w.request.Target.Base, r.Reply) {
				return StatusDeclined
			}
			r.Route, status = r.Route.follow(string(r.Reply.Data)), fuse.OK
		case foundCount < w.count:
			r.Names = append(r.Names, r.Route.names[0])
			if status != fuse.ENOENT && status != fuse.EACCES && status != fuse.ENOTDIR {
				return StatusDeclined
			}
		case (len(r.Route.names) > 0 || r.Route.ending == endsWithSlash) && !r.Reply.GetLastEntry().Attributes.IsDirectory():
			return StatusDeclined
		case len(r.Route.names) == 0:
			return fuse.OK
		}
	}
	return status
}

// newWalk returns the call for the components up to the next "..".
func (r *Resolution) newWalk() *walk {
	request := r.Final
	w := &walk{route: r.Route, count: slices.Index(r.Route.names, ".."), request: &request}
	if w.count >= 0 {
		request = protocol.Request{Op: protocol.OpAccess, Mode: unix.X_OK, Flags: protocol.FlagFollow}
	} else if w.count = len(r.Route.names); request.Op == protocol.OpOpen {
		w.finalOp = protocol.OpOpen
	}
	if r.Route.ending == endsWithSlash {
		request.Flags |= protocol.FlagFollow
	}
	request.Target.Path = strings.Join(r.Route.names[:w.count], "/")
	return w
}
