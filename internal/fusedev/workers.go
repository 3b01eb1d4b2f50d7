package fusedev

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/spin"
)

const (
	// minReaderCount lets one reader take a request without starting another.
	minReaderCount = 2
	// spinTimeout is how long readers spin after the last reply before they sleep.
	spinTimeout = 500 * time.Microsecond
	// surplusTimeout is how long more than minReaderCount readers stay unneeded before one ends.
	surplusTimeout = time.Millisecond
)

// readerSet is the workers that wait for a request from /dev/fuse.
//
// While requests keep coming and CPUs are free, all of them spin. Then a request
// wakes no thread, and neither does the reader that takes it. One sleeping reader
// would cost every caller an interrupt (journal/upcall-transport.md).
type readerSet struct {
	count        atomic.Int32
	sleeperCount atomic.Int32
	isReading    atomic.Bool   // spinning readers take turns, since a read locks the kernel's queue
	replyCount   atomic.Uint64 // shows that the connection is active
	lastShortage atomic.Int64  // when the last but one reader took a request, since processStart
	// wakeFD is an eventfd. poll(2) does not return for a request that a spinning reader has taken.
	wakeFD  int
	workers sync.WaitGroup // the users of wakeFD
}

var (
	processStart = time.Now()
	errSurplus   = errors.New("enough other workers are reading")
)

// runWorker handles requests on the goroutine that read them. There is always
// another reader meanwhile and no limit on workers, because a handler may wait
// for a later request: an unlock, or the READ for a page of its caller's memory.
func (c *Connection) runWorker() {
	input := bufferPool.Get().(*buffer)
	defer bufferPool.Put(input)
	for {
		next, err := c.waitForRequest(input)
		if errors.Is(err, errSurplus) {
			return
		} else if err == nil && c.readers.leave() == 0 {
			c.startWorker()
		}
		// Under load a worker goes from one request to the next without a handoff.
		for err == nil {
			if id := c.follower.recordRequest(next); c.follower.start(id) {
				next, err = c.followCaller(id, next, input)
				continue
			}
			c.handleRequest(next, input)
			c.readers.replyCount.Add(1)
			if err = unix.EAGAIN; !c.follower.isActive() {
				next, err = c.receive(input)
			}
		}
		if !errors.Is(err, unix.EAGAIN) {
			if !errors.Is(err, unix.ENODEV) {
				c.options.Logger.Error("cannot read from /dev/fuse", "error", err,
					"remedy", "restart the mount")
			}
			c.close()
			return
		}
		if !c.readers.join() {
			return
		}
	}
}

func (c *Connection) startWorker() {
	c.readers.count.Add(1)
	c.readers.workers.Go(c.runWorker)
}

func (r *readerSet) closeWhenUnused() {
	r.workers.Wait()
	unix.Close(r.wakeFD)
}

// retire removes a reader that is about to sleep, if enough others remain. Each request wakes all sleepers.
func (r *readerSet) retire() bool {
	count := r.count.Load()
	for count > minReaderCount && !r.count.CompareAndSwap(count, count-1) {
		count = r.count.Load()
	}
	return count > minReaderCount
}

// leave returns the number of readers that remain.
func (r *readerSet) leave() int32 {
	count := r.count.Add(-1)
	if count < minReaderCount {
		r.lastShortage.Store(int64(time.Since(processStart)))
	}
	return count
}

// join counts the worker as a reader, unless there are enough.
func (r *readerSet) join() bool {
	if r.count.Load() >= minReaderCount {
		if !spin.IsAllowed() {
			return false
		}
		if now := int64(time.Since(processStart)); now-r.lastShortage.Load() > int64(surplusTimeout) {
			r.lastShortage.Store(now)
			return false
		}
	}
	r.count.Add(1)
	return true
}

func (c *Connection) waitForRequest(input *buffer) (next request, err error) {
	r := &c.readers
	var overdue overdueCheck
	tryReceive := func() bool {
		if c.follower.isActive() && !overdue.hasOverdueRequest(c) {
			return false
		}
		if r.isReading.Load() || r.isReading.Swap(true) {
			return false
		}
		defer r.isReading.Store(false)
		next, err = c.receive(input)
		return !errors.Is(err, unix.EAGAIN)
	}
	for {
		replyCount := r.replyCount.Load()
		if spin.Until(spinTimeout, tryReceive) {
			r.wakeSleepers()
			return next, err
		}
		if r.replyCount.Load() != replyCount && spin.IsAllowed() {
			continue
		}
		if r.retire() {
			return request{}, errSurplus
		}
		c.sleep()
		if next, err = c.receive(input); !errors.Is(err, unix.EAGAIN) {
			return next, err
		}
	}
}

// sleep waits for a request or for wakeFD.
func (c *Connection) sleep() {
	r := &c.readers
	r.sleeperCount.Add(1)
	defer r.sleeperCount.Add(-1)
	_ = c.useDevice(func(descriptor int) error { // the next read reports any error
		files := [...]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}, {Fd: int32(r.wakeFD), Events: unix.POLLIN}}
		_, err := unix.Poll(files[:], -1)
		if files[1].Revents != 0 {
			_, err = unix.Read(r.wakeFD, make([]byte, 8))
		}
		return err
	})
}

// wakeSleepers makes the sleeping readers spin, if they may.
func (r *readerSet) wakeSleepers() {
	if r.sleeperCount.Load() > 0 && spin.IsAllowed() {
		signalEvent(r.wakeFD)
	}
}

func signalEvent(eventFD int) {
	_, _ = unix.Write(eventFD, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // an eventfd takes any small value
}
