package pathwalk

import (
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FUSE hides the sticky bit from the kernel, so the mount makes the checks of
// may_follow_link and may_create_in_sticky in fs/namei.c, with this host's sysctls.

// maxFollowCount is MAXSYMLINKS.
const maxFollowCount = 40

// SysctlDirectory has the protected_ settings. Only tests change it.
var SysctlDirectory = "/proc/sys/fs"

// getProtectedWriteBits returns the write bits of a sticky directory's mode that
// protect other users from a file of that type in it.
func getProtectedWriteBits(fileType uint32, isFollowed bool) uint32 {
	name, isOptional := map[uint32]string{unix.S_IFREG: "regular", unix.S_IFIFO: "fifos"}[fileType]
	if isFollowed {
		name, isOptional = "symlinks", true
	}
	if !isOptional {
		return unix.S_IWOTH
	}
	switch level, _ := os.ReadFile(SysctlDirectory + "/protected_" + name); string(level) {
	case "0\n":
		return 0
	case "2\n":
		return unix.S_IWOTH | unix.S_IWGRP
	default:
		return unix.S_IWOTH
	}
}

// checkStickyDirectory gives EACCES if the caller may not follow a symlink, or open a file with
// O_CREAT, in parent. known has the parent's attributes, if this system call has fetched them.
func (u *Upcall) checkStickyDirectory(parent protocol.Node, known, file *protocol.Attributes, isFollowed bool) fuse.Status {
	if u.isExemptFromProtection(known, file) {
		return fuse.OK
	}
	writeBits := getProtectedWriteBits(file.GetType(), isFollowed)
	if writeBits != 0 && known == nil {
		reply, status := u.walker.server.SendForThread(u.Header.Pid, &protocol.Request{Op: protocol.OpLookup, Caller: inode.GetCaller(u.Header), Target: protocol.Location{Base: parent}})
		if !status.Ok() {
			return status
		}
		known = &reply.GetLastEntry().Attributes
	}
	if writeBits == 0 || u.isExemptFromProtection(known, file) || known.Mode&writeBits == 0 {
		return fuse.OK
	}
	return fuse.EACCES
}

// isExemptFromProtection reports whether no sysctl protects the caller from file. parent may be nil.
func (u *Upcall) isExemptFromProtection(parent, file *protocol.Attributes) bool {
	return file.UID == u.Header.Uid || parent != nil && (parent.Mode&unix.S_ISVTX == 0 || parent.UID == file.UID)
}

// getWalkedAttributes returns a directory's attributes if this system call has just looked it up.
func (u *Upcall) getWalkedAttributes(directory *inode.Node) *protocol.Attributes {
	if state := u.getState(); state.lastDirectory == directory {
		return state.lastAttributes
	}
	return nil
}

// getOpenFlags returns the O_ flags of the caller's open, or zero.
func (u *Upcall) getOpenFlags() (flags uint32) {
	switch call := u.GetSystemCall(); call.Kind { //nolint:exhaustive // The others open nothing.
	case caller.KindOpen:
		flags = call.GetFlags()
	case caller.KindOpenHow:
		flags, _ = u.Thread.ReadOpenHowFlags(call)
	case caller.KindUnknown:
		if u.Thread.ReadKernelStack().IsOpen() {
			if openFlags, isOpen := u.Thread.ReadOpenFlags(); isOpen {
				flags = openFlags
			}
		}
	}
	return flags
}

// checkCreateOfExisting checks an open with openFlags that has found file in the upcall's node.
func (u *Upcall) checkCreateOfExisting(file *protocol.Attributes, openFlags uint32) fuse.Status {
	if openFlags&(unix.O_CREAT|unix.O_EXCL|unix.O_PATH) != unix.O_CREAT || file.IsDirectory() ||
		file.GetType() == unix.S_IFLNK && openFlags&unix.O_NOFOLLOW == 0 {
		return fuse.OK
	}
	return u.checkStickyDirectory(u.Node.Reference, u.getWalkedAttributes(u.Node), file, false)
}

// mayBeSticky reports whether the upcall's node may protect its regular files.
func (u *Upcall) mayBeSticky() bool {
	known := u.getWalkedAttributes(u.Node)
	return (known == nil || known.Mode&unix.S_ISVTX != 0) && getProtectedWriteBits(unix.S_IFREG, false) != 0
}

// followedLinks has the targets of the symlinks that one system call has followed, by name.
type followedLinks map[string]string

// CheckFollow records that the caller's READLINK gets target, and gives EACCES if it may not follow that symlink.
func (u *Upcall) CheckFollow(target string) fuse.Status {
	if u.GetSystemCall().Kind == caller.KindReadLink { // It follows no symlink that ends a path.
		return fuse.OK
	}
	u.walker.nodes.Lock()
	name, attributes := u.Node.Name, u.Node.Attributes
	u.walker.nodes.Unlock()
	state := u.getState()
	if state.followedLinks == nil || len(state.followedLinks) > maxFollowCount {
		state.followedLinks = followedLinks{}
	}
	isInner := state.followedLinks.isInner(name.Name, u.GetPaths())
	state.followedLinks[name.Name] = target
	state.plan.expectTarget(target)
	parent := u.getWalkedAttributes(name.Parent)
	if u.isExemptFromProtection(parent, &attributes) {
		return fuse.OK
	}
	// The paths lack the targets of symlinks outside the volume, so they count only if nothing else is known.
	if position := u.Thread.ReadComponentPosition(true); position != caller.UnknownComponent {
		isInner = position != caller.LastComponent
	}
	if isInner {
		return fuse.OK
	}
	return u.checkStickyDirectory(name.Parent.Reference, parent, &attributes, true)
}

// listTexts returns paths and the targets of the followed symlinks.
func (l followedLinks) listTexts(paths [2]string) []string {
	return slices.AppendSeq(paths[:], maps.Values(l))
}

// isInner reports whether name is certainly not the path's last component, which alone is protected.
func (l followedLinks) isInner(name string, paths [2]string) bool {
	last := path.Base(paths[0])
	for count := 0; count < maxFollowCount && last != name && l[last] != ""; count++ {
		last = path.Base(l[last])
	}
	isComponent := func(text string) bool { return slices.Contains(strings.Split(text, "/"), name) }
	return last != name && slices.ContainsFunc(l.listTexts(paths), isComponent)
}

// mayFollow reports whether the symlink that ends reply, to a walk from base, is certainly unprotected.
func (u *Upcall) mayFollow(base protocol.Node, reply *protocol.Reply) bool {
	var parent *protocol.Attributes
	if count := len(reply.Entries); count > 1 {
		parent = &reply.Entries[count-2].Attributes
	}
	return u.checkStickyDirectory(base, parent, &reply.GetLastEntry().Attributes, true).Ok()
}
