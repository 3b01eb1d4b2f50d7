package pagecache

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// RecordWriter records that ThreadID writes to file, so that the kernel may raise i_size until that thread's next call.
func (m *Manager) RecordWriter(file *inode.Node, threadID uint32) {
	getSize(file).LastWriter.Store(threadID)
}

// SendWrite sends a write that bypasses the page cache, and returns the number of bytes written.
func (m *Manager) SendWrite(target *inode.Handle, request *protocol.Request) (uint64, fuse.Status) {
	length := uint64(len(request.Data))
	if request.Flags&protocol.FlagAppend != 0 {
		length = 0
	}
	endExclusion := m.excludePages(target.Node, request.Offset, length)
	reply, writeStatus := m.sendWriteRequest(target, request)
	if status := endExclusion(writeStatus); !status.Ok() {
		if writeStatus.Ok() { // a repeated append would land twice
			target.Writer.RecordUnknownOutcome()
		}
		return 0, status
	}
	// Another client's append came first. The kernel would add the count to its old size.
	if reply.Offset > request.Offset && request.Flags&protocol.FlagAppend != 0 {
		m.ExtendKernelSize(target.Node, reply.Offset+reply.Count)
	}
	return reply.Count, fuse.OK
}

func (m *Manager) sendWriteRequest(target *inode.Handle, request *protocol.Request) (*protocol.Reply, fuse.Status) {
	// A deferrable write must overlap no other. The kernel's inode lock covers all but writeback.
	if m.HasPages(target.Node) {
		request.Flags &^= protocol.FlagDeferrable
	}
	reply, status := remote.ConvertResult(target.Writer.Write(request))
	var end uint64
	if status.Ok() {
		end = max(request.Offset, reply.Offset) + reply.Count
	}
	getSize(target.Node).EndPendingTruncation(target)
	getSize(target.Node).RecordResize(end)
	if status.Ok() && reply.Count > 0 {
		getSize(target.Node).RecordExtension(request.Offset + reply.Count)
	}
	m.DropOutdatedTail(target.Node)
	return reply, status
}

// Allocate executes a FALLOCATE through target.
func (m *Manager) Allocate(target *inode.Handle, in *fuse.FallocateIn) fuse.Status {
	getFile(target.Node).isAllocating.Store(true)
	defer getFile(target.Node).isAllocating.Store(false)
	endExclusion := m.excludePages(target.Node, in.Offset, in.Length)
	request := target.NewRequest(protocol.OpAllocate, &in.InHeader)
	request.Mode, request.Offset, request.Length = in.Mode, in.Offset, in.Length
	_, status := m.server.Send(request)
	getSize(target.Node).EndPendingTruncation(target)
	switch { // An unknown size would make each refresh need the root's lock.
	case !status.Ok():
		getSize(target.Node).RecordResize(0)
	case in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0:
		getSize(target.Node).RecordDataChange()
	default:
		m.RecordWriter(target.Node, in.Pid)
		getSize(target.Node).RecordResize(in.Offset + in.Length)
		getSize(target.Node).RecordExtension(in.Offset + in.Length)
	}
	m.DropOutdatedTail(target.Node)
	return endExclusion(status)
}

// TruncateFile handles a SETATTR of the size, which send makes. target may be nil.
// Until its reply the kernel takes no smaller size.
func (m *Manager) TruncateFile(u *upcall.Request, target *inode.Handle, out *fuse.AttrOut, send func() (*protocol.Entry, fuse.Status)) fuse.Status {
	getSize(u.Node).IsTruncating.Store(true)
	defer getSize(u.Node).IsTruncating.Store(false)
	if status := m.waitForDiscardedPages(u.Node); !status.Ok() {
		return status
	}
	entry, status := send()
	if !status.Ok() {
		return status
	}
	if target != nil {
		getSize(target.Node).EndPendingTruncation(target)
	}
	getSize(u.Node).RecordResize(0)
	getSize(u.Node).RecordTruncation(entry.Attributes.Size)
	m.nodes.SetAttributes(u.Node, &entry.Attributes)
	out.Attr = inode.ConvertCachedAttributes(u.Node, entry)
	return fuse.OK
}

// RecordTruncatingOpen records the successful open with O_TRUNC that has got reply and the handle opened.
func (m *Manager) RecordTruncatingOpen(u *upcall.Request, opened *inode.Handle, reply *protocol.Reply) {
	getSize(u.Node).RecordPendingTruncation(opened, isize.NewReset(u))
	getFile(u.Node).waitForConfirmation()
	if mayBeResized := m.expectResetByOpen(u, u.Node, reply); mayBeResized || m.hasOtherWriter(opened) {
		m.scheduleRefreshAfter(u.Node, 0)
	}
}

// MayDiscardStores reports whether a shared mapping may have a store in the pages of a range of target. Without
// pages, a first fault would have to overtake the reply, so only the bytes beside the range are considered.
func (m *Manager) MayDiscardStores(target *inode.Node, offset, length uint64) bool {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	pageSize, end := uint64(os.Getpagesize()), offset+length
	sharesPage := offset%pageSize != 0 || end%pageSize != 0 && end < getSize(target).GetMaximumLocked()
	for open := range target.Handles {
		if open.Remote.Access == unix.R_OK|unix.W_OK && (sharesPage || getFile(target).pages != nil) {
			return true
		}
	}
	return false
}
