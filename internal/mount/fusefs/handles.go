package fusefs

import (
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// openHandle is a handle with the state that the handlers keep for it.
type openHandle struct {
	*handle
	async        asyncFile
	shortOffsets shortOffsets
}

// handleTable has the open files and directories by the ID that the kernel knows.
type handleTable struct {
	mu     spin.Mutex
	lastID uint64
	byID   map[uint64]*openHandle
}

func (t *handleTable) getOpen(id uint64) *openHandle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

func (t *handleTable) get(id uint64) *handle { return t.getOpen(id).handle }

func (t *handleTable) listAll() []*openHandle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.byID))
}

func (t *handleTable) isEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byID) == 0
}

func newOpenHandle(base *handle) *openHandle {
	return &openHandle{handle: base, async: asyncFile{handle: base}}
}

// addHandle records an open of opened, which takes over the holds that reply has for it.
func (fs *fileSystem) addHandle(opened *node, openFlags uint32, reply *protocol.Reply) *handle {
	added := &handle{node: opened, remote: reply.Handle, writer: fs.client.NewWriter(), holds: takeHolds(reply, protocol.OpenHolds)}
	added.deferralFlag = getDeferralFlag(openFlags)
	isProgram := added.holds&protocol.HoldExecute != 0
	if isProgram {
		added.programDirectory = fs.nodes.findKnownParent(opened)
	}
	open := newOpenHandle(added)
	fs.handles.mu.Lock()
	fs.handles.lastID++
	added.id = fs.handles.lastID
	fs.handles.byID[added.id] = open
	fs.handles.mu.Unlock()

	fs.nodes.addHandle(added)
	if isProgram {
		fs.dentries.scheduleProgramWatch(added)
	}
	return added
}

func (fs *fileSystem) removeHandle(id uint64) {
	fs.handles.mu.Lock()
	removed := fs.handles.byID[id].handle
	delete(fs.handles.byID, id)
	fs.handles.mu.Unlock()

	fs.pages.endPendingTruncation(removed)
	fs.nodes.removeHandle(removed)
	if removed.holds != 0 {
		fs.client.Release(removed.node.reference.ID, removed.holds)
	}
}
