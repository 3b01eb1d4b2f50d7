// Package selfcall makes system calls on the mount itself. That is the only way to give the
// kernel a size or to move a dentry. See journal/kernel-state-refresh.md.
//
// Invariant: such a call runs on a privatethread, so that a SIGKILL ends the mount. Its thread is
// registered, so that the handlers recognize its requests and do not delay them for a recall.
// The package has no lock; its tokens must not be awaited under one that a handler needs.
package selfcall

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/sys/privatethread"
)

const (
	// RefreshTimeout bounds the wait for a call on the mount itself, for which another client's call may be waiting.
	RefreshTimeout = 2 * time.Second
	// maxOwnCallCount bounds the threads of a volume's calls on itself. Those that
	// block wait for a lock or for the server, as a further one would.
	maxOwnCallCount = 128
)

// Runner makes system calls on one mounted volume, and recognizes their requests.
type Runner struct {
	device *kernel.Device
	logger *slog.Logger
	tokens chan struct{} // see maxOwnCallCount
	states sync.Map      // of the registered threads, by thread ID
}

// NewRunner returns a runner for the volume of device.
func NewRunner(device *kernel.Device, logger *slog.Logger) *Runner {
	return &Runner{device: device, logger: logger, tokens: make(chan struct{}, maxOwnCallCount)}
}

// RunAtRoot runs action with a descriptor of the mount's root, unless no path
// shows this volume any more. See privatethread.Run for what action may use.
// FindState returns state, which may be nil, for the requests that action causes.
func (r *Runner) RunAtRoot(state any, action func(root int)) {
	r.tokens <- struct{}{}
	defer func() { <-r.tokens }()
	isDone := false
	callAt := func(path string) {
		if err := privatethread.Run(func() { isDone = r.callOnRoot(path, state, action) }); err != nil {
			r.logger.Error("cannot start a thread for a call on the mount itself", "error", err)
		}
	}
	if callAt(r.device.GetMountpoint()); isDone {
		return
	}
	mounts, _ := mounttable.Read() // without it, the volume counts as detached
	for _, moved := range mounts {
		if !isDone && moved.Device == r.device.GetNumber() && moved.Root == "/" {
			callAt(moved.Path)
		}
	}
}

// callOnRoot is RunAtRoot on a locked thread. It returns false if path is not on this volume.
func (r *Runner) callOnRoot(path string, state any, action func(root int)) bool {
	root, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(root)
	var status unix.Statx_t
	if unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status) != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != r.device.GetNumber() {
		return false
	}
	defer r.RegisterThread(state)()
	action(root)
	return true
}

// RunUnregistered is privatethread.Run within the volume's limit of threads, for an action that reaches the volume through a descriptor.
func (r *Runner) RunUnregistered(action func()) error {
	r.tokens <- struct{}{}
	defer func() { <-r.tokens }()
	return privatethread.Run(action)
}

// RegisterThread makes the requests of the calling thread, which is locked, count as the mount's own, with state.
func (r *Runner) RegisterThread(state any) (unregister func()) {
	id := uint32(unix.Gettid())
	r.states.Store(id, state)
	return func() { r.states.Delete(id) }
}

// IsOwnThread reports whether ThreadID is registered.
func (r *Runner) IsOwnThread(threadID uint32) bool {
	_, isRegistered := r.states.Load(threadID)
	return isRegistered
}

// FindState returns the state with which ThreadID is registered, or nil if that is not a *State.
func FindState[State any](runner *Runner, threadID uint32) *State {
	value, _ := runner.states.Load(threadID)
	state, _ := value.(*State)
	return state
}
