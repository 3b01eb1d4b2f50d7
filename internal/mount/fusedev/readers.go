package fusedev

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
	"nelmark.example/nelfs/internal/sys/spin"
)

var processStart = time.Now()

// readerSet is the workers that wait for a request from /dev/fuse.
//
// They sleep in one epoll instance, which wakes the latest for each request. While
// CPUs are spare, one or two are watchers instead, and the device is disarmed, so
// that a request wakes no thread. The last watcher arms it again, as does any other
// reader that takes its event; briefWorkers may defer that.
type readerSet struct {
	count        atomic.Int32
	workerCount  atomic.Int32 // readers or not
	watcherCount atomic.Int32
	isReading    atomic.Bool // spinning watchers take turns, since a read locks the kernel's queue
	isArmed      atomic.Bool // a hint for the watchers
	isSummoned   atomic.Bool // wakeFD has an event that no reader has taken

	epollFD int
	// wakeFD is an eventfd. No sleeper returns for a request that a follower has taken.
	wakeFD  int
	workers sync.WaitGroup // the users of both descriptors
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
	r.workers.Wait()
	unix.Close(r.wakeFD)
	unix.Close(r.epollFD)
}

// startWatching reports whether the calling reader becomes a watcher. A second
// one lets the first take a request without waking a successor.
func (r *readerSet) startWatching() bool {
	return spin.IsAllowed() && (r.watcherCount.CompareAndSwap(0, 1) || spin.HasIdleCPU() && r.watcherCount.CompareAndSwap(1, 2))
}

// retire removes a reader, if enough others remain.
func (r *readerSet) retire() bool {
	count := r.count.Load()
	for count > minReaderCount && !r.count.CompareAndSwap(count, count-1) {
		count = r.count.Load()
	}
	return count > minReaderCount
}

// sleep waits for a request or for wakeFD. It returns false if the reader has been surplus for surplusTimeout.
func (r *readerSet) sleep(event *unix.EpollEvent) bool {
	timeout := -1
	if r.workerCount.Load() > minReaderCount {
		timeout = int(surplusTimeout / time.Millisecond)
	}
	count, _ := blocking.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.epollFD), uintptr(unsafe.Pointer(event)), 1, uintptr(timeout), 0, 0)
	if r.isSummoned.Load() {
		r.isSummoned.Store(false)
	}
	return count != 0
}

// summonWatcher wakes a reader, unless there is a watcher.
func (r *readerSet) summonWatcher() {
	if r.watcherCount.Load() == 0 && !r.isSummoned.Load() {
		r.isSummoned.Store(true)
		signalEvent(r.wakeFD)
	}
}

// armDevice makes the next request, or one that is queued, wake one reader.
func (c *Connection) armDevice() {
	r := &c.readers
	if c.getEnabledDispatcher() != nil {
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
	if !r.isArmed.Load() {
		r.isArmed.Store(true)
	}
}

func (c *Connection) disarmDevice() {
	if r := &c.readers; r.isArmed.Load() {
		r.isArmed.Store(false)
		_ = c.useDevice(func(descriptor int) error { return unix.EpollCtl(r.epollFD, unix.EPOLL_CTL_DEL, descriptor, nil) }) // a failure costs only time
	}
}

func signalEvent(eventFD int) {
	_, _ = unix.Write(eventFD, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // an eventfd takes any small value
}
