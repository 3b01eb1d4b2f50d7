package fusefs

import (
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/mount/asyncio"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// openHandle is a handle with the state that the handlers keep for it.
type openHandle struct {
	*inode.Handle
	async        asyncio.File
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

func (t *handleTable) get(id uint64) *inode.Handle { return t.getOpen(id).Handle }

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

func newOpenHandle(base *inode.Handle) *openHandle {
	return &openHandle{Handle: base, async: asyncio.File{Handle: base}}
}

// AddHandle records an open of opened, which takes over the holds that reply has for it.
func (fs *fileSystem) addHandle(opened *inode.Node, openFlags uint32, reply *protocol.Reply) *inode.Handle {
	added := &inode.Handle{Node: opened, Remote: reply.Handle, Writer: fs.client.NewWriter(), Holds: inode.TakeHolds(reply, protocol.OpenHolds)}
	added.DeferralFlag = remote.GetDeferralFlag(openFlags)
	isProgram := added.Holds&protocol.HoldExecute != 0
	if isProgram {
		added.ProgramDirectory = fs.nodes.FindKnownParent(opened)
	}
	open := newOpenHandle(added)
	fs.handles.mu.Lock()
	fs.handles.lastID++
	added.ID = fs.handles.lastID
	fs.handles.byID[added.ID] = open
	fs.handles.mu.Unlock()

	fs.nodes.AddHandle(added)
	if isProgram {
		fs.dentries.ScheduleProgramWatch(added)
	}
	return added
}

func (fs *fileSystem) removeHandle(id uint64) {
	fs.handles.mu.Lock()
	removed := fs.handles.byID[id].Handle
	delete(fs.handles.byID, id)
	fs.handles.mu.Unlock()

	fs.pages.EndPendingTruncation(removed)
	fs.nodes.RemoveHandle(removed)
	if removed.Holds != 0 {
		fs.client.Release(removed.Node.Reference.ID, removed.Holds)
	}
}
