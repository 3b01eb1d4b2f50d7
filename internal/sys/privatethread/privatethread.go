// Package privatethread runs a function on a thread that has its own descriptor table.
//
// The kernel aborts a FUSE connection when its last descriptor closes, and a thread that waits
// for a reply cannot be killed. If a mount's thread made a call on that mount with the shared
// descriptor table, a SIGKILL would leave it and every caller blocked for ever.
package privatethread

import (
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Run runs action on a thread whose descriptor table has only
// what the Go runtime needs. action may use no descriptor but those it opens
// through package unix. The thread ends afterwards.
func Run(action func()) error {
	kept, err := ListRuntimeDescriptors()
	if err != nil {
		return err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the main thread never ends, and /proc/self/fd shows its table
			defer runtime.UnlockOSThread()
			result <- Run(action)
			return
		}
		err := closeDescriptorsExcept(kept)
		if err == nil {
			action()
		}
		result <- err
	}()
	return <-result
}

// runtimeDescriptors caches the first success of ListRuntimeDescriptors.
var runtimeDescriptors struct {
	mu     sync.Mutex
	sorted []uint
}

// ListRuntimeDescriptors returns standard error and each epoll and eventfd descriptor,
// in ascending order. The runtime's poller may use its own on any thread.
func ListRuntimeDescriptors() ([]uint, error) {
	runtimeDescriptors.mu.Lock()
	defer runtimeDescriptors.mu.Unlock()
	if runtimeDescriptors.sorted != nil {
		return runtimeDescriptors.sorted, nil
	}
	time.Sleep(time.Microsecond) // the runtime starts its poller for the first timer
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return nil, err
	}
	descriptors := []uint{uint(unix.Stderr)}
	for _, entry := range entries {
		target, _ := os.Readlink("/proc/self/fd/" + entry.Name()) // it may have been closed
		if target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]" {
			descriptor, _ := strconv.Atoi(entry.Name()) // each name is a number
			descriptors = append(descriptors, uint(descriptor))
		}
	}
	slices.Sort(descriptors)
	runtimeDescriptors.sorted = descriptors
	return descriptors, nil
}

// closeDescriptorsExcept gives the calling thread a table of its own, with at most the sorted descriptors in kept.
func closeDescriptorsExcept(kept []uint) error {
	if err := unix.CloseRange(kept[len(kept)-1]+1, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	first := uint(0)
	for _, descriptor := range kept {
		var status unix.Stat_t
		err := unix.Fstat(int(descriptor), &status)
		if err == nil && status.Mode&unix.S_IFMT == unix.S_IFCHR && descriptor != uint(unix.Stderr) { // /dev/fuse may have reused the number
			unix.Close(int(descriptor))
		}
		if descriptor > first {
			_ = unix.CloseRange(first, descriptor-1, 0) // the range is valid
		}
		first = descriptor + 1
	}
	return nil
}
