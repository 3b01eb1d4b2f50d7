package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (fs *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.makeNode(&in.InHeader, name, &protocol.Request{Mode: unix.S_IFDIR | in.Mode, Umask: in.Umask}, out)
}

func (fs *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.makeNode(&in.InHeader, name, &protocol.Request{Mode: in.Mode, Umask: in.Umask, Device: uint64(in.Rdev)}, out)
}

func (fs *fileSystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.makeNode(header, name, &protocol.Request{Mode: unix.S_IFLNK | 0o777, Data: []byte(target)}, out)
}

func (fs *fileSystem) makeNode(header *fuse.InHeader, name string, request *protocol.Request, out *fuse.EntryOut) fuse.Status {
	u := fs.beginUpcall(header)
	defer u.End()
	request.Op, request.Target.Path = protocol.OpMakeNode, name
	reply, status := u.Send(request)
	if status.Ok() {
		fs.registerNewName(inode.EntryName{Parent: u.Node, Name: name}, reply, out)
	}
	return status
}

// registerNewName gives the kernel the file that a mutation has named.
func (fs *fileSystem) registerNewName(name inode.EntryName, reply *protocol.Reply, out *fuse.EntryOut) *inode.Node {
	named := fs.nodes.RegisterCreated(name, reply)
	fs.pages.DropOutdatedTail(named)
	inode.FillEntry(out, named, reply.GetLastEntry())
	return named
}

func (fs *fileSystem) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	fs.links.EndLink(in.Pid)
	parent := u.Node
	u.Node = fs.nodes.Get(in.Oldnodeid)
	request := &protocol.Request{Op: protocol.OpLink, Destination: &protocol.Location{Base: parent.Reference, Path: name}}
	if u.Node.IsLinkable.Load() {
		request.Flags = protocol.FlagLinkable
	}
	version := fs.pages.GetSizeVersion(u.Node)
	reply, status := u.Send(request)
	switch status {
	case fuse.OK:
		u.Node.IsLinkable.Store(false)
		entry, status := fs.pages.PrepareReset(u.Request, reply.GetLastEntry(), version)
		if !status.Ok() {
			return status
		}
		*reply.GetLastEntry() = *entry
		fs.registerNewName(inode.EntryName{Parent: parent, Name: name}, reply, out)
	case kernel.StatusStale: // the file or the directory is gone
		return fuse.ENOENT
	}
	return status
}

func (fs *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeName(header, protocol.OpUnlink, name)
}

func (fs *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeName(header, protocol.OpRemoveDirectory, name)
}

func (fs *fileSystem) removeName(header *fuse.InHeader, op protocol.Op, name string) fuse.Status {
	u := fs.beginUpcall(header)
	defer u.End()
	defer u.links.BeginRemoval(inode.EntryName{Parent: u.Node, Name: name})()
	if op == protocol.OpRemoveDirectory {
		defer fs.dentries.BeginMove()()
	}
	_, status := u.Send(remote.NewRequest(op, name))
	if status.Ok() {
		fs.nodes.RecordRemoval(inode.EntryName{Parent: u.Node, Name: name})
		u.dentries.ReattachAliased()
	}
	return status
}

func (fs *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	lookups := u.dentries.TakeRenameLookups()
	newParent, clock := fs.nodes.Get(in.Newdir), fs.nodes.GetClock()
	if in.Flags&unix.RENAME_EXCHANGE != 0 && (fs.dentries.MayExchangeDetachMounts(inode.EntryName{Parent: u.Node, Name: oldName}) || fs.dentries.MayExchangeDetachMounts(inode.EntryName{Parent: newParent, Name: newName})) {
		return fuse.EBUSY
	}
	defer u.links.BeginRemoval(inode.EntryName{Parent: newParent, Name: newName})()
	defer fs.dentries.BeginMove()()
	request := remote.NewRequest(protocol.OpRename, oldName)
	request.Mode, request.Destination = in.Flags, &protocol.Location{Base: newParent.Reference, Path: newName}
	_, status := u.Send(request)
	if status.Ok() {
		source := inode.EntryName{Parent: u.Node, Name: oldName}
		fs.nodes.RecordRename(source, inode.EntryName{Parent: newParent, Name: newName}, lookups.FindFile(source), clock, in.Flags&unix.RENAME_EXCHANGE != 0)
		fs.dentries.WatchNewAncestors(inode.EntryName{Parent: newParent, Name: newName})
		fs.dentries.WatchNewAncestors(source) // after an exchange
		u.dentries.ReattachAliased()
	}
	return u.dentries.CorrectLoopError(status, lookups, inode.EntryName{Parent: u.Node, Name: oldName}, inode.EntryName{Parent: newParent, Name: newName}, in.Flags)
}
