package pathwalk

import (
	"cmp"
	"math"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// translateStatus handles the server's ESTALE for a directory that is gone. If
// this system call has just found it by name, the name may now belong to another,
// and ESTALE makes the kernel walk again, once. Otherwise it is a descriptor's or
// a working directory, and the answer is ENOENT as on a local disk.
func (u *Upcall) translateStatus(request *protocol.Request, status fuse.Status) fuse.Status {
	if status != kernel.StatusStale || !u.Node.IsDirectory {
		if request.Target.Path == "" { // the walk is over
			u.state.call.lastDirectory, u.state.call.isWalkingAgain = nil, false
		}
		return status
	}
	if state := u.getState(); request.Target.Path == "" {
		u.HasLostDirectory = state.lastDirectory == u.Node
		// An open has one retry for its walk and its request together, and other calls one for each.
		state.isWalkingAgain = u.HasLostDirectory && !state.isWalkingAgain && (!state.mayBeLastWalk || !fusedev.IsOpen(u.Header))
		state.lastDirectory = nil
		if state.isWalkingAgain {
			return u.RequestSecondWalk()
		}
	}
	return fuse.ENOENT
}

// IsRemovedDirectory interprets the status of a call on the upcall's node itself.
func (u *Upcall) IsRemovedDirectory(status fuse.Status) bool {
	return status == fuse.ENOENT && u.Node.IsDirectory && u.GetDeferredFailure(u.Node.Reference).Ok()
}

// ChangeLostDirectory answers a change to a directory that was removed after its
// lookup in the second walk too. A local disk would change the removed directory,
// so only the permission matters.
func (u *Upcall) ChangeLostDirectory(change *protocol.AttributeChange, out *fuse.AttrOut) fuse.Status {
	const unchanged = math.MaxUint32
	credentials, status := u.ReadCredentials()
	entry := &protocol.Entry{Node: u.Node.Reference, Attributes: u.walker.nodes.GetAttributes(u.Node)}
	owner, group := entry.Attributes.UID, entry.Attributes.GID
	isPermitted := credentials.UID == owner
	if change.Mask == protocol.ChangeOwner {
		isPermitted = isPermitted && (change.UID == unchanged || change.UID == owner) &&
			slices.Contains(append(credentials.Groups, credentials.GID, group, unchanged), change.GID)
	}
	if !isPermitted && credentials.UID != 0 {
		return cmp.Or(status, fuse.EPERM)
	}
	entry.Attributes.LinkCount = 0
	out.Attr = inode.ConvertAttributes(entry)
	return status
}

// RequestSecondWalk returns the status for which the kernel walks the caller's path again, once.
func (u *Upcall) RequestSecondWalk() fuse.Status {
	u.getState().mayBeLastWalk = true
	return kernel.StatusStale
}

// MayBeLastWalk reports whether the kernel may have used its retry after ESTALE in the caller's system call.
func (u *Upcall) MayBeLastWalk() bool { return u.getState().mayBeLastWalk }

// MarkLastWalk sets MayBeLastWalk for the thread's latest system call, without inspecting the caller.
func (u *Upcall) MarkLastWalk() { u.state.call.mayBeLastWalk = true }
