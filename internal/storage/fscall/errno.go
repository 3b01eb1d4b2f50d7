package fscall

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// ErrSymlink ends a walk at a symlink, which the client's kernel resolves.
var ErrSymlink = errors.New("the walk met a symlink")

// ErrExcludedHost is the EACCES of a host that the export rules give no access.
var ErrExcludedHost = fmt.Errorf("the export rules exclude the host: %w", unix.EACCES)

// SetError stores err, which may be nil, as the errno and status of the reply.
func (c *Call) SetError(err error) {
	if c.Reply.Errno = GetErrno(err); errors.Is(err, ErrSymlink) {
		c.Reply.Status = protocol.StatusSymlink
	}
}

// GetErrno returns the errno in err, zero for nil, and EIO if it has none.
func GetErrno(err error) unix.Errno {
	if err == nil {
		return 0
	}
	if errors.Is(err, ErrSymlink) {
		return unix.ELOOP
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return errno
	}
	return unix.EIO
}
