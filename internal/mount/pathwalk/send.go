package pathwalk

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// needsGroups reports whether the server checks a permission for request.
func needsGroups(request *protocol.Request) bool {
	switch request.Op {
	case protocol.OpLookup, protocol.OpReadLink, protocol.OpGetUsage:
		return request.Target.Path != ""
	default:
		return request.Handle == nil
	}
}

// Send makes a call as the caller, on a path below the upcall's node, unless
// this system call has made it already. The reply is nil if the server gave none.
func (u *Upcall) Send(request *protocol.Request) (*protocol.Reply, fuse.Status) {
	reply := u.takeStep(request)
	if reply != nil {
		return u.acceptReply(request, reply)
	}
	return u.SendToServer(request)
}

func (u *Upcall) acceptReply(request *protocol.Request, reply *protocol.Reply) (*protocol.Reply, fuse.Status) {
	u.KeepReply(reply)
	return reply, u.translateStatus(request, remote.GetStatus(reply))
}

// SendToServer is Send without the plan.
func (u *Upcall) SendToServer(request *protocol.Request) (reply *protocol.Reply, status fuse.Status) {
	if status = u.checkDeferredFailures(request); !status.Ok() {
		return nil, status
	}
	if u.Header.Pid == 0 && (request.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY || request.OpenFlags&unix.O_TRUNC != 0) {
		u.Refuse(upcall.UninspectableReason) // before the truncation, since each write would be refused
		return nil, fuse.EACCES
	}
	request.Target.Base, request.Caller = u.Node.Reference, inode.GetCaller(u.Header)
	request.SetWaitingThread(u.Header.Pid)
	if needsGroups(request) {
		if request.Caller, status = u.ReadCredentials(); !status.Ok() {
			return nil, status
		}
	}
	if request.Op.IsMutation() && u.getPrediction() != nil {
		reply, status = u.sendPredicted(u.getPrediction(), *request)
	} else {
		reply, status = u.walker.server.Send(request)
	}
	if reply == nil {
		return nil, status
	}
	return u.acceptReply(request, reply)
}
