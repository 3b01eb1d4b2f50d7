package readpath

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// LocateDirectory executes an OpLocate. Like getcwd, it needs no permission.
func (r *Reader) LocateDirectory(call *fscall.Call) error {
	request := call.Request
	if request.Target.Path != "" || request.Destination == nil {
		return unix.EINVAL
	}
	directory, err := r.Resolver.OpenBase(&request.Target, unix.O_PATH)
	if err != nil {
		return err
	}
	defer directory.Close()
	if request.Name != "" {
		return r.findAncestor(call, directory)
	}
	// With the lock, a rename either is complete or will see the hold.
	lock, err := r.View.LockForRead(call, directory.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer r.Keys.Unlock(lock)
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
	path, err := r.readRelativePath(request.Destination, directory)
	if err == nil {
		call.Reply.Data = []byte(path)
	}
	return err
}

// readRelativePath returns the path of directory below base, or EXDEV. It needs privilege.
func (r *Reader) readRelativePath(base *protocol.Location, directory *tree.File) (string, error) {
	root, rootErr := r.Resolver.ReadKernelPath(r.Resolver.GetBaseID(base))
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
func (r *Reader) findAncestor(call *fscall.Call, directory *tree.File) error {
	request := call.Request
	path, err := r.readRelativePath(request.Destination, directory)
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
			parent, err := r.Tree.OpenChild(cmp.Or(ancestor, directory), "..")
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
	lock, err := r.View.LockForRead(call, found.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer r.Keys.Unlock(lock)
	identity.RunAsRoot(func() { path, err = r.readRelativePath(request.Destination, found) })
	if err != nil || path != request.Name { // a rename has overtaken the walk
		return unix.EACCES
	}
	if err := r.View.Stat(found); err != nil {
		return err
	}
	if !found.Attributes.IsDirectory() || found.Attributes.LinkCount == 0 {
		return unix.EACCES
	}
	return call.AddEntry(found)
}
