package fusefs

import (
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (fs *fileSystem) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, value []byte) (uint32, fuse.Status) {
	u := fs.beginUpcall(header)
	defer u.End()
	if text, isLibraryCall := strings.CutPrefix(name, pathwalk.LibraryPrefix); isLibraryCall {
		return fs.library.AnswerUpcall(&u.Upcall, text, value)
	}
	// Before a chown or truncation the kernel looks for capabilities, and would
	// remove them as the caller, who may not. The server's own call removes them.
	if name == "security.capability" {
		if kind := u.GetSystemCall().Kind; kind != caller.KindGetXattr && kind != caller.KindUnknown {
			return 0, fuse.ENODATA
		}
	}
	return u.fetchXattrData(&protocol.Request{Op: protocol.OpGetXattr, Name: name}, value)
}

func (fs *fileSystem) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, names []byte) (uint32, fuse.Status) {
	u := fs.beginUpcall(header)
	defer u.End()
	return u.fetchXattrData(&protocol.Request{Op: protocol.OpListXattrs}, names)
}

// fetchXattrData copies the reply to buffer. go-fuse turns ERANGE for an empty
// buffer into the answer to a size query.
func (u *activeUpcall) fetchXattrData(request *protocol.Request, buffer []byte) (uint32, fuse.Status) {
	reply, status := u.Send(request)
	if !status.Ok() {
		return 0, status
	}
	if copy(buffer, reply.Data) < len(reply.Data) {
		status = fuse.ERANGE
	}
	return uint32(len(reply.Data)), status
}

func (fs *fileSystem) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.sendOnce(&in.InHeader, &protocol.Request{Op: protocol.OpSetXattr, Name: name, Data: value, Mode: in.Flags})
}

func (fs *fileSystem) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.sendOnce(header, &protocol.Request{Op: protocol.OpRemoveXattr, Name: name})
}
