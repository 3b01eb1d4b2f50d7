package library

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// encodeStatx returns the struct statx that the caller must see for entry.
func (u *libraryUpcall) encodeStatx(entry *protocol.Entry) []byte {
	// The first fields of FUSE's structure have the layout of the system call's.
	result, attributes, device := new(unix.Statx_t), inode.ConvertStatx(entry), u.library.device.GetNumber()
	copy(getBytes(result), getBytes(&attributes))
	result.Dev_major, result.Dev_minor = unix.Major(device), unix.Minor(device)
	if u.channel != nil {
		result.Uid, result.Gid = u.channel.uidMap.TranslateID(result.Uid), u.channel.gidMap.TranslateID(result.Gid)
	}
	return getBytes(result)
}

// openedFiles are the latest files that the server has let a channel's thread open.
// The thread could have kept their descriptors, so it need not show one for fstat.
type openedFiles [8]protocol.FileID

func (f *openedFiles) add(file protocol.FileID) {
	copy(f[1:], f[:])
	f[0] = file
}

// statOpenedFile executes an fstat. It leaves each failure to the kernel.
func (c *libraryChannel) statOpenedFile(u *libraryUpcall, target mountedNode) libraryReply {
	file := c.library.nodes.Get(target.nodeID)
	if file == nil || file.IsDirectory || !slices.Contains(c.opened[:], file.Reference.ID) ||
		c.mounts.GetRestrictions(int(target.mountID))&mounttable.Opaque != 0 {
		return libraryReply{status: pathwalk.StatusDeclined}
	}
	reply, status := c.library.server.SendForThread(u.Header.Pid, &protocol.Request{Op: protocol.OpLookup, Caller: inode.GetCaller(u.Header), Target: protocol.Location{Base: file.Reference}})
	if reply != nil {
		c.library.server.ReleaseHolds(reply)
	}
	if !status.Ok() || reply.Count == protocol.MayHaveStores || c.library.host.HasOverdueRecalls() { // recallBarrier waits longer for the file's own
		return libraryReply{status: pathwalk.StatusDeclined}
	}
	return libraryReply{status: fuse.OK, data: u.encodeStatx(reply.GetLastEntry())}
}
