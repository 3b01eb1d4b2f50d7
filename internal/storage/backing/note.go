package backing

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A note is a name in the state directory that says what the next start must restore after a crash.
// It is a hard link, so it needs no inode, and it commits in order with the change that follows it.

// addNote creates the note name, and returns the path to remove once it is void.
func (s *Store) addNote(name string) (path string, _ error) {
	path = filepath.Join(s.StateDirectory, name)
	if err := os.Link(s.Marker.Path, path); !errors.Is(err, fs.ErrExist) {
		return path, err
	}
	return path, nil
}

// AddNoteWithReserve is addNote for a full disk too. The caller must not be in orphans.UseSpace.
func (s *Store) AddNoteWithReserve(name string) error {
	return s.Orphans.AddName(func() error {
		_, err := s.addNote(name)
		return err
	})
}

// settleNotes gives each name in the state directory to settle, and removes those that it reports as its notes.
func (s *Store) settleNotes(settle func(name string) (isNote bool, _ error)) error {
	entries, err := os.ReadDir(s.StateDirectory)
	for _, entry := range entries {
		isNote, err := settle(entry.Name())
		if isNote && err == nil {
			err = os.Remove(filepath.Join(s.StateDirectory, entry.Name()))
		}
		if err != nil {
			return err
		}
	}
	return err
}
