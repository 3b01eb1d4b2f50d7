package fusefs

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// After the reply to a copy, the kernel discards every page that the copied range touches, without writeback
// (__fuse_copy_file_range). If one of them may have a store, the mount has the kernel use its fallback.

// statusCopyFallback makes the kernel copy through the source's page cache, in smaller writes.
const statusCopyFallback = fuse.Status(unix.EOPNOTSUPP)

// CopyFileRange copies through this process.
func (fs *fileSystem) CopyFileRange(_ <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, target := fs.handles.getOpen(in.FhIn), fs.handles.getOpen(in.FhOut)
	if status := cmp.Or(source.async.CheckCopyPosition(in.Pid, caller.Read, in.OffIn, true), target.async.CheckCopyPosition(in.Pid, caller.Write, in.OffOut, true)); !status.Ok() {
		return 0, status
	}
	if fs.pages.MayDiscardStores(target.Node, in.OffOut, in.Len) {
		return 0, statusCopyFallback
	}
	fs.pages.RecordWriter(target.Node, in.Pid)
	var copied uint64
	status := fuse.OK
	for length := min(in.Len, kernel.MaxSystemCallSize); copied < length; {
		read := source.NewRequest(protocol.OpRead, &in.InHeader)
		read.Offset, read.Length = in.OffIn+copied, min(length-copied, protocol.MaxDataSize)
		var reply *protocol.Reply
		if reply, status = fs.server.Send(read); !status.Ok() || len(reply.Data) == 0 {
			break
		}
		write := target.NewRequest(protocol.OpWrite, &in.InHeader)
		write.Offset, write.Data, write.Flags = in.OffOut+copied, reply.Data, target.DeferralFlag
		var count uint64
		count, status = fs.pages.SendWrite(target.Handle, write)
		if copied += count; count < read.Length {
			break
		}
	}
	if copied > 0 { // Unlike a WRITE, the request does not show whether the mount has the option sync.
		status = fuse.ToStatus(target.Writer.Flush(target.Node.Reference, in.Uid, in.Pid))
	}
	if status.Ok() && copied > 0 && fs.pages.MayDiscardStores(target.Node, in.OffOut, copied) { // it was opened or mapped meanwhile
		return 0, statusCopyFallback
	}
	return uint32(copied), status
}
