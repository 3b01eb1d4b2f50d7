package fusefs

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	maxClaimBackoff      = time.Second
	maxParallelDropCount = 64
)

// pageCache is a node's share of the page cache, which mmap, exec and sendfile
// use whatever the open flags say. The kernel writes a shared mapping back in
// whole pages and announces no mmap. So while a file is open O_RDWR, a READ into
// the page cache is answered only when no other client has pages of it.
//
// Lock order: mu, then nodeTable.mu or the client's lock.
type pageCache struct {
	mu           sync.Mutex
	isOwner      bool
	isInherited  bool   // it may have a predecessor's stores, and no drop has begun
	ownerSession uint64 // in which this client last became the owner; zero for inherited pages
	space        spaceAccount
	tenure       tenure
	isClaiming   bool // a READ is trying to make this client the owner
	drops        dropHistory
	activeCount  int // drops that have not ended
	versions     pageVersions
	scan         scanState
	// waiting are the READs that may be waiting for a write, or for another client,
	// which may be waiting for this one's DropPages. Both must skip their locked pages.
	waiting readSet
	reading readSet       // all READs in progress
	changed chan struct{} // closed when waiting grows, or a claim, DropPages or write ends
}

// readSet is READs into the page cache, whose pages are locked.
type readSet map[*fuse.ReadIn]struct{}

func (s readSet) isSubsetOf(other readSet) bool {
	for read := range s {
		if _, isShared := other[read]; !isShared {
			return false
		}
	}
	return true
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
		cached.pages = &pageCache{waiting: readSet{}, reading: readSet{}, scan: scanState{windows: map[uint64]*aheadWindow{}}}
	}
	for open := range cached.handles {
		if open.usesPageCache.Load() {
			reader = open
		}
		if open.canDirtyPages() {
			writer = open
		}
	}
	return cached.pages, reader, writer
}

func (h *handle) canDirtyPages() bool { return h.remote.Access == unix.R_OK|unix.W_OK }

func (t *nodeTable) listPageWriters(cached *node) []*handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(cached.handles)), func(open *handle) bool { return !open.canDirtyPages() })
}

// hasPages reports whether a node's page cache has ever been used.
func (t *nodeTable) hasPages(cached *node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return cached.pages != nil
}

// readPages sends the request for a READ into the page cache.
func (fs *fileSystem) readPages(source *handle, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	if fs.device.AddPagedNode(source.node.id) != nil {
		return nil, fuse.EIO
	}
	request.Flags, request.Mode = protocol.FlagPageCache, protocol.ReadPart
	source.usesPageCache.Store(true)
	source.userThreadID.Store(in.Pid)
	c, _, writer := fs.nodes.getPageCache(source.node)
	if writer == nil {
		return fs.readSharedPages(source, c, in, *request, output)
	}
	for {
		reply, status := fs.readOwnedPages(source, c, in, request, output)
		mustReread := false
		if status.Ok() && source.canDirtyPages() {
			mustReread, status = fs.admitZeroPages(source, c, in, reply.Data)
		}
		if !mustReread {
			return reply, status
		}
	}
}

// readOwnedPages is for a file that some handle can dirty.
func (fs *fileSystem) readOwnedPages(source *handle, c *pageCache, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	c.mu.Lock()
	for !c.isOwner || source.node.activeWriteCount.Load() > 0 {
		reply, status := c.readAsWaiterLocked(source.node, in, func() (*protocol.Reply, fuse.Status) { return fs.takeOwnershipLocked(source, c, *request) })
		if !status.Ok() || reply != nil {
			c.mu.Unlock()
			return reply, status
		}
	}
	c.mu.Unlock()
	return fs.readUncontended(source, c, request, output)
}

func (fs *fileSystem) readUncontended(source *handle, c *pageCache, request *protocol.Request, output []byte) (reply *protocol.Reply, status fuse.Status) {
	c.timeRead(func() { reply, status = fs.readWindow(source, c, request, output) })
	return reply, status
}

// readSharedPages is for a file that no handle can dirty. If another client owns its pages, that one loses them first.
func (fs *fileSystem) readSharedPages(source *handle, c *pageCache, in *fuse.ReadIn, request protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	request.Flags |= protocol.FlagComplete
	reply, status := fs.readUncontended(source, c, &request, output)
	if status != fuse.EAGAIN {
		return reply, status
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		reply, status = c.readAsWaiterLocked(source.node, in, func() (*protocol.Reply, fuse.Status) { return fs.sendExclusiveReadLocked(c, request) })
		if !status.Ok() || reply != nil {
			return reply, status
		}
	}
}

