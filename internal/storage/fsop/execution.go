package fsop

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Execution is a logged intent that is being applied. Its driver calls OpenInputs,
// RunCall unless the tree has the effect already, CompleteCall and CloseInputs.
type Execution struct {
	*record.Intent
	driver   Driver
	executor *Executor
	id       record.RequestID
	NewID    protocol.FileID // of the file that it creates, if that is logged
	// Target is the intent's file. A live create brings it along, without a name and with HasAssignedID.
	Target        *tree.File
	HasAssignedID bool

	FileSet
	Parent, SourceParent *tree.File
	moved                [2]*tree.File
	payload              []byte // of a write
	isWrittenInPlace     bool   // the file has the payload already
	count                uint64 // bytes written
	WriteErr             error  // what cut a write short
	HasSynced            bool   // the target
	hasBegunToClear      bool   // a range, with a punch or FALLOC_FL_ZERO_RANGE
	priorAllocation      *priorAllocation
}

// Driver has the steps in which a live call differs from a redo.
type Driver interface {
	// OpenFile opens with privilege. The execution's FileSet owns the result.
	OpenFile(id protocol.FileID, flags int) (*tree.File, error)
	// StampDirectory returns the mtime of a directory that the intent has changed.
	StampDirectory(directory *tree.File) (protocol.Timestamp, error)
	// StatFile reads the attributes that clients see.
	StatFile(file *tree.File) error
	// RunAsUser runs the system call with the intent's credentials.
	RunAsUser(action func() error) error
	// LinkOrphan gives file its hidden link.
	LinkOrphan(file *tree.File) error
	// LinkTemporary gives the file of an OpCreateTemporary its hidden link.
	LinkTemporary() error
	// IsLive returns false for a redo.
	IsLive() bool
	// MayUseReservedBlocks reports whether RunAsUser lets any user take the file system's reserved blocks.
	MayUseReservedBlocks() bool
}

// MakeExecution returns the execution of the intent in, which the request id has logged.
func (x *Executor) MakeExecution(driver Driver, id record.RequestID, in *record.Intent) Execution {
	return Execution{Intent: in, driver: driver, executor: x, id: id}
}

// OpenInputs opens the files and maps the payload. CloseInputs must follow, after an error too.
func (e *Execution) OpenInputs() error {
	e.payload = e.Data
	if err := e.openFiles(); err != nil || e.StageID == 0 {
		return err
	}
	payload, err := e.executor.Stages.MapStage(e.id.Session, e.StageID, e.Length)
	if err == nil {
		e.payload = payload
	} else if e.IsInPlace() && errors.Is(err, unix.ESTALE) { // only an older standby stages such a write
		e.isWrittenInPlace, err = true, nil
	}
	return err
}

// CloseInputs releases the files and the payload of OpenInputs.
func (e *Execution) CloseInputs() {
	if e.StageID != 0 && e.payload != nil {
		_ = unix.Munmap(e.payload)
	}
	e.CloseFiles()
}

// CompleteCall takes the result of RunCall, and returns the outcome record.
func (e *Execution) CompleteCall(callErr error) (*record.Record, error) {
	x := e.executor
	if err := cmp.Or(x.Lifecycle.Err(), x.Lifecycle.RunFailpoint("executed")); err != nil {
		return nil, err
	}
	if err := cmp.Or(e.settleFiles(callErr), x.Lifecycle.RunFailpoint("settled")); err != nil {
		return nil, err
	}
	return e.finish(callErr)
}

// openFiles opens what the system call needs, with privilege. The user's access
// to the directories above was checked in the plan.
func (e *Execution) openFiles() (err error) {
	open := func(file **tree.File, id protocol.FileID, flags int) {
		if err == nil && id != (protocol.FileID{}) {
			*file, err = e.driver.OpenFile(id, flags)
		}
	}
	open(&e.Parent, e.Entry.Parent, unix.O_PATH)
	open(&e.SourceParent, e.Source.Parent, unix.O_PATH)
	for index, id := range e.MovedDirectories {
		open(&e.moved[index], id, unix.O_PATH)
	}
	switch {
	case e.Op == protocol.OpRename, e.IsCreation(): // they need only the ID
	case e.IsOpen && e.IsAppendOnly:
		open(&e.Target, e.File, unix.O_RDWR|unix.O_APPEND)
	case e.IsOpen:
		open(&e.Target, e.File, unix.O_RDWR)
	default:
		open(&e.Target, e.File, unix.O_PATH)
	}
	return err
}

