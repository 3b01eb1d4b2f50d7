package pagecache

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

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	maxClaimBackoff      = time.Second
	maxParallelDropCount = 64
)

// filePages is a node's share of the page cache, which mmap, exec and sendfile
// use whatever the open flags say. The kernel writes a shared mapping back in
// whole pages and announces no mmap. So while a file is open O_RDWR, a READ into
// the page cache is answered only when no other client has pages of it.
//
// Lock order: mu, then the node table's lock or the client's lock.
type filePages struct {
	mu           sync.Mutex
	isOwner      bool
	isInherited  bool   // it may have a predecessor's stores, and no drop has begun
	ownerSession uint64 // in which this client last became the owner; zero for inherited pages
	ownership    ownershipInterval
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

func (c *filePages) getChangedLocked() <-chan struct{} {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *filePages) waitLocked() {
	changed := c.getChangedLocked()
	c.mu.Unlock()
	<-changed
	c.mu.Lock()
}

func (c *filePages) signalLocked() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// getFilePages returns the state for a node's page cache, and the handles that
// have read into it or could dirty it, if any.
func (m *Manager) getFilePages(cached *inode.Node) (cache *filePages, reader, writer *inode.Handle) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	if getFile(cached).pages == nil {
		getFile(cached).pages = &filePages{waiting: readSet{}, reading: readSet{}, scan: scanState{windows: map[uint64]*aheadWindow{}}}
		getSize(cached).MarkPagedLocked()
	}
	for open := range cached.Handles {
		if open.UsesPageCache.Load() {
			reader = open
		}
		if canDirtyPages(open) {
			writer = open
		}
	}
	return getFile(cached).pages, reader, writer
}

func canDirtyPages(h *inode.Handle) bool { return h.Remote.Access == unix.R_OK|unix.W_OK }

func (m *Manager) listPageWriters(cached *inode.Node) []*inode.Handle {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(cached.Handles)), func(open *inode.Handle) bool { return !canDirtyPages(open) })
}

// HasPages reports whether a node's page cache has ever been used.
func (m *Manager) HasPages(cached *inode.Node) bool {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	return HasPagesLocked(cached)
}

// HasPagesLocked is HasPages for a holder of the node table's lock.
func HasPagesLocked(cached *inode.Node) bool { return getFile(cached).pages != nil }

// readPages sends the request for a READ into the page cache.
func (m *Manager) readPages(source *inode.Handle, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	if m.device.AddPagedNode(source.Node.ID) != nil {
		return nil, fuse.EIO
	}
	request.Flags, request.Mode = protocol.FlagPageCache, protocol.ReadPart
	source.UsesPageCache.Store(true)
	source.UserThreadID.Store(in.Pid)
	c, _, writer := m.getFilePages(source.Node)
	if writer == nil {
		return m.readSharedPages(source, c, in, *request, output)
	}
	return m.readStorablePages(source, c, in, request, output)
}

// readOwnedPages takes ownership and reads, for a file that some handle can dirty.
func (m *Manager) readOwnedPages(source *inode.Handle, c *filePages, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	c.mu.Lock()
	for !c.isOwner || getFile(source.Node).activeWriteCount.Load() > 0 {
		reply, status := m.readAsWaiterLocked(c, source.Node, in, request, func() (*protocol.Reply, fuse.Status) { return m.takeOwnershipLocked(source, c, *request) })
		if !status.Ok() || reply != nil {
			c.mu.Unlock()
			return reply, status
		}
	}
	c.mu.Unlock()
	return m.readUncontended(source, c, request, output)
}

func (m *Manager) readUncontended(source *inode.Handle, c *filePages, request *protocol.Request, output []byte) (reply *protocol.Reply, status fuse.Status) {
	c.timeRead(func() { reply, status = m.readWindow(source, c, request, output) })
	return reply, status
}

// readSharedPages reads a file that no handle can dirty. If another client owns its pages, that one loses them first.
func (m *Manager) readSharedPages(source *inode.Handle, c *filePages, in *fuse.ReadIn, request protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	request.Flags |= protocol.FlagComplete
	reply, status := m.readUncontended(source, c, &request, output)
	if status != fuse.EAGAIN {
		return reply, status
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		reply, status = m.readAsWaiterLocked(c, source.Node, in, &request, func() (*protocol.Reply, fuse.Status) { return m.sendExclusiveReadLocked(c, request) })
		if !status.Ok() || reply != nil {
			return reply, status
		}
	}
}

