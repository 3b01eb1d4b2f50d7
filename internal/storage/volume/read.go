package volume

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Read executes a call that is neither a mutation nor a lock wait, and fills call.Reply.
func (v *Volume) Read(call *fscall.Call) {
	call.BeginWork(v.progress)
	defer call.EndWork()
	defer call.EnterPhase(fscall.PhaseReading)
	v.view.Gate.WaitForOverdue()
	var err error
	switch call.Request.Op {
	case protocol.OpRead:
		err = v.readFile(call)
	case protocol.OpReadDirectory:
		err = v.readOpenFile(call, unix.R_OK, keylock.List, v.readDirectory)
	case protocol.OpSeek:
		err = v.readOpenFile(call, fscall.AnyAccess, keylock.Read, seekData)
	case protocol.OpSync:
		err = v.view.SyncFile(call, v.resolver.GetBaseID(&call.Request.Target))
	case protocol.OpStage:
		err = v.stagePart(call)
	case protocol.OpLocate:
		err = v.locateDirectory(call)
	case protocol.OpAwaitRecalls:
		err = call.AwaitRecalls(v.recalls)
	case protocol.OpTestLock:
		err = v.coherence.TestLock(call)
	case protocol.OpGetUsage:
		v.reaper.WaitForRecentOrphans(call.BeforeClientWait)
		fallthrough
	default:
		v.coherence.RecallStores(call)
		err = v.readTarget(call)
		for errors.Is(err, fscall.ErrPostponed) { // see LockForWalk
			call.Reply.Entries = nil
			if err = call.RunPostponedWait(); err == nil {
				err = v.readTarget(call)
			}
		}
		v.coherence.ReportStores(call)
	}
	if err == nil && call.Reply.Handle != nil {
		err = v.coherence.CheckTextBusy(call)
	}
	call.SetError(err)
}

// readTarget walks to the call's target as the user, and inspects it.
func (v *Volume) readTarget(call *fscall.Call) error {
	request, reply := call.Request, &call.Reply
	base, err := v.resolver.OpenBase(&request.Target, unix.O_PATH)
	if err != nil {
		return err
	}
	defer base.Close()
	if request.Target.Path == "" {
		return v.readBase(call, base)
	}
	if err := v.readKnownPath(call, base); !errors.Is(err, resolve.ErrUnknownPath) {
		return err
	}
	return call.RunAsUser(func(isFinal bool) error {
		return v.resolver.Walk(call, base, request.Target.Path, func(file *tree.File, isLast bool) (err error) {
			if isFinal {
				if err := call.AddEntry(file); err != nil {
					return err
				}
			}
			isFollowed := file.Attributes.GetType() == unix.S_IFLNK && (!isLast || request.Flags&protocol.FlagFollow != 0)
			switch {
			case isFollowed && isFinal:
				if reply.Data, err = file.ReadLink(); err != nil {
					return err
				}
				return fscall.ErrSymlink
			case isLast && !isFollowed:
				return v.inspectTarget(call, file, isFinal)
			}
			return nil
		})
	})
}

