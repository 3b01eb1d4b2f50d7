// Package recovery brings a replica's memory and tree up to a log: its own after a crash (Redo),
// or continuously that of its primary (Follower). docs/design/recovery.md argues why each step is safe.
//
// Invariants:
//   - An acknowledged outcome is final: a redo repeats it with the same IDs and times, or fails.
//   - A redo changes the log only by its final checkpoints, so after a crash it starts again from the same records.
//   - The marker never passes a change that the tree lacks.
//
// A redo runs while the replica serves no call, and takes no key lock. Its user orders the calls of a Follower.
package recovery

import (
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/wal"
)

// Replica is what a redo reads and changes: the tree, the log and the state in memory of one replica.
type Replica struct {
	*backing.Store
	*State
	Log      *wal.Log // nil until its records have been read
	Stages   *largewrite.Directory
	Executor *fsop.Executor
	// OnProgress is called for each step of a recovery, from several goroutines.
	OnProgress func()
}
