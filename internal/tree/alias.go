package tree

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
)

// syntheticBit marks an inode number that no kernel inode has.
const syntheticBit = 1 << 62

// Alias is a file whose ID is not its kernel inode number and generation:
// recovery created it again, or its inode number is the ID of such a file.
type Alias struct {
	ID, KernelID protocol.FileID
}

// Code implements codec.Message.
func (a *Alias) Code(c *codec.Codec) {
	a.ID.Code(c)
	a.KernelID.Code(c)
}

// Aliases are the exceptions to "a file ID is the kernel's". A volume that has
// never lost power has none. The zero value is empty.
type Aliases struct {
	count atomic.Int64

	mu            sync.RWMutex
	byInode       map[uint64]Alias // the two maps have the same values
	byKernelInode map[uint64]Alias
}

func (t *Aliases) find(aliases *map[uint64]Alias, inode uint64) (Alias, bool) {
	if t.count.Load() == 0 {
		return Alias{}, false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	alias, ok := (*aliases)[inode]
	return alias, ok
}

func (t *Aliases) getKernelID(id protocol.FileID) protocol.FileID {
	if alias, ok := t.find(&t.byInode, id.Inode); ok && alias.ID == id {
		return alias.KernelID
	}
	return id
}

func (t *Aliases) getID(kernelID protocol.FileID) protocol.FileID {
	if alias, ok := t.find(&t.byKernelInode, kernelID.Inode); ok && alias.KernelID == kernelID {
		return alias.ID
	}
	return kernelID
}

// TranslateListing replaces kernel inode numbers by those that clients see.
func (t *Aliases) TranslateListing(listing []protocol.DirectoryEntry) {
	for index := range listing {
		if alias, ok := t.find(&t.byKernelInode, listing[index].Inode); ok {
			listing[index].Inode = alias.ID.Inode
		}
	}
}

// Assign gives a new file its ID: the logged one or, if that is zero, one that no other file has.
func (t *Aliases) Assign(file *File, logged protocol.FileID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	file.ID = cmp.Or(logged, file.KernelID)
	for logged == (protocol.FileID{}) && t.byInode[file.ID.Inode] != (Alias{}) {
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
	// An earlier file with either inode number no longer exists.
	t.removeLocked(t.byInode[alias.ID.Inode])
	t.removeLocked(t.byKernelInode[alias.KernelID.Inode])
	if alias.ID == alias.KernelID {
		return
	}
	if t.byInode == nil {
		t.byInode, t.byKernelInode = map[uint64]Alias{}, map[uint64]Alias{}
	}
	t.byInode[alias.ID.Inode], t.byKernelInode[alias.KernelID.Inode] = alias, alias
	t.count.Store(int64(len(t.byInode)))
}

// Remove forgets a file that no longer exists.
func (t *Aliases) Remove(id protocol.FileID) {
	if t.count.Load() == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if alias := t.byInode[id.Inode]; alias.ID == id {
		t.removeLocked(alias)
	}
}

func (t *Aliases) removeLocked(alias Alias) {
	delete(t.byInode, alias.ID.Inode)
	delete(t.byKernelInode, alias.KernelID.Inode)
	t.count.Store(int64(len(t.byInode)))
}

// List returns the aliases, for a checkpoint.
func (t *Aliases) List() []Alias {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.byInode))
}
