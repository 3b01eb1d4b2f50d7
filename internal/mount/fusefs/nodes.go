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
	cache       attributeCache

	isLinkable    atomic.Bool // from O_TMPFILE without O_EXCL, and not linked yet
	isUsed        atomic.Bool // it has had an upcall, so the kernel has made its dentry
	isMovePending atomic.Bool // see markMovePendingLocked and confirmMove

	mayHaveWatch atomic.Bool // an inotify or fanotify watch has looked it up; never cleared

	removalEnd  atomic.Int64            // see isLosingLink
	lastRemoval atomic.Pointer[removal] // see endFinishedCalls
	linkEnd     atomic.Int64            // see mayGainLink

	// The node table's lock guards the rest.
	lookupCount  uint64                // without those of its stableDirectory
	holds        protocol.HoldSet      // HoldReference, unless it is a directory that is not watched
	watcher      *protocol.Credentials // a watched directory's latest user
	attributes   protocol.Attributes
	name         entryName // the last one that the kernel was given
	handles      map[*handle]struct{}
	changedAt    uint64 // nodeTable.clock when name, or the attributes of a non-directory, last changed
	hasHardLinks bool   // a directory in which the kernel may know a name that byName lacks
	isReserved   bool   // a last walk has found it; until isUsed, no other parent may get its dentry first
	hasMoved     bool   // a directory whose dentry may be under another parent than name's; never cleared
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
// The client calls FindPath under its own lock, so no holder of the lock may use the client.
type nodeTable struct {
	allocateNode func() *node
	nameObserver nameObserver

	stableDirectories sync.Map // see stableDirectory

	_     cpu.CacheLinePad
	clock atomic.Uint64 // changes only under the lock
	_     cpu.CacheLinePad
	spin.Mutex
	lastID uint64
	byID   map[uint64]*node
	// byFile has the node that a lookup returns. A node that is missing here is
	// retired: it serves its current users, and the kernel gets a new inode.
	byFile map[protocol.FileID]*node
	byName map[entryName]*node

	hiddenDirectory *node
}

// attributeCache models the attributes that the kernel has cached for one node. The table's lock is held during each method.
type attributeCache interface {
	// InitializeLocked records the attributes with which the kernel creates its inode.
	InitializeLocked(attributes *protocol.Attributes)
	// RecordReplyLocked records the attributes in the reply to an upcall that began at clock.
	RecordReplyLocked(attributes *protocol.Attributes, clock uint64)
	// GetSizeClockLocked returns the table's clock at the latest write or confirmation of the size.
	GetSizeClockLocked() uint64
}

// nameObserver tracks the names that directories have lost. The table's lock is held during each method.
type nameObserver interface {
	// RecordFormerNameLocked records that a walk may have found moved under name.
	RecordFormerNameLocked(moved *node, name entryName)
	// IsContestedLocked reports whether a lookup of name may be for another dentry than the current one.
	IsContestedLocked(name entryName) bool
}

// invalidReference is that of a node which stands for no file. The zero reference is the root's.
var invalidReference = protocol.Node{ID: protocol.FileID{Inode: math.MaxUint64}}

// newNodeTable returns a table with only the root. allocateNode returns a zero node with its cache.
// The caller must call setNameObserver before the first lookup.
func newNodeTable(rootName string, allocateNode func() *node) *nodeTable {
	t := &nodeTable{allocateNode: allocateNode, lastID: fusedev.RootID, byFile: map[protocol.FileID]*node{}, byName: map[entryName]*node{}}
	root := t.newNode(fusedev.RootID, protocol.Node{}, true)
	root.name.name = rootName
	// The kernel's ID for the root remains in the second directory of a rename.
	t.byID = map[uint64]*node{fusedev.RootID: root, fuse.FUSE_ROOT_ID: root}
	return t
}

// setNameObserver completes newNodeTable.
func (t *nodeTable) setNameObserver(observer nameObserver) { t.nameObserver = observer }

func (t *nodeTable) newNode(id uint64, reference protocol.Node, isDirectory bool) *node {
	created := t.allocateNode()
	created.id, created.reference, created.isDirectory = id, reference, isDirectory
	return created
}

// getLocked is get for a holder of the table's lock.
func (t *nodeTable) getLocked(id uint64) *node { return t.byID[id] }

