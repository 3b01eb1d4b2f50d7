package fusedev

import (
	"bytes"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A kernel that writes pages back through temporary copies calls a page clean as
// soon as it is copied. Invalidating it then does not wait for the WRITE, so another
// client could take the page over without those stores. This file waits instead.

const (
	getAttributesOpcode = 3
	setAttributesOpcode = 4
	syncOpcode          = 20
	allocateOpcode      = 43
	seekOpcode          = 46

	// inodeLockTimeout is how long to wait for a lock before checking that any copy exists.
	inodeLockTimeout = time.Second
	lockPollInterval = time.Millisecond
)

// copiesWrittenPages reports whether the kernel has the counter of such copies, or shows no counters.
var copiesWrittenPages = sync.OnceValue(func() bool {
	counters, err := os.ReadFile("/proc/vmstat")
	return err != nil || bytes.Contains(counters, []byte("nr_writeback_temp "))
})

// mayHavePageCopies is false only if no FUSE file system of this host has an unwritten copy of a page.
func mayHavePageCopies() bool {
	_, refreshErr := os.ReadFile("/proc/sys/vm/stat_refresh") // adds each CPU's share to the counters
	counters, err := os.ReadFile("/proc/vmstat")
	return refreshErr != nil || err != nil || !bytes.Contains(counters, []byte("\nnr_writeback_temp 0\n"))
}

// trackedRequest is an unanswered request that is a writeback, or whose caller holds its inode's lock.
type trackedRequest struct {
	nodeID      uint64
	isWriteback bool
	done        chan struct{}
}

// writebackTable has the tracked requests. Its zero value is empty.
type writebackTable struct {
	mu     sync.Mutex
	byNode map[uint64]map[*trackedRequest]struct{}
}

// add returns nil for a request that needs no tracking. operation follows header in the request.
func (t *writebackTable) add(header *fuse.InHeader, operation []byte) *trackedRequest {
	if !copiesWrittenPages() {
		return nil
	}
	hasFlag := func(offset uintptr, flag uint32) bool {
		return *(*uint32)(unsafe.Pointer(&operation[offset-uintptr(inHeaderSize)]))&flag != 0
	}
	isWriteback := false
	switch opcode := header.Opcode; {
	case opcode == writeOpcode:
		isWriteback = hasFlag(unsafe.Offsetof(fuse.WriteIn{}.WriteFlags), fuse.WRITE_CACHE)
	case opcode == syncOpcode, opcode == allocateOpcode, opcode == seekOpcode:
	case opcode == getAttributesOpcode && hasFlag(unsafe.Offsetof(fuse.GetAttrIn{}.Flags_), fuse.FUSE_GETATTR_FH):
	case opcode == setAttributesOpcode && !hasFlag(unsafe.Offsetof(fuse.SetAttrIn{}.Valid), fuse.FATTR_SIZE): // a truncation suspends writeback
	default:
		return nil
	}
	added := &trackedRequest{header.NodeId, isWriteback, make(chan struct{})}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode == nil {
		t.byNode = map[uint64]map[*trackedRequest]struct{}{}
	}
	if t.byNode[added.nodeID] == nil {
		t.byNode[added.nodeID] = map[*trackedRequest]struct{}{}
	}
	t.byNode[added.nodeID][added] = struct{}{}
	return added
}

func (t *writebackTable) remove(ended *trackedRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.byNode[ended.nodeID], ended)
	if len(t.byNode[ended.nodeID]) == 0 {
		delete(t.byNode, ended.nodeID)
	}
	close(ended.done)
}

func (t *writebackTable) list(nodeID uint64, isWriteback bool) []*trackedRequest {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.byNode[nodeID])), func(r *trackedRequest) bool { return r.isWriteback != isWriteback })
}

// waitForWriteback returns once the copies that the kernel has made of a node's pages are written.
func (c *Connection) waitForWriteback(nodeID uint64) {
	if !copiesWrittenPages() {
		return
	}
	c.waitUntilWritebackResumes(nodeID)
	c.receiveQueuedRequests(func() {})
	for _, write := range c.writebacks.list(nodeID, true) {
		<-write.done
	}
}

// waitUntilWritebackResumes waits for an fsync, close or truncation, during which the kernel
// holds further copies back (fuse_set_nowrite). Each does so only while it has the inode's
// lock, so it has ended once a notification, or the caller of a request, has that lock.
//
// The lock's holder may be waiting for the server, and the server for this wait. Without a copy,
// the wait therefore ends early. With one, the other client's call times out.
func (c *Connection) waitUntilWritebackResumes(nodeID uint64) {
	var locked chan struct{}
	for start := time.Now(); len(c.writebacks.list(nodeID, false)) == 0; {
		if locked == nil {
			locked = make(chan struct{})
			go func() {
				c.WaitForInodeLock(nodeID)
				close(locked)
			}()
		}
		select {
		case <-locked:
			return
		case <-time.After(lockPollInterval):
		}
		if time.Since(start) >= inodeLockTimeout {
			if !mayHavePageCopies() {
				return
			}
			start = time.Now()
		}
	}
}
