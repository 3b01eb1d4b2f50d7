package volume

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A note is a name in the state directory that says what the next start must restore after a crash.
// It is a hard link, so it needs no inode, and it commits in order with the change that follows it.

// addNote returns the path to remove once the note is void.
func (v *Volume) addNote(name string) (path string, _ error) {
	path = filepath.Join(v.options.StateDirectory, name)
	if err := os.Link(v.marker.path, path); !errors.Is(err, fs.ErrExist) {
		return path, err
	}
	return path, nil
}

// addNoteWithReserve is addNote for a full disk too. The caller must not be in orphans.UseSpace.
func (v *Volume) addNoteWithReserve(name string) error {
	return v.orphans.AddName(func() error {
		_, err := v.addNote(name)
		return err
	})
}

// settleNotes gives each name in the state directory to settle, and removes those that it reports as its notes.
func (v *Volume) settleNotes(settle func(name string) (isNote bool, _ error)) error {
	entries, err := os.ReadDir(v.options.StateDirectory)
	for _, entry := range entries {
		isNote, err := settle(entry.Name())
		if isNote && err == nil {
			err = os.Remove(filepath.Join(v.options.StateDirectory, entry.Name()))
		}
		if err != nil {
			return err
		}
	}
	return err
}
