package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/caller"
	"nelmark.example/nelfs/internal/protocol"
)

// upcall is one synchronous FUSE request, together with the thread that waits for it.
type upcall struct {
	fs     *fileSystem
	header *fuse.InHeader
	node   *node
	thread *thread

	systemCall       caller.SystemCall
	hasSystemCall    bool
	origin           *callOrigin
	hasLostDirectory bool              // node is a directory that was removed after this system call found it
	replies          []*protocol.Reply // end releases the holds that are left in these
}

func (fs *fileSystem) beginUpcall(header *fuse.InHeader) *upcall {
	u := &upcall{fs: fs, header: header, node: fs.nodes.get(header.NodeId), thread: fs.threads.acquire(header.Pid)}
	u.confirmMove()
	return u
}

func (u *upcall) end() {
	for _, reply := range u.replies {
		u.fs.releaseHolds(reply)
	}
	u.fs.threads.release(u.thread)
}

func (u *upcall) getSystemCall() *caller.SystemCall {
	if !u.hasSystemCall {
		u.systemCall, u.hasSystemCall = u.thread.ReadSystemCall(), true
	}
	return &u.systemCall
}

// callOrigin is everything that can be observed of a system call.
type callOrigin struct {
	owner      fuse.Owner
	systemCall caller.SystemCall
	paths      [2]string
}

func (u *upcall) getOrigin() *callOrigin {
	if u.origin == nil {
		call := u.getSystemCall()
		u.origin = &callOrigin{u.header.Owner, *call, u.thread.ReadPaths(call)}
	}
	return u.origin
}

// getCaller returns the credentials that a request header carries.
func getCaller(header *fuse.InHeader) protocol.Credentials {
	return protocol.Credentials{UID: header.Uid, GID: header.Gid}
}

// needsGroups reports whether the server checks a permission for request.
func needsGroups(request *protocol.Request) bool {
	switch request.Op {
	case protocol.OpLookup, protocol.OpReadLink, protocol.OpGetUsage:
		return request.Target.Path != ""
	default:
		return request.Handle == nil
	}
}

// readCredentials adds the caller's current groups. Going on without them could
// grant access (mode 0604), so only root may: a caller outside the mount's PID
// namespace has thread ID zero.
func (u *upcall) readCredentials() (protocol.Credentials, fuse.Status) {
	credentials := getCaller(u.header)
	var err error
	if credentials.Groups, err = u.thread.ReadGroups(); err != nil && credentials.UID != 0 {
		u.fs.logger.Warn("refused a caller whose groups are unknown", "uid", credentials.UID, "error", err,
			"remedy", "run the mount in its callers' PID namespace or an ancestor, with /proc mounted")
		return credentials, fuse.EACCES
	}
	return credentials, fuse.OK
}

// send makes a call as the caller, on a path below the upcall's node, unless
// this system call has made it already. The reply is nil if the server gave none.
func (u *upcall) send(request *protocol.Request) (*protocol.Reply, fuse.Status) {
	reply := u.takeStep(request)
	if len(u.thread.plan.steps) == 0 && request.Op != protocol.OpReadLink {
		u.thread.plan = plan{} // the walk is over
	}
	if reply != nil {
		return u.acceptReply(request, reply)
	}
	return u.sendToServer(request)
}

func (u *upcall) acceptReply(request *protocol.Request, reply *protocol.Reply) (*protocol.Reply, fuse.Status) {
	u.replies = append(u.replies, reply)
	return reply, u.translateStatus(request, getStatus(reply))
}

func (u *upcall) sendToServer(request *protocol.Request) (reply *protocol.Reply, status fuse.Status) {
	request.Target.Base, request.Caller = u.node.reference, getCaller(u.header)
	if needsGroups(request) {
		if request.Caller, status = u.readCredentials(); !status.Ok() {
			return nil, status
		}
	}
	if p := u.getPrediction(); p != nil && request.Op.IsMutation() {
		reply, status = u.sendPredicted(p, *request)
	} else {
		reply, status = u.fs.send(request)
	}
	if reply == nil {
		return nil, status
	}
	return u.acceptReply(request, reply)
}

// newRequest returns a request for the file at path below the upcall's node.
func newRequest(op protocol.Op, path string) *protocol.Request {
	return &protocol.Request{Op: op, Target: protocol.Location{Path: path}}
}

// sendOnce handles an upcall that is one call and has no result but its status.
func (fs *fileSystem) sendOnce(header *fuse.InHeader, request *protocol.Request) fuse.Status {
	u := fs.beginUpcall(header)
	defer u.end()
	_, status := u.send(request)
	return status
}
