package volume

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A client's kernel uses an open file's size and a directory's location without
// asking its mount. So a mutation that changes either has the other clients that
// use it refresh it, before its reply.

// changeSet is what a mutation makes stale in other clients' kernels.
type changeSet struct {
	resize      *resize           // nil if no size changes
	directories []protocol.FileID // moved or removed
	records     []*refreshRecord
}

// noteChanges follows a successful prepare, while the plan's files are open.
func (p *plan) noteChanges() {
	switch in := &p.intent; in.Op {
	case protocol.OpRename, protocol.OpRemoveDirectory:
		for _, file := range p.fileSet {
			if file.Attributes.IsDirectory() && slices.Contains(p.locks, lockorder.MakeInodeLock(file.ID, keylock.Exclusive)) {
				p.changes.directories = append(p.changes.directories, file.ID)
				p.logRefresh(file.ID, moveFamily)
			}
		}
	case protocol.OpWrite, protocol.OpAllocate:
		if in.Offset+in.Length > in.PriorSize {
			p.changes.resize = p.volume.resizes.beginResize(in)
		} else if p.call.Request.Flags&protocol.FlagPageCache == 0 { // a refresh can wait for a writeback
			p.changes.resize = p.volume.resizes.joinResize(in)
		}
	case protocol.OpSetAttributes:
		if in.Change.Mask == protocol.ChangeSize && in.Change.Size != in.PriorSize {
			p.changes.resize = p.volume.resizes.beginResize(in)
		}
	default:
	}
	if p.changes.resize != nil {
		p.logRefresh(p.intent.File, resizeFamily)
	}
}

// startRefreshes recalls what a finished mutation has made stale, and does not wait.
func (v *Volume) startRefreshes(call *fscall.Call, changes changeSet) (batch recall.Batch) {
	if call.Reply.Errno != 0 || call.Reply.Status != protocol.StatusExecuted {
		return nil
	}
	if changes.resize != nil {
		batch = v.startSizeRefreshes(call, changes.resize)
	}
	for _, directory := range changes.directories {
		batch = append(batch, v.recalls.Start(recall.Attributes, directory, findRefreshTargets(call, directory, moveFamily)...)...)
	}
	return batch
}

// locateDirectory executes an OpLocate. Like getcwd, it needs no permission.
func (v *Volume) locateDirectory(call *fscall.Call) error {
	request := call.Request
	if request.Target.Path != "" || request.Destination == nil {
		return unix.EINVAL
	}
	directory, err := v.resolver.OpenBase(&request.Target, unix.O_PATH)
	if err != nil {
		return err
	}
	defer directory.Close()
	if request.Name != "" {
		return v.findAncestor(call, directory)
	}
	// With the lock, a rename either is complete or will see the hold.
	lock, err := v.view.LockForRead(call, directory.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(lock)
	switch err := errors.Join(call.LoadUser(), directory.Stat()); {
	case err != nil:
		return err
	case !directory.Attributes.IsDirectory():
		return unix.ENOTDIR
	case directory.Attributes.LinkCount == 0:
		return unix.ESTALE
	case call.Account.IsFull():
		return unix.ENFILE
	}
	call.GrantHolds(directory.ID, protocol.HoldReference)
	path, err := v.readRelativePath(request.Destination, directory)
	if err == nil {
		call.Reply.Data = []byte(path)
	}
	return err
}

// readRelativePath returns the path of directory below base, or EXDEV. It needs privilege.
func (v *Volume) readRelativePath(base *protocol.Location, directory *tree.File) (string, error) {
	root, rootErr := v.resolver.ReadKernelPath(v.resolver.GetBaseID(base))
	path, err := directory.ReadLocation()
	if err := errors.Join(err, rootErr); err != nil {
		return "", err
	}
	if path, err = filepath.Rel(root, path); err != nil || !filepath.IsLocal(path) {
		return "", unix.EXDEV
	}
	return path, nil
}

// findAncestor executes an OpLocate with a Name. It looks that name up in Destination.Base, which the caller
// need not be able to search, if the caller can reach the same directory from the target through "..".
// Any other name gives EACCES, whether it exists or not.
func (v *Volume) findAncestor(call *fscall.Call, directory *tree.File) error {
	request := call.Request
	path, err := v.readRelativePath(request.Destination, directory)
	names := strings.Split(path, "/")
	if err != nil || names[0] != request.Name || resolve.CheckName(request.Name) != nil {
		return unix.EACCES
	}
	var ancestor *tree.File // nil while it is directory
	defer func() { ancestor.Close() }()
	err = call.CheckAsUser(func() error {
		ancestor.Close()
		ancestor = nil
		for range names[1:] {
			parent, err := v.tree.OpenChild(cmp.Or(ancestor, directory), "..")
			ancestor.Close()
			if ancestor = parent; err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	found := cmp.Or(ancestor, directory)
	lock, err := v.view.LockForRead(call, found.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(lock)
	identity.RunAsRoot(func() { path, err = v.readRelativePath(request.Destination, found) })
	if err != nil || path != request.Name { // a rename has overtaken the walk
		return unix.EACCES
	}
	if err := v.view.Stat(found); err != nil {
		return err
	}
	if !found.Attributes.IsDirectory() || found.Attributes.LinkCount == 0 {
		return unix.EACCES
	}
	return call.AddEntry(found)
}
