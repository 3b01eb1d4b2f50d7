package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ErrNotRepeated wraps the failure of a logged change whose success a client may have seen.
var ErrNotRepeated = errors.New("it may have been acknowledged, and now gives")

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

// Redo brings the tree up to the log.
type Redo struct {
	replica        *Replica
	finished       []loggedChange // in the order of their ends, which respects every conflict
	unfinished     map[record.RequestID]loggedChange
	syncedPosition wal.Position // the tree is durable up to this end
	directoryTimes directoryTimes
	notes          *aliasNotes
	redoneCount    int
	lentUndoSize   uint64 // see lendReserves
}

// NewRedo returns a Redo without records.
func NewRedo(replica *Replica) *Redo {
	return &Redo{replica: replica, unfinished: map[record.RequestID]loggedChange{}, directoryTimes: directoryTimes{}}
}

// AddRecord takes the record next, at position. The records come in the order of the log.
func (r *Redo) AddRecord(position wal.Position, next *record.Record) {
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

// Run redoes the finished changes, and then completes the unfinished ones. For keepsExtensions, see keepUnloggedExtensions.
func (r *Redo) Run(keepsExtensions bool) (err error) {
	replica := r.replica
	if r.notes, err = readAliasNotes(replica.StateDirectory, replica.Marker.Path); err != nil {
		return err
	}
	defer replica.Stages.AllocateUndoReserve() // after the redo has taken the space that it needs
	defer r.refillReserves()
	if len(r.finished)+len(r.unfinished) > 0 {
		if err := r.lendReserves(); err != nil {
			return err
		}
		// After a kill, what the tree shows may be in the page cache only.
		if err := replica.SyncFileSystem(); err != nil {
			return err
		}
	}
	if err := r.redoMetadata(); err != nil {
		return err
	}
	if err := replica.undoEarlyCreations(); err != nil {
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
	if keepsExtensions {
		if err := r.keepUnloggedExtensions(contents); err != nil {
			return err
		}
	}
	if err := replica.restoreContents(contents); err != nil {
		return err
	}
	return r.rollBackAndComplete()
}

// rollBackAndComplete undoes the changes that were executed and never logged, and
// completes the unfinished ones. Each of those must find its file as it did when it ran.
func (r *Redo) rollBackAndComplete() error {
	unfinished := map[protocol.FileID]*record.Intent{}
	// A file can have several unlogged writes, of which the first gives its mark.
	for _, change := range slices.SortedFunc(maps.Values(r.unfinished), func(a, b loggedChange) int { return cmp.Compare(b.position, a.position) }) {
		in := change.intent
		unfinished[in.File] = in
		if in.HasPriorMark() {
			r.replica.ApplyRecord(change.position, &record.Record{Mark: in.MakePriorMark(change.id.Session)})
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

// FindFirstCutWrite returns the position of the first intent that Run has rolled back for lack of its outcome, or math.MaxUint64.
func (r *Redo) FindFirstCutWrite() wal.Position {
	var position wal.Position = math.MaxUint64
	for _, change := range r.unfinished {
		if change.intent.IsUnlogged() {
			position = min(position, change.position)
		}
	}
	return position
}

// rollBackMarkedFiles cuts off the deferred writes that were executed and never logged.
func (r *Redo) rollBackMarkedFiles(isSelected func(protocol.FileID) bool) error {
	replica, selected := r.replica, map[protocol.FileID]*record.Mark{}
	for _, m := range replica.Marks.List() {
		if isSelected(m.File) {
			selected[m.File] = &m
		}
	}
	return backing.RestoreFiles(replica.Store, selected, func(file protocol.FileID, m *record.Mark) error {
		return replica.RestoreContent(file, &backing.Content{Size: m.Size, ModifyTime: m.ModifyTime})
	})
}

func (r *Redo) redoMetadata() error {
	replica := r.replica
	applied, err := replica.Marker.Read(replica.Log.GetDurablePosition())
	if err != nil {
		return err
	}
	applied = max(applied, r.syncedPosition)
	for _, change := range r.finished {
		if change.position > applied && change.hasFailedRemoval() {
			if err := replica.Orphans.Unlink(change.intent.Orphan); err != nil {
				return err
			}
		}
		if change.position <= applied || !change.needsRedo() {
			r.restoreAliases(change)
			continue
		}
		if change.intent == nil {
			err = replica.RemoveOrphan(change.end.FreedOrphan)
		} else {
			err = r.redoIntent(change)
		}
		if err := cmp.Or(err, replica.Lifecycle.RunFailpoint("redone")); err != nil {
			return fmt.Errorf("redo the change at log position %d: %w", change.position, replica.describeFailure(change.intent, err))
		}
		if err := cmp.Or(replica.Marker.Advance(change.position), replica.Lifecycle.RunFailpoint("marker-advanced")); err != nil {
			return err
		}
		r.redoneCount++
	}
	return nil
}

// restoreAliases repeats, for a change that the tree has, what it did to the aliases.
func (r *Redo) restoreAliases(change loggedChange) {
	aliases := &r.replica.Tree.Aliases
	switch {
	case change.end.Effects == nil:
		aliases.Remove(change.end.FreedOrphan)
	case change.end.Outcome.Errno == 0:
		if change.intent != nil {
			aliases.Remove(change.intent.RemovedDirectory)
		}
		if logged := change.end.Effects.NewFile; logged != (tree.Alias{}) {
			noted, _ := r.notes.findKernelID(logged.ID)
			aliases.Bind(tree.Alias{ID: logged.ID, KernelID: cmp.Or(noted, logged.KernelID)})
		}
	}
}

// redoIntent applies a logged success again, with the same file ID.
func (r *Redo) redoIntent(change loggedChange) error {
	own, err := r.repeatSuccess(change)
	if err == nil && own != change.end.Effects.NewFile {
		return r.replica.RetryWithoutQuotas(func() error { return r.notes.add(own) })
	}
	return err
}

// repeatSuccess returns the IDs of the new file, if there is one.
func (r *Redo) repeatSuccess(change loggedChange) (tree.Alias, error) {
	in, newID := change.intent, change.end.Effects.NewFile.ID
	if in.IsCreation() {
		in.File = newID
	}
	end, err := r.applyIntent(change, newID, true)
	switch {
	case err != nil:
		return tree.Alias{}, err
	case end.Outcome.Errno != 0:
		return tree.Alias{}, fmt.Errorf("%w: %w", ErrNotRepeated, end.Outcome.Errno)
	case end.Outcome.Count != change.end.Outcome.Count:
		return tree.Alias{}, fmt.Errorf("%w: %d of %d bytes", ErrNotRepeated, end.Outcome.Count, change.end.Outcome.Count)
	}
	return end.Effects.NewFile, nil
}

func (r *Redo) listUnfinished() []loggedChange {
	return slices.SortedFunc(maps.Values(r.unfinished), func(a, b loggedChange) int {
		return cmp.Or(a.intent.GetDirectoryTime().Compare(b.intent.GetDirectoryTime()), cmp.Compare(a.position, b.position), cmp.Compare(a.id.Session, b.id.Session), cmp.Compare(a.id.Slot, b.id.Slot))
	})
}

// completeAllUnfinished also sets the directories' mtimes.
func (r *Redo) completeAllUnfinished() error {
	if err := r.completeUnfinished(true); err != nil {
		return err
	}
	r.refillReserves() // the others were never acknowledged, so they may fail
	if err := r.completeUnfinished(false); err != nil {
		return err
	}
	return r.directoryTimes.restore(r.replica)
}

// completeUnfinished applies the intents without an outcome, in any order: they all held their locks at the crash. Those that
// may have been acknowledged come first, so that a new file without a logged ID cannot take the inode number of one that has.
func (r *Redo) completeUnfinished(mayBeAcknowledged bool) error {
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
			return fmt.Errorf("complete the change at log position %d: %w", change.position, r.replica.describeFailure(change.intent, err))
		}
		r.replica.ApplyRecord(change.position, end)
		r.directoryTimes.add(change.intent, end, true, true)
	}
	return nil
}

// End saves a new epoch and what redo found, which no record has. Both
// checkpoint files get them, since the log falls back to the older one if the newer is damaged.
func (r *Redo) End() error {
	replica := r.replica
	for range 2 {
		if err := replica.Log.Checkpoint(); err != nil {
			return err
		}
	}
	if err := r.notes.remove(r.notes.list()); err != nil {
		return err
	}
	replica.Logger.Info("volume recovered", "sessions", len(replica.Sessions.List()), "redone_changes", r.redoneCount, "unfinished_intents", len(r.unfinished))
	return replica.Lifecycle.RunFailpoint("recovered")
}

// settleUndoRecords undoes each in-place write that failed or has no intent. An intent follows all of its data.
func (r *Redo) settleUndoRecords() error {
	replica := r.replica
	records, err := replica.Stages.ListUndoRecords()
	for _, u := range records {
		_, isUnfinished := r.unfinished[u.ID]
		hasSucceeded := isUnfinished || slices.ContainsFunc(r.finished, func(change loggedChange) bool {
			return change.id == u.ID && change.end.Outcome != nil && change.end.Outcome.Errno == 0
		})
		if err := replica.Stages.SettleUndoRecord(u, hasSucceeded); err != nil {
			return err
		}
	}
	return err
}
