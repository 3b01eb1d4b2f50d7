package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// sendChange is send for a change to the attributes of the upcall's node. The server
// may defer one that is made through a descriptor, since close and fsync flush it.
// target is nil if the kernel names no handle, which it does only for ftruncate.
func (u *upcall) sendChange(request *protocol.Request, target *handle) (*protocol.Reply, fuse.Status) {
	if target == nil {
		target = u.findChangedHandle()
	}
	if target == nil || target.deferralFlag == 0 || u.fs.nodes.hasPages(u.node) { // writeback would overlap the change
		return u.send(request)
	}
	if request.Handle == nil {
		credentials, status := u.readCredentials()
		if !status.Ok() {
			return nil, status
		}
		request.Caller, request.Target.Base = credentials, u.node.reference
	}
	request.Flags |= target.deferralFlag
	reply, status := convertResult(u.fs.client.ChangeAttributes(target.writer, request))
	if reply == nil {
		return nil, status
	}
	return u.acceptReply(request, reply)
}

// findChangedHandle returns the handle of the system call's descriptor, or nil if that is in doubt.
func (u *upcall) findChangedHandle() (only *handle) {
	u.fs.nodes.mu.Lock()
	if len(u.node.handles) == 1 {
		for open := range u.node.handles {
			only = open
		}
	}
	u.fs.nodes.mu.Unlock()
	if only == nil || !u.getSystemCall().ChangesOpenFile() {
		return nil
	}
	return only
}
