package volume

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const anyAccess = unix.R_OK | unix.W_OK | unix.X_OK

// getOpenAccess returns the access that the handle of an open request gives.
func getOpenAccess(request *protocol.Request) uint32 {
	switch {
	case request.Flags&protocol.FlagExecute != 0:
		return unix.X_OK
	case request.OpenFlags&unix.O_ACCMODE == unix.O_RDONLY:
		return unix.R_OK
	case request.OpenFlags&unix.O_ACCMODE == unix.O_WRONLY:
		return unix.W_OK
	}
	return unix.R_OK | unix.W_OK
}

// checkOpen makes the checks of may_open in fs/namei.c, in its order.
func checkOpen(request *protocol.Request, file *tree.File) error {
	access, flags := getOpenAccess(request), request.OpenFlags
	if flags&unix.O_TRUNC != 0 {
		access |= unix.W_OK
	}
	switch fileType := file.Attributes.GetType(); {
	case flags&unix.O_DIRECTORY != 0 && fileType != unix.S_IFDIR:
		return unix.ENOTDIR
	case fileType == unix.S_IFLNK:
		return unix.ELOOP
	case fileType != unix.S_IFREG && access&unix.X_OK != 0:
		return unix.EACCES
	case fileType == unix.S_IFDIR && (access&unix.W_OK != 0 || flags&unix.O_CREAT != 0):
		return unix.EISDIR
	case fileType != unix.S_IFREG && fileType != unix.S_IFDIR:
		return unix.ENXIO // the client's kernel opens FIFOs, sockets and devices
	}
	if err := file.CheckAccess(access); err != nil {
		return err
	}
	if file.IsAppendOnly && access&unix.W_OK != 0 && flags&(unix.O_APPEND|unix.O_TRUNC) != unix.O_APPEND {
		return unix.EPERM
	}
	return nil
}

// issueHandle completes an open of file by opener. The caller has locked the
// inode, so that a conflicting open sees the hold.
func (v *Volume) issueHandle(call *Call, file protocol.FileID, isDirectory bool, opener protocol.Credentials) {
	access := getOpenAccess(call.Request)
	call.Reply.Handle = &protocol.Handle{Access: access, Opener: opener}
	if access&unix.R_OK != 0 && !isDirectory {
		call.grant(file, protocol.HoldRead)
	}
	// An open that is about to give ETXTBSY must not cause it for others. A mutation has checked already.
	if use, isUse := getProgramUse(access); isUse && (call.Request.Op.IsMutation() || len(v.findUsers(call, use.getOpposite(), file)) == 0) {
		call.grant(file, use.getHoldKind())
	}
}

// findRepeatedOpener returns the opener for the handle that a duplicate gets. The first execution may have
// relied on IDs that the caller has lost since. So the handle has the granted IDs only if those suffice
// for the open; otherwise it has the claimed ones, with which checkOpener checks each call.
func (v *Volume) findRepeatedOpener(call *Call, id protocol.FileID) protocol.Credentials {
	if call.resolveUser() == nil && (!call.user.HasShrunk || v.mayReopen(call, id)) {
		return call.user.Granted
	}
	claimed := call.Request.Caller
	if claimed.IsAnonymous() { // which would be taken for a squashed root, whom nothing revokes
		claimed.Groups = []uint32{protocol.AnonymousID}
	}
	return claimed
}

// mayReopen reports whether the caller has the access of its open, or owns the file: a creator gets any access, whatever the mode.
func (v *Volume) mayReopen(call *Call, id protocol.FileID) bool {
	file, err := v.tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return false
	}
	defer file.Close()
	return file.Stat() == nil && file.Attributes.UID == call.user.Granted.UID ||
		call.checkAsUser(func() error { return file.CheckAccess(getOpenAccess(call.Request)) }) == nil
}
