package fusedev

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

var processStart = time.Now()

// readerSet is the threads that serve the requests which no cpuWorker takes. They run on any CPU.
//
// They sleep in one epoll instance, which wakes the latest for each event. The device is
// armed for one event at a time, unless the dispatcher has the connection.
type readerSet struct {
	waitingCount atomic.Int32
	totalCount   atomic.Int32

	epollFD int
	wakeFD  int            // an eventfd
	users   sync.WaitGroup // of both descriptors
}

func (r *readerSet) open() error {
	var epollErr, eventErr error
	r.epollFD, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	r.wakeFD, eventErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}
	err := errors.Join(epollErr, eventErr, unix.EpollCtl(r.epollFD, unix.EPOLL_CTL_ADD, r.wakeFD, &event))
	if err != nil {
		r.closeWhenUnused()
	}
	return err
}

func (r *readerSet) closeWhenUnused() {
	signalEvent(r.wakeFD) // each reader that ends wakes the next
	r.users.Wait()
	unix.Close(r.wakeFD)
	unix.Close(r.epollFD)
}

// retire removes a reader, if enough others remain.
func (r *readerSet) retire() bool {
	count := r.waitingCount.Load()
	for count > minReaderCount && !r.waitingCount.CompareAndSwap(count, count-1) {
		count = r.waitingCount.Load()
	}
	return count > minReaderCount
}

// sleep waits for a request or for wakeFD. It returns false if the reader has been surplus for surplusTimeout.
func (r *readerSet) sleep(event *unix.EpollEvent) bool {
	timeout := -1
	if r.totalCount.Load() > minReaderCount {
		timeout = int(surplusTimeout / time.Millisecond)
	}
	count, _ := blocking.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.epollFD), uintptr(unsafe.Pointer(event)), 1, uintptr(timeout), 0, 0)
	return count != 0
}

// armDevice makes the next request, or one that is queued, wake one reader.
func (c *Connection) armDevice() {
	r := &c.readers
	if c.dispatch.isActive() {
		c.wakeReaderIfReadable() // one signal may stand for several requests
		return
	}
	arm := func(descriptor int) error {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		err := unix.EpollCtl(r.epollFD, unix.EPOLL_CTL_MOD, descriptor, &event)
		if errors.Is(err, unix.ENOENT) {
			err = unix.EpollCtl(r.epollFD, unix.EPOLL_CTL_ADD, descriptor, &event)
		}
		return err
	}
	// After any other error, another worker has armed it, or the connection has ended.
	for err := c.useDevice(arm); errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.ENOSPC); err = c.useDevice(arm) {
		time.Sleep(time.Millisecond)
	}
}

func (c *Connection) disarmDevice() {
	_ = c.useDevice(func(descriptor int) error {
		return unix.EpollCtl(c.readers.epollFD, unix.EPOLL_CTL_DEL, descriptor, nil)
	}) // a failure costs only time
}

func (c *Connection) wakeReaderIfReadable() {
	_ = c.useDevice(func(descriptor int) error { // after close, the readers have ended
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0); count > 0 {
			signalEvent(c.readers.wakeFD)
		}
		return nil
	})
}

func signalEvent(eventFD int) {
	_, _ = unix.Write(eventFD, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // an eventfd takes any small value
}
