package volume

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
	"nelmark.example/nelfs/internal/wal"
)

var errNotRepeated = errors.New("had succeeded, and now gives")

// loggedChange is a change to the tree that the log describes.
type loggedChange struct {
	id       requestID
	intent   *intent      // nil if it freed an orphan, or if a checkpoint has dropped it
	end      *record      // the outcome or the freeing; nil if it is unfinished
	position wal.Position // of end, or else of the intent
}

// needsRedo reports whether a finished change beyond the marker must be repeated.
func (c *loggedChange) needsRedo() bool {
	if c.intent == nil {
		return c.end.freedOrphan != protocol.FileID{}
	}
	return c.end.outcome.Errno == 0 && !c.intent.isSynced && c.intent.op != protocol.OpWrite
}

// hasFailedRemoval reports whether the change made a hidden link and removed it
// again. If only the link survived, the reaper would free the ID and the logged
// data of a file that has a name.
func (c *loggedChange) hasFailedRemoval() bool {
	return c.intent != nil && c.end.outcome.Errno != 0 && c.intent.op != protocol.OpLink
}

// redo brings the tree up to the log.
type redo struct {
	volume         *Volume
	finished       []loggedChange // in the order of their ends, which respects every conflict
	unfinished     map[requestID]loggedChange
	syncedPosition wal.Position // the tree is durable up to this end
	directoryTimes directoryTimes
	notes          *aliasNotes
	redoneCount    int
}

func newRedo(v *Volume) *redo {
	return &redo{volume: v, unfinished: map[requestID]loggedChange{}, directoryTimes: directoryTimes{}}
}

// addRecord takes the log's records in order.
func (r *redo) addRecord(position wal.Position, next *record) {
	switch {
	case next.intent != nil:
		r.unfinished[next.id] = loggedChange{id: next.id, intent: next.intent, position: position}
	case next.effects != nil:
		r.finished = append(r.finished, loggedChange{next.id, r.unfinished[next.id].intent, next, position})
		delete(r.unfinished, next.id)
	case next.freedOrphan != protocol.FileID{}:
		r.finished = append(r.finished, loggedChange{end: next, position: position})
	}
	r.syncedPosition = max(r.syncedPosition, next.syncedPosition)
}

// run redoes the finished changes, and then completes the unfinished ones.
func (r *redo) run() (err error) {
	v := r.volume
	if r.notes, err = readAliasNotes(v.options.StateDirectory, v.marker.path); err != nil {
		return err
	}
	if len(r.finished)+len(r.unfinished) > 0 {
		v.orphans.ReleaseReserve()
		// After a kill, what the tree shows may be in the page cache only.
		if err := v.tree.Sync(); err != nil {
			return err
		}
	}
	if err := r.redoMetadata(); err != nil {
		return err
	}
	contents := contentTable{}
	for _, change := range r.finished {
		isUnsynced := change.position > r.syncedPosition
		if isUnsynced {
			contents.add(change)
		}
		if change.end.effects != nil {
			r.directoryTimes.add(change.intent, change.end, isUnsynced, false)
		}
	}
	if err := v.restoreContents(contents); err != nil {
		return err
	}
	if err := r.completeAllUnfinished(); err != nil {
		return err
	}
	// Cut off the writes that were executed and never logged.
	contents = contentTable{}
	for _, m := range v.marks.list() {
		contents[m.file] = &content{size: m.size, modifyTime: m.modifyTime}
	}
	return v.restoreContents(contents)
}

