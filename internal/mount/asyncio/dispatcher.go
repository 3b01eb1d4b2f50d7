// Package asyncio executes direct reads and writes as their callers have submitted them. A FUSE
// request does not show whether it comes from io_uring or Linux AIO, uses the file position,
// appends, or is a part of a larger transfer, so the package reads the request's annotation.
// See journal/asynchronous-io.md and journal/request-annotation.md.
//
// Invariants: a request whose submission is unknown gets an error if a wrong guess could
// misplace data. A write that the kernel splits reaches the server whole, if it is an append.
//
// Lock order: the caller's upcall.Thread, positionState.updateMu, and then ringState.mu.
package asyncio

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

// Dispatcher executes the direct reads and writes of one volume as their callers have submitted them.
type Dispatcher struct {
	pages       *pagecache.Manager
	device      *kernel.Device
	ownCalls    *selfcall.Runner
	logger      *slog.Logger
	beginUpcall func(*fuse.InHeader) *upcall.Request
	writeMemory *semaphore.Weighted // bytes copied from callers for whole writes
}

// NewDispatcher returns a dispatcher that sends writes through pages. A read calls beginUpcall, and
// ends the result, for each inspection of its caller.
func NewDispatcher(pages *pagecache.Manager, device *kernel.Device, ownCalls *selfcall.Runner, logger *slog.Logger, beginUpcall func(*fuse.InHeader) *upcall.Request) *Dispatcher {
	return &Dispatcher{pages, device, ownCalls, logger, beginUpcall, semaphore.NewWeighted(protocol.MaxWriteSize)}
}

// File is a handle with the state of its asynchronous requests.
type File struct {
	*inode.Handle
	ring ringState
}

// Write executes request, which is a WRITE with openFlags that bypasses the page cache, and returns
// the byte count for the kernel. split belongs to the thread of u.
func (d *Dispatcher) Write(u *upcall.Request, split *SplitWrite, target *File, request *protocol.Request, openFlags uint32) (uint32, fuse.Status) {
	t := d.newTransfer(u, target, caller.Write, request.Offset, uint64(len(request.Data)))
	u.SyncState()
	t.split = split
	if t.origin.IsFirstPart(t.offset) {
		*split = SplitWrite{}
	}
	if !t.resumePositionUpdate() && (!split.isSent || !split.isContinuedBy(target, request)) {
		flags, status := t.classifyWrite(openFlags)
		if !status.Ok() {
			d.pages.RecordExtension(u.Node, 0)
			t.recordFailedWrite()
			return 0, status
		}
		request.Flags |= flags
	}
	count, status := t.writeAtPosition(request)
	if count < t.size {
		t.recordFailedWrite()
	}
	return uint32(count), status
}
