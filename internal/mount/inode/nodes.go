package inode

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/cpu"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Node is an inode of the kernel, from its first lookup until its FORGET.
type Node struct {
	ID          uint64 // never reused
	Reference   protocol.Node
	IsDirectory bool
	Cache       AttributeCache

	IsLinkable    atomic.Bool // from O_TMPFILE without O_EXCL, and not linked yet
	IsUsed        atomic.Bool // it has had an upcall, so the kernel has made its dentry
	IsMovePending atomic.Bool // see MarkMovePendingLocked and confirmMove

	MayHaveWatch atomic.Bool // an inotify or fanotify watch has looked it up; never cleared

	RemovalEnd  atomic.Int64            // see IsLosingLink
	LastRemoval atomic.Pointer[Removal] // see endFinishedCalls
	LinkEnd     atomic.Int64            // see MayGainLink

	// The node table's lock guards the rest.
	LookupCount  uint64                // without those of its StableDirectory
	Holds        protocol.HoldSet      // HoldReference, unless it is a directory that is not watched
	Watcher      *protocol.Credentials // a watched directory's latest user
	Attributes   protocol.Attributes
	Name         EntryName // the last one that the kernel was given
	Handles      map[*Handle]struct{}
	ChangedAt    uint64 // Table.clock when name, or the attributes of a non-directory, last changed
	HasHardLinks bool   // a directory in which the kernel may know a name that byName lacks
	IsReserved   bool   // a last walk has found it; until IsUsed, no other parent may get its dentry first
	HasMoved     bool   // a directory whose dentry may be under another parent than name's; never cleared
	idleSeconds  int
	isUnlinked   bool // it has no name on the server
}

// EntryName identifies a directory entry of the kernel.
type EntryName struct {
	Parent *Node
	Name   string
}

// Table mirrors the kernel's inodes and, as far as upcalls show them, its
// directory entries. No answer to a program comes from it, except the
// attributes of a removed directory.
//
// The client calls FindPath under its own lock, so no holder of the lock may use the client.
type Table struct {
	allocateNode func(*Table) *Node
	nameObserver NameObserver

	stableDirectories sync.Map // see StableDirectory

	_     cpu.CacheLinePad
	clock atomic.Uint64 // changes only under the lock
	_     cpu.CacheLinePad
	spin.Mutex
	lastID uint64
	byID   map[uint64]*Node
	// byFile has the node that a lookup returns. A node that is missing here is
	// retired: it serves its current users, and the kernel gets a new inode.
	byFile map[protocol.FileID]*Node
	byName map[EntryName]*Node

	hiddenDirectory *Node
}

// AttributeCache models the attributes that the kernel has cached for one node. The table's lock is held during each method.
type AttributeCache interface {
	// InitializeLocked records the attributes with which the kernel creates its inode.
	InitializeLocked(attributes *protocol.Attributes)
	// RecordReplyLocked records the attributes in the reply to an upcall that began at clock.
	RecordReplyLocked(attributes *protocol.Attributes, clock uint64)
	// GetSizeClockLocked returns the table's clock at the latest write or confirmation of the size.
	GetSizeClockLocked() uint64
}

// NameObserver tracks the names that directories have lost. The table's lock is held during each method.
type NameObserver interface {
	// RecordFormerNameLocked records that a walk may have found moved under name.
	RecordFormerNameLocked(moved *Node, name EntryName)
	// IsContestedLocked reports whether a lookup of name may be for another dentry than the current one.
	IsContestedLocked(name EntryName) bool
}

// invalidReference is that of a node which stands for no file. The zero reference is the root's.
var invalidReference = protocol.Node{ID: protocol.FileID{Inode: math.MaxUint64}}

// NewTable returns a table with only the root. allocateNode returns a zero node with its cache.
// The caller must call SetNameObserver before the first lookup.
func NewTable(rootName string, allocateNode func(*Table) *Node) *Table {
	t := &Table{allocateNode: allocateNode, lastID: fusedev.RootID, byFile: map[protocol.FileID]*Node{}, byName: map[EntryName]*Node{}}
	root := t.newNode(fusedev.RootID, protocol.Node{}, true)
	root.Name.Name = rootName
	// The kernel's ID for the root remains in the second directory of a rename.
	t.byID = map[uint64]*Node{fusedev.RootID: root, fuse.FUSE_ROOT_ID: root}
	return t
}

// SetNameObserver completes NewTable.
func (t *Table) SetNameObserver(observer NameObserver) { t.nameObserver = observer }

func (t *Table) newNode(id uint64, reference protocol.Node, isDirectory bool) *Node {
	created := t.allocateNode(t)
	created.ID, created.Reference, created.IsDirectory = id, reference, isDirectory
	return created
}

// GetLocked is get for a holder of the table's lock.
func (t *Table) GetLocked(id uint64) *Node { return t.byID[id] }