// findFileLocked returns the node that a lookup of file returns, or nil.
func (t *nodeTable) findFileLocked(file protocol.FileID) *node { return t.byFile[file] }

// findNameLocked returns the node that the kernel was last given for name, or nil.
func (t *nodeTable) findNameLocked(name entryName) *node { return t.byName[name] }

// findName is findNameLocked with the table's lock.
func (t *nodeTable) findName(name entryName) *node {
	t.Lock()
	defer t.Unlock()
	return t.byName[name]
}

// get returns the node with id, or nil if the kernel has forgotten it.
func (t *nodeTable) get(id uint64) *node {
	t.Lock()
	defer t.Unlock()
	return t.byID[id]
}

// register counts one lookup of reply's last entry under name, for an upcall that
// began at clock. The node takes over the reply's reference if it has none.
// isAlias asks for a node that starts retired.
func (t *nodeTable) register(name entryName, reply *protocol.Reply, clock uint64, isAlias bool) *node {
	t.Lock()
	defer t.Unlock()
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
		found = t.newNode(t.lastID, entry.Node, entry.Attributes.IsDirectory())
		found.cache.InitializeLocked(&entry.Attributes)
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
		t.nameObserver.RecordFormerNameLocked(found, name) // the kernel moves the dentry there even so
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
	t.Lock()
	defer t.Unlock()
	known := t.byFile[reply.GetLastEntry().Node.ID]
	return t.registerLocked(name, reply, math.MaxUint64, known != nil && known.isDirectory && known.mayMoveLocked(name.parent))
}

func (t *nodeTable) setNameLocked(named *node, name entryName) {
	if named.name != name {
		t.removeNameLocked(named)
		t.nameObserver.RecordFormerNameLocked(named, named.name)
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

// recordRemoval notes an unlink or rmdir.
func (t *nodeTable) recordRemoval(name entryName) {
	t.Lock()
	defer t.Unlock()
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
	t.Lock()
	defer t.Unlock()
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
	t.Lock()
	defer t.Unlock()
	t.setAttributesLocked(changed, attributes, clock)
}

func (t *nodeTable) setAttributesLocked(changed *node, attributes *protocol.Attributes, clock uint64) {
	if !changed.isDirectory && changed.attributes != *attributes {
		t.markChangedLocked(changed)
	}
	changed.attributes = *attributes
	changed.cache.RecordReplyLocked(attributes, clock)
}

// markChangedLocked outdates the replies about changed to the requests that have begun.
func (t *nodeTable) markChangedLocked(changed *node) { changed.changedAt = t.advanceClockLocked() }

// advanceClockLocked returns a clock value that is higher than any before.
func (t *nodeTable) advanceClockLocked() uint64 { return t.clock.Add(1) }

// getClock returns the logical time, which orders requests and changes of the table.
func (t *nodeTable) getClock() uint64 { return t.clock.Load() }

func (t *nodeTable) getName(named *node) string {
	t.Lock()
	defer t.Unlock()
	return named.name.name
}

func (t *nodeTable) getAttributes(known *node) protocol.Attributes {
	t.Lock()
	defer t.Unlock()
	return known.attributes
}

// forget removes count lookups, and returns the node if that has removed it.
func (t *nodeTable) forget(id, count uint64) *node {
	t.Lock()
	defer t.Unlock()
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

func (t *nodeTable) listNodes(matches func(*node) bool) (nodes []*node) {
	t.Lock()
	defer t.Unlock()
	for _, known := range t.byFile {
		if matches(known) {
			nodes = append(nodes, known)
		}
	}
	return nodes
}

// mayMoveLocked reports whether the dentry of a directory may have another parent.
func (n *node) mayMoveLocked(parent *node) bool { return n.hasMoved || n.name.parent != parent }

// markMovePendingLocked records that the dentry of directory may not have its recorded name.
func (t *nodeTable) markMovePendingLocked(directory *node) {
	t.endStabilityLocked(directory.name)
	directory.hasMoved = true
	directory.isMovePending.Store(true)
}

// takeHolds removes those of kinds that reply has, and returns them.
func takeHolds(reply *protocol.Reply, kinds protocol.HoldSet) protocol.HoldSet {
	kinds &= reply.Granted
	reply.Granted &^= kinds
	return kinds
}
