// Package resolve walks paths with the user's credentials, and caches the directories on them.
//
// Invariants:
//   - A walk stays inside the export: it refuses "." and "..", and stops at a symlink.
//   - The kernel checks each search. The cache has names and attributes, and no permissions.
//   - The cache is exact: whoever locks a name exclusively removes it.
//
// Lock order: a walk holds one name and then its inode, both shared, and releases them before the
// next component. So a mutation must resolve its paths before it takes any lock.
package resolve

import (
	"cmp"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Resolver walks the paths of one volume.
type Resolver struct {
	Tree  *tree.Tree
	Keys  *keylock.Table
	Watch *treewatch.Watch // may be nil
	View  *visibility.View

	Directories DirectoryCache
	prefixCount atomic.Uint64 // calls of openKnownPrefix
}

// CheckName refuses a component that could leave its directory.
func CheckName(name string) error {
	if name == "" || name == "." || name == ".." || strings.IndexByte(name, 0) >= 0 {
		return unix.EINVAL
	}
	return nil
}

// GetBaseID returns the file that a location starts from.
func (r *Resolver) GetBaseID(location *protocol.Location) protocol.FileID {
	return cmp.Or(location.Base.ID, r.Tree.Root)
}

// OpenBase opens the base node of a location, with privilege.
func (r *Resolver) OpenBase(location *protocol.Location, flags int) (*tree.File, error) {
	return r.Tree.OpenShared(r.GetBaseID(location), flags)
}

// Walk looks up path, which is not empty, with the thread's credentials, and
// calls visit for each component found. Its name and inode are locked during
// visit, so the walk sees no half-done step; as in the kernel, the walk as a
// whole is not atomic. It ends with ENOTDIR or fscall.ErrSymlink at an inner component
// that is not a directory. A mutation's walk may skip inner components.
func (r *Resolver) Walk(call *fscall.Call, base *tree.File, path string, visit func(file *tree.File, isLast bool) error) error {
	var current *tree.File // nil while it is base, which the caller closes
	defer func() { current.Close() }()
	if call.Request.Op.IsMutation() && !call.IsCheckingDroppedIDs() { // CheckWalkedFile needs every component
		current, path = r.openKnownPrefix(base, path)
		if path == "" {
			return visit(current, true)
		}
	}
	for directory := cmp.Or(current, base); ; directory = current {
		name, rest, hasMore := strings.Cut(path, "/")
		child, err := r.visitChild(call, directory, name, !hasMore, visit)
		current.Close()
		current, path = child, rest
		switch {
		case err != nil || !hasMore:
			return err
		case child.Attributes.GetType() == unix.S_IFLNK:
			return fscall.ErrSymlink
		case !child.Attributes.IsDirectory():
			return unix.ENOTDIR
		}
	}
}

func (r *Resolver) visitChild(call *fscall.Call, directory *tree.File, name string, isLast bool, visit func(*tree.File, bool) error) (*tree.File, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	nameLock := lockorder.MakeNameLock(directory.ID, name, keylock.Read)
	r.Keys.Lock(nameLock)
	defer r.Keys.Unlock(nameLock)
	generation := r.Watch.GetGeneration()
	var child *tree.File
	err := call.RunAsOwner(directory, func() (err error) {
		child, err = r.Tree.OpenChild(directory, name)
		return err
	})
	if err != nil {
		return nil, err
	}
	inodeLock, err := r.View.LockForWalk(call, child.ID)
	if err != nil {
		return child, err
	}
	defer r.Keys.Unlock(inodeLock)
	if err := r.View.Stat(child); err != nil {
		return child, err
	}
	if err := call.CheckWalkedFile(child); err != nil {
		return child, err
	}
	if (!isLast || call.Request.Op.IsMutation()) && child.Attributes.IsDirectory() {
		r.Directories.add(record.EntryName{Parent: directory.ID, Name: name}, child, generation)
	}
	return child, visit(child, isLast)
}

// ReadKernelPath returns the path that the kernel's name cache has for the file id. It needs privilege.
func (r *Resolver) ReadKernelPath(id protocol.FileID) (string, error) {
	file, err := r.Tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return file.ReadLocation()
}
