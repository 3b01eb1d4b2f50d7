package fusefs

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
	// refreshTimeout bounds the wait for a call on the mount itself, for which another client's call may be waiting.
	refreshTimeout = 2 * time.Second
	// maxOwnCallCount bounds the threads of a volume's calls on itself. Those that
	// block wait for a lock or for the server, as a further one would.
	maxOwnCallCount = 128
)

// ownCallRunner makes system calls on one mounted volume, and recognizes their requests.
type ownCallRunner struct {
	device *kernel.Device
	logger *slog.Logger
	tokens chan struct{} // see maxOwnCallCount
	states sync.Map      // of the registered threads, by thread ID
}

// newOwnCallRunner returns a runner for the volume of device.
func newOwnCallRunner(device *kernel.Device, logger *slog.Logger) *ownCallRunner {
	return &ownCallRunner{device: device, logger: logger, tokens: make(chan struct{}, maxOwnCallCount)}
}

// callOnSelf runs action with a descriptor of the mount's root, unless no path
// shows this volume any more. See privatethread.Run for what action may use.
// findCallState returns state, which may be nil, for the requests that action causes.
func (r *ownCallRunner) callOnSelf(state any, action func(root int)) {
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

// callOnRoot is callOnSelf on a locked thread. It returns false if path is not on this volume.
func (r *ownCallRunner) callOnRoot(path string, state any, action func(root int)) bool {
	root, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(root)
	var status unix.Statx_t
	if unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status) != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != r.device.GetNumber() {
		return false
	}
	defer r.registerOwnCall(state)()
	action(root)
	return true
}

// runUnregistered is privatethread.Run within the volume's limit of threads, for an action that reaches the volume through a descriptor.
func (r *ownCallRunner) runUnregistered(action func()) error {
	r.tokens <- struct{}{}
	defer func() { <-r.tokens }()
	return privatethread.Run(action)
}

// registerOwnCall makes the requests of the calling thread, which is locked, count as the mount's own, with state.
func (r *ownCallRunner) registerOwnCall(state any) (unregister func()) {
	id := uint32(unix.Gettid())
	r.states.Store(id, state)
	return func() { r.states.Delete(id) }
}

// isOwnThread reports whether ThreadID is registered.
func (r *ownCallRunner) isOwnThread(threadID uint32) bool {
	_, isRegistered := r.states.Load(threadID)
	return isRegistered
}

// findCallState returns the state with which ThreadID is registered, or nil if that is not a *State.
func findCallState[State any](runner *ownCallRunner, threadID uint32) *State {
	value, _ := runner.states.Load(threadID)
	state, _ := value.(*State)
	return state
}
