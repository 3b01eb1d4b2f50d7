package fusefs

import (
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/sys/spin"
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

	lockSession   atomic.Uint64 // the session of its locks, or zero
	usesPageCache atomic.Bool
	isEmptying    atomic.Bool   // see recordEmptying
	userThreadID  atomic.Uint32 // see findUserDescriptor
	ring          ringState
	shortOffsets  shortOffsets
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

type handleTable struct {
	mu     spin.Mutex
	lastID uint64
	byID   map[uint64]*handle
}

func (t *handleTable) get(id uint64) *handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

// addHandle records an open of opened, which takes over the holds that reply has for it.
func (fs *fileSystem) addHandle(opened *node, openFlags uint32, reply *protocol.Reply) uint64 {
	added := &handle{node: opened, remote: reply.Handle, writer: fs.client.NewWriter(), holds: takeHolds(reply, protocol.OpenHolds)}
	added.deferralFlag = getDeferralFlag(openFlags)
	if added.holds&protocol.HoldExecute != 0 {
		added.programDirectory = fs.nodes.findKnownParent(opened)
	}
	fs.handles.mu.Lock()
	fs.handles.lastID++
	added.id = fs.handles.lastID
	fs.handles.byID[added.id] = added
	fs.handles.mu.Unlock()

	fs.nodes.mu.Lock()
	if opened.handles == nil {
		opened.handles = map[*handle]struct{}{}
	}
	opened.handles[added] = struct{}{}
	fs.nodes.mu.Unlock()
	if added.holds&protocol.HoldExecute != 0 {
		fs.scheduleProgramWatch(added.id)
	}
	return added.id
}

func (fs *fileSystem) removeHandle(id uint64) {
	fs.handles.mu.Lock()
	removed := fs.handles.byID[id]
	delete(fs.handles.byID, id)
	fs.handles.mu.Unlock()

	fs.nodes.endEmptying(removed)
	fs.nodes.mu.Lock()
	delete(removed.node.handles, removed)
	fs.nodes.mu.Unlock()
	if removed.holds != 0 {
		fs.client.Release(removed.node.reference.ID, removed.holds)
	}
}
