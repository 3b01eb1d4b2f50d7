package remote

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// NewRequest returns a request for the file at path below the upcall's node.
func NewRequest(op protocol.Op, path string) *protocol.Request {
	return &protocol.Request{Op: op, Target: protocol.Location{Path: path}}
}

const (
	// ExecuteFlag is __FMODE_EXEC, which execve sets and open cannot.
	ExecuteFlag = 0x20
	// ServerOpenFlags are the flags that affect the server's checks and results.
	ServerOpenFlags = unix.O_ACCMODE | unix.O_CREAT | unix.O_EXCL | unix.O_TRUNC | unix.O_APPEND | unix.O_NOATIME
)

// NewOpenRequest returns the request that opens the existing file at path.
func NewOpenRequest(path string, flags uint32) *protocol.Request {
	request := NewRequest(protocol.OpOpen, path)
	request.OpenFlags = flags & ServerOpenFlags &^ (unix.O_CREAT | unix.O_EXCL)
	if flags&unix.O_TRUNC != 0 {
		request.Op, request.Flags = protocol.OpCreate, GetDeferralFlag(flags)
	}
	if flags&ExecuteFlag != 0 {
		request.Flags = protocol.FlagExecute
	}
	return request
}

// GetDeferralFlag returns FlagDeferrable unless a file's O_ flags ask for each
// write to be durable. A WRITE request adds those of pwritev2 to them.
func GetDeferralFlag(openFlags uint32) protocol.Flags {
	if openFlags&unix.O_ACCMODE == unix.O_RDONLY || openFlags&(unix.O_SYNC|unix.O_DSYNC|unix.O_DIRECT) != 0 {
		return 0
	}
	return protocol.FlagDeferrable
}