// FindFileLocked returns the node that a lookup of file returns, or nil.
func (t *Table) FindFileLocked(file protocol.FileID) *Node { return t.byFile[file] }

// FindNameLocked returns the node that the kernel was last given for name, or nil.
func (t *Table) FindNameLocked(name EntryName) *Node { return t.byName[name] }

// FindName is FindNameLocked with the table's lock.
func (t *Table) FindName(name EntryName) *Node {
	t.Lock()
	defer t.Unlock()
	return t.byName[name]
}

// Get returns the node with id, or nil if the kernel has forgotten it.
func (t *Table) Get(id uint64) *Node {
	t.Lock()
	defer t.Unlock()
	return t.byID[id]
}

// Register counts one lookup of reply's last entry under name, for an upcall that
// began at clock. The node takes over the reply's reference if it has none.
// isAlias asks for a node that starts retired.
func (t *Table) Register(name EntryName, reply *protocol.Reply, clock uint64, isAlias bool) *Node {
	t.Lock()
	defer t.Unlock()
	return t.RegisterLocked(name, reply, clock, isAlias)
}

// RegisterLocked is Register for a holder of the table's lock.
func (t *Table) RegisterLocked(name EntryName, reply *protocol.Reply, clock uint64, isAlias bool) *Node {
	entry := reply.GetLastEntry()
	found := t.byFile[entry.Node.ID]
	if found == nil || isAlias || found.Reference != entry.Node { // A restored volume has new authenticators.
		if found != nil {
			t.EndStabilityLocked(found.Name)
		}
		t.lastID++
		found = t.newNode(t.lastID, entry.Node, entry.Attributes.IsDirectory())
		found.Cache.InitializeLocked(&entry.Attributes)
		t.byID[found.ID] = found
		if !isAlias {
			t.byFile[entry.Node.ID] = found
		}
	}
	if found.Holds == 0 && reply.GrantedFile == entry.Node.ID {
		found.Holds = TakeHolds(reply, protocol.HoldReference)
	}
	found.LookupCount++
	found.idleSeconds = 0
	t.SetAttributesLocked(found, &entry.Attributes, clock)
	if previous := found.Name; previous != name && previous.Parent != nil && !found.IsDirectory && entry.Attributes.LinkCount > 1 {
		previous.Parent.HasHardLinks = true
	}
	if found.IsDirectory && found.ChangedAt > clock && found.Name != name { // a rename has overtaken the reply
		t.MarkMovePendingLocked(found)
		t.EndStabilityLocked(name)
		t.nameObserver.RecordFormerNameLocked(found, name) // the kernel moves the dentry there even so
	} else {
		t.SetNameLocked(found, name)
		if found.IsDirectory && !isAlias {
			t.beginStabilityLocked(found)
		}
	}
	return found
}

// RegisterCreated is register for the reply to a mutation. If another client has moved a new directory and a
// lookup has found it there already, the kernel could fail to move its dentry, and would then repeat the mkdir.
func (t *Table) RegisterCreated(name EntryName, reply *protocol.Reply) *Node {
	t.Lock()
	defer t.Unlock()
	known := t.byFile[reply.GetLastEntry().Node.ID]
	return t.RegisterLocked(name, reply, math.MaxUint64, known != nil && known.IsDirectory && known.MayMoveLocked(name.Parent))
}

// SetNameLocked gives name to named, and takes it from any other node.
func (t *Table) SetNameLocked(named *Node, name EntryName) {
	if named.Name != name {
		t.removeNameLocked(named)
		t.nameObserver.RecordFormerNameLocked(named, named.Name)
		named.Name = name
		t.MarkChangedLocked(named)
	}
	if name.Parent != nil && t.byName[name] != named {
		t.DisplaceLocked(name)
		t.byName[name] = named
	}
}

// DisplaceLocked takes name from its node. If a reply that a rename has overtaken
// does so, the table misses that rename, and so no longer knows where the dentry is.
func (t *Table) DisplaceLocked(name EntryName) {
	if displaced := t.byName[name]; displaced != nil {
		if displaced.IsDirectory {
			t.MarkMovePendingLocked(displaced)
		}
		t.deleteNameLocked(name)
	}
}

func (t *Table) removeNameLocked(named *Node) {
	if t.byName[named.Name] == named {
		t.deleteNameLocked(named.Name)
	}
}

// deleteNameLocked is the only way in which a node loses its entry in byName.
func (t *Table) deleteNameLocked(name EntryName) {
	t.EndStabilityLocked(name)
	delete(t.byName, name)
}

// RetireLocked makes the next lookup of the file of retired create a new node.
func (t *Table) RetireLocked(retired *Node) {
	if t.byFile[retired.Reference.ID] == retired {
		t.EndStabilityLocked(retired.Name)
		delete(t.byFile, retired.Reference.ID)
	}
}

// RecordRemoval records an unlink or rmdir.
func (t *Table) RecordRemoval(name EntryName) {
	t.Lock()
	defer t.Unlock()
	t.recordRemovalLocked(name)
}

