package fusedev

import (
	"bytes"
	"cmp"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

const (
	readOpcode  = 15
	writeOpcode = 16
)

// level orders requests by dependency: a handler may wait for a later request of a higher level.
type level int

const (
	ordinaryLevel  level = iota
	pageReadLevel        // reading a caller's memory can fault
	writebackLevel       // recalls wait for writebacks, and for releases
	levelCount
)

// gate counts the running handlers. While it is closed, it parks each new
// request for which no running handler may be waiting, so that the count
// reaches zero and then stays there.
type gate struct {
	mu     sync.Mutex
	opened chan struct{} // nil while the gate is open
	// activeCounts has closedBit in that of ordinaryLevel, whose requests pass an open gate without mu.
	activeCounts    [levelCount]atomic.Int64
	generation      atomic.Pointer[atomic.Int64] // the running handlers that began since the gate last opened
	firstGeneration atomic.Int64
	parked          map[*fuse.InHeader][]byte // each request's message
	lockWaits       map[uint64]bool           // by request ID: whether the gate has interrupted it
}

const closedBit = 1 << 62

func newGate() gate {
	return gate{parked: map[*fuse.InHeader][]byte{}, lockWaits: map[uint64]bool{}}
}

// joinGeneration counts a handler, and returns the count to decrement at its end.
func (g *gate) joinGeneration() *atomic.Int64 {
	generation := cmp.Or(g.generation.Load(), &g.firstGeneration)
	generation.Add(1)
	return generation
}

func getLevel(next request) level {
	header := next.getHeader()
	getFlags := func() uint32 { // READ and WRITE have the same layout
		return (*fuse.ReadIn)(unsafe.Pointer(header)).ReadFlags
	}
	switch {
	case header.Opcode == releaseOpcode, header.Opcode == writeOpcode && getFlags()&fuse.WRITE_CACHE != 0:
		return writebackLevel
	case header.Opcode == readOpcode && getFlags()&fuse.READ_LOCKOWNER == 0:
		return pageReadLevel
	}
	return ordinaryLevel
}

func (g *gate) hasActiveLocked(below level) bool {
	for level := range below {
		if g.activeCounts[level].Load()&^closedBit > 0 {
			return true
		}
	}
	return false
}

// isAwaitedOwnCallLocked reports whether a running handler may be waiting for this request of the mount on itself.
func (g *gate) isAwaitedOwnCallLocked(header *fuse.InHeader) bool {
	return g.hasActiveLocked(levelCount) && header.Pid != 0 && unix.Tgkill(os.Getpid(), int(header.Pid), 0) == nil
}

// enter blocks while the request is parked.
func (g *gate) enter(next request, level level) (generation *atomic.Int64) {
	header := next.getHeader()
	if active := &g.activeCounts[level]; level == ordinaryLevel && header.Opcode != lockWaitOpcode {
		for count := active.Load(); count&closedBit == 0; count = active.Load() {
			if active.CompareAndSwap(count, count+1) {
				return g.joinGeneration()
			}
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.opened != nil && !g.hasActiveLocked(level) && !g.isAwaitedOwnCallLocked(header) {
		opened := g.opened
		g.parked[header] = next.message
		g.mu.Unlock()
		<-opened
		g.mu.Lock()
	}
	if header.Opcode == lockWaitOpcode {
		g.lockWaits[header.Unique] = false
	}
	g.activeCounts[level].Add(1)
	return g.joinGeneration()
}

// leave reports whether the request was a lock wait that the gate interrupted.
func (g *gate) leave(header *fuse.InHeader, level level, generation *atomic.Int64) (isInterrupted bool) {
	if header.Opcode == lockWaitOpcode {
		g.mu.Lock()
		defer g.mu.Unlock()
		isInterrupted = g.lockWaits[header.Unique]
		delete(g.lockWaits, header.Unique)
	}
	generation.Add(-1)
	g.activeCounts[level].Add(-1)
	return isInterrupted
}

func (g *gate) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.opened = make(chan struct{})
	g.activeCounts[ordinaryLevel].Or(closedBit)
}

// open returns a function that reports whether the handlers that are running now have ended.
func (g *gate) open() (haveEnded func() bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.opened)
	clear(g.parked)
	previous := cmp.Or(g.generation.Swap(new(atomic.Int64)), &g.firstGeneration)
	g.opened = nil
	g.activeCounts[ordinaryLevel].And(^closedBit)
	return func() bool { return previous.Load() == 0 }
}

// passGate runs the request's handler once the gate admits it, and returns the size of the reply.
func (c *Connection) passGate(next request, output []byte) int {
	header := next.getHeader()
	original, level := *header, getLevel(next) // the reply overwrites the header
	if original.Opcode == initOpcode {
		c.initRequest = bytes.Clone(next.message)
	}
	generation := c.gate.enter(next, level)
	size, _ := c.server.HandleRequest([][]byte{next.message}, [][]byte{output})
	if !c.gate.leave(&original, level, generation) || (*fuse.OutHeader)(unsafe.Pointer(&output[0])).Status != -int32(unix.EINTR) {
		return size
	}
	// The wait has taken no lock, and starts again. The gate's interrupt may have hidden the kernel's.
	*header = original
	defer c.watchForInterrupt(original)()
	return c.passGate(next, output)
}

// drainHandlers interrupts the lock waits, and reports whether no handler runs. The gate is closed.
func (c *Connection) drainHandlers() bool {
	g := &c.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	for id := range g.lockWaits {
		g.lockWaits[id] = true
		c.interruptHandler(id) // at each call, since the handler may not have started
	}
	return !g.hasActiveLocked(levelCount)
}

// interruptHandler closes the cancel channel of the request with that ID, if its handler is running.
func (c *Connection) interruptHandler(id uint64) {
	interrupt := fuse.InterruptIn{InHeader: fuse.InHeader{Opcode: interruptOpcode}, Unique: id}
	message := unsafe.Slice((*byte)(unsafe.Pointer(&interrupt)), unsafe.Sizeof(interrupt))
	c.server.HandleRequest([][]byte{message}, [][]byte{make([]byte, outHeaderSize)})
}

// watchForInterrupt interrupts the lock wait in header if its caller has had a signal, until stop
// is called. The kernel sends only one INTERRUPT, after which the caller's wait is uninterruptible.
func (c *Connection) watchForInterrupt(header fuse.InHeader) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for delay := 5 * time.Millisecond; ; delay = min(2*delay, time.Second) {
			select {
			case <-stopped:
				return
			case <-time.After(delay):
			}
			if caller.IsUninterruptible(header.Pid) {
				c.interruptHandler(header.Unique)
			}
		}
	}()
	return func() { close(stopped) }
}
