package fusefs

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/cpu"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// node is an inode of the kernel, from its first lookup until its FORGET.
type node struct {
	id          uint64 // never reused
	reference   protocol.Node
	isDirectory bool

	isLinkable    atomic.Bool // from O_TMPFILE without O_EXCL, and not linked yet
	isUsed        atomic.Bool // it has had an upcall, so the kernel has made its dentry
	isMovePending atomic.Bool // see markMovePendingLocked and confirmMove

	activeWriteCount  atomic.Int32 // see excludePages
	startedWriteCount atomic.Uint64
	isAllocating      atomic.Bool   // the active write is a fallocate
	pageRecallNumber  atomic.Uint64 // see NotePageRecall

	mayHaveWatch  atomic.Bool                   // an inotify or fanotify watch has looked it up; never cleared
	lastStoreSync atomic.Pointer[chan struct{}] // see waitForStoreSync

	size sizeState

	removalEnd  atomic.Int64            // see isLosingLink
	lastRemoval atomic.Pointer[removal] // see endFinishedCalls
	linkEnd     atomic.Int64            // see mayGainLink

	// nodeTable.mu guards the rest.
	lookupCount  uint64                // without those of its stableDirectory
	holds        protocol.HoldSet      // HoldReference, unless it is a directory that is not watched
	watcher      *protocol.Credentials // a watched directory's latest user
	attributes   protocol.Attributes
	name         entryName // the last one that the kernel was given
	handles      map[*handle]struct{}
	pages        *pageCache // nil until it is used
	changedAt    uint64     // nodeTable.clock when name, or the attributes of a non-directory, last changed
	hasHardLinks bool       // a directory in which the kernel may know a name that byName lacks
	isReserved   bool       // a last walk has found it; until isUsed, no other parent may get its dentry first
	hasMoved     bool       // a directory whose dentry may be under another parent than name's; never cleared
	idleSeconds  int
	isUnlinked   bool // it has no name on the server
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
	refreshes   refreshTable // needs no lock
	attachments attachmentTable

	stableDirectories sync.Map // see stableDirectory

	_      cpu.CacheLinePad
	clock  atomic.Uint64 // changes only under mu
	_      cpu.CacheLinePad
	mu     spin.Mutex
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
	return t.registerLocked(name, reply, clock, isAlias)
}

func (t *nodeTable) registerLocked(name entryName, reply *protocol.Reply, clock uint64, isAlias bool) *node {
	entry := reply.GetLastEntry()
	found := t.byFile[entry.Node.ID]
	if found == nil || isAlias || found.reference != entry.Node { // A restored volume has new authenticators.
		if found != nil {
			t.endStabilityLocked(found.name)
		}
		t.lastID++
		found = &node{id: t.lastID, reference: entry.Node, isDirectory: entry.Attributes.IsDirectory()}
		found.size.initialize(&entry.Attributes)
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
	t.setAttributesLocked(found, &entry.Attributes, clock)
	if previous := found.name; previous != name && previous.parent != nil && !found.isDirectory && entry.Attributes.LinkCount > 1 {
		previous.parent.hasHardLinks = true
	}
	if found.isDirectory && found.changedAt > clock && found.name != name { // a rename has overtaken the reply
		t.markMovePendingLocked(found)
		t.endStabilityLocked(name)
		t.recordFormerNameLocked(found, name) // the kernel moves the dentry there even so
	} else {
		t.setNameLocked(found, name)
		if found.isDirectory && !isAlias {
			t.beginStabilityLocked(found)
		}
	}
	return found
}

// registerCreated is register for the reply to a mutation. If another client has moved a new directory and a
// lookup has found it there already, the kernel could fail to move its dentry, and would then repeat the mkdir.
func (t *nodeTable) registerCreated(name entryName, reply *protocol.Reply) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := t.byFile[reply.GetLastEntry().Node.ID]
	return t.registerLocked(name, reply, math.MaxUint64, known != nil && known.isDirectory && known.mayMoveLocked(name.parent))
}

func (t *nodeTable) setNameLocked(named *node, name entryName) {
	if named.name != name {
		t.removeNameLocked(named)
		t.recordFormerNameLocked(named, named.name)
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
		if displaced.isDirectory {
			t.markMovePendingLocked(displaced)
		}
		t.deleteNameLocked(name)
	}
}

func (t *nodeTable) removeNameLocked(named *node) {
	if t.byName[named.name] == named {
		t.deleteNameLocked(named.name)
	}
}

// deleteNameLocked is the only way in which a node loses its entry in byName.
func (t *nodeTable) deleteNameLocked(name entryName) {
	t.endStabilityLocked(name)
	delete(t.byName, name)
}

func (t *nodeTable) retireLocked(retired *node) {
	if t.byFile[retired.reference.ID] == retired {
		t.endStabilityLocked(retired.name)
		delete(t.byFile, retired.reference.ID)
	}
}

// recordAbsence notes that the kernel is told that name does not exist.
// It returns whether name is a former name of an attached directory.
func (t *nodeTable) recordAbsence(name entryName) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.displaceLocked(name)
	return t.isAttachedLocked(t.attachments.formerNames[name].directory)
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
	t.deleteNameLocked(name)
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
			t.markMovePendingLocked(moved)
		}
		t.setNameLocked(moved, name)
	}
	t.deleteNameLocked(from)
	if isExchange {
		move(target, from)
	} else {
		t.recordRemovalLocked(to)
	}
	move(source, to)
}

func (t *nodeTable) setAttributes(changed *node, attributes *protocol.Attributes) {
	t.setObservedAttributes(changed, attributes, math.MaxUint64)
}

// setObservedAttributes is for a reply that the kernel discards if it has changed the inode since clock.
func (t *nodeTable) setObservedAttributes(changed *node, attributes *protocol.Attributes, clock uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setAttributesLocked(changed, attributes, clock)
}

func (t *nodeTable) setAttributesLocked(changed *node, attributes *protocol.Attributes, clock uint64) {
	if !changed.isDirectory && changed.attributes != *attributes {
		t.markChangedLocked(changed)
	}
	changed.attributes = *attributes
	changed.size.recordReply(attributes)
	changed.size.appendOffsets.recordReply(attributes.Size, clock)
}

func (t *nodeTable) markChangedLocked(changed *node) {
	t.clock.Add(1)
	changed.changedAt = t.clock.Load()
}

func (t *nodeTable) getClock() uint64 { return t.clock.Load() }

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

// forget removes count lookups, and returns the node if that has removed it.
func (t *nodeTable) forget(id, count uint64) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	forgotten := t.byID[id]
	t.endStabilityLocked(forgotten.name)
	if forgotten.lookupCount -= count; forgotten.lookupCount > 0 || forgotten.id == fusedev.RootID {
		return nil
	}
	t.removeNameLocked(forgotten)
	t.retireLocked(forgotten)
	delete(t.byID, id)
	return forgotten
}

func (fs *fileSystem) Forget(id, count uint64) {
	forgotten := fs.nodes.forget(id, count)
	if forgotten == nil {
		return
	}
	fs.device.RemovePagedNode(id)
	if forgotten.holds != 0 {
		fs.client.Release(forgotten.reference.ID, forgotten.holds)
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
