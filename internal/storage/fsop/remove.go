package fsop

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func executeRemove(e *Execution) error {
	flags := 0
	if e.Op == protocol.OpRemoveDirectory {
		flags = unix.AT_REMOVEDIR
	}
	return unix.Unlinkat(e.Parent.FD, e.Entry.Name, flags)
}

// isEntryAbsent reports whether the intent's name is gone. It relies on the name having been present, and locked since.
func isEntryAbsent(e *Execution) (bool, error) {
	isPresent, err := isEntryPresent(e)
	if err != nil || isPresent || !e.RemovesEncodedName() || IsEncryptionKeyAbsent(*e.Parent) {
		return !isPresent, err
	}
	// With the key an encoded name is always absent, so only the file can tell. If it has a name, the call gets ENOENT.
	removed := cmp.Or(e.Orphan, e.RemovedDirectory)
	if removed == (protocol.FileID{}) {
		return false, nil
	}
	attributes, err := e.executor.StatIfPresent(removed)
	return attributes.LinkCount == 0 || attributes.LinkCount == 1 && e.executor.Orphans.Contains(removed), err
}

// IsEncryptionKeyAbsent reports whether directory is encrypted with a key that the
// kernel lacks. It takes a copy, whose attributes it reads again.
func IsEncryptionKeyAbsent(directory tree.File) bool {
	return errors.Is(directory.CheckEncryptionKey(), unix.ENOKEY)
}

func executeRename(e *Execution) error {
	return unix.Renameat2(e.SourceParent.FD, e.Source.Name, e.Parent.FD, e.Entry.Name, uint(e.Mode))
}

// isRenamed reports whether the destination names the intent's file. It relies on the destination having referred to
// another file or none. That holds for RENAME_EXCHANGE too, which a second execution would undo.
func isRenamed(e *Execution) (bool, error) {
	id, err := e.findEntry()
	return id == e.File, err
}