// readAsWaiterLocked runs readLocked while invalidations skip the pages of in. It returns no reply if the READ must start again.
func (m *Manager) readAsWaiterLocked(
	c *filePages, cached *inode.Node, in *fuse.ReadIn, request *protocol.Request, readLocked func() (*protocol.Reply, fuse.Status),
) (*protocol.Reply, fuse.Status) {
	c.waiting[in] = struct{}{}
	defer delete(c.waiting, in)
	c.signalLocked()
	var writeCount uint64 // startedWriteCount at a time when no write was active
	if !m.waitForOtherCallsLocked(c, request, func() bool {
		writeCount = getFile(cached).startedWriteCount.Load()
		return getFile(cached).activeWriteCount.Load() != 0
	}) {
		return nil, fuse.Status(unix.ETIMEDOUT)
	}
	reply, status := readLocked()
	if getFile(cached).startedWriteCount.Load() != writeCount { // That write has skipped this READ, whose data may precede it.
		return nil, status
	}
	return reply, status
}

// excludePages keeps a byte range, to the end if length is zero, out of the page
// cache until end is called. The kernel drops the range before it sends a write,
// but a fault can read it again before the write reaches the server. Once
// dirtied and written back, that page would undo the write.
// end takes the result of the change, and returns the result for the kernel.
func (m *Manager) excludePages(written *inode.Node, offset, length uint64) (end func(fuse.Status) fuse.Status) {
	// The counts come first: a READ either sees them, or is seen by HasPages.
	getFile(written).activeWriteCount.Add(1)
	getFile(written).startedWriteCount.Add(1)
	withCache := func(action func(*filePages)) {
		if !m.HasPages(written) {
			return
		}
		c, _, _ := m.getFilePages(written)
		c.mu.Lock()
		defer c.mu.Unlock()
		action(c)
	}
	withCache(func(c *filePages) { m.invalidateLocked(c, written, pageRange{offset, length}) })
	return func(status fuse.Status) fuse.Status {
		getFile(written).activeWriteCount.Add(-1)
		withCache((*filePages).signalLocked)
		if !status.Ok() {
			return status
		}
		return m.waitForDiscardedPages(written)
	}
}

// takeOwnershipLocked makes this client the owner. It returns a reply only if request itself did so.
func (m *Manager) takeOwnershipLocked(source *inode.Handle, c *filePages, request protocol.Request) (*protocol.Reply, fuse.Status) {
	if !m.waitForOtherCallsLocked(c, &request, func() bool { return c.isClaiming && !c.isOwner }) {
		return nil, fuse.Status(unix.ETIMEDOUT)
	}
	if c.isOwner {
		return nil, fuse.OK
	}
	return m.claimPagesLocked(source, c, request)
}

// claimPagesLocked is takeOwnershipLocked when no other READ is claiming the pages.
func (m *Manager) claimPagesLocked(source *inode.Handle, c *filePages, request protocol.Request) (*protocol.Reply, fuse.Status) {
	sendClaim := func(claim protocol.Request) (*protocol.Reply, fuse.Status) {
		if markTakeover(source.Node, pageRange{}, &claim); request.IsOverdue() {
			claim.MarkOverdue()
		}
		reply, status := m.sendClaimLocked(c, claim)
		expectTakeover(source.Node, pageRange{}, reply, status)
		return reply, status
	}
	c.isClaiming = true
	defer c.signalLocked()
	defer func() { c.isClaiming = false }()
	// The server permits the writeback by the handle that takes the pages.
	if !canDirtyPages(source) {
		for _, writer := range m.listPageWriters(source.Node) {
			claim := writer.NewOwnRequest(protocol.OpRead)
			claim.Flags, claim.Mode, claim.OpenFlags, claim.LockSession = request.Flags, request.Mode, request.OpenFlags, 0
			claim.SetWaitingThread(request.GetWaitingThread())
			if _, status := sendClaim(*claim); status != fuse.EACCES {
				return nil, status
			}
		}
	}
	return sendClaim(request)
}

// sendClaimLocked sets isOwner and ownerSession if request succeeds.
func (m *Manager) sendClaimLocked(c *filePages, request protocol.Request) (*protocol.Reply, fuse.Status) {
	for {
		session := m.client.GetSession()
		reply, status := m.sendExclusiveReadLocked(c, request)
		if !status.Ok() {
			return reply, status
		}
		if m.client.GetSession() == session {
			c.isOwner, c.ownerSession = true, session
			return reply, status
		}
	}
}

// sendExclusiveReadLocked sends request with FlagExclusive until no drop may have followed its grant.
func (m *Manager) sendExclusiveReadLocked(c *filePages, request protocol.Request) (*protocol.Reply, fuse.Status) {
	request.Flags |= protocol.FlagExclusive
	c.ownership.hasClaimed = true
	for backoff, claimStart := time.Duration(0), time.Now(); ; {
		if !m.waitForOtherCallsLocked(c, &request, func() bool { return c.activeCount > 0 }) {
			return nil, fuse.Status(unix.ETIMEDOUT)
		}
		earlierDrops, start := c.drops, time.Now()
		c.mu.Unlock()
		reply, status := m.server.Send(&request)
		c.mu.Lock()
		if !status.Ok() {
			return reply, status
		}
		if c.activeCount == 0 && c.drops.precedesGrant(earlierDrops, reply.Count) {
			c.ownership.restart(reply.Offset, time.Since(claimStart))
			return reply, status
		}
		// Two clients that repeated at once could void each other's claims for ever.
		backoff = min(backoff+time.Since(start), maxClaimBackoff)
		c.mu.Unlock()
		time.Sleep(rand.N(backoff + 1))
		c.mu.Lock()
	}
}

