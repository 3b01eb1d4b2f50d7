package resolve

import (
	"hash/maphash"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The cache is set-associative, so that a reader writes no shared memory. A set fills one cache line.
// All of them bound the cache to about 40 MB.
const directorySetCount, directorySetSize = 1 << 14, 8

// knownDirectory is a name that refers to a directory.
type knownDirectory struct {
	name        record.EntryName
	id          protocol.FileID
	generation  uint64      // of the volume's watch, from before the lookup
	isStale     atomic.Bool // it has left the cache, and the name may have changed
	description atomic.Pointer[directoryDescription]
}

type directoryDescription struct {
	version    uint64
	attributes protocol.EncodedAttributes
	groups     []uint32 // from fscall.AppendFileGroups; nil if no call has needed them
}

type directorySet [directorySetSize]atomic.Pointer[knownDirectory]

// DirectoryCache has the IDs and attributes of directories that walks have
// passed. It is exact: a name is added under its Read lock and removed by whoever
// locks it exclusively, and another process's change outdates every name. It
// holds no permission; the kernel still searches the whole path as the user.
type DirectoryCache struct {
	sets [directorySetCount]directorySet
	// setMutexes each order the changes of the sets whose index they divide.
	setMutexes [256]sync.Mutex
	// versions advance after each change to the inodes that hash to them.
	versions [1 << 14]atomic.Uint64
	// groupChanges counts the mutations that may change a directory's groups. One
	// finishes after its directory's version has advanced.
	groupChanges struct{ started, finished atomic.Uint64 }
}

var directorySeed = maphash.MakeSeed()

func (c *DirectoryCache) locateName(name record.EntryName) (*directorySet, *sync.Mutex) {
	index := (maphash.String(directorySeed, name.Name) + name.Parent.Inode) % directorySetCount
	return &c.sets[index], &c.setMutexes[index%uint64(len(c.setMutexes))]
}

func (c *DirectoryCache) getVersion(inode uint64) *atomic.Uint64 {
	return &c.versions[inode*0x9e3779b97f4a7c15>>50]
}

// find returns nil for a name that was looked up before generation.
func (c *DirectoryCache) find(name record.EntryName, generation uint64) *knownDirectory {
	set, _ := c.locateName(name)
	if _, known := set.find(name); known != nil && known.generation >= generation {
		return known
	}
	return nil
}

func (s *directorySet) find(name record.EntryName) (index int, _ *knownDirectory) {
	for index := range s {
		if known := s[index].Load(); known != nil && known.name == name {
			return index, known
		}
	}
	return -1, nil
}

// findVictim returns the index of name, or else a free one, or else a random one.
func (s *directorySet) findVictim(name record.EntryName) int {
	if index, known := s.find(name); known != nil {
		return index
	}
	for index := range s {
		if s[index].Load() == nil {
			return index
		}
	}
	return rand.N(len(s))
}

// replaceLocked outdates the entry at index, which RemoveName could no longer find.
func (s *directorySet) replaceLocked(index int, replacement *knownDirectory) {
	if known := s[index].Load(); known != nil {
		known.isStale.Store(true)
	}
	s[index].Store(replacement)
}

// add remembers a directory whose name the caller has locked. Its attributes
// are read at their first use, after their version.
func (c *DirectoryCache) add(name record.EntryName, directory *tree.File, generation uint64) *knownDirectory {
	if known := c.find(name, generation); known != nil {
		return known
	}
	name.Name = strings.Clone(name.Name) // not the whole request's path
	known := &knownDirectory{name: name, id: directory.ID, generation: generation}
	set, mutex := c.locateName(name)
	mutex.Lock()
	defer mutex.Unlock()
	set.replaceLocked(set.findVictim(name), known)
	return known
}

// RemoveName forgets a name that the caller has locked exclusively.
func (c *DirectoryCache) RemoveName(name record.EntryName) {
	set, mutex := c.locateName(name)
	mutex.Lock()
	defer mutex.Unlock()
	if index, known := set.find(name); known != nil {
		set.replaceLocked(index, nil)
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
