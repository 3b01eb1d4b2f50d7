package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (fs *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	target := fs.handles.getOpen(in.Fh)
	request := target.NewRequest(protocol.OpWrite, &in.InHeader)
	request.Offset, request.Data = in.Offset, data
	if in.WriteFlags&fuse.WRITE_CACHE != 0 { // from a shared mapping, through any writable handle
		return uint32(len(data)), fs.pages.SendWriteback(target.Handle, request)
	}
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	fs.pages.RecordWriter(u.Node, in.Pid)
	request.Flags = remote.GetDeferralFlag(in.Flags)
	return fs.transfers.Write(u.Request, &u.threadState.splitWrite, &target.async, request, in.Flags)
}

func (fs *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return fs.pages.Allocate(fs.handles.get(in.Fh), in)
}
