package fusedev

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minReaderCount lets one reader take a request without starting another.
	minReaderCount = 2
	// maxBufferCount bounds the readers, each of which owns a buffer.
	maxBufferCount = 64
	// surplusTimeout is how long a reader beyond minReaderCount stays unneeded before it ends.
	surplusTimeout = time.Second
)

var errSurplus = errors.New("enough other readers are waiting")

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
			c.startOverflowHandler(next)
			continue
		}
		// Under load a reader goes from one request to the next without a handoff.
		for err == nil {
			callerID := next.getHeader().Pid
			c.handleRequest(next, input)
			c.prepareCPUWorker(callerID)
			next, err = c.receiveUnassigned(input)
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

// receiveUnassigned returns the first request that no cpuWorker takes.
func (c *Connection) receiveUnassigned(input *buffer) (request, error) {
	for {
		next, err := c.receive(input)
		if err != nil || !c.passRequest(next) {
			return next, err
		}
	}
}

// leaveReaders returns false if the calling reader must keep waiting, since no other can start.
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
			c.armDevice()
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