func (t *Table) recordRemovalLocked(name EntryName) {
	// The kernel marks the directory that it looked up as dead, although after
	// another client's rename the server may have removed a different one.
	if removed := t.byName[name]; removed != nil && removed.IsDirectory {
		t.RetireLocked(removed)
	}
	t.deleteNameLocked(name)
}

// RecordRename records a rename whose upcall began at clock. sourceFile is what the caller's lookup of from has found, or zero.
func (t *Table) RecordRename(from, to EntryName, sourceFile protocol.FileID, clock uint64, isExchange bool) {
	t.Lock()
	defer t.Unlock()
	source, target := t.byName[from], t.byName[to]
	// A revalidation takes no lock, so it can find the directory under its new name first. That directory is not the one that the rename replaces.
	if target != nil && target.IsDirectory && target.Reference.ID == sourceFile {
		source, target = cmp.Or(source, target), nil
		t.deleteNameLocked(to)
	}
	move := func(moved *Node, name EntryName) {
		if moved == nil {
			return
		}
		if moved.IsDirectory && moved.ChangedAt > clock { // a lookup has given it this name meanwhile
			t.MarkMovePendingLocked(moved)
		}
		t.SetNameLocked(moved, name)
	}
	t.deleteNameLocked(from)
	if isExchange {
		move(target, from)
	} else {
		t.recordRemovalLocked(to)
	}
	move(source, to)
}

// SetAttributes records the attributes in a reply that the kernel applies unconditionally.
func (t *Table) SetAttributes(changed *Node, attributes *protocol.Attributes) {
	t.SetObservedAttributes(changed, attributes, math.MaxUint64)
}

// SetObservedAttributes is SetAttributes for a reply that the kernel discards if it has changed the inode since clock.
func (t *Table) SetObservedAttributes(changed *Node, attributes *protocol.Attributes, clock uint64) {
	t.Lock()
	defer t.Unlock()
	t.SetAttributesLocked(changed, attributes, clock)
}

// SetAttributesLocked is SetObservedAttributes for a holder of the table's lock.
func (t *Table) SetAttributesLocked(changed *Node, attributes *protocol.Attributes, clock uint64) {
	if !changed.IsDirectory && changed.Attributes != *attributes {
		t.MarkChangedLocked(changed)
	}
	changed.Attributes = *attributes
	changed.Cache.RecordReplyLocked(attributes, clock)
}

// MarkChangedLocked outdates the replies about changed to the requests that have begun.
func (t *Table) MarkChangedLocked(changed *Node) { changed.ChangedAt = t.AdvanceClockLocked() }

// AdvanceClockLocked returns a clock value that is higher than any before.
func (t *Table) AdvanceClockLocked() uint64 { return t.clock.Add(1) }

// GetClock returns the logical time, which orders requests and changes of the table.
func (t *Table) GetClock() uint64 { return t.clock.Load() }

// GetName returns the last component of the name that the kernel was last given for named.
func (t *Table) GetName(named *Node) string {
	t.Lock()
	defer t.Unlock()
	return named.Name.Name
}

// GetAttributes returns the attributes that the kernel was last given for known. They are zero after a write.
func (t *Table) GetAttributes(known *Node) protocol.Attributes {
	t.Lock()
	defer t.Unlock()
	return known.Attributes
}

// Forget removes count lookups, and returns the node if that has removed it.
func (t *Table) Forget(id, count uint64) *Node {
	t.Lock()
	defer t.Unlock()
	forgotten := t.byID[id]
	t.EndStabilityLocked(forgotten.Name)
	if forgotten.LookupCount -= count; forgotten.LookupCount > 0 || forgotten.ID == fusedev.RootID {
		return nil
	}
	t.removeNameLocked(forgotten)
	t.RetireLocked(forgotten)
	delete(t.byID, id)
	return forgotten
}

// ListNodes returns the nodes that are not retired and satisfy matches, which runs under the table's lock.
func (t *Table) ListNodes(matches func(*Node) bool) (nodes []*Node) {
	t.Lock()
	defer t.Unlock()
	for _, known := range t.byFile {
		if matches(known) {
			nodes = append(nodes, known)
		}
	}
	return nodes
}

// MayMoveLocked reports whether the dentry of a directory may have another parent.
func (n *Node) MayMoveLocked(parent *Node) bool { return n.HasMoved || n.Name.Parent != parent }

// MarkMovePendingLocked records that the dentry of directory may not have its recorded name.
func (t *Table) MarkMovePendingLocked(directory *Node) {
	t.EndStabilityLocked(directory.Name)
	directory.HasMoved = true
	directory.IsMovePending.Store(true)
}

// TakeHolds removes those of kinds that reply has, and returns them.
func TakeHolds(reply *protocol.Reply, kinds protocol.HoldSet) protocol.HoldSet {
	kinds &= reply.Granted
	reply.Granted &^= kinds
	return kinds
}
