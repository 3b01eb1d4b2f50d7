package store

import (
	"bytes"
	"hash/maphash"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"nelmark.example/nelfs/internal/server/cache/permission"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Name is a directory entry, or its absence.
type Name struct {
	parentGeneration uint64
	Child            protocol.FileID // zero if the name is absent
}

// Inode is a file's metadata.
type Inode struct {
	cachewire.Inode // without its ACL, which Class has
	Class           *permission.Class

	serialNumber     uint64 // keys the listings, which end with this entry
	hasStaleContents atomic.Bool
	Popularity       Popularity
}

// Account is a user's entry in the primary's database.
type Account struct {
	identity.Account
	Version uint64
}

// HasCurrentContents reports whether the attributes are valid as those of a call's target, and a directory's listings too.
func (n *Inode) HasCurrentContents() bool { return !n.hasStaleContents.Load() }

// generation is the entries of one volume between two resets.
type generation struct {
	number    uint64
	isInvalid atomic.Bool
	size      atomic.Int64
}

// Origin says when a value was read.
type Origin struct {
	Position uint64 // of the feed, from before the read
	Expiry   time.Duration
}

// Volume is the entries that follow one change feed.
type Volume struct {
	store      *Store
	generation atomic.Pointer[generation]

	// A fill may arrive after a change that it precedes. Store.mu guards these positions, each of
	// which is just after the latest change: of all keys, and of the keys with one hash.
	resetEnd   uint64
	changeEnds [1 << 14]uint64
}

// NewVolume returns a Volume without entries.
func (s *Store) NewVolume() *Volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := &Volume{store: s}
	v.startGenerationLocked()
	return v
}

func (v *Volume) startGenerationLocked() {
	v.store.lastSerialNumber++
	if previous := v.generation.Swap(&generation{number: v.store.lastSerialNumber}); previous != nil {
		previous.isInvalid.Store(true)
	}
}

// Close invalidates all entries, later ones too.
func (v *Volume) Close() {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.generation.Load().isInvalid.Store(true)
}

// GetSize returns the bytes that the volume's entries take.
func (v *Volume) GetSize() int64 { return v.generation.Load().size.Load() }

func (v *Volume) makeKey(inode uint64, name string, version, offset uint64) key {
	return key{v.generation.Load(), inode, name, version, offset}
}

// FindName returns nil unless the store knows what name in parent refers to.
func (v *Volume) FindName(parent protocol.FileID, name string, now time.Duration) *Entry[Name] {
	k := v.makeKey(parent.Inode, name, 0, 0)
	if entry := v.store.names.find(&k, now); entry != nil && entry.Value.parentGeneration == parent.Generation {
		return entry
	}
	return nil
}

// FindInode returns nil unless the store has file.
func (v *Volume) FindInode(file protocol.FileID, now time.Duration) *Entry[Inode] {
	k := v.makeKey(file.Inode, "", 0, 0)
	if entry := v.store.inodes.find(&k, now); entry != nil && entry.Value.ID == file && (entry.Value.Class == nil || !entry.Value.Class.IsRemoved()) {
		return entry
	}
	return nil
}

// FindAccount returns nil unless the store has the account of uid.
func (v *Volume) FindAccount(uid uint32, now time.Duration) *Entry[Account] {
	k := v.makeKey(uint64(uid), "", 0, 0)
	return v.store.accounts.find(&k, now)
}

// makeDataKey has the page version, so data outlasts the expiry of its Inode, and no change of the file.
func (v *Volume) makeDataKey(file protocol.FileID, pageVersion, offset uint64) key {
	return v.makeKey(file.Inode, "", pageVersion^file.Generation, offset)
}

// makeListingKey has a name, so it differs from each data key.
func (v *Volume) makeListingKey(directory *Inode, offset, length uint64) key {
	return v.makeKey(directory.serialNumber, "/", length, offset)
}

