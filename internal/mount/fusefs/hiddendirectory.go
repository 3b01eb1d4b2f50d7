package fusefs

import (
	"fmt"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A lookup of a new name takes its parent's lock. A link, a removal or a rename holds the root's while it waits for a
// file's lock or for another client, and either may be waiting for a refresh. So the hidden names are in a
// directory named hiddenPrefix, which only the mount knows. Reaching it takes no lock while the kernel keeps its dentry.

const hiddenDirectoryLifetime = 365 * 24 * time.Hour

// registerHiddenDirectory counts one lookup. The node is retired, so a successor leaves it to be forgotten.
func (t *nodeTable) registerHiddenDirectory(out *fuse.EntryOut) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.hasHiddenDirectoryLocked() {
		t.lastID++
		t.refreshes.hiddenDirectory = &node{id: t.lastID, isDirectory: true, reference: protocol.Node{ID: protocol.FileID{Inode: math.MaxUint64}}}
		t.byID[t.lastID] = t.refreshes.hiddenDirectory
	}
	directory := t.refreshes.hiddenDirectory
	directory.lookupCount++
	fillEntry(out, directory, &protocol.Entry{Node: directory.reference, Attributes: protocol.Attributes{Mode: unix.S_IFDIR, LinkCount: 1}})
	out.SetEntryTimeout(hiddenDirectoryLifetime)
}

func (t *nodeTable) hasHiddenDirectoryLocked() bool {
	directory := t.refreshes.hiddenDirectory
	return directory != nil && t.byID[directory.id] != nil
}

// cacheHiddenDirectory gives the kernel the dentry.
func (fs *fileSystem) cacheHiddenDirectory() {
	fs.callOnSelf(func(root int, _ *ownCall) {
		_ = unix.Statx(root, hiddenPrefix, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t)) // the next refresh repeats this lookup
	})
}

// restoreHiddenDirectory runs once a second. It waits for an open file, so that it causes no EBUSY at an unmount.
func (fs *fileSystem) restoreHiddenDirectory() {
	fs.nodes.mu.Lock()
	isCached := fs.nodes.hasHiddenDirectoryLocked()
	fs.nodes.mu.Unlock()
	fs.handles.mu.Lock()
	hasOpenFile := len(fs.handles.byID) > 0
	fs.handles.mu.Unlock()
	if !isCached && hasOpenFile {
		fs.cacheHiddenDirectory()
	}
}

// getHiddenName returns the calling thread's path below the root.
func getHiddenName() string { return fmt.Sprint(hiddenPrefix, "/", hiddenPrefix, unix.Gettid()) }

// removeHiddenName makes a lookup fail, which removes the dentry that would keep the inode.
func removeHiddenName(root int, name string) {
	_ = unix.Statx(root, name, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t))
}
