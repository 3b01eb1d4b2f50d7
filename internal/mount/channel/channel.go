// Package channel is the mount's end of the shared memory through which one thread
// of libnelfs.so makes requests. preload/channel.c is the other end.
//
// The program can write the memory at any time, so a request is copied before it is
// examined, and a wrong state affects only this channel.
package channel

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	// Version changes with the layout of sharedMemory or the meaning of a message.
	Version = 2
	// IdleTimeout ends a channel without requests.
	IdleTimeout = 100 * time.Millisecond
	// callerSpinTime is how long a caller polls for its reply while CPUs are spare. A caller that sleeps wakes on another CPU.
	callerSpinTime = 500 * time.Microsecond

	memorySize           = 8192
	dataSize             = unix.PathMax + 64
	futexWait, futexWake = 0, 1
)

// The states. The library changes idle to requested, and requested to awaited before it
// sleeps. The mount changes both to idle with its reply. Either may close the channel.
const (
	stateIdle uint32 = iota
	stateRequested
	stateAwaited
	stateClosed
)

// Request is the fixed part of a request.
type Request struct {
	Op, Flags, Mode uint32
	MountID         int32  // of the directory where the path starts
	NodeID          uint64 // of that directory
}

type sharedMemory struct {
	state    atomic.Uint32
	cpu      atomic.Uint32 // on which the caller made its request
	size     atomic.Uint32 // of the path or reply in data
	spinTime atomic.Uint32 // in nanoseconds
	request  Request
	data     [dataSize]byte
}

// Handler answers a channel's requests, one at a time.
type Handler interface {
	// HandleRequest writes a reply and returns its size. Zero closes the channel.
	HandleRequest(request Request, path string, reply []byte) int
	// Close is called once, before the library learns that the mount has closed the channel.
	Close()
}

// Channel is memory that the mount shares with a thread.
type Channel struct {
	threadID uint32
	pidfd    int // see openPidfd
	memory   *sharedMemory

	exitFile    *os.File // nil until CloseAtExit
	exitWatcher sync.WaitGroup
	hasExited   atomic.Bool
}

// getMemoryDevice returns the st_dev of each memfd that has no huge pages, or zero.
var getMemoryDevice = sync.OnceValue(func() uint64 {
	var status unix.Stat_t
	if descriptor, err := unix.MemfdCreate("", unix.MFD_CLOEXEC); err == nil {
		_ = unix.Fstat(descriptor, &status) // zero matches no file
		unix.Close(descriptor)
	}
	return status.Dev
})

// Open maps the memfd with that number in a thread that is blocked in an upcall. Serve must follow.
func Open(processID int, threadID, number uint32) (*Channel, error) {
	c := &Channel{threadID: threadID}
	file, err := c.OpenFile(number)
	if err != nil {
		return nil, err
	}
	defer unix.Close(file.Descriptor)
	if file.Device != getMemoryDevice() {
		return nil, fmt.Errorf("descriptor %d of thread %d is not a memfd", number, threadID)
	}
	descriptor, err := unix.Open(fmt.Sprint("/proc/self/fd/", file.Descriptor), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	// The thread may lack write access to a memfd that has another process's data.
	if size, _ := unix.Seek(descriptor, 0, unix.SEEK_END); size != 0 {
		return nil, fmt.Errorf("memfd %d of thread %d is not empty", number, threadID)
	}
	// An access beyond the file's end would raise SIGBUS here.
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK); err != nil {
		return nil, err
	}
	if err := unix.Ftruncate(descriptor, memorySize); err != nil {
		return nil, err
	}
	address, err := unix.MmapPtr(descriptor, 0, nil, memorySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	// A child of a concurrent fork inherits the descriptor, but not the thread's mapping.
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_FUTURE_WRITE); err != nil {
		return nil, errors.Join(err, unix.MunmapPtr(address, memorySize))
	}
	c.memory, c.pidfd = (*sharedMemory)(address), openPidfd(processID, threadID)
	return c, nil
}

// Serve answers requests until the channel closes, and releases it.
func (c *Channel) Serve(handler Handler) {
	thread := lockWorkerThread()
	defer thread.unlock()
	for memory := c.memory; c.waitForRequest(); {
		cpu := memory.cpu.Load()
		size := handler.HandleRequest(memory.request, string(memory.data[:min(memory.size.Load(), unix.PathMax)]), memory.data[:])
		if size == 0 {
			break
		}
		memory.size.Store(uint32(size))
		c.setState(stateIdle)
		thread.moveTo(int(cpu))
	}
	handler.Close()
	c.setState(stateClosed)
	c.stopExitWatcher()
	unix.Close(c.pidfd)
	_ = unix.MunmapPtr(unsafe.Pointer(c.memory), memorySize) // the range is valid
}

// waitForRequest returns false if the channel must close. The library repeats a request that arrives after that.
func (c *Channel) waitForRequest() bool {
	state := &c.memory.state
	if spin.HasSpareCPUs() {
		c.memory.spinTime.Store(uint32(callerSpinTime))
	} else {
		c.memory.spinTime.Store(0)
	}
	for state.Load() == stateIdle {
		if c.hasExited.Load() {
			return false
		}
		_, errno := blocking.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(state)), futexWait, uintptr(stateIdle), uintptr(unsafe.Pointer(&idleTimespec)), 0, 0)
		if errors.Is(errno, unix.ETIMEDOUT) {
			break
		}
	}
	current := state.Load()
	return current == stateRequested || current == stateAwaited
}

var idleTimespec = unix.NsecToTimespec(int64(IdleTimeout))

func (c *Channel) setState(state uint32) {
	if c.memory.state.Swap(state) == stateAwaited {
		c.wakeWaiter()
	}
}

func (c *Channel) wakeWaiter() {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&c.memory.state)), futexWake, 1) // the address is valid
}
