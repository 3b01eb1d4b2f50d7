package fusedev

import (
	"encoding/binary"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// The kernel keeps the pages of an aborted connection, and mappings and sendfile
// go on using them. They can be dropped only before the abort, by node ID. So the
// IDs are kept in a file, which another process can read after this one has died.
// That process also drops them if this one is stopped, and so lets a timer expire.

const (
	nodeIDSize = 8
	// A drop blocks until the abort if it meets a dirty page or an unanswered READ.
	maxBlockedDropCount = 256
	dropTimeout         = 500 * time.Millisecond
	dropPollInterval    = time.Millisecond
	// stallTimeout is a second more than the period of RenewPageTimer. The server
	// lets others write 4 s after a mount's last frame, which is at most a second old.
	stallTimeout = 2 * time.Second
)

// pagedNodes is the nodes that may have pages. Its file is an array of IDs, with zero in free elements.
type pagedNodes struct {
	file     *os.File
	timer    *os.File    // a timerfd
	isClosed atomic.Bool // no further page may be read

	mu          sync.Mutex
	offsets     map[uint64]int64 // by node ID
	freeOffsets []int64
}

func newPagedNodes() (*pagedNodes, error) {
	descriptor, err := unix.MemfdCreate("nelfs-paged-nodes", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	if err != nil {
		unix.Close(descriptor)
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &pagedNodes{
		file: os.NewFile(uintptr(descriptor), "paged nodes"), timer: os.NewFile(uintptr(timer), "page timer"), offsets: map[uint64]int64{},
	}, nil
}

func (p *pagedNodes) close() {
	p.file.Close()
	p.timer.Close()
}

// RenewPageTimer must be called every second.
func (c *Connection) RenewPageTimer() {
	c.pagedNodes.mu.Lock()
	defer c.pagedNodes.mu.Unlock()
	c.pagedNodes.renewTimerLocked()
}

func (p *pagedNodes) renewTimerLocked() {
	var expiry unix.ItimerSpec // zero stops the timer
	if len(p.offsets) > 0 {
		expiry.Value = unix.NsecToTimespec(int64(stallTimeout))
	}
	raw, _ := p.timer.SyscallConn()            // fails only for a nil file
	_ = raw.Control(func(descriptor uintptr) { // both fail only after the connection's end
		_ = unix.TimerfdSettime(int(descriptor), 0, &expiry, nil)
	})
}

func (p *pagedNodes) store(offset int64, nodeID uint64) error {
	_, err := p.file.WriteAt(binary.NativeEndian.AppendUint64(nil, nodeID), offset)
	return err
}

// AddPagedNode must succeed before a reply puts data into a node's pages.
func (c *Connection) AddPagedNode(nodeID uint64) error {
	p := c.pagedNodes
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed.Load() {
		return unix.ENOTCONN
	} else if _, exists := p.offsets[nodeID]; exists {
		return nil
	}
	if len(p.freeOffsets) == 0 {
		p.freeOffsets = append(p.freeOffsets, int64(len(p.offsets))*nodeIDSize)
	}
	last := len(p.freeOffsets) - 1
	if err := p.store(p.freeOffsets[last], nodeID); err != nil {
		return err
	}
	p.offsets[nodeID], p.freeOffsets = p.freeOffsets[last], p.freeOffsets[:last]
	if len(p.offsets) == 1 {
		p.renewTimerLocked()
	}
	return nil
}

// RemovePagedNode follows the last FORGET of any node.
func (c *Connection) RemovePagedNode(nodeID uint64) {
	p := c.pagedNodes
	p.mu.Lock()
	defer p.mu.Unlock()
	if offset, exists := p.offsets[nodeID]; exists {
		_ = p.store(offset, 0) // the kernel ignores an ID that it has forgotten
		delete(p.offsets, nodeID)
		p.freeOffsets = append(p.freeOffsets, offset)
	}
}

// PageFiles lets any process drop the pages of a connection. A read of StallTimer
// returns when the connection's own process has stopped running.
type PageFiles struct{ Device, NodeIDs, StallTimer *os.File }

// GetPageFiles returns files that the Connection still owns.
func (c *Connection) GetPageFiles() PageFiles {
	return PageFiles{c.device, c.pagedNodes.file, c.pagedNodes.timer}
}

// EndPageUse drops every page, and fails each later read of one.
func (c *Connection) EndPageUse() {
	c.pagedNodes.isClosed.Store(true)
	dropPages(c.pagedNodes.file, c.write, func() int { return 0 }, dropTimeout)
}

// dropPages returns once each node's drop has ended or is counted by countBlocked, or no drop has
// ended for timeout. The blocked ones finish when their requests are answered or aborted.
func dropPages(nodeIDFile *os.File, write func(message []byte) error, countBlocked func() int, timeout time.Duration) {
	nodeIDs, _ := io.ReadAll(io.NewSectionReader(nodeIDFile, 0, math.MaxInt64)) // it is closed once the connection has ended
	var endedCount atomic.Int64
	done := make(chan struct{})
	go func() {
		defer close(done)
		var group errgroup.Group
		group.SetLimit(maxBlockedDropCount)
		for encoded := range slices.Chunk(nodeIDs, nodeIDSize) {
			group.Go(func() error {
				notification := fuse.NotifyInvalInodeOut{Ino: binary.NativeEndian.Uint64(encoded)}
				_ = write(encodeNotification(fuse.NOTIFY_INVAL_INODE, notification)) // fails only for a node or connection that is gone
				endedCount.Add(1)
				return nil
			})
		}
		_ = group.Wait() // no function fails
	}()
	for lastCount, deadline := int64(0), time.Now().Add(timeout); ; {
		select {
		case <-done:
			return
		case <-time.After(dropPollInterval):
		}
		// endedCount is read first, so that no drop counts as both ended and blocked.
		if count := endedCount.Load(); count != lastCount {
			lastCount, deadline = count, time.Now().Add(timeout)
		} else if int(count)+countBlocked() == len(nodeIDs)/nodeIDSize || time.Now().After(deadline) {
			return
		}
	}
}
