package inode

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const hiddenDirectoryLifetime = 365 * 24 * time.Hour

// RegisterHiddenDirectory counts one lookup of the directory that only the mount itself knows.
// The node is retired, so a successor leaves it to be forgotten.
func (t *Table) RegisterHiddenDirectory(out *fuse.EntryOut) {
	t.Lock()
	defer t.Unlock()
	if !t.HasHiddenDirectoryLocked() {
		t.lastID++
		t.hiddenDirectory = t.newNode(t.lastID, invalidReference, true)
		t.byID[t.lastID] = t.hiddenDirectory
	}
	directory := t.hiddenDirectory
	directory.LookupCount++
	FillEntry(out, directory, &protocol.Entry{Node: directory.Reference, Attributes: protocol.Attributes{Mode: unix.S_IFDIR, LinkCount: 1}})
	out.SetEntryTimeout(hiddenDirectoryLifetime)
}

// HasHiddenDirectoryLocked reports whether the kernel still has that directory.
func (t *Table) HasHiddenDirectoryLocked() bool {
	directory := t.hiddenDirectory
	return directory != nil && t.byID[directory.ID] != nil
}

// HasRegisteredHiddenDirectory reports, for tests, whether the kernel has ever looked that directory up.
func (t *Table) HasRegisteredHiddenDirectory() bool {
	t.Lock()
	defer t.Unlock()
	return t.hiddenDirectory != nil
}
