package volume

import (
	"cmp"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// checkName refuses a component that could leave its directory.
func checkName(name string) error {
	if name == "" || name == "." || name == ".." || strings.IndexByte(name, 0) >= 0 {
		return unix.EINVAL
	}
	return nil
}

// GetBaseID returns the file that a location starts from.
func (v *Volume) GetBaseID(location *protocol.Location) protocol.FileID {
	return cmp.Or(location.Base.ID, v.tree.Root)
}

// openBase opens the base node of a location, with privilege.
func (v *Volume) openBase(location *protocol.Location, flags int) (*tree.File, error) {
	return v.tree.OpenShared(v.GetBaseID(location), flags)
}

// walk looks up path, which is not empty, with the thread's credentials, and
// calls visit for each component found. Its name and inode are locked during
// visit, so the walk sees no half-done step; as in the kernel, the walk as a
// whole is not atomic. It ends with ENOTDIR or fscall.ErrSymlink at an inner component
// that is not a directory. A mutation's walk may skip inner components.
func (v *Volume) walk(call *fscall.Call, base *tree.File, path string, visit func(file *tree.File, isLast bool) error) error {
	var current *tree.File // nil while it is base, which the caller closes
	defer func() { current.Close() }()
	if call.Request.Op.IsMutation() && !call.IsCheckingDroppedIDs() { // CheckWalkedFile needs every component
		current, path = v.openKnownPrefix(base, path)
		if path == "" {
			return visit(current, true)
		}
	}
	for directory := cmp.Or(current, base); ; directory = current {
		name, rest, hasMore := strings.Cut(path, "/")
		child, err := v.visitChild(call, directory, name, !hasMore, visit)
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

func (v *Volume) visitChild(call *fscall.Call, directory *tree.File, name string, isLast bool, visit func(*tree.File, bool) error) (*tree.File, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	nameLock := lockorder.MakeNameLock(directory.ID, name, keylock.Read)
	v.keys.Lock(nameLock)
	defer v.keys.Unlock(nameLock)
	generation := v.watch.GetGeneration()
	child, err := v.tree.OpenChild(directory, name)
	if err != nil {
		return nil, err
	}
	inodeLock, err := v.view.LockForWalk(call, child.ID)
	if err != nil {
		return child, err
	}
	defer v.keys.Unlock(inodeLock)
	if err := v.view.Stat(child); err != nil {
		return child, err
	}
	if err := call.CheckWalkedFile(child); err != nil {
		return child, err
	}
	if (!isLast || call.Request.Op.IsMutation()) && child.Attributes.IsDirectory() {
		v.directories.add(record.EntryName{Parent: directory.ID, Name: name}, child, generation)
	}
	return child, visit(child, isLast)
}
