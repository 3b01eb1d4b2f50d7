package dentry

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// No lookup moves the dentry of a file. So when another client renames a file that
// is a mountpoint here, its mount stays under the old name, and the new name would
// show the covered file. Both names fail until the unmount or the file's deletion.

// RecordFileHint records that a lookup may prepare a mount on file, which no scan has seen yet.
func (t *Tracker) RecordFileHint(file protocol.FileID) {
	t.nodes.Lock()
	defer t.nodes.Unlock()
	if t.hintedFiles == nil {
		t.hintedFiles = map[protocol.FileID]time.Time{}
	}
	t.hintedFiles[file] = time.Now()
}

// CheckCoveredFile gives EBUSY if name is the new name of a file that a mount covers
// for the caller. It precedes register, after which byName has only one name of the file.
func (u *Upcall) CheckCoveredFile(name inode.EntryName, entry *protocol.Entry) fuse.Status {
	t := u.tracker
	t.nodes.Lock()
	file := t.nodes.FindFileLocked(entry.Node.ID)
	_, isHinted := t.hintedFiles[entry.Node.ID]
	mayBeCovered := file != nil && !file.IsDirectory && (t.isMountpoint[file] || isHinted && file.Name != name)
	t.nodes.Unlock()
	if !mayBeCovered || t.isCoveredName(name, file) || !u.tracker.ScanAttachments()[file] || t.isCoveredName(name, file) || !t.IsCovered(u.Header.Pid, entry.Node.ID) {
		return fuse.OK
	}
	credentials, status := u.ReadCredentials()
	if !status.Ok() {
		return status
	}
	for _, covered := range t.listCoveredNames(file) {
		reply, status := u.tracker.server.SendForThread(u.Header.Pid, &protocol.Request{Op: protocol.OpLookup, Caller: credentials, Target: protocol.Location{Base: covered.Parent.Reference, Path: covered.Name}})
		if reply == nil {
			return status
		}
		u.tracker.server.ReleaseHolds(reply)
		isHardLink := status.Ok() && reply.GetLastEntry().Node.ID == entry.Node.ID || status == fuse.EACCES && entry.Attributes.LinkCount > 1
		if !isHardLink {
			return fuse.EBUSY
		}
	}
	return fuse.OK
}

func (t *Tracker) isCoveredName(name inode.EntryName, file *inode.Node) bool {
	t.nodes.Lock()
	defer t.nodes.Unlock()
	return t.coveredFiles[name] == file
}

func (t *Tracker) listCoveredNames(file *inode.Node) (names []inode.EntryName) {
	t.nodes.Lock()
	defer t.nodes.Unlock()
	for name, covered := range t.coveredFiles {
		if covered == file {
			names = append(names, name)
		}
	}
	return names
}
