package dirpair

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The runtime never terminates the main thread, so no Process may run on it.
func init() { runtime.LockOSThread() }

// TestingT is the part of testing.TB that rapid.T implements too.
type TestingT interface {
	require.TestingT
	Cleanup(func())
}

// User is a set of credentials. The zero value is root.
type User struct {
	UID, GID int
	Groups   []uint32
}

// Process is a thread that a file system cannot tell from a separate process: it
// has its own credentials, working directory, umask and descriptor table, and
// the descriptor table is what owns POSIX locks.
//
// Like a child after fork, it inherits the descriptors that are open when it
// starts. Its functions must use raw descriptors rather than os.File, because
// the runtime's poller works on the original descriptor table.
type Process struct {
	ThreadID int
	t        TestingT
	calls    chan func()
	done     chan struct{}
}

// StartProcess starts a Process with user's credentials and umask 0.
func StartProcess(t TestingT, user User) *Process {
	p := &Process{t: t, calls: make(chan func()), done: make(chan struct{})}
	go func() {
		defer close(p.done)
		runtime.LockOSThread() // Never unlocked: the thread ends with the goroutine.
		for call := range p.calls {
			if call == nil {
				return
			}
			call()
		}
	}()
	p.Run(func() {
		p.ThreadID = unix.Gettid()
		require.NoError(t, unix.Unshare(unix.CLONE_FS|unix.CLONE_FILES))
		unix.Umask(0)
		require.NoError(t, SetUser(user))
	})
	t.Cleanup(p.Exit)
	return p
}

// SetUser changes the credentials of the calling Process. The saved user ID
// stays 0, so that a later call can change them again.
func SetUser(user User) error {
	// The wrappers in package unix would change every thread.
	_, _, rootErrno := unix.RawSyscall(unix.SYS_SETRESUID, 0, 0, 0)
	_, _, groupsErrno := unix.RawSyscall(unix.SYS_SETGROUPS, uintptr(len(user.Groups)), uintptr(unsafe.Pointer(unsafe.SliceData(user.Groups))), 0)
	_, _, gidErrno := unix.RawSyscall(unix.SYS_SETRESGID, uintptr(user.GID), uintptr(user.GID), uintptr(user.GID))
	_, _, uidErrno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(user.UID), uintptr(user.UID), 0)
	if rootErrno|groupsErrno|gidErrno|uidErrno != 0 {
		return fmt.Errorf("switch to uid %d (requires root): %w", user.UID, errors.Join(rootErrno, groupsErrno, gidErrno, uidErrno))
	}
	return nil
}

// Run calls function in the Process and waits for it. An assertion that stops
// function also stops the test.
func (p *Process) Run(function func()) {
	returned := make(chan struct{})
	p.calls <- func() { function(); close(returned) }
	select {
	case <-returned:
	case <-p.done:
		p.t.FailNow()
	}
}

// Start calls function in the Process and returns a channel for its result.
func (p *Process) Start(function func() error) <-chan error {
	result := make(chan error, 1)
	p.calls <- func() { result <- function() }
	return result
}

// Exit terminates the Process and returns when the kernel has closed its descriptors.
func (p *Process) Exit() {
	const timeout = time.Minute
	select {
	case p.calls <- nil:
	case <-p.done:
	case <-time.After(timeout):
		p.t.Errorf("thread %d is still in a call after %v", p.ThreadID, timeout)
		return
	}
	for {
		if _, err := os.Stat(fmt.Sprintf("/proc/self/task/%d", p.ThreadID)); err != nil {
			return
		}
		time.Sleep(100 * time.Microsecond)
	}
}
