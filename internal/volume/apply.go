package volume

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
	"nelmark.example/nelfs/internal/tree"
)

// execution is a logged intent that is being applied.
type execution struct {
	*intent
	id           requestID
	locks        *[]keylock.Request // which the caller releases
	isRecovering bool               // or following a primary
	newID        protocol.FileID    // of the file that it creates, if that is logged
	// target is the intent's file. A live create brings it along, without a name.
	target *tree.File

	fileSet
	volume               *Volume
	parent, sourceParent *tree.File
	moved                [2]*tree.File
	payload              []byte // of a write
	count                uint64 // bytes written
	hasSynced            bool   // the target
	isReordered          bool   // a directory got another mtime than the intent's
	isUnprotected        bool   // the target's append-only flag is cleared
}

// applyIntent brings the tree to the state after the intent, and returns its
// outcome record. It serves live calls and recovery. The call's own failure is
// in the record; an error means that the tree's state is unknown.
func (v *Volume) applyIntent(e *execution) (*record, error) {
	operation, ok := operations[e.op]
	if !ok {
		return nil, fmt.Errorf("unknown operation %v", e.op)
	}
	e.volume, e.payload = v, e.data
	defer e.closeFiles()
	// The repair of a torn write overwrites, which an append-only file refuses.
	e.isUnprotected = e.isRecovering && e.op == protocol.OpWrite && e.isAppendOnly
	callErr := e.openFiles()
	if callErr == nil && e.stageID != 0 {
		if e.payload, callErr = v.mapStage(e.id.session, e.stageID, e.length); callErr == nil {
			defer func() { _ = unix.Munmap(e.payload) }()
		}
	}
	if callErr != nil {
		// Live, nothing has changed yet. In recovery that holds only for a file that
		// was freed after the reply, or that the live call could not open either.
		if e.isRecovering && !errors.Is(callErr, unix.ESTALE) && !errors.Is(callErr, unix.EPERM) && !errors.Is(callErr, unix.ETXTBSY) {
			return nil, callErr
		}
		return e.makeRecord(callErr), nil
	}

	for _, directory := range [...]*tree.File{e.parent, e.sourceParent} {
		if directory != nil && !e.isRecovering {
			v.stampOrder.beginChange(directory)
			defer v.stampOrder.endChange(directory)
		}
	}
	isApplied := false
	if e.isRecovering && operation.isApplied != nil {
		var err error
		if isApplied, err = operation.isApplied(e); err != nil {
			return nil, err
		}
	}
	if !isApplied {
		callErr = e.run(operation)
		if !e.isRecovering && v.hasFreedSpace(callErr) {
			callErr = e.run(operation)
		}
	}
	if err := cmp.Or(v.Err(), v.step("executed")); err != nil {
		return nil, err
	}
	if err := cmp.Or(e.settleFiles(callErr), v.step("settled")); err != nil {
		return nil, err
	}
	return e.finish(callErr)
}

// runAllocating is RunAs for system calls that may allocate blocks.
func (v *Volume) runAllocating(credentials protocol.Credentials, action func() error) error {
	return v.orphans.UseSpace(func() error { return identity.RunAs(credentials, action) })
}

// hasFreedSpace reports whether err is a full disk that may since have room.
func (v *Volume) hasFreedSpace(err error) bool {
	return (errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)) && v.reaper.WaitForSpace()
}