// PinData returns nil, or the data that was added for this version of file at offset. The caller unpins it.
func (v *Volume) PinData(file *Inode, offset uint64, now time.Duration) *Blob {
	return v.pinBlob(v.makeDataKey(file.ID, file.PageVersion, offset), now)
}

// PinListing is PinData for the listing with offset and length.
func (v *Volume) PinListing(directory *Inode, offset, length uint64, now time.Duration) *Blob {
	return v.pinBlob(v.makeListingKey(directory, offset, length), now)
}

func (v *Volume) pinBlob(k key, now time.Duration) *Blob {
	if entry := v.store.blobs.find(&k, now); entry != nil && entry.Value.tryPin() {
		return &entry.Value
	}
	return nil
}

// HashChange returns a hash of change, which is equal only within this process.
func HashChange(change cachewire.Key) uint64 { return maphash.Comparable(hashSeed, change) }

func (v *Volume) getChangeEnd(change cachewire.Key) *uint64 {
	return &v.changeEnds[HashChange(change)%uint64(len(v.changeEnds))]
}

// mayHaveChangedLocked reports whether a change of this key, at or after the position of origin, may have been applied already.
func (v *Volume) mayHaveChangedLocked(origin Origin, kind cachewire.KeyKind, inode uint64, name string) bool {
	return origin.Position < max(v.resetEnd, *v.getChangeEnd(cachewire.Key{Kind: kind, Inode: inode, Name: name}))
}

func newEntry[V any](k key, origin Origin, extraSize int) *Entry[V] {
	const bucketSize = 16 // of a half-full table
	return &Entry[V]{key: k, expiry: origin.Expiry, position: origin.Position, size: int64(unsafe.Sizeof(Entry[V]{})) + bucketSize + int64(len(k.name)+extraSize)}
}

// AddName notes that name in parent refers to child, or is absent if that is zero. Like the other additions,
// it returns false if the value may be outdated already.
func (v *Volume) AddName(origin Origin, parent protocol.FileID, name string, child protocol.FileID) (isAdded bool) {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if v.mayHaveChangedLocked(origin, cachewire.KeyName, parent.Inode, name) {
		return false
	}
	entry := newEntry[Name](v.makeKey(parent.Inode, strings.Clone(name), 0, 0), origin, 0)
	entry.Value = Name{parent.Generation, child}
	v.store.names.addLocked(entry)
	return true
}

// AddInode copies inode, whose permissions are those of class. It keeps an entry that is valid at now and serves
// the same calls, since a replacement invalidates the replies that await their validation.
func (v *Volume) AddInode(origin Origin, inode *cachewire.Inode, class *permission.Class, now time.Duration) (isAdded bool) {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if v.mayHaveChangedLocked(origin, cachewire.KeyInode, inode.ID.Inode, "") {
		return false
	}
	hasStaleContents := inode.Attributes.IsDirectory() && (!inode.HasContents || v.mayHaveChangedLocked(origin, cachewire.KeyContents, inode.ID.Inode, ""))
	if existing := v.FindInode(inode.ID, now); existing != nil {
		if known := &existing.Value; known.Class == class && (hasStaleContents || known.HasCurrentContents() && known.isEquivalent(inode)) {
			return true
		}
	}
	entry := newEntry[Inode](v.makeKey(inode.ID.Inode, "", 0, 0), origin, len(inode.Target))
	v.store.lastSerialNumber++
	added := &entry.Value
	added.Inode, added.Class, added.serialNumber = *inode, class, v.store.lastSerialNumber
	added.ACL, added.Target = nil, bytes.Clone(inode.Target)
	added.hasStaleContents.Store(hasStaleContents)
	v.store.inodes.addLocked(entry)
	return true
}

func (n *Inode) isEquivalent(other *cachewire.Inode) bool {
	return n.Attributes == other.Attributes && n.IsReadable == other.IsReadable && n.PageVersion == other.PageVersion
}

