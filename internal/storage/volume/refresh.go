package volume

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/coherence"
	"nelmark.example/nelfs/internal/storage/keylock"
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
			if file.Attributes.IsDirectory() && slices.Contains(p.locks, makeInodeLock(file.ID, keylock.Exclusive)) {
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
func (v *Volume) startRefreshes(call *Call, changes changeSet) (batch coherence.Batch) {
	if call.Reply.Errno != 0 || call.Reply.Status != protocol.StatusExecuted {
		return nil
	}
	if changes.resize != nil {
		batch = v.startSizeRefreshes(call, changes.resize)
	}
	for _, directory := range changes.directories {
		batch = append(batch, v.recalls.Start(coherence.Attributes, directory, call.findRefreshTargets(directory, moveFamily)...)...)
	}
	return batch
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
