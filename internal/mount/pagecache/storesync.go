package pagecache

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A store advances the mtime only at its writeback, so a stat has the owner of the file's pages write them back.
// The notification for that would drop them too, with the data of a read that has them pinned. So the
// owner opens the file under a hidden name, without a handle, and calls sync_file_range. That open would break
// a lease and give a watch two events, so for such a file it closes a duplicate of a program's descriptor.

// NoHandleID is the handle of such an open. The kernel sends only a RELEASE for it.
const NoHandleID = 0

// WriteBackStores implements recalls.PageClaimer.
func (m *Manager) WriteBackStores(files []protocol.FileID) {
	for _, id := range files {
		if file, open := m.nodes.FindOpenFile(id); open != nil && m.mayHaveDirtyPages(file) {
			m.syncStores(file)
		}
	}
}

func (m *Manager) syncStores(file *inode.Node) {
	hasLease := m.hasWriteLease(file)
	if isSynced := (hasLease || file.MayHaveWatch.Load()) && m.syncStoresWithoutOpen(file); isSynced || hasLease {
		return
	}
	var syncErr error
	call := new(hiddenCall)
	m.ownCalls.RunAtRoot(call, func(root int) { syncErr = syncHiddenName(root, call, file) })
	if errno, hasFailed := errors.AsType[unix.Errno](syncErr); hasFailed { // the kernel no longer reports it to a close
		m.client.RecordPageLoss(file.Reference.ID, errno)
	}
}

// syncStoresWithoutOpen returns false if it finds no descriptor. The client runs one such call for a file at a time.
func (m *Manager) syncStoresWithoutOpen(file *inode.Node) (isSynced bool) {
	descriptor, isFound := m.findUserDescriptor(file)
	if !isFound {
		return false
	}
	done := make(chan struct{})
	getFile(file).lastStoreSync.Store(&done) // first, so that a close either sees it or prevents the duplicate
	defer getFile(file).lastStoreSync.Store(nil)
	defer close(done)
	return m.syncThroughDescriptor(file, descriptor)
}

// WaitForStoreSync keeps that duplicate from delaying the end of an open file, and so of its locks and lease, beyond its last close.
func (m *Manager) WaitForStoreSync(file *inode.Node) {
	if done := getFile(file).lastStoreSync.Load(); done != nil {
		monotime.WaitWithTimeout(func() { <-*done }, confirmTimeout) // its writeback fails after that time too
	}
}

// hasWriteLease reports whether an open of file would signal a program. Only a file's sole user can have such a lease.
func (m *Manager) hasWriteLease(file *inode.Node) bool {
	m.nodes.Lock()
	openCount := len(file.Handles)
	m.nodes.Unlock()
	if openCount != 1 {
		return false
	}
	device := m.device.GetNumber()
	name := fmt.Sprintf(" %02x:%02x:%d ", unix.Major(device), unix.Minor(device), file.Reference.ID.Inode)
	locks, err := os.ReadFile("/proc/locks")
	for line := range strings.Lines(string(locks)) {
		if strings.Contains(line, " LEASE ") && strings.Contains(line, name) {
			return true
		}
	}
	return err != nil
}

// syncHiddenName returns only the error of a writeback.
func syncHiddenName(root int, call *hiddenCall, file *inode.Node) error {
	name := getHiddenName()
	call.syncedFile.Store(file)
	descriptor, err := unix.Openat(root, name, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	call.syncedFile.Store(nil)
	defer removeHiddenName(root, name)
	if err != nil {
		return nil //nolint:nilerr // The file has been closed meanwhile.
	}
	defer unix.Close(descriptor)
	return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// lookUpSyncedFile answers the lookup of syncHiddenName. The kernel discards its attributes, unless it has just evicted the inode.
func (m *Manager) lookUpSyncedFile(file *inode.Node, out *fuse.EntryOut) fuse.Status {
	defer m.device.InvalidateAttributes(file.ID)
	return m.fillSyncedEntry(file, out)
}

// fillSyncedEntry counts one lookup.
func (m *Manager) fillSyncedEntry(file *inode.Node, out *fuse.EntryOut) fuse.Status {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	if m.nodes.GetLocked(file.ID) == nil {
		return fuse.ENOENT
	}
	file.LookupCount++
	attributes := getSize(file).GetKnownAttributesLocked()
	attributes.Mode |= unix.S_IFREG // the kernel sends no FORGET for a reply without a file type
	inode.FillEntry(out, file, &protocol.Entry{Node: file.Reference, Attributes: attributes})
	return fuse.OK
}

// OpenSyncedFile returns false unless the upcall is the open of syncHiddenName.
func (m *Manager) OpenSyncedFile(u *upcall.Request, out *fuse.OpenOut) bool {
	if call := m.findHiddenCall(u); call == nil || call.syncedFile.Load() == nil {
		return false
	}
	*out = fuse.OpenOut{Fh: NoHandleID, OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH}
	return true
}
