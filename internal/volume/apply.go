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

// execution is a logged intent with its files open.
type execution struct {
	fileSet
	*intent
	volume                       *Volume
	locks                        *[]keylock.Request // which the caller releases
	parent, sourceParent, target *tree.File         // those that the intent names
	payload                      []byte             // of a write
	count                        uint64             // bytes written or allocated
	isUnprotected                bool               // the target's append-only flag is cleared
}

// applyIntent brings the tree to the state after the intent, and makes that
// durable. It serves live calls and recovery. The call's own failure is in the
// result; an error means that the tree's state is unknown.
func (v *Volume) applyIntent(id requestID, in *intent, locks *[]keylock.Request, isRecovering bool) (session.Result, error) {
	operation, ok := operations[in.op]
	if !ok {
		return session.Result{}, fmt.Errorf("unknown operation %v", in.op)
	}
	e := &execution{intent: in, volume: v, locks: locks, payload: in.data}
	defer e.closeFiles()
	// The repair of a torn write overwrites, which an append-only file refuses.
	e.isUnprotected = isRecovering && in.op == protocol.OpWrite && in.isAppendOnly
	callErr := e.openFiles()
	if callErr == nil && in.stageID != 0 {
		if e.payload, callErr = v.mapStage(id.session, in.stageID, in.length); callErr == nil {
			defer func() { _ = unix.Munmap(e.payload) }()
		}
	}
	if callErr != nil {
		// Live, nothing has changed yet. In recovery that holds only for a file that
		// was freed after the reply, or that the live call could not open either.
		if isRecovering && !errors.Is(callErr, unix.ESTALE) && !errors.Is(callErr, unix.EPERM) && !errors.Is(callErr, unix.ETXTBSY) {
			return session.Result{}, callErr
		}
		return session.Result{Errno: toErrno(callErr)}, nil
	}

	isApplied := false
	if isRecovering && operation.isApplied != nil {
		var err error
		if isApplied, err = operation.isApplied(e); err != nil {
			return session.Result{}, err
		}
	}
	if isApplied {
		e.count = in.length
	} else {
		callErr = e.run(operation)
		if isDiskFull(callErr) && !isRecovering && v.reaper.WaitForSpace() {
			callErr = e.run(operation)
		}
	}
	if err := cmp.Or(v.Err(), v.step("executed")); err != nil {
		return session.Result{}, err
	}
	return e.finish(callErr)
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// openFiles opens what the system call needs, with privilege. The user's access
// to the directories above was checked in the plan.
func (e *execution) openFiles() (err error) {
	open := func(file **tree.File, id protocol.FileID, flags int) {
		if err == nil && id != (protocol.FileID{}) {
			*file, err = e.add(e.volume.tree.OpenFile(id, flags))
		}
	}
	open(&e.parent, e.entry.parent, unix.O_RDONLY|unix.O_DIRECTORY)
	open(&e.sourceParent, e.source.parent, unix.O_PATH)
	switch {
	case e.op == protocol.OpRename: // it needs only the ID
	case e.isUnprotected: // finish sets the flag again, after a crash in between too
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
	err := identity.RunAs(e.credentials, func() error { return operation.execute(e) })
	if err == nil && e.op == protocol.OpCreateTemporary {
		// The reaper must not see the file before its creator's hold. Only the end
		// of a call on the inode number's previous file can delay this lock.
		*e.locks = append(*e.locks, v.keys.LockAll(makeInodeLock(e.target.ID, keylock.Exclusive))...)
		if err = v.orphans.Link(e.target); err == nil {
			e.orphan = e.target.ID
		}
	}
	return err
}

// finish settles the orphan, syncs, and describes the outcome.
func (e *execution) finish(callErr error) (result session.Result, err error) {
	v := e.volume
	if e.isUnprotected {
		if err := tree.SetInodeFlag(e.target.FD, tree.AppendOnlyFlag, true); err != nil {
			return result, err
		}
	}
	// The hidden link stays exactly if the file is left without a name.
	isOrphaned := e.orphan != (protocol.FileID{}) && (callErr == nil) != (e.op == protocol.OpLink)
	if !isOrphaned {
		if err := v.orphans.Unlink(e.orphan); err != nil {
			return result, err
		}
	}
	result = session.Result{Errno: toErrno(callErr), Offset: e.offset, Count: e.count}
	if callErr == nil && (e.op == protocol.OpCreate || e.op == protocol.OpMakeNode) {
		if e.target, err = e.add(v.tree.OpenChild(e.parent, e.entry.name)); err != nil {
			return result, err
		}
	}
	if e.target != nil {
		if err := v.stat(e.target); err != nil {
			return result, err
		}
		if callErr == nil && e.op != protocol.OpWrite && e.op != protocol.OpAllocate {
			result.File, result.Attributes, result.Open = e.target.ID, e.target.Attributes, e.open
		}
	}
	if err := v.step("orphan-settled"); err != nil {
		return result, err
	}
	if err := e.sync(); err != nil {
		return result, fmt.Errorf("sync after %v: %w", e.op, err)
	}
	if isOrphaned && e.op != protocol.OpLink {
		v.reaper.Add(e.orphan)
	}
	return result, v.step("synced")
}

// sync makes the mutation durable. ext4 and XFS commit metadata in order, so
// syncing the inode that changed last covers the others and the hidden link.
func (e *execution) sync() error {
	if e.target == nil {
		return unix.Fsync(e.parent.FD)
	}
	switch fileType := e.target.Attributes.GetType(); {
	case e.isOpen:
		return unix.Fsync(e.target.FD)
	case fileType == unix.S_IFREG || fileType == unix.S_IFDIR:
		file, err := e.add(e.volume.tree.OpenFile(e.target.ID, unix.O_RDONLY))
		if err != nil {
			return err
		}
		return unix.Fsync(file.FD)
	case e.op == protocol.OpLink || e.op == protocol.OpMakeNode && fileType == unix.S_IFLNK:
		return unix.Fsync(e.parent.FD)
	}
	return e.volume.tree.Sync() // these types cannot be opened for fsync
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

// hasTargetChanged stats the target, and reports whether its ctime has advanced.
// Only this intent can have done that. It may be false for an applied intent,
// if the clock is coarse or was set back.
func (e *execution) hasTargetChanged() (bool, error) {
	err := e.target.Stat()
	now, prior := e.target.Attributes.ChangeTime, e.priorChangeTime
	return cmp.Or(cmp.Compare(now.Seconds, prior.Seconds), cmp.Compare(now.Nanoseconds, prior.Nanoseconds)) > 0, err
}
