package volume

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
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
func (c *Call) issueHandle(file protocol.FileID, opener protocol.Credentials) {
	access := getOpenAccess(c.Request)
	c.Reply.Handle = &protocol.Handle{Access: access, Opener: opener}
	if access&unix.W_OK != 0 {
		c.grant(file, protocol.HoldWrite)
	} else if access == unix.X_OK {
		c.grant(file, protocol.HoldExecute)
	}
}

// checkTextBusy gives ETXTBSY if an open conflicts with one on another client.
// Each client's kernel handles its own. The reply keeps its holds either way.
func (c *Call) checkTextBusy() error {
	file, granted := c.Reply.GrantedFile, c.Reply.Granted
	if granted&protocol.HoldWrite != 0 && c.isHeldByOthers(file, protocol.HoldExecute) ||
		granted&protocol.HoldExecute != 0 && c.isHeldByOthers(file, protocol.HoldWrite) {
		c.Reply.Handle = nil
		return unix.ETXTBSY
	}
	return nil
}
