package fusefs

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

const (
	// ownershipTime lets a program use the page that it faulted on, before a
	// client that is faulting too takes it away.
	ownershipTime = time.Millisecond
	// extendTimeout bounds the wait for a page that a waiting READ has locked.
	extendTimeout        = 100 * time.Millisecond
	maxClaimBackoff      = time.Second
	maxParallelDropCount = 64
)

// pageCache is a node's share of the page cache, which mmap, exec and sendfile
// use whatever the open flags say. The kernel writes a shared mapping back in
// whole pages and announces no mmap. So while a file is open O_RDWR, a READ into
// the page cache is answered only when no other client has pages of it.
type pageCache struct {
	mu          sync.Mutex
	isOwner     bool
	isClaiming  bool   // a READ is trying to make this client the owner
	recallCount uint64 // DropPages calls that have begun
	activeCount int    // those that have not ended
	// waiting are the READs that may be waiting for another client, which may be
	// waiting for this one's DropPages. That must skip their locked pages.
	waiting map[*fuse.ReadIn]struct{}
	changed chan struct{} // closed when waiting grows, or a claim or DropPages ends
}

func (c *pageCache) getChangedLocked() <-chan struct{} {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *pageCache) waitLocked() {
	changed := c.getChangedLocked()
	c.mu.Unlock()
	<-changed
	c.mu.Lock()
}

func (c *pageCache) signalLocked() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// getPageCache returns the state for a node's page cache, and the handles that
// have read into it or could dirty it, if any.
func (t *nodeTable) getPageCache(cached *node) (cache *pageCache, reader, writer *handle) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if cached.pages == nil {
		cached.pages = &pageCache{waiting: map[*fuse.ReadIn]struct{}{}}
	}
	for open := range cached.handles {
		if open.usesPageCache.Load() {
			reader = open
		}
		if open.remote.Access == unix.R_OK|unix.W_OK {
			writer = open
		}
	}
	return cached.pages, reader, writer
}

// hasPages reports whether a node's page cache has ever been used.
func (t *nodeTable) hasPages(cached *node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return cached.pages != nil
}

// readPages sends the request for a READ into the page cache.
func (fs *fileSystem) readPages(source *handle, in *fuse.ReadIn, request *protocol.Request) (*protocol.Reply, fuse.Status) {
	request.Flags = protocol.FlagPageCache
	source.usesPageCache.Store(true)
	c, _, writer := fs.nodes.getPageCache(source.node)
	c.mu.Lock()
	if writer != nil && !c.isOwner {
		c.waiting[in] = struct{}{}
		c.signalLocked()
		reply, status := fs.takeOwnershipLocked(c, *request)
		delete(c.waiting, in)
		if reply != nil || !status.Ok() {
			c.mu.Unlock()
			return reply, status
		}
	}
	c.mu.Unlock()
	return fs.send(request)
}

// takeOwnershipLocked sends request as an exclusive read until no recall has
// overlapped it. It returns no reply if another READ made this client the owner.
func (fs *fileSystem) takeOwnershipLocked(c *pageCache, request protocol.Request) (*protocol.Reply, fuse.Status) {
	request.Flags |= protocol.FlagExclusive
	for c.isClaiming && !c.isOwner {
		c.waitLocked()
	}
	if c.isOwner {
		return nil, fuse.OK
	}
	c.isClaiming = true
	defer c.signalLocked()
	defer func() { c.isClaiming = false }()
	for backoff := time.Duration(0); ; {
		for c.activeCount > 0 {
			c.waitLocked()
		}
		recallCount, start := c.recallCount, time.Now()
		c.mu.Unlock()
		reply, status := fs.send(&request)
		c.mu.Lock()
		if !status.Ok() || c.recallCount == recallCount {
			c.isOwner = status.Ok()
			return reply, status
		}
		// The recall may have come before the grant, for a claim that was ahead in
		// the queue. Two clients that repeated at once would void each other for ever.
		backoff = min(backoff+time.Since(start), maxClaimBackoff)
		c.mu.Unlock()
		time.Sleep(rand.N(backoff + 1))
		c.mu.Lock()
	}
}

