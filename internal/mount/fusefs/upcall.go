package fusefs

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// upcall is one synchronous FUSE request, together with the thread that waits for it.
type upcall struct {
	fs     *fileSystem
	header *fuse.InHeader
	node   *node
	thread *thread
	// channel is set if the request came through one, and not from the kernel.
	channel *libraryChannel

	systemCallID     caller.SystemCallID
	systemCall       caller.SystemCall
	hasSystemCall    bool
	paths            *[2]string
	hasState         bool
	hasLostDirectory bool              // node is a directory that was removed after this system call found it
	replies          []*protocol.Reply // end releases the holds that are left in these
	replyBuffer      [2]*protocol.Reply
}

func (fs *fileSystem) beginUpcall(header *fuse.InHeader) *upcall {
	u := &upcall{fs: fs, header: header, thread: fs.threads.acquire(header.Pid)}
	if u.thread.lastNode == nil || u.thread.lastNode.id != header.NodeId {
		u.thread.lastNode = fs.nodes.get(header.NodeId)
	}
	u.node, u.replies = u.thread.lastNode, u.replyBuffer[:0]
	u.systemCallID = u.thread.GetSystemCallID()
	u.confirmMove()
	return u
}

func (u *upcall) end() {
	for _, reply := range u.replies {
		u.fs.releaseHolds(reply)
	}
	u.fs.threads.release(u.thread)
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
// grant access (mode 0604), so only uid 0 may, and then without capabilities: a
// caller outside the mount's PID namespace has thread ID zero.
func (u *upcall) readCredentials() (protocol.Credentials, fuse.Status) {
	if u.channel != nil {
		return u.channel.credentials, fuse.OK
	}
	credentials, err := u.thread.ReadCredentials(u.header.Uid, u.header.Gid, fusedev.IsOpen(u.header), u.getSystemCall)
	if errors.Is(err, caller.ErrPersonality) {
		return credentials, fuse.ENOTSUP
	}
	if caller.IsShortage(err) {
		u.fs.logger.Error("failed a call, since its caller's groups cannot be read", "uid", credentials.UID, "error", err,
			"remedy", "raise the mount's LimitNOFILE or fs.file-max, or free memory")
		return credentials, fuse.Status(unix.ENFILE)
	}
	if err != nil && credentials.UID == 0 {
		credentials.MissingCapabilities = protocol.FileCapabilities
	} else if err != nil {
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
	if status = u.checkDeferredFailures(request); !status.Ok() {
		return nil, status
	}
	if u.header.Pid == 0 && (request.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY || request.OpenFlags&unix.O_TRUNC != 0) {
		u.refuseRequest(uninspectableReason) // before the truncation, since each write would be refused
		return nil, fuse.EACCES
	}
	request.Target.Base, request.Caller = u.node.reference, getCaller(u.header)
	request.SetWaitingThread(u.header.Pid)
	if needsGroups(request) {
		if request.Caller, status = u.readCredentials(); !status.Ok() {
			return nil, status
		}
	}
	if request.Op.IsMutation() && u.getPrediction() != nil {
		reply, status = u.sendPredicted(u.getPrediction(), *request)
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
