package recovery

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/codec"
)

// undoEarlyCreations removes the files whose intents the log lacks. It needs the aliases.
func (replica *Replica) undoEarlyCreations() error {
	for slotIndex := range backing.MaxEarlyCreationCount {
		data, err := replica.Marker.File.ReadXattr(backing.GetCreationNoteName(slotIndex))
		if err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("read an xattr of %q: %w", replica.Marker.Path, err)
		}
		var note backing.CreationNote
		if codec.Decode(data, &note) != nil || note.EpochNonce != replica.History.GetEpochNonce() || note.Position < replica.Log.GetDurablePosition() {
			continue
		}
		if err := replica.undoCreation(&note); err != nil && !errors.Is(err, unix.ESTALE) {
			return fmt.Errorf("remove %q, which was never logged, from inode %d: %w", note.Entry.Name, note.Entry.Parent.Inode, err)
		}
	}
	return nil
}

// undoCreation removes the file of note, and restores its directory's mtime. It relies
// on the name having been absent, and locked until the crash.
func (replica *Replica) undoCreation(note *backing.CreationNote) error {
	parent, err := replica.Tree.OpenFile(note.Entry.Parent, unix.O_PATH)
	if err != nil {
		return err
	}
	defer parent.Close()
	if err := removeEmptyNode(parent, note.Entry.Name); err != nil {
		return err
	}
	if err := replica.Lifecycle.RunFailpoint("creation-undone"); err != nil {
		return err
	}
	return parent.SetTimes(record.TimeOmitted, note.ParentModifyTime) // a logged stamp replaces it later
}

// removeEmptyNode keeps anything but a symlink or an empty directory: another process has made that.
func removeEmptyNode(parent *tree.File, name string) error {
	node := tree.File{FD: parent.FD, Path: name}
	err := node.Stat()
	if err == nil && node.Attributes.IsDirectory() {
		err = unix.Unlinkat(parent.FD, name, unix.AT_REMOVEDIR)
	} else if err == nil && node.Attributes.GetType() == unix.S_IFLNK {
		err = unix.Unlinkat(parent.FD, name, 0)
	}
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTEMPTY) {
		return nil
	}
	return err
}
