package fusedev

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	// minReaderCount lets one reader take a request without starting another.
	minReaderCount = 2
	// maxBufferCount bounds the workers of /dev/fuse, each of which owns a buffer.
	maxBufferCount = 64
	// watchTimeout is how long a watcher stays after the last request.
	watchTimeout = time.Millisecond
	// surplusTimeout is how long a reader beyond minReaderCount stays unneeded before it ends.
	surplusTimeout = time.Second
)

var errSurplus = errors.New("enough other workers are reading")

// runWorker handles requests on the goroutine that read them. There is always
// another reader meanwhile, because a handler may wait
// for a later request: an unlock, or the READ for a page of its caller's memory.
func (c *Connection) runWorker() {
	defer c.readers.workerCount.Add(-1)
	input, event := bufferPool.Get().(*buffer), new(unix.EpollEvent)
	defer bufferPool.Put(input)
	for c.armDevice(); ; {
		next, err := c.waitForRequest(input, event)
		if errors.Is(err, errSurplus) {
			return
		} else if err == nil && !c.leaveReaders() {
			c.armIfDeferred()
			c.startOverflowHandler(next)
			continue
		}
		// Under load a worker goes from one request to the next without a handoff.
		for err == nil {
			header := *next.getHeader()
			next, err = c.handleAndReceive(next, input)
			if c.options.UseCPUWorkers {
				c.startCPUWorker(header.Pid)
			} else if errors.Is(err, unix.EAGAIN) {
				c.followCaller(&header, input)
			}
		}
		if !errors.Is(err, unix.EAGAIN) {
			if !errors.Is(err, unix.ENODEV) {
				c.options.Logger.Error("cannot read from /dev/fuse", "error", err,
					"remedy", "restart the mount")
			}
			c.close()
			signalEvent(c.readers.wakeFD)
			return
		}
		c.readers.count.Add(1)
	}
}

// handleAndReceive answers current, and returns the next request or EAGAIN.
func (c *Connection) handleAndReceive(current request, input *buffer) (next request, err error) {
	if isBrief(current) {
		c.brief.count.Add(1)
		defer func() { c.endBriefWork(err == nil && isBrief(next)) }()
	}
	c.handleRequest(current, input)
	next, err = c.receiveUnfollowed(input)
	for start := c.brief.noteProgress(); errors.Is(err, unix.EAGAIN) && c.brief.shouldLinger() && c.getEnabledDispatcher() == nil && time.Since(processStart)-start < lingerTime; {
		next, err = c.receiveUnfollowed(input)
	}
	return next, err
}

// receiveUnfollowed returns the first request that no follower takes.
func (c *Connection) receiveUnfollowed(input *buffer) (request, error) {
	for {
		next, err := c.receive(input)
		isPassed := err == nil && (c.followers.passRequest(next, nil) || c.getEnabledDispatcher().passRequest(next, -1))
		if !isPassed {
			return next, err
		}
	}
}

// leaveReaders returns false if the calling worker must remain a reader, since no other can start.
func (c *Connection) leaveReaders() bool {
	switch remainingCount := c.readers.count.Add(-1); {
	case remainingCount > 0:
	case c.readers.workerCount.Load() < maxBufferCount:
		c.startWorker()
	default:
		c.readers.count.Add(1)
		return false
	}
	return true
}

func (c *Connection) startWorker() {
	c.readers.workerCount.Add(1)
	c.readers.count.Add(1)
	c.readers.workers.Go(c.runWorker)
}

func (c *Connection) waitForRequest(input *buffer, event *unix.EpollEvent) (next request, err error) {
	r := &c.readers
	for hasSlept := false; ; hasSlept = true {
		err = unix.EAGAIN
		if !c.options.UseCPUWorkers && r.startWatching() {
			next, err = c.watchDevice(input)
			if remainingCount := r.watcherCount.Add(-1); remainingCount == 0 {
				c.armAfterRead(next, err)
			}
		} else if hasSlept {
			if d := c.dispatcher.Load(); d != nil {
				d.waker.ReaderRing.Clear()
			}
			next, err = c.receiveUnfollowed(input)
			c.armAfterRead(next, err)
		}
		if !errors.Is(err, unix.EAGAIN) {
			return next, err
		}
		isNeeded := r.sleep(event)
		if !isNeeded && r.retire() {
			return request{}, errSurplus
		}
	}
}

// watchDevice returns a request that no follower takes, or EAGAIN once requests stop or CPUs are needed.
func (c *Connection) watchDevice(input *buffer) (next request, err error) {
	r := &c.readers
	tryReceive := func() bool {
		next, err = c.receiveUnfollowed(input)
		if !errors.Is(err, unix.EAGAIN) {
			return true
		}
		c.disarmDevice()
		return false
	}
	tryInTurn := func() bool {
		if r.isReading.Load() || r.isReading.Swap(true) {
			return false
		}
		defer r.isReading.Store(false)
		return tryReceive()
	}
	receivedCount, lastActivity := c.receivedCount.Load(), time.Now()
	for isDone := tryReceive(); !isDone && spin.IsAllowed() && time.Since(lastActivity) < watchTimeout; {
		if overdue := c.followers.takeOverdueRequest(); overdue != nil {
			return overdue.request, nil
		}
		isDone = spin.Until(overdueTime, tryInTurn)
		if count := c.receivedCount.Load(); count != receivedCount {
			receivedCount, lastActivity = count, time.Now()
		}
	}
	return next, err
}
