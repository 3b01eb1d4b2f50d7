package fusefs

import (
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// handle is an open file description, from its open until its RELEASE.
type handle struct {
	id           uint64 // never reused
	node         *node
	remote       *protocol.Handle // nil for a directory that was already removed
	writer       *client.Writer
	holds        protocol.HoldSet // some of protocol.OpenHolds
	deferralFlag protocol.Flags   // for copy_file_range, whose request has no open flags

	// programDirectory is where execve found the file. A lookup of another hard link changes the node's name.
	programDirectory *node

	lockSession          atomic.Uint64 // the session of its locks, or zero
	usesPageCache        atomic.Bool   // it has had a READ into the page cache
	hasPendingTruncation atomic.Bool   // opened with O_TRUNC; the kernel may still set i_size to 0
	userThreadID         atomic.Uint32 // the last to open it or to read its pages
}

// newRequest returns a request on the handle, for the caller in header.
func (h *handle) newRequest(op protocol.Op, header *fuse.InHeader) *protocol.Request {
	return &protocol.Request{
		Op: op, Caller: getCaller(header), Target: protocol.Location{Base: h.node.reference},
		Handle: h.remote, LockSession: h.lockSession.Load(),
	}
}

// newOwnRequest returns a request on the handle that no program is waiting for.
func (h *handle) newOwnRequest(op protocol.Op) *protocol.Request {
	request := h.newRequest(op, &fuse.InHeader{})
	request.Caller = h.getOpener()
	return request
}

// getOpener returns the caller of requests that need no permission. A squashed root stays
// root, since the server need not list the user whom it became.
func (h *handle) getOpener() protocol.Credentials {
	if h.remote == nil || h.remote.Opener.IsAnonymous() {
		return protocol.Credentials{}
	}
	return protocol.Credentials{UID: h.remote.Opener.UID, GID: h.remote.Opener.GID}
}

// getCaller returns the credentials that a request header carries.
func getCaller(header *fuse.InHeader) protocol.Credentials {
	return protocol.Credentials{UID: header.Uid, GID: header.Gid}
}

// listOpeners returns the users who have file open.
func (t *nodeTable) listOpeners(file *node) map[fuse.Owner]struct{} {
	t.Lock()
	defer t.Unlock()
	openers := map[fuse.Owner]struct{}{}
	for open := range file.handles {
		opener := open.getOpener()
		openers[fuse.Owner{Uid: opener.UID, Gid: opener.GID}] = struct{}{}
	}
	return openers
}

// findOpenFile returns a file's node and one of its handles, either of which may be nil.
func (t *nodeTable) findOpenFile(file protocol.FileID) (*node, *handle) {
	t.Lock()
	defer t.Unlock()
	found := t.byFile[file]
	if found != nil {
		for open := range found.handles {
			return found, open
		}
	}
	return found, nil
}

// addHandle enters added in the handles of its node.
func (t *nodeTable) addHandle(added *handle) {
	t.Lock()
	defer t.Unlock()
	if added.node.handles == nil {
		added.node.handles = map[*handle]struct{}{}
	}
	added.node.handles[added] = struct{}{}
}

// removeHandle undoes addHandle.
func (t *nodeTable) removeHandle(removed *handle) {
	t.Lock()
	defer t.Unlock()
	delete(removed.node.handles, removed)
}

// hasHandle reports whether one of the handles of file satisfies matches, which runs under the table's lock.
func (t *nodeTable) hasHandle(file *node, matches func(*handle) bool) bool {
	t.Lock()
	defer t.Unlock()
	for open := range file.handles {
		if matches(open) {
			return true
		}
	}
	return false
}
