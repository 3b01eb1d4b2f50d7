package volume

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// execution is a logged intent that is being applied. Its driver calls openInputs,
// runCall unless the tree has the effect already, completeCall and closeInputs.
type execution struct {
	*record.Intent
	driver executionDriver
	volume *Volume
	id     record.RequestID
	newID  protocol.FileID // of the file that it creates, if that is logged
	// target is the intent's file. A live create brings it along, without a name and with hasAssignedID.
	target        *tree.File
	hasAssignedID bool

	fileSet
	parent, sourceParent *tree.File
	moved                [2]*tree.File
	payload              []byte // of a write
	isWrittenInPlace     bool   // the file has the payload already
	count                uint64 // bytes written
	writeErr             error  // what cut a write short
	hasSynced            bool   // the target
	hasBegunToClear      bool   // a range, with a punch or FALLOC_FL_ZERO_RANGE
	priorAllocation      *priorAllocation
}

// executionDriver is a liveExecution or a redoExecution.
type executionDriver interface {
	// openFile opens with privilege. The execution's fileSet owns the result.
	openFile(id protocol.FileID, flags int) (*tree.File, error)
	// StampDirectory returns the mtime of a directory that the intent has changed.
	stampDirectory(directory *tree.File) (protocol.Timestamp, error)
	// statFile reads the attributes that clients see.
	statFile(file *tree.File) error
	// RunAsUser runs the system call with the intent's credentials.
	runAsUser(action func() error) error
	// linkOrphan gives file its hidden link.
	linkOrphan(file *tree.File) error
	// linkTemporary gives the file of an OpCreateTemporary its hidden link.
	linkTemporary() error
}

// openInputs opens the files and maps the payload. closeInputs must follow, after an error too.
func (e *execution) openInputs() error {
	e.payload = e.Data
	if err := e.openFiles(); err != nil || e.StageID == 0 {
		return err
	}
	payload, err := e.volume.stages.MapStage(e.id.Session, e.StageID, e.Length)
	if err == nil {
		e.payload = payload
	} else if e.IsInPlace() && errors.Is(err, unix.ESTALE) { // only an older standby stages such a write
		e.isWrittenInPlace, err = true, nil
	}
	return err
}

func (e *execution) closeInputs() {
	if e.StageID != 0 && e.payload != nil {
		_ = unix.Munmap(e.payload)
	}
	e.closeFiles()
}

// completeCall takes the result of runCall, and returns the outcome record.
func (e *execution) completeCall(callErr error) (*record.Record, error) {
	v := e.volume
	if err := cmp.Or(v.lifecycle.Err(), v.lifecycle.RunFailpoint("executed")); err != nil {
		return nil, err
	}
	if err := cmp.Or(e.settleFiles(callErr), v.lifecycle.RunFailpoint("settled")); err != nil {
		return nil, err
	}
	return e.finish(callErr)
}

// openFiles opens what the system call needs, with privilege. The user's access
// to the directories above was checked in the plan.
func (e *execution) openFiles() (err error) {
	open := func(file **tree.File, id protocol.FileID, flags int) {
		if err == nil && id != (protocol.FileID{}) {
			*file, err = e.driver.openFile(id, flags)
		}
	}
	open(&e.parent, e.Entry.Parent, unix.O_PATH)
	open(&e.sourceParent, e.Source.Parent, unix.O_PATH)
	for index, id := range e.MovedDirectories {
		open(&e.moved[index], id, unix.O_PATH)
	}
	switch {
	case e.Op == protocol.OpRename, e.IsCreation(): // they need only the ID
	case e.IsOpen && e.IsAppendOnly:
		open(&e.target, e.File, unix.O_RDWR|unix.O_APPEND)
	case e.IsOpen:
		open(&e.target, e.File, unix.O_RDWR)
	default:
		open(&e.target, e.File, unix.O_PATH)
	}
	return err
}

// runCall gives a file that is about to lose its last name its hidden link, and
// then executes the call as the user.
func (e *execution) runCall(execute func(*execution) error) error {
	v := e.volume
	if e.MakesOrphan() {
		victim, err := e.driver.openFile(e.Orphan, unix.O_PATH)
		if err != nil {
			return err
		}
		if err := e.driver.linkOrphan(victim); err != nil {
			return err
		}
		if err := v.lifecycle.RunFailpoint("orphan-linked"); err != nil {
			return v.lifecycle.Fail(err)
		}
	}
	err := e.driver.runAsUser(func() error { return execute(e) })
	if err == nil && e.Op == protocol.OpCreateTemporary {
		v.tree.Aliases.Assign(e.target, e.newID)
		if err = e.driver.linkTemporary(); err == nil {
			e.Orphan = e.target.ID
		}
	}
	return err
}

// settleFiles completes, with privilege, what surrounds the system call: the
// hidden link, the IDs of new and removed files, and the logged times.
func (e *execution) settleFiles(callErr error) (err error) {
	v := e.volume
	// The hidden link stays exactly if the file is left without a name.
	if (callErr == nil) == (e.Op == protocol.OpLink) {
		err = v.orphans.Unlink(e.Orphan)
	}
	if err != nil {
		return err
	} else if callErr != nil {
		return cmp.Or(e.restorePriorAllocation(), e.restorePriorTime())
	}
	v.tree.ForgetFile(e.RemovedDirectory)
	if e.IsCreation() && e.target == nil {
		if e.target, err = e.add(v.tree.OpenChild(e.parent, e.Entry.Name)); err != nil {
			return err
		}
	}
	if e.Op == protocol.OpMakeNode || e.Op == protocol.OpCreate && !e.hasAssignedID {
		v.tree.Aliases.Assign(e.target, e.File)
	}
	if accessTime, modifyTime := e.GetTimes(); accessTime != record.TimeOmitted || modifyTime != record.TimeOmitted {
		return v.store.RestoreTimes(e.target, accessTime, modifyTime)
	}
	return nil
}

