// Package inode mirrors the kernel's inodes, directory entries and open files of one volume.
//
// Invariants: a node exists from its first lookup until its FORGET, and its ID is never reused.
// Each reply that names a node counts one lookup. No answer to a program comes from the table,
// except the attributes of a removed directory, and a prediction that the server then verifies.
//
// Lock order: the Table's lock is the last of the mount. It also guards the per-node state of
// packages pagecache and dentry. Its holder does no I/O and does not use the client.
package inode

import (
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Handle is an open file description, from its open until its RELEASE.
type Handle struct {
	ID           uint64 // never reused
	Node         *Node
	Remote       *protocol.Handle // nil for a directory that was already removed
	Writer       *client.Writer
	Holds        protocol.HoldSet // some of protocol.OpenHolds
	DeferralFlag protocol.Flags   // for copy_file_range, whose request has no open flags

	// ProgramDirectory is where execve found the file. A lookup of another hard link changes the node's name.
	ProgramDirectory *Node

	LockSession          atomic.Uint64 // the session of its locks, or zero
	UsesPageCache        atomic.Bool   // it has had a READ into the page cache, or has kept the pages for its mappings
	HasPendingTruncation atomic.Bool   // opened with O_TRUNC; the kernel may still set i_size to 0
	UserThreadID         atomic.Uint32 // the last to open it or to read its pages
}

// NewRequest returns a request on the handle, for the caller in header.
func (h *Handle) NewRequest(op protocol.Op, header *fuse.InHeader) *protocol.Request {
	request := &protocol.Request{
		Op: op, Caller: GetCaller(header), Target: protocol.Location{Base: h.Node.Reference},
		Handle: h.Remote, LockSession: h.LockSession.Load(),
	}
	request.SetWaitingThread(header.Pid)
	return request
}

// NewOwnRequest returns a request on the handle that no program is waiting for.
func (h *Handle) NewOwnRequest(op protocol.Op) *protocol.Request {
	request := h.NewRequest(op, &fuse.InHeader{})
	request.Caller = h.GetOpener()
	return request
}

// GetOpener returns the caller of requests that need no permission. A squashed root stays
// root, since the server need not list the user whom it became.
func (h *Handle) GetOpener() protocol.Credentials {
	if h.Remote == nil || h.Remote.Opener.IsAnonymous() {
		return protocol.Credentials{}
	}
	return protocol.Credentials{UID: h.Remote.Opener.UID, GID: h.Remote.Opener.GID}
}

// GetCaller returns the credentials that a request header carries.
func GetCaller(header *fuse.InHeader) protocol.Credentials {
	return protocol.Credentials{UID: header.Uid, GID: header.Gid}
}

// ListOpeners returns the users who have file open.
func (t *Table) ListOpeners(file *Node) map[fuse.Owner]struct{} {
	t.Lock()
	defer t.Unlock()
	openers := map[fuse.Owner]struct{}{}
	for open := range file.Handles {
		opener := open.GetOpener()
		openers[fuse.Owner{Uid: opener.UID, Gid: opener.GID}] = struct{}{}
	}
	return openers
}

// FindOpenFile returns a file's node and one of its handles, either of which may be nil.
func (t *Table) FindOpenFile(file protocol.FileID) (*Node, *Handle) {
	t.Lock()
	defer t.Unlock()
	found := t.byFile[file]
	if found != nil {
		for open := range found.Handles {
			return found, open
		}
	}
	return found, nil
}

// AddHandle enters added in the handles of its node.
func (t *Table) AddHandle(added *Handle) {
	t.Lock()
	defer t.Unlock()
	if added.Node.Handles == nil {
		added.Node.Handles = map[*Handle]struct{}{}
	}
	added.Node.Handles[added] = struct{}{}
}

// RemoveHandle undoes AddHandle.
func (t *Table) RemoveHandle(removed *Handle) {
	t.Lock()
	defer t.Unlock()
	delete(removed.Node.Handles, removed)
}

// HasHandle reports whether one of the handles of file satisfies matches, which runs under the table's lock.
func (t *Table) HasHandle(file *Node, matches func(*Handle) bool) bool {
	t.Lock()
	defer t.Unlock()
	for open := range file.Handles {
		if matches(open) {
			return true
		}
	}
	return false
}
