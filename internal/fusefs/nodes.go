package fusefs

import (
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/fusedev"
	"nelmark.example/nelfs/internal/protocol"
)

// node is an inode of the kernel, from its first lookup until its FORGET.
type node struct {
	id          uint64 // never reused
	reference   protocol.Node
	isDirectory bool

	isLinkable    atomic.Bool // from O_TMPFILE without O_EXCL, and not linked yet
	isMovePending atomic.Bool // see directoryMove

	activeWriteCount  atomic.Int32 // see excludePages
	startedWriteCount atomic.Uint64
	isAllocating      atomic.Bool // the active write is a fallocate

	removalEnd atomic.Int64 // see isLosingLink
	linkEnd    atomic.Int64 // see mayGainLink

	// nodeTable.mu guards the rest.
	lookupCount   uint64
	holds         protocol.HoldSet      // HoldReference, unless it is a directory that is not watched
	watcher       *protocol.Credentials // a watched directory's latest user
	attributes    protocol.Attributes
	name          entryName // the last one that the kernel was given
	kernelSize    knownSize // the kernel's i_size; see confirmSize
	emptyingCount int       // of handles with isEmptying
	handles       map[*handle]struct{}
	pages         *pageCache // nil until it is used
	changedAt     uint64     // nodeTable.clock when name, or the attributes of a non-directory, last changed
	hasHardLinks  bool       // a directory in which the kernel may know a name that byName lacks
	idleSeconds   int
	isUnlinked    bool // it has no name on the server
}

// entryName identifies a directory entry of the kernel.
type entryName struct {
	parent *node
	name   string
}

// nodeTable mirrors the kernel's inodes and, as far as upcalls show them, its
// directory entries. No answer to a program comes from it, except the
// attributes of a removed directory.
//
// The client calls FindPath under its own lock, so no holder of mu may use the client.
type nodeTable struct {
	refreshes refreshTable // needs no lock

	mu     sync.Mutex
	clock  uint64
	lastID uint64
	byID   map[uint64]*node
	// byFile has the node that a lookup returns. A node that is missing here is
	// retired: it serves its current users, and the kernel gets a new inode.
	byFile map[protocol.FileID]*node
	byName map[entryName]*node
}

func newNodeTable(rootName string) *nodeTable {
	root := &node{id: fusedev.RootID, isDirectory: true, name: entryName{name: rootName}}
	return &nodeTable{
		lastID: fusedev.RootID,
		// The kernel's ID for the root remains in the second directory of a rename.
		byID:   map[uint64]*node{fusedev.RootID: root, fuse.FUSE_ROOT_ID: root},
		byFile: map[protocol.FileID]*node{},
		byName: map[entryName]*node{},
	}
}

func (t *nodeTable) get(id uint64) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

// register counts one lookup of reply's last entry under name, for an upcall that
// began at clock. The node takes over the reply's reference if it has none.
// isAlias asks for a node that starts retired.
func (t *nodeTable) register(name entryName, reply *protocol.Reply, clock uint64, isAlias bool) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := reply.GetLastEntry()
	found := t.byFile[entry.Node.ID]
	if found == nil || isAlias || found.reference != entry.Node { // A restored volume has new authenticators.
		t.lastID++
		found = &node{id: t.lastID, reference: entry.Node, isDirectory: entry.Attributes.IsDirectory()}
		found.kernelSize = knownSize{entry.Attributes.Size, true}
		t.byID[found.id] = found
		if !isAlias {
			t.byFile[entry.Node.ID] = found
		}
	}
	if found.holds == 0 && reply.GrantedFile == entry.Node.ID {
		found.holds = takeHolds(reply, protocol.HoldReference)
	}
	found.lookupCount++
	found.idleSeconds = 0
	t.setAttributesLocked(found, &entry.Attributes)
	if previous := found.name; previous != name && previous.parent != nil && !found.isDirectory && entry.Attributes.LinkCount > 1 {
		previous.parent.hasHardLinks = true
	}
	if found.isDirectory && found.changedAt > clock && found.name != name { // a rename has overtaken the reply
		found.isMovePending.Store(true)
	} else {
		t.setNameLocked(found, name)
	}
	return found
}

func (t *nodeTable) setNameLocked(named *node, name entryName) {
	if named.name != name {
		t.removeNameLocked(named)
		named.name = name
		t.markChangedLocked(named)
	}
	if name.parent != nil && t.byName[name] != named {
		t.displaceLocked(name)
		t.byName[name] = named
	}
}

// displaceLocked takes name from its node. If a reply that a rename has overtaken
// does so, the table misses that rename, and so no longer knows where the dentry is.
func (t *nodeTable) displaceLocked(name entryName) {
	if displaced := t.byName[name]; displaced != nil {
		displaced.isMovePending.Store(displaced.isDirectory)
		delete(t.byName, name)
	}
}