// restorePriorTime follows a failure. The kernel sets the mtime before it finds the disk full, and
// a write that wrote nothing keeps the file's mark, whose mtime a restart would bring back.
func (e *execution) restorePriorTime() error {
	isUnchanged := e.Op == protocol.OpWrite && e.count == 0 || e.Op == protocol.OpAllocate && e.Mode&^unix.FALLOC_FL_KEEP_SIZE == 0
	if !isUnchanged || e.IsAppendOnly {
		return nil
	}
	if err := e.target.Stat(); err != nil || e.target.Attributes.ModifyTime == e.PriorModifyTime {
		return err
	}
	return e.target.SetTimes(record.TimeOmitted, e.PriorModifyTime)
}

// makeRecord returns the outcome without what must be read from the tree.
func (e *execution) makeRecord(callErr error) *record.Record {
	end := &record.Record{ID: e.id, Outcome: &session.Result{Errno: fscall.GetErrno(callErr), Offset: e.Offset, Count: e.count}, Effects: &record.Effects{}}
	end.Mark = e.makeMark(end)
	return end
}

// finish describes the outcome, and syncs a change that redo could not repeat.
func (e *execution) finish(callErr error) (*record.Record, error) {
	v, end := e.volume, e.makeRecord(callErr)
	// On ext4 even a failed whiteout changes its directory's mtime (ext4_resetent).
	isSourceChanged := callErr != nil && e.MakesWhiteout() && v.tree.GetFileSystemType() == unix.EXT4_SUPER_MAGIC
	if isSourceChanged {
		e.parent = e.sourceParent
	}
	if callErr == nil || isSourceChanged {
		if err := e.stampDirectories(&end.Effects.Stamps); err != nil {
			return nil, err
		}
	}
	if callErr == nil && e.MakesWhiteout() {
		whiteout, err := e.add(v.tree.OpenChild(e.sourceParent, e.Source.Name))
		if err != nil {
			return nil, err
		}
		if err := whiteout.SetTimes(e.Time, e.Time); err != nil {
			return nil, err
		}
		v.tree.Aliases.Assign(whiteout, e.newID)
		end.Effects.NewFile = tree.Alias{ID: whiteout.ID, KernelID: whiteout.KernelID}
	}
	if e.target == nil {
		return end, nil
	}
	if callErr == nil && e.Op != protocol.OpWrite && e.Op != protocol.OpAllocate {
		if err := e.driver.statFile(e.target); err != nil {
			return nil, err
		}
		end.Outcome.File, end.Outcome.Attributes, end.Outcome.Open = e.target.ID, e.target.Attributes, e.Open
		if e.IsCreation() {
			end.Effects.NewFile = tree.Alias{ID: e.target.ID, KernelID: e.target.KernelID}
		}
	}
	// A write or truncation that failed may have had some of its effect.
	isPartial := e.IsOpen && (callErr != nil || e.Op == protocol.OpWrite && e.count != e.Length)
	e.hasSynced = e.IsSynced() && (callErr == nil || e.IsOpen) || isPartial
	end.Effects.IsSynced = e.hasSynced || e.IsUnlogged()
	if !e.hasSynced && e.IsUnlogged() && v.unlogged.Add(e.target) != nil { // no descriptor is free
		e.hasSynced = true
	}
	if !e.hasSynced {
		e.completeMark(end)
		return end, nil
	}
	err := e.target.Stat()
	e.completeMark(end)
	end.Effects.Mode, end.Effects.ModifyTime = e.target.Attributes.Mode, e.target.Attributes.ModifyTime
	return end, cmp.Or(err, e.syncTarget(), v.lifecycle.RunFailpoint("synced"))
}

func (e *execution) stampDirectories(stamps *[4]record.DirectoryStamp) (err error) {
	for index, directory := range [...]*tree.File{e.parent, e.sourceParent, e.moved[0], e.moved[1]} {
		if directory == nil || e.Op == protocol.OpCreateTemporary || index > 0 && directory.ID == e.parent.ID {
			continue
		}
		stamps[index].Directory = directory.ID
		if stamps[index].ModifyTime, err = e.driver.stampDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) syncTarget() (err error) {
	file := e.target
	if !e.IsOpen && e.Op != protocol.OpCreateTemporary { // it is O_PATH
		if file, err = e.add(e.volume.tree.OpenFile(file.ID, unix.O_RDONLY)); err != nil {
			return err
		}
	}
	if err := unix.Fsync(file.FD); err != nil {
		return fmt.Errorf("sync after %v: %w", e.Op, err)
	}
	return nil
}

// findEntry returns the ID that the intent's name refers to, or the zero ID.
func (e *execution) findEntry() (protocol.FileID, error) {
	child, err := e.add(e.volume.tree.OpenChild(e.parent, e.Entry.Name))
	if errors.Is(err, unix.ENOENT) {
		return protocol.FileID{}, nil
	} else if err != nil {
		return protocol.FileID{}, err
	}
	return child.ID, nil
}
