package fusefs

import (
	"log/slog"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// statusRefused is the result on which libuv repeats a request with an ordinary system call.
const statusRefused = fuse.Status(unix.EOPNOTSUPP)

// uninspectableReason is why a request is refused whose caller has no thread ID.
const uninspectableReason = "the caller's system call cannot be read; it must be in the mount's PID namespace"

// loggedRefusals has the reasons that refuseRequest has logged.
var loggedRefusals sync.Map

// refuseRequest is logRefusal for the caller of u.
func (u *upcall) refuseRequest(reason string) fuse.Status {
	return logRefusal(u.logger, reason, u.header.Pid, u.header.Uid)
}

// logRefusal logs the first refusal for reason, and returns statusRefused.
func logRefusal(logger *slog.Logger, reason string, pid, uid uint32) fuse.Status {
	_, isLogged := loggedRefusals.LoadOrStore(reason, true)
	if !isLogged {
		logger.Warn("refused a request; later ones are not logged", "reason", reason, "pid", pid, "uid", uid,
			"remedy", "run the program in the mount's PID namespace, and configure it to use read and write, such as with UV_USE_IO_URING=0")
	}
	return statusRefused
}
