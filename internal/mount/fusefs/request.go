package fusefs

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// NewRequest returns a request for the file at path below the upcall's node.
func newRequest(op protocol.Op, path string) *protocol.Request {
	return &protocol.Request{Op: op, Target: protocol.Location{Path: path}}
}

const (
	// executeFlag is __FMODE_EXEC, which execve sets and open cannot.
	executeFlag = 0x20
	// serverOpenFlags are the flags that affect the server's checks and results.
	serverOpenFlags = unix.O_ACCMODE | unix.O_CREAT | unix.O_EXCL | unix.O_TRUNC | unix.O_APPEND | unix.O_NOATIME
)

// newOpenRequest returns the request that opens the existing file at path.
func newOpenRequest(path string, flags uint32) *protocol.Request {
	request := newRequest(protocol.OpOpen, path)
	request.OpenFlags = flags & serverOpenFlags &^ (unix.O_CREAT | unix.O_EXCL)
	if flags&unix.O_TRUNC != 0 {
		request.Op, request.Flags = protocol.OpCreate, getDeferralFlag(flags)
	}
	if flags&executeFlag != 0 {
		request.Flags = protocol.FlagExecute
	}
	return request
}

// getDeferralFlag returns FlagDeferrable unless a file's O_ flags ask for each
// write to be durable. A WRITE request adds those of pwritev2 to them.
func getDeferralFlag(openFlags uint32) protocol.Flags {
	if openFlags&unix.O_ACCMODE == unix.O_RDONLY || openFlags&(unix.O_SYNC|unix.O_DSYNC|unix.O_DIRECT) != 0 {
		return 0
	}
	return protocol.FlagDeferrable
}
