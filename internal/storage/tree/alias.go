package tree

import (
	"cmp"
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// syntheticBit marks an inode number that no kernel inode has.
const syntheticBit = 1 << 62

// Alias is a file whose ID is not its kernel inode number and generation: another
// replica or a recovery created it, or its inode number is the ID of such a file.
type Alias struct {
	ID, KernelID protocol.FileID
}

// Code implements codec.Message.
func (a *Alias) Code(c *codec.Codec) {
	a.ID.Code(c)
	a.KernelID.Code(c)
}

// aliasKey is the inode number of an alias's ID or of its kernel ID.
type aliasKey struct {
	isKernel bool
	inode    uint64
}

// secondKeyBit gives an inode number a second key. Two files can have it in their IDs if one was
// created directly in the export, or lost its alias to the first release. A copy also sees
// the kernel's ID of a file that has none yet or none any longer, and keeps files that are gone.
const secondKeyBit = 1 << 63

func getIDKeys(inode uint64) [2]aliasKey {
	return [2]aliasKey{{false, inode}, {false, inode | secondKeyBit}}
}

func (a *Alias) getKernelKey() aliasKey { return aliasKey{true, a.KernelID.Inode} }

// getKeys returns the keys that can have a: either of the first two, and the last.
func (a *Alias) getKeys() [3]aliasKey {
	keys := getIDKeys(a.ID.Inode)
	return [3]aliasKey{keys[0], keys[1], a.getKernelKey()}
}

// AliasChange is a key's value where the index may have another.
type AliasChange struct {
	key   aliasKey
	alias Alias // zero if the key has none
}

// Code implements codec.Message.
func (a *AliasChange) Code(c *codec.Codec) {
	c.Bool(&a.key.isKernel)
	codec.Unsigned(c, &a.key.inode)
	a.alias.Code(c)
}

// Aliases are the exceptions to "a file ID is the kernel's". A volume that has
// never lost power or changed servers has none; a standby has one for each file.
// Recent changes are in memory, and the rest in an index on disk. The zero value is empty.
type Aliases struct {
	isUsed       atomic.Bool // false while there are no changes and no index
	err          atomic.Pointer[error]
	errorHandler atomic.Pointer[func(error)]

	mu      sync.RWMutex
	changes map[aliasKey]Alias
	index   *aliasIndex // or nil
}

func (t *Aliases) find(key aliasKey) Alias {
	if !t.isUsed.Load() {
		return Alias{}
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.findLocked(key)
}

func (t *Aliases) findLocked(key aliasKey) Alias {
	alias, ok := t.changes[key]
	if !ok && t.index != nil {
		return t.index.findAndCache(key)
	}
	return alias
}

func (t *Aliases) setLocked(key aliasKey, alias Alias) {
	if t.changes == nil {
		t.changes = map[aliasKey]Alias{}
	}
	if t.changes[key] = alias; alias == (Alias{}) && t.index == nil {
		delete(t.changes, key)
	}
	t.isUsed.Store(len(t.changes) > 0 || t.index != nil)
}

// tryFind is find, and returns false instead of waiting for mu or reading the index.
func (t *Aliases) tryFind(key aliasKey) (_ Alias, isKnown bool) {
	if !t.isUsed.Load() {
		return Alias{}, true
	}
	if !t.mu.TryRLock() {
		return Alias{}, false
	}
	defer t.mu.RUnlock()
	if alias, exists := t.changes[key]; exists || t.index == nil {
		return alias, true
	}
	return t.index.findCached(key)
}

// getKernelID returns false if id cannot name a file here.
func (t *Aliases) getKernelID(id protocol.FileID) (protocol.FileID, bool) {
	return findKernelID(id, t.find)
}

func (t *Aliases) getID(kernelID protocol.FileID) protocol.FileID { return findID(kernelID, t.find) }

// tryGetKernelID also returns false where tryFind does.
func (t *Aliases) tryGetKernelID(id protocol.FileID) (protocol.FileID, bool) {
	areAllKnown := true
	kernelID, exists := findKernelID(id, func(key aliasKey) Alias {
		alias, isKnown := t.tryFind(key)
		areAllKnown = areAllKnown && isKnown
		return alias
	})
	return kernelID, exists && areAllKnown
}

func (t *Aliases) tryGetID(kernelID protocol.FileID) (id protocol.FileID, isKnown bool) {
	id = findID(kernelID, func(key aliasKey) (alias Alias) {
		alias, isKnown = t.tryFind(key)
		return alias
	})
	return id, isKnown
}

func findKernelID(id protocol.FileID, find func(aliasKey) Alias) (protocol.FileID, bool) {
	for _, key := range getIDKeys(id.Inode) {
		if alias := find(key); alias.ID == id {
			return alias.KernelID, true
		}
	}
	return id, id.Inode&syntheticBit == 0 && findID(id, find) == id
}

func findID(kernelID protocol.FileID, find func(aliasKey) Alias) protocol.FileID {
	if alias := find(aliasKey{true, kernelID.Inode}); alias.KernelID == kernelID {
		return alias.ID
	}
	return kernelID
}

// IsBound reports whether both IDs of alias, which may be equal, lead to each other.
func (t *Aliases) IsBound(alias Alias) bool {
	kernelID, exists := t.getKernelID(alias.ID)
	return exists && kernelID == alias.KernelID && t.getID(kernelID) == alias.ID
}

// ListIDs returns the IDs with an alias that have the inode number inode.
func (t *Aliases) ListIDs(inode uint64) []protocol.FileID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.listIDsLocked(inode)
}

func (t *Aliases) listIDsLocked(inode uint64) (ids []protocol.FileID) {
	for _, key := range getIDKeys(inode) {
		if alias := t.findLocked(key); alias != (Alias{}) {
			ids = append(ids, alias.ID)
		}
	}
	return ids
}

// TranslateListing replaces kernel inode numbers by those that clients see.
func (t *Aliases) TranslateListing(listing []protocol.DirectoryEntry) {
	for index := range listing {
		if alias := t.find(aliasKey{true, listing[index].Inode}); alias != (Alias{}) {
			listing[index].Inode = alias.ID.Inode
		}
	}
}

// Assign gives a new file its ID: the logged one or, if that is zero, one that no other file has.
func (t *Aliases) Assign(file *File, logged protocol.FileID) {
	// Reading the index under the exclusive lock would stop every other lookup.
	for _, key := range (&Alias{cmp.Or(logged, file.KernelID), file.KernelID}).getKeys() {
		t.find(key)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	file.ID = cmp.Or(logged, file.KernelID)
	for logged == (protocol.FileID{}) && len(t.listIDsLocked(file.ID.Inode)) > 0 {
		file.ID.Inode = (file.ID.Inode + 1) | syntheticBit
	}
	t.bindLocked(Alias{file.ID, file.KernelID})
}

// Bind records that a new file has the IDs in alias, which may be equal.
func (t *Aliases) Bind(alias Alias) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bindLocked(alias)
}

func (t *Aliases) bindLocked(alias Alias) {
	for _, key := range alias.getKeys() {
		t.removeLocked(t.findLocked(key)) // an earlier file with either inode number no longer exists
	}
	if alias.ID != alias.KernelID {
		t.setLocked(getIDKeys(alias.ID.Inode)[0], alias)
		t.setLocked(alias.getKernelKey(), alias)
	}
}

// MaxIDsPerInode is how many IDs with an alias can have one inode number.
const MaxIDsPerInode = 2

// BindCopy is Bind for a file of a copy, and keeps the other IDs with its inode number.
// There must be fewer than MaxIDsPerInode of those.
func (t *Aliases) BindCopy(alias Alias) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeIDLocked(alias.ID)
	t.removeLocked(t.findLocked(alias.getKernelKey()))
	for _, key := range getIDKeys(alias.ID.Inode) {
		if alias.ID != alias.KernelID && t.findLocked(key) == (Alias{}) {
			t.setLocked(key, alias)
			t.setLocked(alias.getKernelKey(), alias)
			return
		}
	}
}

// Remove forgets a file that no longer exists.
func (t *Aliases) Remove(id protocol.FileID) {
	if !t.isUsed.Load() || id == (protocol.FileID{}) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeIDLocked(id)
}

func (t *Aliases) removeIDLocked(id protocol.FileID) {
	for _, key := range getIDKeys(id.Inode) {
		if alias := t.findLocked(key); alias.ID == id {
			t.removeLocked(alias)
		}
	}
}

// removeLocked checks each key, since a recovery may find the index ahead of its checkpoint.
func (t *Aliases) removeLocked(alias Alias) {
	for _, key := range alias.getKeys() {
		if alias != (Alias{}) && t.findLocked(key) == alias {
			t.setLocked(key, Alias{})
		}
	}
}
