package volume

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var errNotRepeated = errors.New("it may have been acknowledged, and now gives")

// loggedChange is a change to the tree that the log describes.
type loggedChange struct {
	id       record.RequestID
	intent   *record.Intent // nil if it freed an orphan, or if a checkpoint has dropped it
	end      *record.Record // the outcome or the freeing; nil if it is unfinished
	position wal.Position   // of end, or else of the intent
}

// needsRedo reports whether a finished change beyond the marker must be repeated.
func (c *loggedChange) needsRedo() bool {
	if c.intent == nil {
		return c.end.FreedOrphan != protocol.FileID{}
	}
	return c.end.Outcome.Errno == 0 && !c.intent.IsSynced() && c.intent.Op != protocol.OpWrite
}

// hasFailedRemoval reports whether the change made a hidden link and removed it
// again. If only the link survived, the reaper would free the ID and the logged
// data of a file that has a name.
func (c *loggedChange) hasFailedRemoval() bool {
	return c.intent != nil && c.end.Outcome.Errno != 0 && c.intent.Op != protocol.OpLink
}

// redo brings the tree up to the log.
type redo struct {
	volume         *Volume
	finished       []loggedChange // in the order of their ends, which respects every conflict
	unfinished     map[record.RequestID]loggedChange
	syncedPosition wal.Position // the tree is durable up to this end
	directoryTimes directoryTimes
	notes          *aliasNotes
	redoneCount    int
	lentUndoSize   uint64 // see lendReserves
}

func newRedo(v *Volume) *redo {
	return &redo{volume: v, unfinished: map[record.RequestID]loggedChange{}, directoryTimes: directoryTimes{}}
}

// addRecord takes the log's records in order.
func (r *redo) addRecord(position wal.Position, next *record.Record) {
	switch {
	case next.Intent != nil:
		r.unfinished[next.ID] = loggedChange{id: next.ID, intent: next.Intent, position: position}
	case next.Effects != nil:
		r.finished = append(r.finished, loggedChange{next.ID, r.unfinished[next.ID].intent, next, position})
		delete(r.unfinished, next.ID)
	case next.FreedOrphan != protocol.FileID{}:
		r.finished = append(r.finished, loggedChange{end: next, position: position})
	}
	r.syncedPosition = max(r.syncedPosition, next.SyncedPosition)
}

// run redoes the finished changes, and then completes the unfinished ones.
func (r *redo) run() (err error) {
	v := r.volume
	if r.notes, err = readAliasNotes(v.options.StateDirectory, v.marker.Path); err != nil {
		return err
	}
	defer v.stages.AllocateUndoReserve() // after the redo has taken the space that it needs
	defer r.refillReserves()
	if len(r.finished)+len(r.unfinished) > 0 {
		if err := r.lendReserves(); err != nil {
			return err
		}
		// After a kill, what the tree shows may be in the page cache only.
		if err := v.store.SyncFileSystem(); err != nil {
			return err
		}
	}
	if err := r.redoMetadata(); err != nil {
		return err
	}
	if err := v.undoEarlyCreations(); err != nil {
		return err
	}
	if err := r.settleUndoRecords(); err != nil {
		return err
	}
	contents := contentTable{}
	for _, change := range r.finished {
		isUnsynced := change.position > r.syncedPosition
		if isUnsynced {
			contents.add(change)
		}
		if change.end.Effects != nil {
			r.directoryTimes.add(change.intent, change.end, isUnsynced, false)
		}
	}
	for _, change := range r.unfinished {
		if change.intent.IsInPlace() { // its file is synced, with its data
			delete(contents, change.intent.File)
		}
	}
	if v.options.keepsExtensions {
		if err := r.keepUnloggedExtensions(contents); err != nil {
			return err
		}
	}
	if err := v.restoreContents(contents); err != nil {
		return err
	}
	return r.rollBackAndComplete()
}

// rollBackAndComplete undoes the changes that were executed and never logged, and
// completes the unfinished ones. Each of those must find its file as it did when it ran.
func (r *redo) rollBackAndComplete() error {
	unfinished := map[protocol.FileID]*record.Intent{}
	for _, change := range r.unfinished {
		in := change.intent
		unfinished[in.File] = in
		if in.HasPriorMark() {
			r.volume.applyRecord(change.position, &record.Record{Mark: in.MakePriorMark(change.id.Session)})
		}
	}
	err := r.rollBackMarkedFiles(func(file protocol.FileID) bool {
		return unfinished[file] == nil || unfinished[file].HasPriorMark()
	})
	if err != nil {
		return err
	}
	if err := r.completeAllUnfinished(); err != nil {
		return err
	}
	// An unfinished create has given its file a mark only now.
	return r.rollBackMarkedFiles(func(file protocol.FileID) bool { return unfinished[file] != nil })
}

// rollBackMarkedFiles cuts off the deferred writes that were executed and never logged.
func (r *redo) rollBackMarkedFiles(isSelected func(protocol.FileID) bool) error {
	v, selected := r.volume, map[protocol.FileID]*record.Mark{}
	for _, m := range v.marks.List() {
		if isSelected(m.File) {
			selected[m.File] = &m
		}
	}
	return backing.RestoreFiles(v.store, selected, func(file protocol.FileID, m *record.Mark) error {
		return v.store.RestoreContent(file, &backing.Content{Size: m.Size, ModifyTime: m.ModifyTime})
	})
}