// DropPages implements recalls.Kernel.
func (m *Manager) DropPages(files []protocol.FileID) {
	var group errgroup.Group
	group.SetLimit(maxParallelDropCount)
	for _, file := range files {
		if cached, _ := m.nodes.FindOpenFile(file); cached != nil {
			group.Go(func() error {
				m.dropNodePages(cached)
				return nil
			})
		}
	}
	_ = group.Wait() // no function fails
}

// SendWriteback handles a WRITE of dirty pages. An invalidation sends them one at a
// time, so it does not wait for the server, and the client joins them into large writes.
func (m *Manager) SendWriteback(target *inode.Handle, request *protocol.Request) fuse.Status {
	request.Flags, request.Caller = protocol.FlagPageCache, target.GetOpener()
	c, _, _ := m.getFilePages(target.Node)
	c.mu.Lock()
	isDropping := c.versions.dropCount > 0
	request.PageSession = c.ownerSession
	c.mu.Unlock()
	var end uint64
	err := m.client.WriteBack(request, isDropping)
	if err == nil {
		end = request.Offset + uint64(len(request.Data))
	}
	getSize(target.Node).EndPendingTruncation(target)
	getSize(target.Node).RecordResize(end)
	return fuse.ToStatus(err)
}

// WriteBackPages makes the stores to this mount's shared mappings of a file precede its next call on that file.
func (m *Manager) WriteBackPages(cached *inode.Node) {
	if m.mayHaveDirtyPages(cached) {
		c, _, _ := m.getFilePages(cached)
		m.releasePages(c, cached)
	}
}

// mayHaveDirtyPages reports whether this client is the owner, or has not finished dropping the owner's pages.
func (m *Manager) mayHaveDirtyPages(cached *inode.Node) bool {
	if !m.HasPages(cached) {
		return false
	}
	c, _, writer := m.getFilePages(cached)
	c.mu.Lock()
	defer c.mu.Unlock()
	return writer != nil && (c.isOwner || c.isInherited || c.activeCount > 0)
}

func (m *Manager) dropNodePages(cached *inode.Node) {
	c, _, _ := m.getFilePages(cached)
	c.waitForOwnershipEnd()
	c.mu.Lock()
	defer c.mu.Unlock()
	m.releasePagesLocked(c, cached, getFile(cached).pageRecallNumber.Swap(0))
}

func (m *Manager) releasePages(c *filePages, cached *inode.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m.releasePagesLocked(c, cached, unnumberedRecall)
}

// releasePagesLocked releases c.mu meanwhile. recallNumber is the highest of the recalls that it is for.
func (m *Manager) releasePagesLocked(c *filePages, cached *inode.Node, recallNumber uint64) {
	c.isOwner, c.isInherited = false, false
	c.drops.add(recallNumber)
	c.activeCount++
	m.dropAllLocked(c, cached)
	c.activeCount--
	c.signalLocked()
}

// invalidateLocked writes back and drops the pages in within, except those of
// waiting READs. It releases c.mu meanwhile.
func (m *Manager) invalidateLocked(c *filePages, cached *inode.Node, within pageRange) {
	// A pass can block on the page of a READ that has not arrived yet. It is then
	// left to finish by itself, and a new one skips that page too.
	for isComplete := false; !isComplete; {
		skipped := maps.Clone(c.waiting)
		isComplete = c.waitForPassLocked(skipped, m.startPass(cached, skipped, within))
	}
}

// startPass invalidates the pages in within, except those of skipped, and then closes its result.
func (m *Manager) startPass(cached *inode.Node, skipped readSet, within pageRange) <-chan struct{} {
	done, ranges := make(chan struct{}), moveFirstPageToEnd(getRangesBetween(slices.Collect(maps.Keys(skipped))))
	go func() {
		defer close(done)
		for _, pages := range ranges {
			if pages, ok := pages.intersect(within); ok {
				m.device.InvalidatePages(cached.ID, pages.offset, pages.length)
			}
		}
	}()
	return done
}

// waitForPassLocked reports whether done is closed before a READ waits that is not in skipped.
// No other event may end the wait, since each abandoned pass keeps a thread.
func (c *filePages) waitForPassLocked(skipped readSet, done <-chan struct{}) bool {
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
