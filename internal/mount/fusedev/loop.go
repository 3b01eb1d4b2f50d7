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

	inHeaderSize  = uint32(unsafe.Sizeof(fuse.InHeader{}))
	outHeaderSize = uint32(unsafe.Sizeof(fuse.OutHeader{}))

	lookupOpcode           = 1
	releaseOpcode          = 18
	flushOpcode            = 25
	releaseDirectoryOpcode = 29
	initOpcode             = 26
	lockWaitOpcode         = 33
	interruptOpcode        = 36
)

type buffer [MaxDataSize + 4096]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// request is a message from the kernel.
type request struct {
	message  []byte
	releases *sync.WaitGroup // counts this request, if it is a RELEASE
	tracked  *trackedRequest // may be nil
}

func (r request) getHeader() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&r.message[0])) }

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
			next.tracked = c.writebacks.add(next.getHeader(), next.message[inHeaderSize:])
			c.unansweredCount.Add(1)
			c.receivedCount.Add(1)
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

// dispatchRequest calls the file system, and returns the size of its reply.
func (c *Connection) dispatchRequest(next request, output []byte) int {
	if next.releases != nil {
		defer next.releases.Done()
	}
	if next.tracked != nil {
		defer c.writebacks.remove(next.tracked)
	}
	if header := next.getHeader(); header.NodeId == fuse.FUSE_ROOT_ID {
		header.NodeId = RootID
	}
	if c.observer != nil {
		c.observer.BeginRequest(*next.getHeader())
		defer c.observer.EndRequest(*next.getHeader())
	}
	return c.passGate(next, output)
}

// handleRequest answers a request from /dev/fuse. output may be the request's
// buffer: go-fuse has copied all that it needs before it writes any.
func (c *Connection) handleRequest(next request, output *buffer) {
	c.handleRequestWith(next, output[:], c.write)
}

func (c *Connection) handleRequestWith(next request, output []byte, write func(reply []byte) error) {
	defer c.unansweredCount.Add(-1)
	opcode := next.getHeader().Opcode
	size := c.dispatchRequest(next, output)
	if size == 0 {
		return
	}
	// ENOENT and ENODEV mean that the kernel no longer waits for the reply.
	if err := write(output[:size]); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		c.options.Logger.Error("the kernel refused a reply", "opcode", opcode, "error", err)
	}
	if opcode == initOpcode {
		close(c.initialized)
	}
}

// DrainReleases returns once every RELEASE that the kernel had queued at the
// call has been handled. close queues its RELEASE before it returns, as long as
// fewer than MaxBackground background requests are unanswered.
func (c *Connection) DrainReleases() {
	// A later drain waits for these releases too.
	var earlier *sync.WaitGroup
	later := new(sync.WaitGroup)
	later.Add(1)
	defer later.Done()
	c.receiveQueuedRequests(func() { earlier, c.releases = c.releases, later })
	earlier.Wait()
}

// receiveQueuedRequests starts a handler for each request that the kernel has
// queued. It calls onEmpty, with receiveMu held, once it has received them all.
func (c *Connection) receiveQueuedRequests(onEmpty func()) {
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
	onEmpty()
	c.receiveMu.Unlock()

	for _, next := range queued {
		go c.handleWithoutBuffer(next)
	}
}
