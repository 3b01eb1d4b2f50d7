package caller

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// scanReuseTime lets all volumes of a process share one scan of /proc.
const scanReuseTime = time.Second

var lastScan struct {
	mu         sync.Mutex
	start, end time.Time
	ids        []uint32
}

// ListThreads returns the threads of the PID namespace.
func ListThreads() (ids []uint32) {
	paths, _ := filepath.Glob("/proc/[0-9]*/task/*") // The pattern is valid.
	for _, path := range paths {
		if id, err := strconv.ParseUint(filepath.Base(path), 10, 32); err == nil {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

// ListUninterruptible returns the threads that may be waiting for a kernel lock,
// in a shared slice, and when the scan began. It reads a file for each thread of
// the PID namespace.
func ListUninterruptible() (ids []uint32, start time.Time) {
	lastScan.mu.Lock()
	defer lastScan.mu.Unlock()
	if time.Since(lastScan.end) >= scanReuseTime {
		lastScan.start = time.Now()
		lastScan.ids = slices.DeleteFunc(ListThreads(), func(id uint32) bool { return !IsUninterruptible(id) })
		lastScan.end = time.Now()
	}
	return lastScan.ids, lastScan.start
}

// Invocation tells one system call of a thread from the next, unless that has
// the same registers and transfers no data. It is comparable.
type Invocation struct {
	SystemCall
	// IsFault: the thread is outside any system call.
	IsFault        bool
	transferCounts string
}

// ReadInvocation returns false if the thread is running or has exited.
func (t *Thread) ReadInvocation() (invocation Invocation, ok bool) {
	line, err := t.readFile(&t.syscall)
	if err != nil || bytes.HasPrefix(line, []byte("running")) {
		return Invocation{}, false
	}
	invocation = Invocation{SystemCall: parseSystemCall(line), IsFault: bytes.HasPrefix(line, []byte("-1"))}
	// The kernel counts a read or write when it returns. The file needs CONFIG_TASK_IO_ACCOUNTING.
	counts, _ := readProcFile(fmt.Sprintf("/proc/%d/task/%[1]d/io", t.id))
	for line := range strings.Lines(string(counts)) {
		if strings.HasPrefix(line, "sysc") {
			invocation.transferCounts += line
		}
	}
	return invocation, true
}

// IsCountedTransfer reports whether the Invocation of the next call will differ in any case.
func (i *Invocation) IsCountedTransfer() bool {
	switch i.Number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SENDFILE:
		return i.transferCounts != "" && i.StackPointer != 0
	default:
		return i.transferCounts != "" && (i.Kind == KindWrite || i.Kind == KindWriteVector)
	}
}

// UsesFileSystem reports whether a descriptor, path or mapping that call names is on the file
// system that has that st_dev and mountpoint. It causes no request to it.
func (t *Thread) UsesFileSystem(call *SystemCall, device uint64, mountpoint string) bool {
	isOnDevice := func(descriptor int32) bool {
		link := fmt.Sprintf("/proc/%d/fd/%d", t.id, descriptor)
		if descriptor == unix.AT_FDCWD {
			link = fmt.Sprintf("/proc/%d/cwd", t.id)
		}
		var status unix.Statx_t
		return unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, 0, &status) == nil && unix.Mkdev(status.Dev_major, status.Dev_minor) == device
	}
	if call.StackPointer == 0 {
		return false
	}
	switch call.Number {
	case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		source, _ := call.GetCopyDescriptor(Read)
		target, _ := call.GetCopyDescriptor(Write)
		return isOnDevice(source) || isOnDevice(target)
	case unix.SYS_MMAP:
		return isOnDevice(int32(call.Arguments[4]))
	case unix.SYS_MSYNC:
		regions := []unix.RemoteIovec{{Base: uintptr(call.Arguments[0]), Len: int(call.Arguments[1])}}
		mappings, _ := t.listWritableMappings() // fails only if the thread has exited
		return slices.ContainsFunc(mappings, func(m Mapping) bool { return m.device == device && m.Overlaps(regions) })
	}
	signature, paths := signatures[call.Number], t.ReadPaths(call)
	startsOnDevice := func(path string, position int) bool {
		switch {
		case filepath.IsAbs(path):
			return strings.HasPrefix(path, mountpoint+"/")
		case path == "":
			return isOnDevice(int32(call.Arguments[0]))
		case signature.path == 1:
			return isOnDevice(unix.AT_FDCWD)
		default: // In the *at calls, the directory precedes the path.
			return isOnDevice(int32(call.getArgument(position - 1)))
		}
	}
	return startsOnDevice(paths[0], signature.path) || paths[1] != "" && startsOnDevice(paths[1], signature.secondPath)
}

// ThreadState is what a thread is doing.
type ThreadState uint8

// The values of Activity.State.
const (
	Running ThreadState = iota // or about to run, in the kernel or in user space
	SleepUninterruptible
	SleepInFUSE // interruptibly, in a request to any FUSE file system
	SleepOutsideFUSE
	Exited
)

// Activity is a thread's state, and the CPU time that it has spent in user space.
type Activity struct {
	State    ThreadState
	UserTime time.Duration
}

var canReadKernelStacks = sync.OnceValue(CanReadKernelStacks)

// ReadActivity gives Exited after any error.
func (t *Thread) ReadActivity() Activity {
	const userTimeIndex, clockTick = 11, 10 * time.Millisecond // of "utime", after the name, and its unit; see proc_pid_stat(5)
	line, _ := t.readFile(&t.stat)
	fields := bytes.Fields(line[bytes.LastIndexByte(line, ')')+1:])
	if len(fields) <= userTimeIndex {
		return Activity{State: Exited}
	}
	tickCount, _ := strconv.ParseInt(string(fields[userTimeIndex]), 10, 64) // the kernel prints a number
	activity := Activity{UserTime: time.Duration(tickCount) * clockTick}
	switch fields[0][0] {
	case 'R':
	case 'D':
		activity.State = SleepUninterruptible
	case 'Z', 'X':
		activity.State = Exited
	default: // The stack is incomplete if the thread has been woken meanwhile.
		if stack := t.SampleKernelStack(); stack.ContainsAny("fuse_") {
			activity.State = SleepInFUSE
		} else if stack.IsComplete() || !canReadKernelStacks() {
			activity.State = SleepOutsideFUSE
		}
	}
	return activity
}

// IsUninterruptible reports whether the thread is in a sleep that ordinary signals do not end.
func IsUninterruptible(id uint32) bool {
	thread := NewThread(id)
	defer thread.Close()
	status, _ := thread.readFile(&thread.status)
	return bytes.Contains(status, []byte("\nState:\tD"))
}

// IsKilled reports whether the thread will exit when its system call returns, or is closing its files after a fatal signal.
// The kernel turns every fatal signal that dumps no core into a pending SIGKILL (complete_signal). The thread
// takes that before it exits. do_exit then stores the signal in its exit code, and frees its memory before it closes its files.
func IsKilled(id uint32) bool {
	thread := NewThread(id)
	defer thread.Close()
	status, _ := thread.readFile(&thread.status)
	_, rest, _ := bytes.Cut(status, []byte("\nSigPnd:\t"))
	mask, _, _ := bytes.Cut(rest, []byte("\n"))
	pendingSignals, _ := strconv.ParseUint(string(mask), 16, 64) // zero after an error
	if pendingSignals&(1<<(unix.SIGKILL-1)) != 0 {
		return true
	}
	return !bytes.Contains(status, []byte("\nVmSize:")) && readExitCode(id).Signaled()
}

// readExitCode returns the wait status with which the thread is exiting, or zero after an error.
func readExitCode(id uint32) unix.WaitStatus {
	const exitCodeIndex = 49 // among the fields after the name
	line, _ := readProcFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", id))
	fields := bytes.Fields(line[bytes.LastIndexByte(line, ')')+1:])
	if len(fields) <= exitCodeIndex {
		return 0
	}
	code, _ := strconv.ParseUint(string(fields[exitCodeIndex]), 10, 32)
	return unix.WaitStatus(code)
}
