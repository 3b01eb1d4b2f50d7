package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (fs *fileSystem) Read(_ <-chan struct{}, message *fuse.ReadIn, output []byte) (fuse.ReadResult, fuse.Status) {
	in := new(*message) // output may overlap the message
	open, output := fs.handles.getOpen(in.Fh), output[:in.Size]
	source := open.Handle
	request := source.NewRequest(protocol.OpRead, &in.InHeader)
	request.Offset, request.Length, request.OpenFlags = in.Offset, uint64(in.Size), in.Flags&unix.O_NOATIME
	if in.ReadFlags&fuse.READ_LOCKOWNER != 0 { // only direct reads name an owner
		count := 0
		status := fs.transfers.GuardRead(&open.async, in, func(offset uint64) (_ int, status fuse.Status) {
			request.Offset = offset
			count, status = fs.readDirectly(source, &in.InHeader, request, output)
			return count, status
		})
		if status.Ok() && count > 0 {
			fs.pages.ConfirmTruncatedSize(source)
			status = fs.transfers.StoreInSharedBuffer(&open.async, in, output[:count])
		}
		if !status.Ok() {
			return nil, status
		}
		return fuse.ReadResultData(output[:count]), fuse.OK
	}
	if status := open.async.CheckCopyPosition(in.Pid, caller.Read, in.Offset, false); !status.Ok() {
		return nil, status
	}
	reply, status := fs.pages.ReadPages(source, in, request, output)
	if !status.Ok() {
		return nil, status
	}
	defer reply.Recycle()
	return fuse.ReadResultData(output[:copy(output, reply.Data)]), fuse.OK
}

func (fs *fileSystem) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	source := fs.handles.get(in.Fh)
	fs.pages.WriteBackPages(source.Node) // SEEK_DATA must not skip stores
	request := source.NewRequest(protocol.OpSeek, &in.InHeader)
	request.Offset, request.Mode = in.Offset, in.Whence
	reply, status := fs.server.Send(request)
	if status.Ok() {
		out.Offset = reply.Offset
	}
	return status
}