// DropPages implements client.Kernel.
func (fs *fileSystem) DropPages(files []protocol.FileID) {
	var group errgroup.Group
	group.SetLimit(maxParallelDropCount)
	for _, file := range files {
		fs.nodes.mu.Lock()
		cached := fs.nodes.byFile[file]
		fs.nodes.mu.Unlock()
		if cached != nil {
			group.Go(func() error {
				fs.dropNodePages(cached)
				return nil
			})
		}
	}
	_ = group.Wait() // no function fails
}

// writeBackPages sends the stores to this mount's shared mappings of a file.
func (fs *fileSystem) writeBackPages(cached *node) {
	if !fs.nodes.hasPages(cached) {
		return
	}
	if _, reader, writer := fs.nodes.getPageCache(cached); reader != nil && writer != nil {
		fs.dropNodePages(cached)
	}
}

func (fs *fileSystem) dropNodePages(cached *node) {
	c, reader, writer := fs.nodes.getPageCache(cached)
	if writer != nil {
		time.Sleep(ownershipTime)
	}
	c.mu.Lock()
	c.isOwner = false
	c.recallCount++
	c.activeCount++
	// A pass can block on the page of a READ that has not arrived yet. It is then
	// left to finish by itself, and a new one skips that page too.
	for isComplete := false; !isComplete; {
		skipped, changed, done := slices.Collect(maps.Keys(c.waiting)), c.getChangedLocked(), make(chan struct{})
		ranges := getRangesBetween(skipped)
		c.mu.Unlock()
		go func() {
			for _, pages := range ranges {
				fs.device.InvalidatePages(cached.id, pages.offset, pages.length)
			}
			close(done)
		}()
		select {
		case <-done:
			isComplete = true
		case <-changed:
		}
		c.mu.Lock()
	}
	c.activeCount--
	c.signalLocked()
	// A hold would bring more recalls, each of which voids a claim.
	shouldRefresh := reader != nil && !c.isClaiming
	c.mu.Unlock()
	if shouldRefresh {
		fs.refreshSize(reader)
	}
}

// pageRange is whole pages of a file. A zero length extends to the end.
type pageRange struct{ offset, length uint64 }

// getRangesBetween returns the pages that none of reads covers.
func getRangesBetween(reads []*fuse.ReadIn) (ranges []pageRange) {
	slices.SortFunc(reads, func(a, b *fuse.ReadIn) int { return cmp.Compare(a.Offset, b.Offset) })
	pageMask, offset := uint64(os.Getpagesize()-1), uint64(0)
	for _, read := range reads {
		if read.Offset > offset {
			ranges = append(ranges, pageRange{offset, read.Offset - offset})
		}
		offset = max(offset, (read.Offset+uint64(read.Size)+pageMask)&^pageMask)
	}
	return append(ranges, pageRange{offset, 0})
}

// refreshSize tells the kernel that a file has grown. A fault, sendfile and
// copy_file_range stop at the cached size without an upcall.
func (fs *fileSystem) refreshSize(reader *handle) {
	// An empty read renews the hold, so that the next change is recalled too.
	request := reader.newOwnRequest(protocol.OpRead)
	request.Flags = protocol.FlagPageCache
	if _, status := fs.send(request); !status.Ok() {
		return
	}
	reply, status := fs.send(&protocol.Request{Op: protocol.OpLookup, Caller: request.Caller, Target: request.Target})
	if !status.Ok() || reply.GetLastEntry().Attributes.Size <= fs.nodes.getAttributes(reader.node).Size {
		return
	}
	done := make(chan struct{})
	go func() {
		fs.device.ExtendSize(reader.node.id, reply.GetLastEntry().Attributes.Size)
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(extendTimeout):
	}
}
