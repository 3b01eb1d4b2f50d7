package fusefs

import (
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// statusDeclined means that the kernel must walk the path, in the ordinary system call.
	statusDeclined = fuse.Status(-2)
	// maxSymlinkCount leaves long chains, and so ELOOP, to the kernel.
	maxSymlinkCount = 8
)

// resolution is a walk of a whole path that does the kernel's part too.
type resolution struct {
	route      route
	final      *protocol.Request // for the last component
	keepsSteps bool

	names []string        // the canonical path so far, including a name that was not found
	nodes []protocol.Node // of names
	plan  plan            // if keepsSteps; the caller must announce or discard it
	reply *protocol.Reply // the last one, or nil if it did not arrive

	endsWithSymlink bool
}

// resolvePath makes one call, and another after each symlink and "..". It
// returns the walk's status, not the final operation's, and declines whatever
// leaves the upcall's node or is rare.
func (u *walkUpcall) resolvePath(r *resolution) fuse.Status {
	r.reply, r.plan = &protocol.Reply{}, plan{owner: u.Header.Owner, clock: u.walker.nodes.GetClock()}
	credentials, status := u.ReadCredentials()
	for symlinkCount := 0; status.Ok(); {
		if len(r.route.names) > 0 && r.route.names[0] == ".." && u.Thread.MayHaveRootOn(u.walker.device.GetNumber()) {
			return statusDeclined // ".." stays at the caller's root
		}
		for len(r.route.names) > 0 && r.route.names[0] == ".." && len(r.names) > 0 {
			r.route, r.names, r.nodes = r.route.skip(1), r.names[:len(r.names)-1], r.nodes[:len(r.nodes)-1]
		}
		if len(r.route.names) == 0 || r.route.names[0] == ".." || r.route.ending == endsWithDot {
			return statusDeclined
		}
		w := r.newWalk()
		w.request.Caller, w.request.Target.Base = credentials, u.Node.Reference
		if len(r.nodes) > 0 {
			w.request.Target.Base = r.nodes[len(r.nodes)-1]
		}
		if r.reply, status = u.walker.server.Send(w.request); r.reply == nil {
			break
		}
		u.KeepReply(r.reply)
		w.reply = r.reply
		if r.keepsSteps {
			steps, _ := w.makeSteps(w.request.Target.Base.ID)
			r.plan.steps = append(r.plan.steps, steps...)
		}
		foundCount := len(r.reply.Entries)
		isSymlink := r.reply.Status == protocol.StatusSymlink
		if isSymlink {
			foundCount--
		}
		r.names = append(r.names, r.route.names[:foundCount]...)
		for index := range foundCount {
			r.nodes = append(r.nodes, r.reply.Entries[index].Node)
		}
		switch r.route = r.route.skip(foundCount); {
		case isSymlink:
			if symlinkCount++; symlinkCount > maxSymlinkCount || strings.HasPrefix(string(r.reply.Data), "/") || !u.mayFollow(w.request.Target.Base, r.reply) {
				return statusDeclined
			}
			r.endsWithSymlink = r.endsWithSymlink || len(r.route.names) == 1
			r.route, status = r.route.follow(string(r.reply.Data)), fuse.OK
		case foundCount < w.count:
			r.names = append(r.names, r.route.names[0])
			if status != fuse.ENOENT && status != fuse.EACCES && status != fuse.ENOTDIR {
				return statusDeclined
			}
		case (len(r.route.names) > 0 || r.route.ending == endsWithSlash) && !r.reply.GetLastEntry().Attributes.IsDirectory():
			return statusDeclined
		case len(r.route.names) == 0:
			return fuse.OK
		}
	}
	return status
}

// newWalk returns the call for the components up to the next "..".
func (r *resolution) newWalk() *walk {
	request := *r.final
	w := &walk{route: r.route, count: slices.Index(r.route.names, ".."), request: &request}
	if w.count >= 0 {
		request = protocol.Request{Op: protocol.OpAccess, Mode: unix.X_OK, Flags: protocol.FlagFollow}
	} else if w.count = len(r.route.names); request.Op == protocol.OpOpen {
		w.finalOp = protocol.OpOpen
	}
	if r.route.ending == endsWithSlash {
		request.Flags |= protocol.FlagFollow
	}
	request.Target.Path = strings.Join(r.route.names[:w.count], "/")
	return w
}

// endsWithPlainName reports whether the last component of the path is a name, and not a symlink.
func (r *resolution) endsWithPlainName() bool {
	return !r.endsWithSymlink && r.route.ending == endsWithName
}