func (r *redo) redoMetadata() error {
	v := r.volume
	applied, err := v.marker.Read(v.log.GetDurablePosition())
	if err != nil {
		return err
	}
	applied = max(applied, r.syncedPosition)
	for _, change := range r.finished {
		if change.position > applied && change.hasFailedRemoval() {
			if err := v.orphans.Unlink(change.intent.Orphan); err != nil {
				return err
			}
		}
		if change.position <= applied || !change.needsRedo() {
			r.restoreAliases(change)
			continue
		}
		if change.intent == nil {
			err = v.store.RemoveOrphan(change.end.FreedOrphan)
		} else {
			err = r.redoIntent(change)
		}
		if err := cmp.Or(err, v.lifecycle.RunFailpoint("redone")); err != nil {
			return fmt.Errorf("redo the change at log position %d: %w", change.position, v.describeFailure(change.intent, err))
		}
		if err := cmp.Or(v.marker.Advance(change.position), v.lifecycle.RunFailpoint("marker-advanced")); err != nil {
			return err
		}
		r.redoneCount++
	}
	return nil
}

// restoreAliases repeats, for a change that the tree has, what it did to the aliases.
func (r *redo) restoreAliases(change loggedChange) {
	aliases := &r.volume.tree.Aliases
	switch {
	case change.end.Effects == nil:
		aliases.Remove(change.end.FreedOrphan)
	case change.end.Outcome.Errno == 0:
		if change.intent != nil {
			aliases.Remove(change.intent.RemovedDirectory)
		}
		if logged := change.end.Effects.NewFile; logged != (tree.Alias{}) {
			aliases.Bind(tree.Alias{ID: logged.ID, KernelID: cmp.Or(r.notes.kernelIDs[logged.ID], logged.KernelID)})
		}
	}
}

// redoIntent applies a logged success again, with the same file ID.
func (r *redo) redoIntent(change loggedChange) error {
	own, err := r.repeatSuccess(change)
	if err == nil && own != change.end.Effects.NewFile {
		return r.volume.store.RetryWithoutQuotas(func() error { return r.notes.add(own) })
	}
	return err
}

// repeatSuccess returns the IDs of the new file, if there is one.
func (r *redo) repeatSuccess(change loggedChange) (tree.Alias, error) {
	in, newID := change.intent, change.end.Effects.NewFile.ID
	if in.IsCreation() {
		in.File = newID
	}
	end, err := r.applyIntent(change, newID, true)
	switch {
	case err != nil:
		return tree.Alias{}, err
	case end.Outcome.Errno != 0:
		return tree.Alias{}, fmt.Errorf("%w: %w", errNotRepeated, end.Outcome.Errno)
	case end.Outcome.Count != change.end.Outcome.Count:
		return tree.Alias{}, fmt.Errorf("%w: %d of %d bytes", errNotRepeated, end.Outcome.Count, change.end.Outcome.Count)
	}
	return end.Effects.NewFile, nil
}

func (r *redo) listUnfinished() []loggedChange {
	return slices.SortedFunc(maps.Values(r.unfinished), func(a, b loggedChange) int {
		return cmp.Or(a.intent.Time.Compare(b.intent.Time), cmp.Compare(a.position, b.position), cmp.Compare(a.id.Session, b.id.Session), cmp.Compare(a.id.Slot, b.id.Slot))
	})
}

// completeAllUnfinished also sets the directories' mtimes.
func (r *redo) completeAllUnfinished() error {
	if err := r.completeUnfinished(true); err != nil {
		return err
	}
	r.refillReserves() // the others were never acknowledged, so they may fail
	if err := r.completeUnfinished(false); err != nil {
		return err
	}
	return r.directoryTimes.restore(r.volume)
}

// completeUnfinished may take any order: they all held their locks at the crash.
// Those that may have been acknowledged come first, so that a new file without
// a logged ID cannot take the inode number of one that has.
func (r *redo) completeUnfinished(mayBeAcknowledged bool) error {
	var pending []loggedChange
	for _, change := range r.listUnfinished() {
		if flushesOutcome := change.intent.IsSynced() || change.intent.Op == protocol.OpMakeNode; flushesOutcome == mayBeAcknowledged {
			continue
		}
		if !change.intent.IsUnlogged() { // or else it is rolled back, and its client replays or retransmits it
			pending = append(pending, change)
		}
	}
	for retryCount := len(pending); len(pending) > 0; pending = pending[1:] {
		change := pending[0]
		end, err := r.applyIntent(change, protocol.FileID{}, mayBeAcknowledged)
		if backing.IsDiskFull(err) && retryCount > 0 { // another of them may free what the live call took
			pending, retryCount = append(pending, change), retryCount-1
			continue
		} else if err != nil {
			return fmt.Errorf("complete the change at log position %d: %w", change.position, r.volume.describeFailure(change.intent, err))
		}
		r.volume.applyRecord(change.position, end)
		r.directoryTimes.add(change.intent, end, true, true)
	}
	return nil
}
