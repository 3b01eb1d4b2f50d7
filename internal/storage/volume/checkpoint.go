package volume

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recovery"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
)

// defaultMaxAliasChanges bounds the aliases in memory and in a checkpoint.
const defaultMaxAliasChanges = 16384

// snapshot is the content of a checkpoint.
type snapshot struct {
	version uint32
	recovery.SharedState
	replicaID uint64
	aliases   tree.AliasState
	follower  *recovery.FollowerState // nil on a primary
}

func (s *snapshot) isReadable() bool {
	return record.OldestFormatVersion <= s.version && s.version <= record.FormatVersion
}

func (s *snapshot) Code(c *codec.Codec) {
	codec.Unsigned(c, &s.version)
	if !s.isReadable() {
		return
	}
	s.SharedState.Code(c)
	codec.Unsigned(c, &s.replicaID)
	s.aliases.Code(c)
	if codec.Optional(c, &s.follower) {
		s.follower.Code(c)
	}
}

func (v *Volume) getAliasIndexPath() string {
	return filepath.Join(v.options.StateDirectory, backing.AliasIndexName)
}

// checkpointer makes the volume's part of one checkpoint at a time.
type checkpointer struct {
	*Volume
	// From takeSnapshot to syncTree:
	aliases     tree.AliasState
	indexErr    error
	removeNotes func() error // nil on a primary
}

// takeSnapshot returns the content of a checkpoint, beside running calls.
func (v *checkpointer) takeSnapshot() (data []byte, err error) {
	// The index is never needed: without it, the checkpoint has the aliases.
	v.indexErr = v.tree.Aliases.CreateIndex(v.getAliasIndexPath(), v.options.MaxAliasChanges)
	if data, v.aliases, err = v.encodeSnapshot(); err != nil {
		return nil, err
	}
	// The snapshot may have their marks and replies. The log flushes them before it stores that.
	if err := v.records.AppendPendingOutcome(math.MaxUint64); err != nil {
		return nil, err
	}
	return data, nil
}

// syncTree follows takeSnapshot, so that the tree has every change that the snapshot reflects or the log is about to drop.
func (v *checkpointer) syncTree() error {
	aliases, indexErr, removeNotes := v.aliases, v.indexErr, v.removeNotes
	if *v = (checkpointer{Volume: v.Volume}); removeNotes != nil { // without roleMu, which the applier needs
		if err := removeNotes(); err != nil {
			return err
		}
	}
	// After the snapshot, so that the journal has each change that a recovery from it skips.
	if err := cmp.Or(v.tree.Aliases.Err(), v.journal.Save()); err != nil {
		return err
	}
	if err := v.store.SyncTree(); err != nil {
		return err
	}
	if aliases.HasIndex && len(aliases.Changes) > v.options.MaxAliasChanges {
		if err := v.log.Flush(math.MaxUint64); err != nil {
			return err
		}
		indexErr = v.tree.Aliases.MoveToIndex(aliases)
		if err := v.lifecycle.RunFailpoint("aliases-indexed"); err != nil {
			return err
		}
	}
	if indexErr != nil {
		v.options.Logger.Warn("cannot write the index of file IDs, so they stay in memory; free space on the disk", "error", indexErr)
	}
	return nil
}

func (v *checkpointer) encodeSnapshot() (data []byte, aliases tree.AliasState, err error) {
	v.roleMu.Lock()
	defer v.roleMu.Unlock()
	state := snapshot{version: record.FormatVersion, SharedState: v.state.GetSharedState(), replicaID: v.replicaID, aliases: v.tree.Aliases.GetState()}
	if err := v.lifecycle.Err(); err != nil && v.follower != nil { // a change may be half applied
		return nil, aliases, err
	} else if v.follower != nil {
		if state.follower, v.removeNotes, err = v.follower.PrepareSnapshot(); err != nil {
			return nil, aliases, err
		}
	}
	v.noteProgress()
	data = codec.Append(nil, &state)
	if err := v.lifecycle.RunFailpoint("snapshot-taken"); err != nil {
		return nil, aliases, err
	}
	// This keeps the marker near the log's end. After a recovery it may also move
	// back, since the positions of lost records are used again.
	position := v.log.GetDurablePosition()
	if state.follower != nil && state.follower.IsComplete {
		position = state.follower.AppliedPosition
	}
	return data, state.aliases, v.store.Marker.Advance(position)
}

func (v *Volume) restoreSnapshot(data []byte) error {
	if len(data) == 0 { // a new volume
		return nil
	}
	var state snapshot
	err := codec.Decode(data, &state)
	if !state.isReadable() {
		return fmt.Errorf("the state has format version %d, and this nelfs reads versions %d to %d; upgrade nelfs", state.version, record.OldestFormatVersion, record.FormatVersion)
	}
	if err != nil || v.state.SetSharedState(&state.SharedState) != nil {
		return fmt.Errorf("%w: the checkpoint is invalid", wal.ErrCorrupt)
	}
	if v.replicaID, v.storedVersion = state.replicaID, state.version; state.follower != nil {
		v.follower = recovery.NewFollower(v.replica, state.follower)
	}
	if err := v.tree.Aliases.Restore(state.aliases, v.getAliasIndexPath()); err != nil {
		return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
	}
	v.tree.SetSalt(history.GetSalt(v.replicaID))
	return nil
}
