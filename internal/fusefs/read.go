package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

func (fs *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, output []byte) (fuse.ReadResult, fuse.Status) {
	source := fs.handles.get(in.Fh)
	request := source.newRequest(protocol.OpRead, &in.InHeader)
	request.Offset, request.Length, request.OpenFlags = in.Offset, uint64(in.Size), in.Flags&unix.O_NOATIME
	var reply *protocol.Reply
	var status fuse.Status
	if in.ReadFlags&fuse.READ_LOCKOWNER != 0 { // only direct reads name an owner
		reply, status = fs.send(request)
	} else {
		reply, status = fs.readPages(source, in, request)
	}
	if !status.Ok() {
		return nil, status
	}
	defer reply.Recycle()
	return fuse.ReadResultData(output[:copy(output, reply.Data)]), fuse.OK
}

func (fs *fileSystem) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	source := fs.handles.get(in.Fh)
	fs.writeBackPages(source.node) // SEEK_DATA must not skip stores
	request := source.newRequest(protocol.OpSeek, &in.InHeader)
	request.Offset, request.Mode = in.Offset, in.Whence
	reply, status := fs.send(request)
	if status.Ok() {
		out.Offset = reply.Offset
	}
	return status
}
