package volume

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// liveExecution applies the intent of a running call, beside other calls.
type liveExecution struct {
	fsop.Execution
	volume      *Volume
	call        *fscall.Call
	isEarly     bool // an earlyCreation, which has begun the change to its directory
	isReordered bool // a directory got another mtime than the intent's
	// isExemptFromLimits is set by repeatReplayedWrite, which has the exclusive use of the free space.
	isExemptFromLimits bool
}

// newLiveExecution takes over the descriptors of p.
func newLiveExecution(p *plan, isEarly bool) *liveExecution {
	e := &liveExecution{volume: p.volume, call: p.call, isEarly: isEarly}
	e.Execution = p.volume.executor.MakeExecution(e, p.call.GetRequestID(), &p.intent)
	e.Target, e.HasAssignedID, e.FileSet = p.created, p.created != nil, p.takeFiles()
	return e
}

// applyIntent returns the outcome record. The call's own failure is in the
// record; an error means that the tree's state is unknown.
func (e *liveExecution) applyIntent() (*record.Record, error) {
	v := e.volume
	defer e.CloseInputs()
	if callErr := e.OpenInputs(); callErr != nil { // nothing has changed yet
		return e.MakeRecord(callErr), nil
	}
	for _, directory := range [...]*tree.File{e.Parent, e.SourceParent} {
		if directory != nil && !e.isEarly {
			v.view.Stamps.BeginChange(directory)
			defer v.view.Stamps.EndChange(directory)
		}
	}
	execute := fsop.Operations[e.Op].Execute
	callErr := e.runLiveCall(execute)
	if v.store.HasFreedSpace(e.call.Arrival, callErr) {
		callErr = e.runLiveCall(execute)
	}
	if callErr == nil && e.MakesOrphan() { // after a redo, the start reviews every orphan
		v.reaper.Add(e.Orphan)
	}
	if err := e.checkWriteback(callErr); err != nil {
		return nil, err
	}
	e.dropStandbyAfterPartialFailure(callErr)
	return e.CompleteCall(callErr)
}

func (e *liveExecution) runLiveCall(execute func(*fsop.Execution) error) error {
	err := e.RunCall(execute)
	if backing.IsDiskFull(err) && e.call.Request.Op == protocol.OpReplay {
		return e.repeatReplayedWrite(execute)
	}
	return err
}

// checkWriteback keeps a failed writeback from becoming the call's result, or from going unnoticed by later reads.
func (e *liveExecution) checkWriteback(callErr error) error {
	v := e.volume
	_, changesData := e.GetFinalSize()
	switch {
	case errors.Is(callErr, unix.EIO): // XFS reports it from a truncation
		return v.store.SyncFileSystem()
	case callErr != nil || !changesData || e.Op == protocol.OpCreate || e.IsSynced() || v.tree.WatchWriteback(e.File):
		return nil
	}
	v.records.RequestTreeSync() // that sync frees descriptors
	return e.SyncTarget()
}

// OpenFile reuses a descriptor of the plan, or of the file's previous write, if it can.
func (e *liveExecution) OpenFile(id protocol.FileID, flags int) (*tree.File, error) {
	switch planned := e.FindFile(id); {
	case planned == nil:
	case flags == unix.O_PATH:
		return planned, nil
	case e.Op == protocol.OpWrite && e.SetsMark() && !planned.IsImmutable: // on XFS only the open checks that flag
		return e.Add(e.volume.tree.OpenShared(id, flags))
	}
	return e.Add(e.volume.tree.OpenFile(id, flags))
}

func (e *liveExecution) RunAsUser(action func() error) error {
	if e.isExemptFromLimits {
		return identity.RunWithoutResourceLimits(e.Credentials, action)
	}
	return e.volume.store.RunAllocating(e.Credentials, action)
}

func (e *liveExecution) LinkOrphan(file *tree.File) error { return e.volume.orphans.Link(file) }

// LinkTemporary pins the file until its creator has a hold. It must not lock the inode
// instead, since the holder of that lock may be waiting for room in the log.
func (e *liveExecution) LinkTemporary() error {
	v := e.volume
	v.reaper.Pin(e.Target.ID)
	err := v.orphans.Link(e.Target)
	if err != nil {
		v.reaper.Unpin(e.Target.ID)
	}
	return err
}

func (e *liveExecution) StampDirectory(directory *tree.File) (protocol.Timestamp, error) {
	modifyTime, err := e.volume.view.Stamps.StampDirectory(directory, e.Time, e.volume.clock.Read)
	e.isReordered = e.isReordered || modifyTime != e.Time
	return modifyTime, err
}

func (e *liveExecution) StatFile(file *tree.File) error { return e.volume.view.Stat(file) }

func (e *liveExecution) IsLive() bool { return true }

func (e *liveExecution) MayUseReservedBlocks() bool { return e.isExemptFromLimits }
