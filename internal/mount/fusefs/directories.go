package fusefs

import (
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (fs *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	reply, status := u.Send(remote.NewOpenRequest("", in.Flags))
	if u.IsRemovedDirectory(status) {
		reply, status = &protocol.Reply{}, fuse.OK
	}
	if status.Ok() {
		out.Fh = fs.addHandle(u.Node, in.Flags, reply).ID
	}
	return status
}

// ReadDir passes the server's offsets through, so they survive changes to the
// directory. Entries that do not fit are fetched again by the next request.
func (fs *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory := fs.handles.getOpen(in.Fh)
	if directory.Remote == nil {
		return fuse.ENOENT
	}
	if in.Offset == 0 {
		fs.detectShortOffsets(directory, &in.InHeader)
	}
	offset := directory.shortOffsets.expand(in.Offset)
	if offset == math.MaxInt64 { // the end marker, after which the server lists nothing more
		return fuse.OK
	}
	request := directory.NewRequest(protocol.OpReadDirectory, &in.InHeader)
	request.Offset, request.Length, request.OpenFlags = offset, uint64(in.Size), in.Flags&unix.O_NOATIME
	reply, status := fs.server.Send(request)
	if status == kernel.StatusStale { // it was removed
		return fuse.ENOENT
	} else if !status.Ok() {
		return status
	}
	for _, entry := range reply.Listing {
		if !out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Ino: entry.Inode, Mode: uint32(entry.Type) << 12, Off: directory.shortOffsets.shorten(entry.NextOffset)}) {
			break
		}
	}
	return fuse.OK
}

// FsyncDir needs no call, since every acknowledged mutation is durable.
func (fs *fileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

func (fs *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { fs.removeHandle(in.Fh) }
