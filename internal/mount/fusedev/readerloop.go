package fusedev

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minReaderCount lets one reader take a request without starting another.
	minReaderCount = 2
	// maxBufferCount bounds the workers of /dev/fuse, each of which owns a buffer.
	maxBufferCount = 64
	// surplusTimeout is how long a reader beyond minReaderCount stays unneeded before it ends.
	surplusTimeout = time.Second
)

var errSurplus = errors.New("enough other workers are reading")

// runReader handles requests on the goroutine that read them. There is always
// another reader meanwhile, because a handler may wait
// for a later request: an unlock, or the READ for a page of its caller's memory.
func (c *Connection) runReader() {
	defer c.readers.totalCount.Add(-1)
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
			callerID := next.getHeader().Pid
			next, err = c.handleAndReceive(next, input)
			c.prepareCPUWorker(callerID)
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
		c.readers.waitingCount.Add(1)
	}
}

// handleAndReceive answers current, and returns the next request or EAGAIN.
func (c *Connection) handleAndReceive(current request, input *buffer) (next request, err error) {
	if isBrief(current) {
		c.brief.count.Add(1)
		defer func() { c.endBriefWork(err == nil && isBrief(next)) }()
	}
	c.handleRequest(current, input)
	next, err = c.receiveUnassigned(input)
	for start := c.brief.noteProgress(); errors.Is(err, unix.EAGAIN) && c.brief.shouldLinger() && !c.dispatch.isActive() && time.Since(processStart)-start < lingerTime; {
		next, err = c.receiveUnassigned(input)
	}
	return next, err
}

// receiveUnassigned returns the first request that no cpuWorker takes.
func (c *Connection) receiveUnassigned(input *buffer) (request, error) {
	for {
		next, err := c.receive(input)
		if err != nil || !c.passRequest(next) {
			return next, err
		}
	}
}

// leaveReaders returns false if the calling worker must remain a reader, since no other can start.
func (c *Connection) leaveReaders() bool {
	switch remainingCount := c.readers.waitingCount.Add(-1); {
	case remainingCount > 0:
	case c.readers.totalCount.Load() < maxBufferCount:
		c.startReader()
	default:
		c.readers.waitingCount.Add(1)
		return false
	}
	return true
}

func (c *Connection) startReader() {
	c.readers.totalCount.Add(1)
	c.readers.waitingCount.Add(1)
	c.readers.users.Go(c.runReader)
}

func (c *Connection) waitForRequest(input *buffer, event *unix.EpollEvent) (next request, err error) {
	r := &c.readers
	for hasSlept := false; ; hasSlept = true {
		err = unix.EAGAIN
		if hasSlept {
			c.dispatch.clearSignals()
			next, err = c.receiveUnassigned(input)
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