// readAsWaiterLocked runs readLocked while invalidations skip the pages of in. It returns no reply if the READ must start again.
func (c *pageCache) readAsWaiterLocked(cached *node, in *fuse.ReadIn, readLocked func() (*protocol.Reply, fuse.Status)) (*protocol.Reply, fuse.Status) {
	c.waiting[in] = struct{}{}
	defer delete(c.waiting, in)
	c.signalLocked()
	writeCount := c.waitForWritesLocked(cached)
	reply, status := readLocked()
	if cached.startedWriteCount.Load() != writeCount { // That write has skipped this READ, whose data may precede it.
		return nil, status
	}
	return reply, status
}

// waitForWritesLocked returns the node's startedWriteCount at a time when no write was active.
func (c *pageCache) waitForWritesLocked(cached *node) uint64 {
	for ; ; c.waitLocked() {
		if writeCount := cached.startedWriteCount.Load(); cached.activeWriteCount.Load() == 0 {
			return writeCount
		}
	}
}

// excludePages keeps a byte range, to the end if length is zero, out of the page
// cache until end is called. The kernel drops the range before it sends a write,
// but a fault can read it again before the write reaches the server. Once
// dirtied and written back, that page would undo the write.
// end takes the result of the change, and returns the result for the kernel.
func (fs *fileSystem) excludePages(written *node, offset, length uint64) (end func(fuse.Status) fuse.Status) {
	// The counts come first: a READ either sees them, or is seen by hasPages.
	written.activeWriteCount.Add(1)
	written.startedWriteCount.Add(1)
	withCache := func(action func(*pageCache)) {
		if !fs.nodes.hasPages(written) {
			return
		}
		c, _, _ := fs.nodes.getPageCache(written)
		c.mu.Lock()
		defer c.mu.Unlock()
		action(c)
	}
	withCache(func(c *pageCache) { fs.invalidateLocked(c, written, pageRange{offset, length}) })
	return func(status fuse.Status) fuse.Status {
		written.activeWriteCount.Add(-1)
		withCache((*pageCache).signalLocked)
		if !status.Ok() {
			return status
		}
		return fs.waitForDiscardedPages(written)
	}
}

// takeOwnershipLocked makes this client the owner. It returns a reply only if request itself did so.
func (fs *fileSystem) takeOwnershipLocked(source *handle, c *pageCache, request protocol.Request) (*protocol.Reply, fuse.Status) {
	for c.isClaiming && !c.isOwner {
		c.waitLocked()
	}
	if c.isOwner {
		return nil, fuse.OK
	}
	c.isClaiming = true
	defer c.signalLocked()
	defer func() { c.isClaiming = false }()
	// The server permits the writeback by the handle that takes the pages.
	if !source.canDirtyPages() {
		for _, writer := range fs.nodes.listPageWriters(source.node) {
			claim := writer.newOwnRequest(protocol.OpRead)
			claim.Flags, claim.Mode, claim.OpenFlags, claim.LockSession = request.Flags, request.Mode, request.OpenFlags, 0
			if _, status := fs.sendClaimLocked(c, *claim); status != fuse.EACCES {
				return nil, status
			}
		}
	}
	return fs.sendClaimLocked(c, request)
}

// sendClaimLocked sets isOwner and ownerSession if request succeeds.
func (fs *fileSystem) sendClaimLocked(c *pageCache, request protocol.Request) (*protocol.Reply, fuse.Status) {
	for {
		session := fs.client.GetSession()
		reply, status := fs.sendExclusiveReadLocked(c, request)
		if !status.Ok() {
			return reply, status
		}
		if fs.client.GetSession() == session {
			c.isOwner, c.ownerSession = true, session
			return reply, status
		}
	}
}