// RunCall gives a file that is about to lose its last name its hidden link, and
// then executes the call as the user.
func (e *Execution) RunCall(execute func(*Execution) error) error {
	x := e.executor
	if e.MakesOrphan() {
		victim, err := e.driver.OpenFile(e.Orphan, unix.O_PATH)
		if err != nil {
			return err
		}
		if err := e.driver.LinkOrphan(victim); err != nil {
			return err
		}
		if err := x.Lifecycle.RunFailpoint("orphan-linked"); err != nil {
			return x.Lifecycle.Fail(err)
		}
	}
	err := e.driver.RunAsUser(func() error {
		return identity.RunWithModeCapabilities(e.Credentials.OwnerCapabilities, func() error { return execute(e) })
	})
	if err == nil && e.Op == protocol.OpCreateTemporary {
		x.Tree.Aliases.Assign(e.Target, e.NewID)
		if err = e.driver.LinkTemporary(); err == nil {
			e.Orphan = e.Target.ID
		}
	}
	return err
}

// settleFiles completes, with privilege, what surrounds the system call: the
// hidden link, the IDs of new and removed files, and the logged times.
func (e *Execution) settleFiles(callErr error) (err error) {
	x := e.executor
	// The hidden link stays exactly if the file is left without a name.
	if (callErr == nil) == (e.Op == protocol.OpLink) {
		err = x.Orphans.Unlink(e.Orphan)
	}
	if err != nil {
		return err
	} else if callErr != nil {
		return cmp.Or(e.restorePriorAllocation(), e.restorePriorTime())
	}
	x.Tree.ForgetFile(e.RemovedDirectory)
	if e.IsCreation() && e.Target == nil {
		if e.Target, err = e.Add(x.Tree.OpenChild(e.Parent, e.Entry.Name)); err != nil {
			return err
		}
	}
	if e.Op == protocol.OpMakeNode || e.Op == protocol.OpCreate && !e.HasAssignedID {
		x.Tree.Aliases.Assign(e.Target, e.File)
	}
	if accessTime, modifyTime := e.GetTimes(); accessTime != record.TimeOmitted || modifyTime != record.TimeOmitted {
		return x.RestoreTimes(e.Target, accessTime, modifyTime)
	}
	return nil
}

// restorePriorTime undoes the change of the mtime by a write or fallocate that failed. The kernel sets the mtime
// before it finds the disk full, and a write that wrote nothing keeps the file's mark, whose mtime a restart would
// bring back.
func (e *Execution) restorePriorTime() error {
	isUnchanged := e.Op == protocol.OpWrite && e.count == 0 || e.Op == protocol.OpAllocate && e.Mode&^unix.FALLOC_FL_KEEP_SIZE == 0
	if !isUnchanged || e.IsAppendOnly {
		return nil
	}
	if err := e.Target.Stat(); err != nil || e.Target.Attributes.ModifyTime == e.PriorModifyTime {
		return err
	}
	return e.Target.SetTimes(record.TimeOmitted, e.PriorModifyTime)
}

// MakeRecord returns the outcome without what must be read from the tree.
func (e *Execution) MakeRecord(callErr error) *record.Record {
	end := &record.Record{ID: e.id, Outcome: &session.Result{Errno: fscall.GetErrno(callErr), Offset: e.Offset, Count: e.count}, Effects: &record.Effects{}}
	end.Mark = e.makeMark(end)
	return end
}