// openFiles opens what the system call needs, with privilege. The user's access
// to the directories above was checked in the plan.
func (e *execution) openFiles() (err error) {
	open := func(file **tree.File, id protocol.FileID, flags int) {
		if err == nil && id != (protocol.FileID{}) {
			*file, err = e.add(e.volume.tree.OpenFile(id, flags))
		}
	}
	open(&e.parent, e.entry.parent, unix.O_PATH)
	open(&e.sourceParent, e.source.parent, unix.O_PATH)
	for index, id := range e.movedDirectories {
		open(&e.moved[index], id, unix.O_PATH)
	}
	switch {
	case e.op == protocol.OpRename, e.isCreation(): // they need only the ID
	case e.isUnprotected: // settleFiles sets the flag again, after a crash in between too
		if open(&e.target, e.file, unix.O_RDONLY); err == nil {
			err = tree.SetInodeFlag(e.target.FD, tree.AppendOnlyFlag, false)
		}
		open(&e.target, e.file, unix.O_RDWR)
	case e.isOpen && e.isAppendOnly:
		open(&e.target, e.file, unix.O_RDWR|unix.O_APPEND)
	case e.isOpen:
		open(&e.target, e.file, unix.O_RDWR)
	default:
		open(&e.target, e.file, unix.O_PATH)
	}
	return err
}

// run gives a file that is about to lose its last name its hidden link, and
// then executes the call as the user.
func (e *execution) run(operation operation) error {
	v := e.volume
	if e.orphan != (protocol.FileID{}) && e.op != protocol.OpLink {
		victim, err := e.add(v.tree.OpenFile(e.orphan, unix.O_PATH))
		if err != nil {
			return err
		}
		if err := v.orphans.Link(victim); err != nil {
			return err
		}
		if err := v.step("orphan-linked"); err != nil {
			return v.fail(err)
		}
	}
	err := v.runAllocating(e.credentials, func() error { return operation.execute(e) })
	if err == nil && e.op == protocol.OpCreateTemporary {
		v.tree.Aliases.Assign(e.target, e.newID)
		// The reaper must not see the file before its creator's hold. Only the end
		// of a call on the inode number's previous file can delay this lock.
		lock := makeInodeLock(e.target.ID, keylock.Exclusive)
		v.keys.Lock(lock)
		if err = v.orphans.Link(e.target); err != nil {
			v.keys.Unlock(lock)
			return err
		}
		e.orphan, *e.locks = e.target.ID, append(*e.locks, lock)
	}
	return err
}

// settleFiles completes, with privilege, what surrounds the system call: the
// hidden link, the IDs of new and removed files, and the logged times.
func (e *execution) settleFiles(callErr error) (err error) {
	v := e.volume
	if e.isUnprotected {
		if err := tree.SetInodeFlag(e.target.FD, tree.AppendOnlyFlag, true); err != nil {
			return err
		}
	}
	// The hidden link stays exactly if the file is left without a name.
	if (callErr == nil) == (e.op == protocol.OpLink) {
		err = v.orphans.Unlink(e.orphan)
	} else if e.orphan != (protocol.FileID{}) && callErr == nil && !e.isRecovering { // a start reviews every orphan
		v.reaper.Add(e.orphan)
	}
	if err != nil || callErr != nil {
		return err
	}
	v.tree.Aliases.Remove(e.removedDirectory)
	if e.isCreation() && e.target == nil {
		if e.target, err = e.add(v.tree.OpenChild(e.parent, e.entry.name)); err != nil {
			return err
		}
	}
	if e.op == protocol.OpMakeNode || e.op == protocol.OpCreate && e.isRecovering {
		v.tree.Aliases.Assign(e.target, e.file)
	}
	if accessTime, modifyTime := e.getTimes(); accessTime != timeOmitted || modifyTime != timeOmitted {
		return e.target.SetTimes(accessTime, modifyTime)
	}
	return nil
}

// makeRecord returns the outcome without what must be read from the tree.
func (e *execution) makeRecord(callErr error) *record {
	end := &record{id: e.id, outcome: &session.Result{Errno: toErrno(callErr), Offset: e.offset, Count: e.count}, effects: &effects{}}
	switch {
	case e.setsMark && callErr == nil && (e.op != protocol.OpWrite || e.count == e.length):
		size, _ := e.getFinalSize()
		end.mark = &mark{file: e.file, session: e.id.session, size: size, modifyTime: e.time}
	case e.op == protocol.OpWrite && e.count == 0: // the mark still describes the file
	case e.file != protocol.FileID{} && e.op != protocol.OpMakeNode:
		end.mark = &mark{file: e.file}
	}
	return end
}

