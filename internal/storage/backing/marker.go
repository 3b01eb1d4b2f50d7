package backing

import (
	"fmt"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/sharedcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// markerModulus fits every inode format, and is far larger than the log.
const markerModulus = 1 << 31

// Marker tells recovery how much of the log the tree's metadata reflects.
//
// It is a log position, kept as the mtime of a file on the tree's file system,
// and is never synced for its own sake. ext4 and XFS commit metadata in order,
// so whatever value survives a power loss is true of the tree that survives:
// every outcome up to it is applied. A mutation advances the marker before it
// unlocks, so one beyond it can have reached the disk only if all that it
// conflicts with, and follows, are up to it.
type Marker struct {
	Path string
	File *tree.File

	requested atomic.Uint64   // the highest position that Advance has got
	gate      sharedcall.Gate // orders the system calls
	stored    atomic.Uint64   // written inside gate, after the system call
}

// OpenMarker opens or creates the Marker in stateDirectory.
func OpenMarker(stateDirectory string) (*Marker, error) {
	path := filepath.Join(stateDirectory, markerName)
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", path, err)
	}
	return &Marker{Path: path, File: &tree.File{FD: fd}}, nil
}

// Read returns the stored position, which is near logEnd and may be beyond it.
func (m *Marker) Read(logEnd wal.Position) (wal.Position, error) {
	err := m.File.Stat()
	distance := (uint64(m.File.Attributes.ModifyTime.Seconds) - logEnd + markerModulus/2) % markerModulus
	return uint64(max(int64(logEnd+distance)-markerModulus/2, 0)), err
}

// Advance records that every outcome up to position has been executed. Concurrent calls share a system call.
func (m *Marker) Advance(position wal.Position) error {
	for requested := m.requested.Load(); requested < position && !m.requested.CompareAndSwap(requested, position); {
		requested = m.requested.Load()
	}
	if !m.gate.Enter(func() bool { return position < m.stored.Load() }) {
		return nil
	}
	defer m.gate.Leave()
	position = m.requested.Load()
	err := m.File.SetTimes(record.TimeOmitted, protocol.Timestamp{Seconds: int64(position % markerModulus)})
	if err == nil {
		m.stored.Store(position)
	}
	return err
}

// Close closes the marker's file.
func (m *Marker) Close() { m.File.Close() }