func (t *nodeTable) removeNameLocked(named *node) {
	if t.byName[named.name] == named {
		delete(t.byName, named.name)
	}
}

func (t *nodeTable) retireLocked(retired *node) {
	if t.byFile[retired.reference.ID] == retired {
		delete(t.byFile, retired.reference.ID)
	}
}

// recordAbsence notes that the kernel is told that name does not exist.
func (t *nodeTable) recordAbsence(name entryName) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.displaceLocked(name)
}

// recordRemoval notes an unlink or rmdir.
func (t *nodeTable) recordRemoval(name entryName) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recordRemovalLocked(name)
}

func (t *nodeTable) recordRemovalLocked(name entryName) {
	// The kernel marks the directory that it looked up as dead, although after
	// another client's rename the server may have removed a different one.
	if removed := t.byName[name]; removed != nil && removed.isDirectory {
		t.retireLocked(removed)
	}
	delete(t.byName, name)
}

// recordRename notes a rename whose upcall began at clock.
func (t *nodeTable) recordRename(from, to entryName, clock uint64, isExchange bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	source, target := t.byName[from], t.byName[to]
	move := func(moved *node, name entryName) {
		if moved == nil {
			return
		}
		if moved.isDirectory && moved.changedAt > clock { // a lookup has given it this name meanwhile
			moved.isMovePending.Store(true)
		}
		t.setNameLocked(moved, name)
	}
	delete(t.byName, from)
	if isExchange {
		move(target, from)
	} else {
		t.recordRemovalLocked(to)
	}
	move(source, to)
}

func (t *nodeTable) setAttributes(changed *node, attributes *protocol.Attributes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setAttributesLocked(changed, attributes)
}

func (t *nodeTable) setAttributesLocked(changed *node, attributes *protocol.Attributes) {
	if !changed.isDirectory && changed.attributes != *attributes {
		t.markChangedLocked(changed)
	}
	if changed.attributes = *attributes; changed.kernelSize.size != attributes.Size { // The kernel may discard it.
		changed.kernelSize = knownSize{}
	}
}

// recordResize notes a reply from which the kernel may derive a new size. writeEnd
// is where a write ended. Zero means that the size is unknown.
func (t *nodeTable) recordResize(resized *node, writeEnd uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.markChangedLocked(resized)
	resized.attributes = protocol.Attributes{}
	resized.kernelSize = knownSize{max(resized.kernelSize.size, writeEnd), resized.kernelSize.isKnown && writeEnd != 0 && resized.emptyingCount == 0}
}

// recordEmptying notes an open with O_TRUNC. The kernel zeroes its size once more at
// the end of that system call (handle_truncate), even after another thread's write.
func (t *nodeTable) recordEmptying(opened *handle) {
	t.mu.Lock()
	defer t.mu.Unlock()
	opened.isEmptying.Store(true)
	opened.node.emptyingCount++
	opened.node.kernelSize = knownSize{0, true}
}

// endEmptying notes a use of a handle, which shows that its open has returned.
func (t *nodeTable) endEmptying(used *handle) {
	if used.isEmptying.Swap(false) {
		t.mu.Lock()
		defer t.mu.Unlock()
		used.node.emptyingCount--
	}
}

func (t *nodeTable) markChangedLocked(changed *node) {
	t.clock++
	changed.changedAt = t.clock
}

func (t *nodeTable) getClock() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.clock
}

func (t *nodeTable) getName(named *node) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return named.name.name
}

func (t *nodeTable) getAttributes(known *node) protocol.Attributes {
	t.mu.Lock()
	defer t.mu.Unlock()
	return known.attributes
}

// forget removes count lookups, and returns the holds that end with the last.
func (t *nodeTable) forget(id, count uint64) (protocol.FileID, protocol.HoldSet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	forgotten := t.byID[id]
	if forgotten.lookupCount -= count; forgotten.lookupCount > 0 || forgotten.id == fusedev.RootID {
		return protocol.FileID{}, 0
	}
	t.removeNameLocked(forgotten)
	t.retireLocked(forgotten)
	delete(t.byID, id)
	return forgotten.reference.ID, forgotten.holds
}

func (fs *fileSystem) Forget(id, count uint64) {
	if file, holds := fs.nodes.forget(id, count); holds != 0 {
		fs.client.Release(file, holds)
	}
}

// findOpenFile returns a file's node and one of its handles, either of which may be nil.
func (t *nodeTable) findOpenFile(file protocol.FileID) (*node, *handle) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.byFile[file]
	if found != nil {
		for open := range found.handles {
			return found, open
		}
	}
	return found, nil
}

func (t *nodeTable) listNodes(matches func(*node) bool) (nodes []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, known := range t.byFile {
		if matches(known) {
			nodes = append(nodes, known)
		}
	}
	return nodes
}
