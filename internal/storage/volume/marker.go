package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// markerModulus fits every inode format, and is far larger than the log.
	markerModulus = 1 << 31
	noteFormat    = "%x-%x=%x-%x"
)

// progressMarker tells recovery how much of the log the tree's metadata reflects.
//
// It is a log position, kept as the mtime of a file on the tree's file system,
// and is never synced for its own sake. ext4 and XFS commit metadata in order,
// so whatever value survives a power loss is true of the tree that survives:
// every outcome up to it is applied. A mutation advances the marker before it
// unlocks, so one beyond it can have reached the disk only if all that it
// conflicts with, and follows, are up to it.
type progressMarker struct {
	path string
	file *tree.File

	mu       spin.Mutex // orders the system calls
	position wal.Position
}

func openProgressMarker(stateDirectory string) (*progressMarker, error) {
	path := filepath.Join(stateDirectory, markerName)
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", path, err)
	}
	return &progressMarker{path: path, file: &tree.File{FD: fd}}, nil
}

// read returns the stored position, which is near logEnd and may be beyond it.
func (m *progressMarker) read(logEnd wal.Position) (wal.Position, error) {
	err := m.file.Stat()
	distance := (uint64(m.file.Attributes.ModifyTime.Seconds) - logEnd + markerModulus/2) % markerModulus
	return uint64(max(int64(logEnd+distance)-markerModulus/2, 0)), err
}

// advance records that every outcome up to position has been executed.
func (m *progressMarker) advance(position wal.Position) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if position < m.position {
		return nil
	}
	m.position = position
	return m.file.SetTimes(record.TimeOmitted, protocol.Timestamp{Seconds: int64(position % markerModulus)})
}

// aliasNotes keeps the aliases that a recovery or a standby makes, until its checkpoint has
// them. Each is a name in a directory, so that it reaches the disk in order with
// the tree and the marker; and a hard link, so that it needs no inode.
type aliasNotes struct {
	directory string
	// The next note links to anchor, which is firstAnchor or, once that has too many links, a note.
	anchor, firstAnchor string
	kernelIDs           map[protocol.FileID]protocol.FileID
}

// readAliasNotes loads the notes of a recovery that was interrupted.
func readAliasNotes(stateDirectory, anchor string) (*aliasNotes, error) {
	n := &aliasNotes{directory: filepath.Join(stateDirectory, noteDirectoryName), anchor: anchor, firstAnchor: anchor, kernelIDs: map[protocol.FileID]protocol.FileID{}}
	if err := os.MkdirAll(n.directory, 0o700); err != nil {
		return nil, err
	}
	notes, err := os.ReadDir(n.directory)
	for _, note := range notes {
		var a tree.Alias
		if _, err := fmt.Sscanf(note.Name(), noteFormat, &a.ID.Inode, &a.ID.Generation, &a.KernelID.Inode, &a.KernelID.Generation); err != nil {
			return nil, fmt.Errorf("%q in %q is not an alias; move it elsewhere", note.Name(), n.directory)
		}
		n.kernelIDs[a.ID] = a.KernelID
	}
	return n, err
}

func (n *aliasNotes) getPath(id, kernelID protocol.FileID) string {
	return filepath.Join(n.directory, fmt.Sprintf(noteFormat, id.Inode, id.Generation, kernelID.Inode, kernelID.Generation))
}

func (n *aliasNotes) add(alias tree.Alias) error {
	if earlier, ok := n.kernelIDs[alias.ID]; ok && earlier != alias.KernelID {
		if err := n.remove([]tree.Alias{{ID: alias.ID, KernelID: earlier}}); err != nil {
			return err
		}
	}
	n.kernelIDs[alias.ID] = alias.KernelID
	path := n.getPath(alias.ID, alias.KernelID)
	err := os.Link(n.anchor, path)
	if errors.Is(err, unix.EMLINK) {
		n.anchor, err = path, os.WriteFile(path, nil, 0o600)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (n *aliasNotes) list() (aliases []tree.Alias) {
	for id, kernelID := range n.kernelIDs {
		aliases = append(aliases, tree.Alias{ID: id, KernelID: kernelID})
	}
	return aliases
}

// remove skips an alias that has no note.
func (n *aliasNotes) remove(aliases []tree.Alias) (err error) {
	for _, alias := range aliases {
		if path := n.getPath(alias.ID, alias.KernelID); n.kernelIDs[alias.ID] == alias.KernelID {
			if delete(n.kernelIDs, alias.ID); path == n.anchor {
				n.anchor = n.firstAnchor
			}
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
