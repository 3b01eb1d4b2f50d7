package upcall

import (
	"log/slog"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// StatusRefused is the result on which libuv repeats a request with an ordinary system call.
const StatusRefused = fuse.Status(unix.EOPNOTSUPP)

// UninspectableReason is why a request is refused whose caller has no thread ID.
const UninspectableReason = "the caller's system call cannot be read; it must be in the mount's PID namespace"

// loggedRefusals has the reasons that Refuse has logged.
var loggedRefusals sync.Map

// Refuse is LogRefusal for the caller of u.
func (u *Request) Refuse(reason string) fuse.Status {
	return LogRefusal(u.logger, reason, u.Header.Pid, u.Header.Uid)
}

// LogRefusal logs the first refusal for reason, and returns StatusRefused.
func LogRefusal(logger *slog.Logger, reason string, pid, uid uint32) fuse.Status {
	_, isLogged := loggedRefusals.LoadOrStore(reason, true)
	if !isLogged {
		logger.Warn("refused a request; later ones are not logged", "reason", reason, "pid", pid, "uid", uid,
			"remedy", "run the program in the mount's PID namespace, and configure it to use read and write, such as with UV_USE_IO_URING=0")
	}
	return StatusRefused
}
