package fusefs

import (
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// transferDispatcher executes the direct reads and writes of one volume as their callers have submitted them.
type transferDispatcher struct {
	pages       *pagecache.Manager
	device      *kernel.Device
	ownCalls    *selfcall.Runner
	logger      *slog.Logger
	beginUpcall func(*fuse.InHeader) *upcall.Request
	writeMemory *semaphore.Weighted // bytes copied from callers for whole writes
}

// newTransferDispatcher returns a dispatcher that sends writes through pages. A read calls beginUpcall, and
// ends the result, for each inspection of its caller.
func newTransferDispatcher(pages *pagecache.Manager, device *kernel.Device, ownCalls *selfcall.Runner, logger *slog.Logger, beginUpcall func(*fuse.InHeader) *upcall.Request) *transferDispatcher {
	return &transferDispatcher{pages, device, ownCalls, logger, beginUpcall, semaphore.NewWeighted(protocol.MaxWriteSize)}
}

// asyncFile is a handle with the state of its asynchronous requests.
type asyncFile struct {
	*inode.Handle
	ring ringState
}

// writeDirectly executes request, which is a WRITE with openFlags that bypasses the page cache, and returns
// the byte count for the kernel. split belongs to the thread of u.
func (d *transferDispatcher) writeDirectly(u *upcall.Request, split *splitWrite, target *asyncFile, request *protocol.Request, openFlags uint32) (uint32, fuse.Status) {
	t := d.newTransfer(u, target, caller.Write, request.Offset, uint64(len(request.Data)))
	u.SyncState()
	t.split = split
	if !t.resumePositionUpdate() && (!split.isSent || !split.isContinuedBy(target, request)) {
		flags, status := t.classifyWrite(openFlags, request.Data)
		if !status.Ok() {
			d.pages.RecordExtension(u.Node, 0, false)
			t.recordFailedWrite(openFlags, t.mayBeContinuation)
			return 0, status
		}
		request.Flags, request.IsAtEnd = request.Flags|flags, t.mustBeAtEnd
	}
	count, status := t.writeAtPosition(request)
	if count < t.size {
		t.recordFailedWrite(openFlags, status != upcall.StatusRefused || t.mayBeContinuation)
	}
	return uint32(count), status
}
