// Package backing has the privileged operations on a volume's file system that live calls,
// recovery and a standby share: syncs, allocation on a full disk, and the repair of file data.
//
// Invariants:
//   - ext4 and XFS commit metadata in order, so a Marker or note that survives a crash is true of the tree that survives.
//   - A suspended quota or inode flag has a note until it is restored, so the next start can restore it.
//
// Lock order: orphan.Directory.UseSpace, then tree.Tree.Allocate.
package backing

import (
	"cmp"
	"errors"
	"log/slog"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/orphan"
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Store is the open export and state directories of one volume.
type Store struct {
	ExportDirectory, StateDirectory string

	Tree      *tree.Tree
	Marker    *Marker
	Orphans   *orphan.Directory
	Reaper    *orphan.Reaper
	Lifecycle *lifecycle.State
	Progress  *progress.Tracker
	Logger    *slog.Logger
}

// SyncTree is SyncFileSystem between the failpoints "tree-syncing" and "tree-synced".
func (s *Store) SyncTree() error {
	if err := s.Lifecycle.RunFailpoint("tree-syncing"); err != nil {
		return err
	}
	return cmp.Or(s.Tree.Sync(s.Marker.File), s.Lifecycle.RunFailpoint("tree-synced"))
}

// SyncFileSystem makes every change to the tree and the Marker durable.
func (s *Store) SyncFileSystem() error { return s.Tree.Sync(s.Marker.File) }

// SyncData fsyncs file, and counts that as progress. A failure stops the volume, since it may concern earlier writes,
// and the kernel reports it only once.
func (s *Store) SyncData(file *tree.File) error {
	if err := unix.Fsync(file.FD); err != nil {
		return s.Lifecycle.Fail(err)
	}
	s.Progress.RecordStep()
	return nil
}

// RemoveOrphan removes the hidden link of file, and forgets its ID.
func (s *Store) RemoveOrphan(file protocol.FileID) error {
	err := s.Orphans.Unlink(file)
	s.Tree.ForgetFile(file)
	return err
}

// StatIfPresent returns the attributes of the file id, or zeros if it does not exist.
func (s *Store) StatIfPresent(id protocol.FileID) (protocol.Attributes, error) {
	file, err := s.Tree.OpenFile(id, unix.O_PATH)
	if errors.Is(err, unix.ESTALE) {
		return protocol.Attributes{}, nil
	} else if err != nil {
		return protocol.Attributes{}, err
	}
	defer file.Close()
	err = file.Stat()
	return file.Attributes, err
}
