package fusedev

import (
	"errors"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// MaxDataSize is the largest READ or WRITE.
	MaxDataSize = 1 << 20
	// maxReaderCount bounds the idle workers, all of which wake for each request.
	maxReaderCount = 2

	releaseOpcode = 18
)

type buffer [MaxDataSize + 4096]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// request is a message from the kernel.
type request struct {
	message  []byte
	releases *sync.WaitGroup // counts this request, if it is a RELEASE
}

func (r request) getHeader() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&r.message[0])) }

func (c *Connection) startWorker() {
	c.readerCount.Add(1)
	go c.runWorker()
}

// runWorker handles requests on the goroutine that read them. There is always
// another reader meanwhile and no limit on workers, because a handler may wait
// for a later request: an unlock, or the READ for a page of its caller's memory.
func (c *Connection) runWorker() {
	input, output := bufferPool.Get().(*buffer), bufferPool.Get().(*buffer)
	defer bufferPool.Put(input)
	defer bufferPool.Put(output)
	for {
		next, err := c.waitForRequest(input)
		if err != nil {
			if !errors.Is(err, unix.ENODEV) {
				c.options.Logger.Error("cannot read from /dev/fuse", "error", err)
			}
			c.close()
			return
		}
		if c.readerCount.Add(-1) == 0 {
			c.startWorker()
		}
		c.handleRequest(next, output)
		if !c.becomeReader() {
			return
		}
	}
}

// becomeReader counts the worker as a reader, unless there are enough.
func (c *Connection) becomeReader() bool {
	for {
		count := c.readerCount.Load()
		if count >= maxReaderCount {
			return false
		}
		if c.readerCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (c *Connection) waitForRequest(input *buffer) (next request, err error) {
	err = c.useDevice(func(descriptor int) error {
		for {
			c.receiveMu.RLock()
			next, err = c.receiveLocked(descriptor, input)
			c.receiveMu.RUnlock()
			if !errors.Is(err, unix.EAGAIN) {
				return err
			}
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1) // the next read reports any error
		}
	})
	return next, err
}

// receiveLocked reads one request, or returns EAGAIN.
func (c *Connection) receiveLocked(descriptor int, input *buffer) (request, error) {
	size, err := unix.Read(descriptor, input[:])
	if err != nil {
		return request{}, err
	}
	next := request{message: input[:size]}
	if next.getHeader().Opcode == releaseOpcode {
		next.releases = c.releases
		next.releases.Add(1)
	}
	return next, nil
}

func (c *Connection) handleRequest(next request, output *buffer) {
	if next.releases != nil {
		defer next.releases.Done()
	}
	header := next.getHeader()
	if header.NodeId == fuse.FUSE_ROOT_ID {
		header.NodeId = RootID
	}
	size, _ := c.server.HandleRequest([][]byte{next.message}, [][]byte{output[:]})
	if size == 0 {
		return
	}
	// ENOENT and ENODEV mean that the kernel no longer waits for the reply.
	if err := c.write(output[:size]); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		c.options.Logger.Error("the kernel refused a reply", "opcode", header.Opcode, "error", err)
	}
}

// DrainReleases returns once every RELEASE that the kernel had queued at the
// call has been handled. close queues its RELEASE before it returns, as long as
// fewer than MaxBackground background requests are unanswered.
func (c *Connection) DrainReleases() {
	input := bufferPool.Get().(*buffer)
	defer bufferPool.Put(input)
	// The queue empties, since its callers get no reply before it has.
	var queued []request
	c.receiveMu.Lock()
	_ = c.useDevice(func(descriptor int) error { // ends with EAGAIN, or with the connection
		for {
			next, err := c.receiveLocked(descriptor, input)
			if err != nil {
				return err
			}
			next.message = append([]byte(nil), next.message...)
			queued = append(queued, next)
		}
	})
	// A later drain waits for these releases too.
	earlier, later := c.releases, new(sync.WaitGroup)
	later.Add(1)
	defer later.Done()
	c.releases = later
	c.receiveMu.Unlock()

	for _, next := range queued {
		go func() {
			output := bufferPool.Get().(*buffer)
			defer bufferPool.Put(output)
			c.handleRequest(next, output)
		}()
	}
	earlier.Wait()
}