// finish describes the outcome, and syncs a change that redo could not repeat.
func (e *execution) finish(callErr error) (*record, error) {
	v, end := e.volume, e.makeRecord(callErr)
	// On ext4 even a failed whiteout changes its directory's mtime (ext4_resetent).
	isSourceChanged := callErr != nil && e.makesWhiteout() && v.tree.GetFileSystemType() == unix.EXT4_SUPER_MAGIC
	if isSourceChanged {
		e.parent = e.sourceParent
	}
	if callErr == nil || isSourceChanged {
		if err := e.stampDirectories(&end.effects.stamps); err != nil {
			return nil, err
		}
	}
	if callErr == nil && e.makesWhiteout() {
		whiteout, err := e.add(v.tree.OpenChild(e.sourceParent, e.source.name))
		if err != nil {
			return nil, err
		}
		if err := whiteout.SetTimes(e.time, e.time); err != nil {
			return nil, err
		}
		v.tree.Aliases.Assign(whiteout, e.newID)
		end.effects.newFile = tree.Alias{ID: whiteout.ID, KernelID: whiteout.KernelID}
	}
	if e.target == nil {
		return end, nil
	}
	if callErr == nil && e.op != protocol.OpWrite && e.op != protocol.OpAllocate {
		if err := v.stat(e.target); err != nil {
			return nil, err
		}
		end.outcome.File, end.outcome.Attributes, end.outcome.Open = e.target.ID, e.target.Attributes, e.open
		if e.isCreation() {
			end.effects.newFile = tree.Alias{ID: e.target.ID, KernelID: e.target.KernelID}
		}
	}
	// A write or truncation that failed may have had some of its effect.
	isPartial := e.isOpen && (callErr != nil || e.op == protocol.OpWrite && e.count != e.length)
	e.hasSynced = e.isSynced && (callErr == nil || e.isOpen) || isPartial
	end.effects.isSynced = e.hasSynced || e.isUnlogged
	if !e.hasSynced && e.isUnlogged && v.unlogged.add(e.target) != nil { // no descriptor is free
		e.hasSynced = true
	}
	if !e.hasSynced {
		return end, nil
	}
	err := e.target.Stat()
	end.effects.mode, end.effects.modifyTime = e.target.Attributes.Mode, e.target.Attributes.ModifyTime
	return end, cmp.Or(err, e.syncTarget(), v.step("synced"))
}

// stampDirectories leaves the tree alone in recovery, which sets all mtimes at its end.
func (e *execution) stampDirectories(stamps *[4]directoryStamp) (err error) {
	for index, directory := range [...]*tree.File{e.parent, e.sourceParent, e.moved[0], e.moved[1]} {
		if directory == nil || e.op == protocol.OpCreateTemporary || index > 0 && directory.ID == e.parent.ID {
			continue
		}
		stamps[index] = directoryStamp{directory.ID, e.time}
		if !e.isRecovering {
			if stamps[index].modifyTime, err = e.volume.stampDirectory(directory, e.time); err != nil {
				return err
			}
			e.isReordered = e.isReordered || stamps[index].modifyTime != e.time
		}
	}
	return nil
}

func (e *execution) syncTarget() (err error) {
	file := e.target
	if !e.isOpen && e.op != protocol.OpCreateTemporary { // it is O_PATH
		if file, err = e.add(e.volume.tree.OpenFile(file.ID, unix.O_RDONLY)); err != nil {
			return err
		}
	}
	if err := unix.Fsync(file.FD); err != nil {
		return fmt.Errorf("sync after %v: %w", e.op, err)
	}
	return nil
}

// findEntry returns the ID that the intent's name refers to, or the zero ID.
func (e *execution) findEntry() (protocol.FileID, error) {
	child, err := e.add(e.volume.tree.OpenChild(e.parent, e.entry.name))
	if errors.Is(err, unix.ENOENT) {
		return protocol.FileID{}, nil
	} else if err != nil {
		return protocol.FileID{}, err
	}
	return child.ID, nil
}
