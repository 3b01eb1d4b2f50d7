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
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const noteFormat = "%x-%x=%x-%x"

// aliasNotes keeps the aliases that a recovery or a standby makes, until its checkpoint has
// them. Each is a name in a directory, so that it reaches the disk in order with
// the tree and the marker; and a hard link, so that it needs no inode.
type aliasNotes struct {
	directory string

	mu spin.Mutex // never held across a system call, for which a standby's workers would queue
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

// add replaces any note of alias.ID. Concurrent calls have different IDs.
func (n *aliasNotes) add(alias tree.Alias) error {
	if earlier, ok := n.findKernelID(alias.ID); ok && earlier != alias.KernelID {
		if err := n.remove([]tree.Alias{{ID: alias.ID, KernelID: earlier}}); err != nil {
			return err
		}
	}
	n.mu.Lock()
	n.kernelIDs[alias.ID] = alias.KernelID
	anchor, path := n.anchor, n.getPath(alias.ID, alias.KernelID)
	n.mu.Unlock()
	err := os.Link(anchor, path)
	if errors.Is(err, unix.EMLINK) || errors.Is(err, fs.ErrNotExist) { // the anchor may have been removed meanwhile
		if err = os.WriteFile(path, nil, 0o600); err == nil {
			n.mu.Lock()
			n.anchor = path
			n.mu.Unlock()
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (n *aliasNotes) findKernelID(id protocol.FileID) (_ protocol.FileID, isFound bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	kernelID, isFound := n.kernelIDs[id]
	return kernelID, isFound
}

func (n *aliasNotes) list() (aliases []tree.Alias) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, kernelID := range n.kernelIDs {
		aliases = append(aliases, tree.Alias{ID: id, KernelID: kernelID})
	}
	return aliases
}

// remove skips an alias that has no note.
func (n *aliasNotes) remove(aliases []tree.Alias) (err error) {
	for _, alias := range aliases {
		path := n.getPath(alias.ID, alias.KernelID)
		n.mu.Lock()
		isNoted := n.kernelIDs[alias.ID] == alias.KernelID
		if isNoted {
			if delete(n.kernelIDs, alias.ID); path == n.anchor {
				n.anchor = n.firstAnchor
			}
		}
		if n.mu.Unlock(); !isNoted {
			continue
		}
		if removeErr := os.Remove(path); !errors.Is(removeErr, fs.ErrNotExist) { // an earlier follower may have removed it
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