// finish describes the outcome, and syncs a change that redo could not repeat.
func (e *Execution) finish(callErr error) (*record.Record, error) {
	x, end := e.executor, e.MakeRecord(callErr)
	// On ext4 even a failed whiteout changes its directory's mtime (ext4_resetent).
	isSourceChanged := callErr != nil && e.MakesWhiteout() && x.Tree.GetFileSystemType() == unix.EXT4_SUPER_MAGIC
	if isSourceChanged {
		e.Parent = e.SourceParent
	}
	if callErr == nil || isSourceChanged {
		if err := e.stampDirectories(&end.Effects.Stamps); err != nil {
			return nil, err
		}
	}
	if callErr == nil && e.MakesWhiteout() {
		whiteout, err := e.Add(x.Tree.OpenChild(e.SourceParent, e.Source.Name))
		if err != nil {
			return nil, err
		}
		if err := whiteout.SetTimes(e.Time, e.Time); err != nil {
			return nil, err
		}
		x.Tree.Aliases.Assign(whiteout, e.NewID)
		end.Effects.NewFile = tree.Alias{ID: whiteout.ID, KernelID: whiteout.KernelID}
	}
	if e.Target == nil {
		return end, nil
	}
	if callErr == nil && e.Op != protocol.OpWrite && e.Op != protocol.OpAllocate {
		if err := e.driver.StatFile(e.Target); err != nil {
			return nil, err
		}
		end.Outcome.File, end.Outcome.Attributes, end.Outcome.Open = e.Target.ID, e.Target.Attributes, e.Open
		if e.IsCreation() {
			end.Effects.NewFile = tree.Alias{ID: e.Target.ID, KernelID: e.Target.KernelID}
		}
	}
	// A write or truncation that failed may have had some of its effect.
	isPartial := e.IsOpen && (callErr != nil || e.Op == protocol.OpWrite && e.count != e.Length)
	e.HasSynced = e.IsSynced() && (callErr == nil || e.IsOpen) || isPartial
	end.Effects.IsSynced = e.HasSynced || e.IsUnlogged()
	if !e.HasSynced && e.IsUnlogged() && x.Unlogged.Add(e.Target, tree.Extent{Start: e.Offset, End: e.Offset + e.Length}) != nil { // no descriptor is free
		e.HasSynced = true
	}
	if !e.HasSynced {
		e.completeMark(end)
		return end, nil
	}
	err := e.Target.Stat()
	e.completeMark(end)
	end.Effects.Mode, end.Effects.ModifyTime = e.Target.Attributes.Mode, e.Target.Attributes.ModifyTime
	return end, cmp.Or(err, e.SyncTarget(), x.Lifecycle.RunFailpoint("synced"))
}

func (e *Execution) stampDirectories(stamps *[4]record.DirectoryStamp) (err error) {
	for index, directory := range [...]*tree.File{e.Parent, e.SourceParent, e.moved[0], e.moved[1]} {
		if directory == nil || e.Op == protocol.OpCreateTemporary || index > 0 && directory.ID == e.Parent.ID {
			continue
		}
		stamps[index].Directory = directory.ID
		if stamps[index].ModifyTime, err = e.driver.StampDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}

// SyncTarget fsyncs the target.
func (e *Execution) SyncTarget() (err error) {
	file := e.Target
	if !e.IsOpen && e.Op != protocol.OpCreateTemporary { // it is O_PATH
		if file, err = e.Add(e.executor.Tree.OpenFile(file.ID, unix.O_RDONLY)); err != nil {
			return err
		}
	}
	if err := unix.Fsync(file.FD); err != nil {
		return fmt.Errorf("sync after %v: %w", e.Op, err)
	}
	return nil
}

// findEntry returns the ID that the intent's name refers to, or the zero ID.
func (e *Execution) findEntry() (protocol.FileID, error) {
	child, err := e.Add(e.executor.Tree.OpenChild(e.Parent, e.Entry.Name))
	if errors.Is(err, unix.ENOENT) {
		return protocol.FileID{}, nil
	} else if err != nil {
		return protocol.FileID{}, err
	}
	return child.ID, nil
}
