package pagecache

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// A lookup of a new name takes its parent's lock. A link, a removal or a rename holds the root's while it waits for a
// file's lock or for another client, and either may be waiting for a refresh. So the hidden names are in a
// directory named hiddenPrefix, which only the mount knows. Reaching it takes no lock while the kernel keeps its dentry.

// CacheHiddenDirectory gives the kernel the dentry.
func (m *Manager) CacheHiddenDirectory() {
	m.ownCalls.RunAtRoot(new(hiddenCall), func(root int) {
		_ = unix.Statx(root, hiddenPrefix, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t)) // the next refresh repeats this lookup
	})
}

// RestoreHiddenDirectory calls CacheHiddenDirectory if the kernel has evicted it. Without an open file, that could cause EBUSY at an unmount.
func (m *Manager) RestoreHiddenDirectory() {
	m.nodes.Lock()
	isCached := m.nodes.HasHiddenDirectoryLocked()
	m.nodes.Unlock()
	if !isCached {
		m.CacheHiddenDirectory()
	}
}

// getHiddenName returns the calling thread's path below the root.
func getHiddenName() string { return fmt.Sprint(hiddenPrefix, "/", hiddenPrefix, unix.Gettid()) }

// removeHiddenName makes a lookup fail, which removes the dentry that would keep the inode.
func removeHiddenName(root int, name string) {
	_ = unix.Statx(root, name, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t))
}
