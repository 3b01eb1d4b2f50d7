package dentry

import (
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel compares dentries to refuse a rename between a directory and its descendant. If the call's two lookups of
// that directory gave two inodes (see RegisterDirectory), it misses that case, and reports the types' mismatch instead.
// The mount then hides the target, so that the kernel sends RENAME, and corrects the error of the server's refusal.

// isReplacingRename reports whether the caller is in a rename whose source and target must have matching types.
func (u *Upcall) isReplacingRename() bool {
	call := u.GetSystemCall()
	return call.Kind == caller.KindRename && call.GetFlags()&(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) == 0
}

// isAtLastComponent reports whether the caller is known to look up the last component of a path.
func (u *Upcall) isAtLastComponent() bool {
	return u.Thread.ReadComponentPosition(false) == caller.LastComponent
}

// isBelowAliased reports whether the caller's system call has got an alias of directory, and n is at or below directory.
func (u *Upcall) isBelowAliased(n *inode.Node, directory protocol.FileID) bool {
	isAliased := slices.ContainsFunc(u.getState().aliasedWatches, func(watched *inode.Node) bool { return watched.Reference.ID == directory })
	return isAliased && u.tracker.nodes.IsAtOrBelow(n, directory)
}

// isTargetAboveSource reports whether name, which has directory, is the target of the caller's rename and an ancestor of its source.
func (u *Upcall) isTargetAboveSource(name inode.EntryName, directory protocol.FileID) bool {
	names := u.getState().renameLookups.names
	if !u.isReplacingRename() || len(names) == 0 {
		return false
	}
	source, paths := names[len(names)-1], u.GetPaths()
	if source.Name != path.Base(paths[0]) || name.Name != path.Base(paths[1]) || source.Name == name.Name {
		return false
	}
	return u.tracker.nodes.IsAtOrBelow(source.Parent, directory) && u.isAtLastComponent()
}

// CorrectLoopError returns the error of a local file system for a rename to which the server has replied with status.
// The server checks permissions and types before ancestry, and the kernel after it.
func (u *Upcall) CorrectLoopError(status fuse.Status, lookups RenameLookups, source, target inode.EntryName, flags uint32) fuse.Status {
	if !slices.Contains([]fuse.Status{fuse.EACCES, fuse.EPERM, fuse.ENOTDIR, fuse.EISDIR}, status) {
		return status
	}
	isAncestor := func(name inode.EntryName, descendant *inode.Node) bool {
		index := slices.Index(lookups.names, name)
		return index >= 0 && u.isBelowAliased(descendant, lookups.files[index])
	}
	switch {
	case isAncestor(source, target.Parent):
		return fuse.EINVAL
	case !isAncestor(target, source.Parent):
		return status
	case flags&unix.RENAME_EXCHANGE != 0:
		return fuse.EINVAL
	default:
		return fuse.Status(unix.ENOTEMPTY)
	}
}
