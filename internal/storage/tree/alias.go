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

func (a *Alias) getKeys() [2]aliasKey {
	return [2]aliasKey{{false, a.ID.Inode}, {true, a.KernelID.Inode}}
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
	isUsed atomic.Bool // false while there are no changes and no index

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
		return t.index.find(key)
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

// getKernelID returns false if id cannot name a file here.
func (t *Aliases) getKernelID(id protocol.FileID) (protocol.FileID, bool) {
	if alias := t.find(aliasKey{false, id.Inode}); alias.ID == id {
		return alias.KernelID, true
	}
	return id, id.Inode&syntheticBit == 0 && t.getID(id) == id
}

func (t *Aliases) getID(kernelID protocol.FileID) protocol.FileID {
	if alias := t.find(aliasKey{true, kernelID.Inode}); alias.KernelID == kernelID {
		return alias.ID
	}
	return kernelID
}

// HasDuplicateInode reports whether another file's ID has the inode number of id.
func (t *Aliases) HasDuplicateInode(id protocol.FileID) bool {
	alias := t.find(aliasKey{false, id.Inode})
	return alias != Alias{} && alias.ID != id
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
	t.mu.Lock()
	defer t.mu.Unlock()
	file.ID = cmp.Or(logged, file.KernelID)
	for logged == (protocol.FileID{}) && t.findLocked(aliasKey{false, file.ID.Inode}) != (Alias{}) {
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
		for _, key := range alias.getKeys() {
			t.setLocked(key, alias)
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
	if alias := t.findLocked(aliasKey{false, id.Inode}); alias.ID == id {
		t.removeLocked(alias)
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
