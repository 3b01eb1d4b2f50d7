package volume

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
)

// A client's kernel uses an open file's size and a directory's location without
// asking its mount. So a mutation that changes either has the other clients that
// hold a reference refresh it, before its reply.

// maxResizeRefreshCount keeps a log that thousands of clients append to from
// costing each append a round trip to all of them.
const maxResizeRefreshCount = 16

// changeSet is what a mutation makes stale in other clients' kernels.
type changeSet struct {
	resizedFile protocol.FileID
	directories []protocol.FileID // moved or removed
}

// noteChanges follows prepare, while the plan's files are open.
func (p *plan) noteChanges() {
	switch in := &p.intent; in.op {
	case protocol.OpRename, protocol.OpRemoveDirectory:
		for _, file := range p.fileSet {
			if file.Attributes.IsDirectory() && slices.Contains(p.locks, makeInodeLock(file.ID, keylock.Exclusive)) {
				p.changes.directories = append(p.changes.directories, file.ID)
			}
		}
	case protocol.OpWrite, protocol.OpAllocate:
		if in.offset+in.length > in.priorSize {
			p.changes.resizedFile = in.file
		}
	case protocol.OpSetAttributes:
		if in.change.Mask == protocol.ChangeSize && in.change.Size != in.priorSize {
			p.changes.resizedFile = in.file
		}
	default:
	}
}

// refreshOthers runs without locks, which the other clients' calls need.
func (c *Call) refreshOthers(changes changeSet) {
	if c.Reply.Errno != 0 || c.Reply.Status != protocol.StatusExecuted {
		return
	}
	if file := changes.resizedFile; file != (protocol.FileID{}) && c.mayWaitFor(file, protocol.HoldReference) {
		c.Account.RefreshOthers(file, maxResizeRefreshCount)
	}
	for _, directory := range changes.directories {
		if c.mayWaitFor(directory, protocol.HoldReference) {
			c.Account.RefreshOthers(directory, math.MaxInt)
		}
	}
}

// locateDirectory executes an OpLocate. Like getcwd, it needs no permission.
func (v *Volume) locateDirectory(call *Call) error {
	request := call.Request
	if request.Target.Path != "" || request.Destination == nil {
		return unix.EINVAL
	}
	directory, err := v.openBase(&request.Target, unix.O_PATH)
	if err != nil {
		return err
	}
	defer directory.Close()
	// With the lock, a rename either is complete or will see the hold.
	lock, err := v.lockInode(call, directory.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(lock)
	switch err := errors.Join(call.resolveUser(), directory.Stat()); {
	case err != nil:
		return err
	case !directory.Attributes.IsDirectory():
		return unix.ENOTDIR
	case directory.Attributes.LinkCount == 0:
		return unix.ESTALE
	case call.Account.IsFull():
		return unix.ENFILE
	}
	call.grant(directory.ID, protocol.HoldReference)
	root, rootErr := v.readKernelPath(v.GetBaseID(request.Destination))
	path, err := os.Readlink(directory.GetPath())
	if err := errors.Join(err, rootErr); err != nil {
		return err
	}
	if path, err = filepath.Rel(root, path); err != nil || !filepath.IsLocal(path) {
		return unix.EXDEV
	}
	call.Reply.Data = []byte(path)
	return nil
}
