package pathwalk

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// AuthorizeSpecialFile checks a FIFO or socket at its lookup, because the kernel
// opens or connects to it without another upcall.
func (u *Upcall) AuthorizeSpecialFile(entry *protocol.Entry) fuse.Status {
	mask := u.getSpecialFileAccess(&entry.Attributes)
	if mask == 0 {
		return fuse.OK
	}
	return u.checkAccess(entry, mask)
}

// checkAccess asks the server whether the caller has the access in mask to a file that it has looked up.
func (u *Upcall) checkAccess(entry *protocol.Entry, mask uint32) fuse.Status {
	credentials, status := u.ReadCredentials()
	if status.Ok() {
		var reply *protocol.Reply
		request := &protocol.Request{Op: protocol.OpAccess, Caller: credentials, Target: protocol.Location{Base: entry.Node}, Mode: mask}
		if reply, status = u.walker.server.SendForThread(u.Header.Pid, request); reply != nil {
			u.walker.server.ReleaseHolds(reply)
		}
	}
	return status
}

// getSpecialFileAccess returns the access that the caller's system call can gain.
func (u *Upcall) getSpecialFileAccess(attributes *protocol.Attributes) uint32 {
	// A call that cannot be decoded, and a descriptor from O_PATH, can gain any
	// access. The owner could gain it by chmod anyway.
	anyAccess := uint32(unix.R_OK | unix.W_OK)
	if attributes.GetType() == unix.S_IFSOCK {
		anyAccess = unix.W_OK
	}
	isOwner := attributes.UID == u.Header.Uid
	switch call := u.GetSystemCall(); call.Kind {
	case caller.KindSocket:
		return unix.W_OK
	case caller.KindOpen:
		return getOpenAccess(call.GetFlags(), anyAccess, isOwner)
	case caller.KindOpenHow:
		if flags, ok := u.Thread.ReadOpenHowFlags(call); ok && isOwner {
			return getOpenAccess(flags, anyAccess, isOwner)
		}
		return u.findAccessFromStack(anyAccess)
	case caller.KindUnknown, caller.KindWrite, caller.KindWriteVector, caller.KindResize:
		if isOwner {
			return 0
		}
		return u.findAccessFromStack(anyAccess)
	default:
		return 0
	}
}

// findAccessFromStack is getSpecialFileAccess for another user's file, if the registers do not show the access.
// The stack cannot be forged, but the flags of an open can. So an open needs some access whatever they say:
// with that, the caller could reopen a FIFO through /proc/self/fd anyway, and a socket cannot be opened.
func (u *Upcall) findAccessFromStack(anyAccess uint32) (mask uint32) {
	switch stack := u.Thread.ReadKernelStack(); {
	case stack.CannotUseSpecialFile():
		return 0
	case stack.IsOpen():
		if flags, isOpen := u.Thread.ReadOpenFlags(); isOpen {
			mask = getOpenAccess(flags, anyAccess, false)
		}
	}
	return cmp.Or(mask, anyAccess)
}

// getOpenAccess returns the access that an open of a special file needs.
func getOpenAccess(flags, anyAccess uint32, isOwner bool) uint32 {
	switch {
	case flags&unix.O_DIRECTORY != 0, flags&unix.O_PATH != 0 && isOwner:
		return 0
	case flags&unix.O_PATH != 0:
		return anyAccess
	case flags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL: // fails with EEXIST
		return 0
	case flags&unix.O_ACCMODE == unix.O_WRONLY:
		return unix.W_OK
	case flags&(unix.O_ACCMODE|unix.O_TRUNC) == unix.O_RDONLY:
		return unix.R_OK
	default:
		return unix.R_OK | unix.W_OK
	}
}