func (r *redo) redoMetadata() error {
	v := r.volume
	applied, err := v.marker.read(v.log.GetDurablePosition())
	if err != nil {
		return err
	}
	applied = max(applied, r.syncedPosition)
	for _, change := range r.finished {
		if change.position > applied && change.hasFailedRemoval() {
			if err := v.orphans.Unlink(change.intent.orphan); err != nil {
				return err
			}
		}
		if change.position <= applied || !change.needsRedo() {
			r.restoreAliases(change)
			continue
		}
		if change.intent == nil {
			err = v.removeOrphan(change.end.freedOrphan)
		} else {
			err = r.redoIntent(change)
		}
		if err := cmp.Or(err, v.step("redone")); err != nil {
			return fmt.Errorf("redo the change at log position %d: %w", change.position, err)
		}
		if err := cmp.Or(v.marker.advance(change.position), v.step("marker-advanced")); err != nil {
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
	case change.end.effects == nil:
		aliases.Remove(change.end.freedOrphan)
	case change.end.outcome.Errno == 0:
		if change.intent != nil {
			aliases.Remove(change.intent.removedDirectory)
		}
		if logged := change.end.effects.newFile; logged != (tree.Alias{}) {
			aliases.Bind(tree.Alias{ID: logged.ID, KernelID: cmp.Or(r.notes.kernelIDs[logged.ID], logged.KernelID)})
		}
	}
}

// redoIntent applies a logged success again, with the same file ID.
func (r *redo) redoIntent(change loggedChange) error {
	own, err := r.repeatSuccess(change)
	if err == nil && own != change.end.effects.newFile {
		return r.notes.add(own)
	}
	return err
}

// repeatSuccess returns the IDs of the new file, if there is one.
func (r *redo) repeatSuccess(change loggedChange) (tree.Alias, error) {
	in, newID := change.intent, change.end.effects.newFile.ID
	if in.isCreation() {
		in.file = newID
	}
	end, err := r.applyIntent(change, newID)
	switch {
	case err != nil:
		return tree.Alias{}, err
	case end.outcome.Errno != 0:
		return tree.Alias{}, fmt.Errorf("%v %w: %w", in.op, errNotRepeated, end.outcome.Errno)
	case end.outcome.Count != change.end.outcome.Count:
		return tree.Alias{}, fmt.Errorf("%v %w: %d of %d bytes", in.op, errNotRepeated, end.outcome.Count, change.end.outcome.Count)
	}
	return end.effects.newFile, nil
}

func (r *redo) applyIntent(change loggedChange, newID protocol.FileID) (*record, error) {
	var locks []keylock.Request
	defer func() { r.volume.keys.Unlock(locks...) }()
	return r.volume.applyIntent(&execution{id: change.id, intent: change.intent, locks: &locks, isRecovering: true, newID: newID})
}

func (r *redo) listUnfinished() []loggedChange {
	return slices.SortedFunc(maps.Values(r.unfinished), func(a, b loggedChange) int {
		return cmp.Or(a.intent.time.Compare(b.intent.time), cmp.Compare(a.position, b.position), cmp.Compare(a.id.session, b.id.session), cmp.Compare(a.id.slot, b.id.slot))
	})
}

// completeAllUnfinished also sets the directories' mtimes.
func (r *redo) completeAllUnfinished() error {
	if err := r.completeUnfinished(true); err != nil {
		return err
	}
	r.volume.orphans.RefillReserve() // the others were never acknowledged, so they may fail
	if err := r.completeUnfinished(false); err != nil {
		return err
	}
	return r.directoryTimes.restore(r.volume.tree)
}

// completeUnfinished may take any order: they all held their locks at the crash.
// Those that may have been acknowledged come first, so that a new file without
// a logged ID cannot take the inode number of one that has.
func (r *redo) completeUnfinished(mayBeAcknowledged bool) error {
	for _, change := range r.listUnfinished() {
		if flushesOutcome := change.intent.isSynced || change.intent.op == protocol.OpMakeNode; flushesOutcome == mayBeAcknowledged {
			continue
		}
		if in := change.intent; in.isUnlogged { // it is undone, and its client replays or retransmits it
			r.volume.applyRecord(change.position, &record{mark: &mark{file: in.file, session: change.id.session, size: in.priorSize, modifyTime: in.priorModifyTime}})
			continue
		}
		end, err := r.applyIntent(change, protocol.FileID{})
		if err != nil {
			return fmt.Errorf("complete the %v at log position %d: %w", change.intent.op, change.position, err)
		}
		r.volume.applyRecord(change.position, end)
		r.directoryTimes.add(change.intent, end, true, true)
	}
	return nil
}
