package fscall

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// AnyAccess has the bits of every access that a handle can give.
const AnyAccess = unix.R_OK | unix.W_OK | unix.X_OK

// ReadAccess has the bits of the handles that may read data.
const ReadAccess = unix.R_OK | unix.X_OK

// HasHandle reports whether the target of request is a handle with any of the bits in access.
func HasHandle(request *protocol.Request, access uint32) bool {
	return request.Handle != nil && request.Handle.Access&access != 0 && request.Target.Path == ""
}

// GetOpenAccess returns the access that the handle of an open request gives.
func GetOpenAccess(request *protocol.Request) uint32 {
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

// GetReadHolds returns the holds that a handle with access has for reading.
func GetReadHolds(access uint32, isDirectory bool) protocol.HoldSet {
	if access&unix.R_OK == 0 || isDirectory {
		return 0
	}
	return protocol.HoldRead
}

// GetCheckedAccess returns the access for which an open request needs permission.
func GetCheckedAccess(request *protocol.Request) uint32 {
	if request.OpenFlags&unix.O_TRUNC != 0 {
		return GetOpenAccess(request) | unix.W_OK
	}
	return GetOpenAccess(request)
}

// CheckOpenType makes those checks of CheckOpen that precede the permission check. fileType has the S_IFMT bits.
func CheckOpenType(request *protocol.Request, fileType uint32) error {
	switch access, flags := GetCheckedAccess(request), request.OpenFlags; {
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
	return nil
}

// CheckOpen makes the checks of may_open in fs/namei.c, in its order.
func CheckOpen(request *protocol.Request, file *tree.File) error {
	if err := CheckOpenType(request, file.Attributes.GetType()); err != nil {
		return err
	}
	access, flags := GetCheckedAccess(request), request.OpenFlags
	if err := file.CheckAccess(access); err != nil {
		return err
	}
	if file.IsAppendOnly && access&unix.W_OK != 0 && flags&(unix.O_APPEND|unix.O_TRUNC) != unix.O_APPEND {
		return unix.EPERM
	}
	return nil
}

// ChangesData reports whether a successful request changes a file's bytes or size.
func ChangesData(request *protocol.Request) bool {
	return request.Op == protocol.OpWrite || request.Op == protocol.OpAllocate ||
		request.Op == protocol.OpCreate && request.OpenFlags&unix.O_TRUNC != 0 ||
		request.Op == protocol.OpSetAttributes && request.Change != nil && request.Change.Mask == protocol.ChangeSize
}
