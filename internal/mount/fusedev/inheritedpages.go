package fusedev

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

// A process that is killed during a blocked drop cannot exit, and keeps the connection open.
// So the abort must follow at once. It need not wait for a drop that sleeps in the kernel:
// that has been accepted, and drops its remaining pages when the abort wakes it.

// DropInheritedPages drops the pages of another process's connection. device is not
// an os.File, which would put it into Go's poller, where every request wakes a thread.
func DropInheritedPages(device int, nodeIDs *os.File) {
	dropInheritedPages(device, nodeIDs, dropTimeout)
}

func dropInheritedPages(device int, nodeIDs *os.File, timeout time.Duration) {
	writer := inheritedWriter{device: device}
	dropPages(nodeIDs, writer.write, writer.countBlockedWrites, timeout)
}

// inheritedWriter writes notifications, and knows the threads that do so.
type inheritedWriter struct {
	device    int
	threadIDs sync.Map
}

func (w *inheritedWriter) write(message []byte) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	w.threadIDs.Store(threadID, nil)
	defer w.threadIDs.Delete(threadID)
	// blocking.Syscall6 keeps a stop of the world short in a process that has called stoptimer.AllowIdling.
	if _, errno := blocking.Syscall6(unix.SYS_WRITE, uintptr(w.device), uintptr(unsafe.Pointer(&message[0])), uintptr(len(message)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (w *inheritedWriter) countBlockedWrites() (blockedCount int) {
	prefix := fmt.Appendf(nil, "%d %#x ", unix.SYS_WRITE, w.device) // a runnable thread shows "running"
	for threadID := range w.threadIDs.Range {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", threadID)) // unreadable counts as running
		if bytes.HasPrefix(call, prefix) {
			blockedCount++
		}
	}
	return blockedCount
}
