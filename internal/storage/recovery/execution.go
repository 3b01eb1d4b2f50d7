package recovery

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// redoExecution applies a logged intent in recovery or on a standby. The tree may have any part of its effect.
type redoExecution struct {
	fsop.Execution
	replica     *Replica
	unprotected *tree.File // the target, while its append-only flag is cleared
	// mayBeAcknowledged: a client may have been told of its success, so no limit on space applies.
	mayBeAcknowledged bool
}

// applyIntent returns the outcome record. NewID is that of the created file, if the log has it.
// If mayBeAcknowledged is true, a failure that the live call need not have had is an error.
func (r *Redo) applyIntent(change loggedChange, newID protocol.FileID, mayBeAcknowledged bool) (*record.Record, error) {
	operation, ok := fsop.Operations[change.intent.Op]
	if !ok {
		return nil, fmt.Errorf("unknown operation %v", change.intent.Op)
	}
	if change.intent.Op == protocol.OpWrite {
		operation.Execute = fsop.RepeatWrite
	}
	r.replica.OnProgress()
	e := &redoExecution{replica: r.replica, mayBeAcknowledged: mayBeAcknowledged}
	e.Execution = r.replica.Executor.MakeExecution(e, change.id, change.intent)
	e.NewID = newID
	defer e.CloseInputs()
	if callErr := e.OpenInputs(); callErr != nil {
		return e.reportOpenFailure(callErr)
	}
	var isApplied bool
	var callErr, err error
	if operation.IsApplied != nil {
		if isApplied, err = operation.IsApplied(&e.Execution); err != nil {
			return nil, err
		}
	}
	if !isApplied {
		callErr = e.RunCall(operation.Execute)
	}
	if err := e.restoreProtection(); err != nil {
		return nil, fmt.Errorf("set the append-only flag: %w", err)
	}
	if err := e.checkFailure(cmp.Or(callErr, e.WriteErr)); err != nil {
		return nil, err
	}
	return e.CompleteCall(callErr)
}

// checkFailure returns an error unless callErr, which may be nil, can be the call's outcome.
func (e *redoExecution) checkFailure(callErr error) error {
	if callErr == nil || !e.mayBeAcknowledged || e.replica.isFinalFailure(e.Intent, callErr) {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrNotRepeated, callErr)
}

// RunAsUser is exempt from quotas if the call may have been acknowledged.
func (e *redoExecution) RunAsUser(action func() error) error {
	if !e.mayBeAcknowledged {
		return e.replica.RunAllocating(e.Credentials, action)
	}
	err := e.replica.RetryWithoutQuotas(func() error {
		e.WriteErr = nil
		err := identity.RunWithoutResourceLimits(e.Credentials, action)
		return cmp.Or(err, e.WriteErr)
	})
	if errors.Is(e.WriteErr, err) { // a short write is no failure
		return nil
	}
	return err
}

// LinkOrphan is exempt from quotas if the call may have been acknowledged.
func (e *redoExecution) LinkOrphan(file *tree.File) error {
	if !e.mayBeAcknowledged {
		return e.replica.Orphans.Link(file)
	}
	return e.replica.Orphans.LinkWithRetry(file, e.replica.RetryWithReserve)
}

// LinkTemporary gives the new file its hidden link. It needs no pin, since the reaper is not running.
func (e *redoExecution) LinkTemporary() error { return e.LinkOrphan(e.Target) }

// reportOpenFailure accepts only a file that was freed after the reply, or that the live call could not open either.
func (e *redoExecution) reportOpenFailure(callErr error) (*record.Record, error) {
	if err := e.restoreProtection(); err != nil {
		return nil, err
	}
	if !errors.Is(callErr, unix.ESTALE) && !errors.Is(callErr, unix.EPERM) && !errors.Is(callErr, unix.ETXTBSY) {
		return nil, callErr
	}
	return e.MakeRecord(callErr), e.checkFailure(callErr)
}

// OpenFile clears the append-only flag for a write, since the repair of a torn one
// overwrites. restoreProtection precedes every outcome, after a crash in between too.
func (e *redoExecution) OpenFile(id protocol.FileID, flags int) (*tree.File, error) {
	if e.Op == protocol.OpWrite && e.IsAppendOnly {
		protected, err := e.Add(e.replica.Tree.OpenFile(id, unix.O_RDONLY))
		if err != nil {
			return nil, err
		}
		if err := tree.SetInodeFlag(protected.FD, tree.AppendOnlyFlag, false); err != nil {
			return nil, err
		}
		e.unprotected, flags = protected, unix.O_RDWR
	}
	file, err := e.Add(e.replica.Tree.OpenFile(id, flags))
	if err == nil && (id == e.Entry.Parent || id == e.Source.Parent) && !e.RemovesEncodedName() { // an absent name would count as removed already
		err = file.CheckEncryptionKey()
	}
	return file, err
}

func (e *redoExecution) restoreProtection() error {
	if e.unprotected == nil {
		return nil
	}
	return tree.SetInodeFlag(e.unprotected.FD, tree.AppendOnlyFlag, true)
}

// StampDirectory leaves the tree alone: directoryTimes sets all mtimes at the end.
func (e *redoExecution) StampDirectory(*tree.File) (protocol.Timestamp, error) {
	return e.GetDirectoryTime(), nil
}

func (e *redoExecution) StatFile(file *tree.File) error {
	err := file.Stat()
	if err == nil {
		e.replica.Orphans.HideLink(file)
	}
	return err
}

func (e *redoExecution) IsLive() bool { return false }

func (e *redoExecution) MayUseReservedBlocks() bool { return true }
