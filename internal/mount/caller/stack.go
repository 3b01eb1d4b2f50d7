package caller

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// KernelStack is the functions in which a thread sleeps. It shows what a request
// is for even if the registers cannot be decoded, and the thread cannot forge it.
// It is empty on a kernel without CONFIG_STACKTRACE.
type KernelStack []byte

// ReadKernelStack returns the stack with which the thread sleeps in its LOOKUP.
// A signal wakes the thread briefly, and a running thread shows no stack or a part of one.
func (t *Thread) ReadKernelStack() KernelStack {
	const maxAttemptCount = 100
	for attempt := 1; ; attempt++ {
		t.readSystemCallLine() // waits until the thread sleeps
		stack, err := readProcFile(fmt.Sprintf("/proc/%d/stack", t.id))
		if err != nil || attempt == maxAttemptCount || KernelStack(stack).ContainsAny("fuse_") || !CanReadKernelStacks() {
			return stack
		}
	}
}

// MayHoldUnvalidatedDentry returns false if the thread is certainly not between
// finding a dentry and the end of its revalidation. It does not wait until the thread sleeps.
func (t *Thread) MayHoldUnvalidatedDentry() bool {
	stackPath := fmt.Sprintf("/proc/%d/stack", t.id)
	content, err := readProcFile(stackPath)
	switch stack := KernelStack(content); {
	case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ESRCH):
		return false
	case stack.ContainsAny("fuse_dentry_revalidate"),
		!stack.IsComplete():
		return true
	case !stack.ContainsAny("lookup", "walk", "path_", "filename_"):
		return false
	}
	// Between the two a walk can be preempted, but does not sleep. wchan is "0" unless the thread sleeps.
	function, _ := readProcFile(fmt.Sprintf("/proc/%d/wchan", t.id))
	laterContent, _ := readProcFile(stackPath)
	return len(function) <= 1 || !bytes.Equal(content, laterContent)
}

// SampleKernelStack returns the thread's stack at this moment, which is incomplete
// while it is on a CPU. Any goroutine may call it, at any time.
func (t *Thread) SampleKernelStack() KernelStack {
	stack, _ := readProcFile(fmt.Sprintf("/proc/%d/stack", t.id))
	return stack
}

// IsComplete reports whether the stack reaches an entry point of the kernel.
func (s KernelStack) IsComplete() bool {
	return s.ContainsAny("entry_SYS", "] asm_", "ret_from_fork", "el0")
}

// CanReadKernelStacks reports whether stacks show the names of functions to this process.
func CanReadKernelStacks() bool {
	runtime.LockOSThread() // the file belongs to the thread that opens it
	defer runtime.UnlockOSThread()
	stack, _ := readProcFile("/proc/thread-self/stack")
	return KernelStack(stack).ContainsAny("proc_pid_stack")
}

// ContainsAny reports whether a function's name contains one of parts.
func (s KernelStack) ContainsAny(parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return bytes.Contains(s, []byte(part)) })
}
