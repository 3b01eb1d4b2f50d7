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

	inHeaderSize  = uint32(unsafe.Sizeof(fuse.InHeader{}))
	outHeaderSize = uint32(unsafe.Sizeof(fuse.OutHeader{}))

	lookupOpcode      = 1
	releaseOpcode     = 18
	initOpcode        = 26
	lockWaitOpcode    = 33
	interruptOpcode   = 36
	notifyReplyOpcode = 41
)

type buffer [MaxDataSize + 4096]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// request is a message from the kernel.
type request struct {
	message  []byte
	releases *sync.WaitGroup // counts this request, if it is a RELEASE
}

func (r request) getHeader() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&r.message[0])) }

// runWorker handles requests on the goroutine that read them. There is always
// another reader meanwhile and no limit on workers, because a handler may wait
// for a later request: an unlock, or the READ for a page of its caller's memory.
func (c *Connection) runWorker() {
	input := bufferPool.Get().(*buffer)
	defer bufferPool.Put(input)
	for {
		next, err := c.waitForRequest(input)
		if err == nil && c.readerCount.Add(-1) == 0 {
			c.startWorker()
		}
		// Under load a worker goes from one request to the next without a handoff.
		for ; err == nil; next, err = c.receive(input) {
			c.handleRequest(next, input)
		}
		if !errors.Is(err, unix.EAGAIN) {
			if !errors.Is(err, unix.ENODEV) {
				c.options.Logger.Error("cannot read from /dev/fuse", "error", err)
			}
			c.close()
			return
		}
		if !c.becomeReader() {
			return
		}
	}
}

func (c *Connection) startWorker() {
	c.readerCount.Add(1)
	go c.runWorker()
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

func (c *Connection) waitForRequest(input *buffer) (request, error) {
	for {
		_ = c.useDevice(func(descriptor int) error { // the read reports any error
			_, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1)
			return err
		})
		if next, err := c.receive(input); !errors.Is(err, unix.EAGAIN) {
			return next, err
		}
	}
}

// receive reads one request, or returns EAGAIN.
func (c *Connection) receive(input *buffer) (request, error) {
	c.receiveMu.RLock()
	defer c.receiveMu.RUnlock()
	return c.receiveLocked(input)
}

func (c *Connection) receiveLocked(input *buffer) (next request, err error) {
	err = c.useDevice(func(descriptor int) error {
		size, err := unix.Read(descriptor, input[:])
		if err == nil {
			next.message = input[:size]
			c.countReleaseLocked(&next)
			c.unansweredCount.Add(1)
		}
		return err
	})
	return next, err
}

func (c *Connection) countReleaseLocked(next *request) {
	if next.getHeader().Opcode == releaseOpcode {
		next.releases = c.releases
		next.releases.Add(1)
	}
}

// dispatchRequest calls the file system, and returns the size of its reply. next.message starts input.
func (c *Connection) dispatchRequest(next request, input, output [][]byte) int {
	if next.releases != nil {
		defer next.releases.Done()
	}
	if header := next.getHeader(); header.NodeId == fuse.FUSE_ROOT_ID {
		header.NodeId = RootID
	}
	return c.passGate(next.getHeader(), input, output)
}

// handleRequest answers a request from /dev/fuse. output may be the request's
// buffer: go-fuse has copied all that it needs before it writes any.
func (c *Connection) handleRequest(next request, output *buffer) {
	defer c.unansweredCount.Add(-1)
	opcode := next.getHeader().Opcode
	size := c.dispatchRequest(next, [][]byte{next.message}, [][]byte{output[:]})
	if size == 0 {
		return
	}
	// ENOENT and ENODEV mean that the kernel no longer waits for the reply.
	if err := c.write(output[:size]); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		c.options.Logger.Error("the kernel refused a reply", "opcode", opcode, "error", err)
	}
	if opcode == initOpcode {
		c.capabilities <- (*fuse.InitOut)(unsafe.Pointer(&output[outHeaderSize])).Flags64()
	}
}

// DrainReleases returns once every RELEASE that the kernel had queued at the
// call has been handled. close queues its RELEASE before it returns, as long as
// fewer than MaxBackground background requests are unanswered.
func (c *Connection) DrainReleases() {
	c.rings.drainQueues()
	input := bufferPool.Get().(*buffer)
	defer bufferPool.Put(input)
	// The queue empties, since its callers get no reply before it has.
	var queued []request
	c.receiveMu.Lock()
	for {
		next, err := c.receiveLocked(input)
		if err != nil { // EAGAIN, or the end of the connection
			break
		}
		next.message = append([]byte(nil), next.message...)
		queued = append(queued, next)
	}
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