// AddAccount copies the account of uid. No change affects it, since each validation compares its version.
func (v *Volume) AddAccount(origin Origin, uid uint32, account *cachewire.Account) {
	entry := newEntry[Account](v.makeKey(uint64(uid), "", 0, 0), origin, 4*len(account.Groups))
	if entry.Value.Version = account.Version; !account.IsTrusted {
		entry.Value.Account = identity.NewAccount(account.PrimaryGID, account.Groups)
	}
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.store.accounts.addLocked(entry)
}

// AddData copies the data at offset of a file that had pageVersion. It also returns false if the memory is full of pinned blobs.
func (v *Volume) AddData(origin Origin, file protocol.FileID, pageVersion, offset uint64, data []byte) (isAdded bool) {
	return v.addBlob(origin, v.makeDataKey(file, pageVersion, offset), data, func() bool {
		return !v.mayHaveChangedLocked(origin, cachewire.KeyInode, file.Inode, "")
	})
}

// AddListing copies an encoded listing, which was requested after directory was found. It is valid while that has current contents.
func (v *Volume) AddListing(origin Origin, directory *Entry[Inode], offset, length uint64, listing []byte) (isAdded bool) {
	return v.addBlob(origin, v.makeListingKey(&directory.Value, offset, length), listing, func() bool {
		return directory.IsValid() && directory.Value.HasCurrentContents()
	})
}

func (v *Volume) addBlob(origin Origin, k key, data []byte, isCurrentLocked func() bool) (isAdded bool) {
	s, entry := v.store, newEntry[Blob](k, origin, countPages(len(data))*(pageSize+4))
	hasRoom := entry.Value.initialize(s.arena, data) // without the lock; the arena exceeds the blobs' limit
	s.mu.Lock()
	defer s.mu.Unlock()
	if !hasRoom || !isCurrentLocked() {
		entry.Value.Unpin()
		return false
	}
	s.blobs.addLocked(entry)
	return true
}

// ApplyChanges invalidates what changes affect. They are consecutive in the feed, and end at the position end.
// It appends those that have affected an entry to effective.
func (v *Volume) ApplyChanges(changes []cachewire.Key, end uint64, effective []cachewire.Key) []cachewire.Key {
	if len(changes) == 0 {
		return effective
	}
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	for index, change := range changes {
		position := end - uint64(len(changes)-index)
		*v.getChangeEnd(change) = position + 1
		if v.applyChangeLocked(change, position) {
			effective = append(effective, change)
		}
	}
	return effective
}

func (v *Volume) applyChangeLocked(change cachewire.Key, position uint64) (isEffective bool) {
	k := v.makeKey(change.Inode, change.Name, 0, 0)
	switch change.Kind {
	case cachewire.KeyName:
		return removeIfOlderLocked(&v.store.names, &k, position)
	case cachewire.KeyInode:
		return removeIfOlderLocked(&v.store.inodes, &k, position)
	case cachewire.KeyContents:
		entry := v.store.inodes.findAny(&k)
		return entry != nil && entry.position <= position && !entry.Value.hasStaleContents.Swap(true)
	default: // KeyAll
		v.resetEnd = position + 1
		v.startGenerationLocked()
		return false
	}
}

func removeIfOlderLocked[V any](t *table[V], k *key, position uint64) (isRemoved bool) {
	entry := t.findAny(k)
	if entry == nil || entry.position > position {
		return false
	}
	t.removeLocked(entry)
	return true
}

// RemoveInode discards an entry that is known to be outdated.
func (v *Volume) RemoveInode(entry *Entry[Inode]) { removeEntry(v.store, &v.store.inodes, entry) }

// RemoveAccount discards an entry that is known to be outdated.
func (v *Volume) RemoveAccount(entry *Entry[Account]) { removeEntry(v.store, &v.store.accounts, entry) }

func removeEntry[V any](s *Store, t *table[V], entry *Entry[V]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !entry.isInvalid.Load() {
		t.removeLocked(entry)
	}
}
