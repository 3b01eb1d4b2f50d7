package commit

import (
	"errors"
	"fmt"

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
	committer   *Committer
	call        *fscall.Call
	isEarly     bool // an earlyCreation, which has begun the change to its directory
	isReordered bool // a directory got another mtime than the intent's
	// isExemptFromLimits is set by repeatReplayedWrite and repeatWriteback, which have the exclusive use of the free space.
	isExemptFromLimits bool
}

// newLiveExecution takes over the descriptors of p.
func newLiveExecution(p *plan, isEarly bool) *liveExecution {
	e := &liveExecution{committer: p.committer, call: p.call, isEarly: isEarly}
	e.Execution = p.committer.Executor.MakeExecution(e, p.call.GetRequestID(), &p.intent)
	e.Target, e.HasAssignedID, e.FileSet = p.created, p.created != nil, p.takeFiles()
	return e
}

// applyIntent returns the outcome record. The call's own failure is in the
// record; an error means that the tree's state is unknown.
func (e *liveExecution) applyIntent() (*record.Record, error) {
	c := e.committer
	defer e.CloseInputs()
	if callErr := e.OpenInputs(); callErr != nil { // nothing has changed yet
		return e.MakeRecord(callErr), nil
	}
	for _, directory := range [...]*tree.File{e.Parent, e.SourceParent} {
		if directory != nil && !e.isEarly {
			c.View.Stamps.BeginChange(directory)
			defer c.View.Stamps.EndChange(directory)
		}
	}
	execute := fsop.Operations[e.Op].Execute
	callErr := e.runLiveCall(execute)
	if c.HasFreedSpace(e.call.Arrival, callErr) {
		callErr = e.runLiveCall(execute)
	}
	if e.Op == protocol.OpWrite && e.IsSynced() { // EndAllocation would follow the sync
		c.Recaller.FreeSpeculativeSpace()
	}
	if callErr == nil && e.MakesOrphan() { // after a redo, the start reviews every orphan
		c.Reaper.Add(e.Orphan)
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
	} else if e.isRefusedWriteback(err) {
		return e.repeatWriteback(execute, err)
	}
	return err
}

// checkWriteback keeps a failed writeback from becoming the call's result, or from going unnoticed by later reads.
func (e *liveExecution) checkWriteback(callErr error) error {
	c := e.committer
	_, changesData := e.GetFinalSize()
	switch {
	case errors.Is(callErr, unix.EIO): // XFS reports it from a truncation
		return c.SyncFileSystem()
	case callErr != nil || !changesData || e.Op == protocol.OpCreate || e.IsSynced() || c.Tree.WatchWriteback(e.File):
		return nil
	}
	c.Records.RequestTreeSync() // that sync frees descriptors
	return e.SyncTarget()
}

// OpenFile reuses a descriptor of the plan, or of the file's previous write, if it can.
func (e *liveExecution) OpenFile(id protocol.FileID, flags int) (*tree.File, error) {
	switch planned := e.FindFile(id); {
	case planned == nil:
	case flags == unix.O_PATH:
		return planned, nil
	case e.Op == protocol.OpWrite && e.SetsMark() && !planned.IsImmutable: // on XFS only the open checks that flag
		return e.Add(e.committer.Tree.OpenShared(id, flags))
	}
	return e.Add(e.committer.Tree.OpenFile(id, flags))
}

func (e *liveExecution) RunAsUser(action func() error) error {
	if e.isExemptFromLimits {
		return identity.RunWithoutResourceLimits(e.Credentials, action)
	}
	return e.committer.RunAllocating(e.Credentials, action)
}

func (e *liveExecution) LinkOrphan(file *tree.File) error { return e.committer.Orphans.Link(file) }

// LinkTemporary pins the file until its creator has a hold. It must not lock the inode
// instead, since the holder of that lock may be waiting for room in the log.
func (e *liveExecution) LinkTemporary() error {
	c := e.committer
	c.Reaper.Pin(e.Target.ID)
	err := c.Orphans.Link(e.Target)
	if err != nil {
		c.Reaper.Unpin(e.Target.ID)
	}
	return err
}

func (e *liveExecution) StampDirectory(directory *tree.File) (protocol.Timestamp, error) {
	modifyTime, err := e.committer.View.Stamps.StampDirectory(directory, e.GetDirectoryTime(), e.committer.ReadClock)
	e.isReordered = e.isReordered || modifyTime != e.GetDirectoryTime()
	return modifyTime, err
}

func (e *liveExecution) StatFile(file *tree.File) error { return e.committer.View.Stat(file) }

func (e *liveExecution) IsLive() bool { return true }

func (e *liveExecution) MayUseReservedBlocks() bool { return e.isExemptFromLimits }

// A truncation, a punch or FALLOC_FL_ZERO_RANGE can fail after it has discarded data, as on a
// local disk. A standby repeats only successes, and the log does not say which bytes are gone.
// Invariant: such a standby has left the in-sync set before any call can see the file.

// dropStandbyAfterPartialFailure leaves the file to a catch-up. The caller holds the file's lock.
func (e *liveExecution) dropStandbyAfterPartialFailure(callErr error) {
	if mirror := e.committer.Link.Mirror.Load(); mirror != nil && e.MayHaveDiscardedData(callErr) {
		(*mirror).Drop(fmt.Errorf("a %v of %s failed after a part of its effect: %w", e.Op, e.committer.DescribeFile(e.File), callErr))
	}
}
