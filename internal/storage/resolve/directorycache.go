package resolve

import (
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	directoryShardCount = 256
	// maxDirectoriesPerShard bounds the cache to about 40 MB.
	maxDirectoriesPerShard = 512
)

// knownDirectory is a name that refers to a directory.
type knownDirectory struct {
	id          protocol.FileID
	generation  uint64      // of the volume's watch, from before the lookup
	isStale     atomic.Bool // it has left the cache, and the name may have changed
	description atomic.Pointer[directoryDescription]
}

type directoryDescription struct {
	version    uint64
	attributes protocol.Attributes
	groups     []uint32 // from fscall.AppendFileGroups; nil if no call has needed them
}

type directoryShard struct {
	mu     sync.RWMutex
	byName map[record.EntryName]*knownDirectory
	_      [32]byte // one cache line for each shard
}

// DirectoryCache has the IDs and attributes of directories that walks have
// passed. It is exact: a name is added under its Read lock and removed by whoever
// locks it exclusively, and another process's change outdates every name. It
// holds no permission; the kernel still searches the whole path as the user.
type DirectoryCache struct {
	shards [directoryShardCount]directoryShard
	// versions advance after each change to the inodes that hash to them.
	versions [1 << 14]atomic.Uint64
	// groupChanges counts the mutations that may change a directory's groups. One
	// finishes after its directory's version has advanced.
	groupChanges struct{ started, finished atomic.Uint64 }
}

var directorySeed = maphash.MakeSeed()

func (c *DirectoryCache) getShard(name record.EntryName) *directoryShard {
	return &c.shards[(maphash.String(directorySeed, name.Name)+name.Parent.Inode)%directoryShardCount]
}

func (c *DirectoryCache) getVersion(inode uint64) *atomic.Uint64 {
	return &c.versions[inode*0x9e3779b97f4a7c15>>50]
}

// find returns nil for a name that was looked up before generation.
func (c *DirectoryCache) find(name record.EntryName, generation uint64) *knownDirectory {
	shard := c.getShard(name)
	shard.mu.RLock()
	defer shard.mu.RUnlock()
	if known := shard.byName[name]; known != nil && known.generation >= generation {
		return known
	}
	return nil
}

// add remembers a directory whose name the caller has locked. Its attributes
// are read at their first use, after their version.
func (c *DirectoryCache) add(name record.EntryName, directory *tree.File, generation uint64) *knownDirectory {
	if known := c.find(name, generation); known != nil {
		return known
	}
	name.Name = strings.Clone(name.Name) // not the whole request's path
	shard := c.getShard(name)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.byName == nil {
		shard.byName = map[record.EntryName]*knownDirectory{}
	}
	if len(shard.byName) >= maxDirectoriesPerShard {
		for random := range shard.byName {
			shard.removeLocked(random)
			break
		}
	}
	shard.removeLocked(name)
	known := &knownDirectory{id: directory.ID, generation: generation}
	shard.byName[name] = known
	return known
}

// RemoveName forgets a name that the caller has locked exclusively.
func (c *DirectoryCache) RemoveName(name record.EntryName) {
	if c.find(name, 0) == nil { // a writer would put the shard's readers to sleep
		return
	}
	shard := c.getShard(name)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	shard.removeLocked(name)
}

func (s *directoryShard) removeLocked(name record.EntryName) {
	if known := s.byName[name]; known != nil {
		known.isStale.Store(true)
		delete(s.byName, name)
	}
}

// ExpireAttributes advances the versions of the inodes in locks. A mutation calls it before it releases those.
func (c *DirectoryCache) ExpireAttributes(locks []keylock.Request) {
	for _, lock := range locks {
		if lock.Key.Class == keylock.InodeClass {
			c.getVersion(lock.Key.Inode).Add(1)
		}
	}
}

// BeginGroupChange outdates the selected groups of every KnownPath until EndGroupChange. It must precede a mutation
// that may change a directory's groups.
func (c *DirectoryCache) BeginGroupChange() { c.groupChanges.started.Add(1) }

// EndGroupChange ends a BeginGroupChange, after ExpireAttributes.
func (c *DirectoryCache) EndGroupChange() { c.groupChanges.finished.Add(1) }

// ReadVersion returns a number that advances with each mutation of inode, and of the inodes with the same hash.
func (c *DirectoryCache) ReadVersion(inode uint64) uint64 { return c.getVersion(inode).Load() }