// sendExclusiveReadLocked sends request with FlagExclusive until no drop may have followed its grant.
func (fs *fileSystem) sendExclusiveReadLocked(c *pageCache, request protocol.Request) (*protocol.Reply, fuse.Status) {
	request.Flags |= protocol.FlagExclusive
	c.tenure.hasClaimed = true
	for backoff, claimStart := time.Duration(0), time.Now(); ; {
		for c.activeCount > 0 {
			c.waitLocked()
		}
		earlierDrops, start := c.drops, time.Now()
		c.mu.Unlock()
		reply, status := fs.send(&request)
		c.mu.Lock()
		if !status.Ok() {
			return reply, status
		}
		if c.activeCount == 0 && c.drops.precedesGrant(earlierDrops, reply.Count) {
			c.tenure.restart(reply.Offset, time.Since(claimStart))
			return reply, status
		}
		// Two clients that repeated at once could void each other's claims for ever.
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

// sendWriteback handles a WRITE of dirty pages. An invalidation sends them one at a
// time, so it does not wait for the server, and the client joins them into large writes.
func (fs *fileSystem) sendWriteback(target *handle, request *protocol.Request) fuse.Status {
	request.Flags, request.Caller = protocol.FlagPageCache, target.getOpener()
	c, _, _ := fs.nodes.getPageCache(target.node)
	c.mu.Lock()
	isDropping := c.versions.dropCount > 0
	request.PageSession = c.ownerSession
	c.mu.Unlock()
	var end uint64
	err := fs.client.WriteBack(request, isDropping)
	if err == nil {
		end = request.Offset + uint64(len(request.Data))
	}
	fs.nodes.endEmptying(target)
	fs.nodes.recordResize(target.node, end)
	return fuse.ToStatus(err)
}

// writeBackPages makes the stores to this mount's shared mappings of a file precede its next call on that file.
func (fs *fileSystem) writeBackPages(cached *node) {
	if fs.mayHaveDirtyPages(cached) {
		c, _, _ := fs.nodes.getPageCache(cached)
		fs.giveUpPages(c, cached)
	}
}

// mayHaveDirtyPages reports whether this client is the owner, or has not finished dropping the owner's pages.
func (fs *fileSystem) mayHaveDirtyPages(cached *node) bool {
	if !fs.nodes.hasPages(cached) {
		return false
	}
	c, _, writer := fs.nodes.getPageCache(cached)
	c.mu.Lock()
	defer c.mu.Unlock()
	return writer != nil && (c.isOwner || c.isInherited || c.activeCount > 0)
}

func (fs *fileSystem) dropNodePages(cached *node) {
	c, _, _ := fs.nodes.getPageCache(cached)
	c.waitForTenure()
	c.mu.Lock()
	defer c.mu.Unlock()
	fs.giveUpPagesLocked(c, cached, cached.pageRecallNumber.Swap(0))
}

func (fs *fileSystem) giveUpPages(c *pageCache, cached *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	fs.giveUpPagesLocked(c, cached, unnumberedRecall)
}

// giveUpPagesLocked releases c.mu meanwhile. recallNumber is the highest of the recalls that it is for.
func (fs *fileSystem) giveUpPagesLocked(c *pageCache, cached *node, recallNumber uint64) {
	c.isOwner, c.isInherited, c.space = false, false, spaceAccount{credit: c.space.credit}
	c.drops.add(recallNumber)
	c.activeCount++
	fs.dropAllLocked(c, cached)
	c.activeCount--
	c.signalLocked()
}

// invalidateLocked writes back and drops the pages in within, except those of
// waiting READs. It releases c.mu meanwhile.
func (fs *fileSystem) invalidateLocked(c *pageCache, cached *node, within pageRange) {
	// A pass can block on the page of a READ that has not arrived yet. It is then
	// left to finish by itself, and a new one skips that page too.
	for isComplete := false; !isComplete; {
		skipped := maps.Clone(c.waiting)
		isComplete = c.waitForPassLocked(skipped, fs.startPass(cached, skipped, within))
	}
}

// startPass invalidates the pages in within, except those of skipped, and then closes its result.
func (fs *fileSystem) startPass(cached *node, skipped readSet, within pageRange) <-chan struct{} {
	done, ranges := make(chan struct{}), moveFirstPageToEnd(getRangesBetween(slices.Collect(maps.Keys(skipped))))
	go func() {
		defer close(done)
		for _, pages := range ranges {
			if pages, ok := pages.intersect(within); ok {
				fs.device.InvalidatePages(cached.id, pages.offset, pages.length)
			}
		}
	}()
	return done
}

// waitForPassLocked reports whether done is closed before a READ waits that is not in skipped.
// No other event may end the wait, since each abandoned pass keeps a thread.
func (c *pageCache) waitForPassLocked(skipped readSet, done <-chan struct{}) bool {
	for c.waiting.isSubsetOf(skipped) {
		changed := c.getChangedLocked()
		c.mu.Unlock()
		select {
		case <-done:
			c.mu.Lock()
			return true
		case <-changed:
			c.mu.Lock()
		}
	}
	return false
}

// pageRange is the pages that a range of bytes touches. A zero length extends to the end.
type pageRange struct{ offset, length uint64 }

func (r pageRange) getEnd() uint64 {
	if r.length == 0 {
		return math.MaxInt64
	}
	return r.offset + r.length
}

func (r pageRange) intersect(other pageRange) (common pageRange, ok bool) {
	offset, end := max(r.offset, other.offset), min(r.getEnd(), other.getEnd())
	if end == math.MaxInt64 {
		return pageRange{offset, 0}, true
	}
	return pageRange{offset, end - offset}, offset < end
}

// moveFirstPageToEnd orders ascending ranges as the client writes them. A thread blocks at its first store to
// a dropped page, so a header in the first page then refers to no store that its other pages lack.
func moveFirstPageToEnd(ranges []pageRange) []pageRange {
	firstPage := pageRange{0, uint64(os.Getpagesize())}
	if ranges[0].offset != 0 {
		return ranges
	}
	if rest, ok := ranges[0].intersect(pageRange{offset: firstPage.length}); ok {
		return slices.Concat([]pageRange{rest}, ranges[1:], []pageRange{firstPage})
	}
	return slices.Concat(ranges[1:], ranges[:1])
}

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
