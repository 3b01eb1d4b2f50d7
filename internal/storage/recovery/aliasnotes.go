package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const noteFormat = "%x-%x=%x-%x"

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
	n := &aliasNotes{directory: filepath.Join(stateDirectory, backing.AliasNoteDirectoryName), anchor: anchor, firstAnchor: anchor, kernelIDs: map[protocol.FileID]protocol.FileID{}}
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