func (v *Volume) readBase(call *fscall.Call, base *tree.File) error {
	lock, err := v.view.LockForRead(call, base.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(lock)
	if err := v.view.Stat(base); err != nil {
		return err
	}
	if v.view.IsRemoved(base) {
		return unix.ESTALE
	}
	switch call.Request.Op {
	case protocol.OpLookup, protocol.OpReadLink, protocol.OpGetUsage: // these need no permission
		if err = call.LoadUser(); err == nil {
			err = v.inspectTarget(call, base, true)
		}
	default:
		if fscall.HasManyGroups(&call.Request.Caller) {
			if call.RelevantGroups, err = fscall.AppendFileGroups(nil, base); err != nil {
				return err
			}
		}
		err = call.RunAsUser(func(isFinal bool) error { return v.inspectTarget(call, base, isFinal) })
	}
	if call.User != nil {
		call.Reply.Entries = []protocol.Entry{fscall.MakeEntry(base.ID, base.Attributes)}
	}
	return err
}

// inspectTarget executes the call on its locked target. Unless isFinal, only its error counts.
func (v *Volume) inspectTarget(call *fscall.Call, file *tree.File, isFinal bool) (err error) {
	request := call.Request
	var data []byte
	switch request.Op {
	case protocol.OpLookup:
	case protocol.OpAccess:
		err = file.CheckAccess(request.Mode)
	case protocol.OpOpen:
		if request.OpenFlags&(unix.O_CREAT|unix.O_TRUNC) != 0 {
			return unix.EINVAL
		}
		if err = fscall.CheckOpen(request, file); err == nil && isFinal {
			v.coherence.IssueHandle(call, file.ID, file.Attributes.IsDirectory(), call.User.Granted)
		}
	case protocol.OpReadLink:
		if file.Attributes.GetType() != unix.S_IFLNK {
			return unix.EINVAL
		}
		data, err = file.ReadLink()
	case protocol.OpGetUsage:
		call.Reply.Usage, err = v.tree.GetUsage()
	case protocol.OpGetXattr:
		data, err = file.ReadXattr(request.Name)
	case protocol.OpListXattrs:
		data, err = file.ListXattrs()
	default:
		return unix.ENOSYS
	}
	if isFinal {
		call.Reply.Data = data
	}
	return err
}

// readOpenFile runs read on the file of a handle that has any of the bits in access.
func (v *Volume) readOpenFile(call *fscall.Call, access uint32, mode keylock.Mode, read func(*fscall.Call, *tree.File) error) error {
	if err := call.RequireHandle(access); err != nil {
		return err
	}
	if call.Request.Length > protocol.MaxDataSize {
		return unix.E2BIG
	}
	flags := unix.O_RDONLY | int(call.Request.OpenFlags&unix.O_NOATIME)
	if mode == keylock.List {
		flags |= unix.O_DIRECTORY // getdents uses the file offset, so this descriptor is not shared
	}
	file, err := v.resolver.OpenBase(&call.Request.Target, flags)
	if err != nil {
		return err
	}
	defer file.Close()
	if mode == keylock.Read && call.Request.Flags&protocol.FlagPageCache == 0 {
		err = v.coherence.WriteBackPages(call, file.ID)
	}
	if err != nil {
		return err
	}
	lock, err := v.view.LockForRead(call, file.ID, mode)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(lock)
	if err := call.CheckOpener(file); err != nil {
		return err
	}
	return v.checkRead(file, read(call, file))
}

// checkRead takes the result of a read of file. It stops the volume if that may have missed a write, whose writeback has failed.
func (v *Volume) checkRead(file *tree.File, readErr error) error {
	if err := v.tree.CheckWriteback(file.ID); err != nil {
		return v.lifecycle.Fail(err)
	}
	return readErr
}

func (v *Volume) readFile(call *fscall.Call) error {
	const access = unix.R_OK | unix.X_OK
	if call.Request.Flags&protocol.FlagPageCache != 0 && call.RequireHandle(access) == nil {
		err := v.coherence.PreparePageRead(call)
		defer call.UnlockPages(v.keys)
		if err != nil {
			return err
		}
		if call.Request.Flags&protocol.FlagExclusive != 0 { // under the pages lock, and before the read
			recallNumber := call.Recalls.GetLastNumber()
			defer func() { call.Reply.Count = recallNumber }()
		}
	}
	var err error
	if call.Request.Mode != 0 {
		err = v.readVersionedFile(call, access)
	} else {
		err = v.readOpenFile(call, access, keylock.Read, readData)
	}
	if err == nil {
		err = v.coherence.CheckPagesComplete(call)
	}
	return err
}

func readData(call *fscall.Call, file *tree.File) error {
	request := call.Request
	if err := file.Stat(); err != nil {
		return err
	}
	if file.Attributes.IsDirectory() {
		return unix.EISDIR
	}
	if file.Attributes.LinkCount == 0 { // another process has removed it; an orphan has its hidden link
		return unix.ESTALE
	}
	if request.Flags&protocol.FlagPageCache != 0 {
		call.GrantHolds(file.ID, protocol.HoldPages)
	}
	size := file.Attributes.Size
	// A read at the end of the file updates the atime too.
	buffer := call.AllocateData(int(min(request.Length, max(1, size-min(size, request.Offset)))))
	count, err := file.ReadAt(buffer, request.Offset)
	if err == nil {
		call.Reply.Data = buffer[:count]
	}
	return err
}

func seekData(call *fscall.Call, file *tree.File) error {
	if call.Request.Mode != unix.SEEK_DATA && call.Request.Mode != unix.SEEK_HOLE {
		return unix.EINVAL
	}
	offset, err := unix.Seek(file.FD, int64(call.Request.Offset), int(call.Request.Mode))
	call.Reply.Offset = uint64(max(offset, 0))
	return err
}

// WaitForLock executes an OpWaitLock, until ctx ends at the latest, and fills call.Reply.
func (v *Volume) WaitForLock(ctx context.Context, call *fscall.Call) {
	v.coherence.WaitForLock(ctx, call)
}
