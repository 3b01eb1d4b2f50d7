package tree

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Opening by handle and closing cost more than most calls on the descriptor, so
// consecutive calls on one file share it. It is opened with privilege and holds
// no verdict, name or attribute. It does keep its inode allocated, so whoever
// removes a file's last link must call ForgetFile afterwards.

const (
	sharedSlotBits = 9
	// minDescriptorLimit is the RLIMIT_NOFILE below which running calls need every descriptor.
	minDescriptorLimit = 16384
)

// sharedFlags are the open flags whose descriptors are shared.
var sharedFlags = [...]int{unix.O_PATH, unix.O_RDONLY, unix.O_RDWR}

type sharedDescriptor struct {
	tree           *Tree
	id, kernelID   protocol.FileID
	fd             int
	referenceCount atomic.Int32 // its Files, plus one while it is in its slot
}

// release drops one reference. A nil descriptor is allowed.
func (d *sharedDescriptor) release() {
	if d != nil && d.referenceCount.Add(-1) == 0 {
		_ = unix.Close(d.fd)
	}
}

type sharedSlot struct {
	mu           spin.Mutex // never held across a system call
	descriptors  [len(sharedFlags)]*sharedDescriptor
	removalCount uint64   // an open that overlaps a removal is not stored
	_            [16]byte // one cache line for each slot
}

// sharedSlots is a direct-mapped cache for all trees, because the descriptor limit is the process's.
var sharedSlots [1 << sharedSlotBits]sharedSlot

var canShareDescriptors = sync.OnceValue(func() bool {
	var limit unix.Rlimit
	return unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && limit.Cur >= minDescriptorLimit
})

func getSharedSlot(id protocol.FileID) *sharedSlot {
	return &sharedSlots[id.Inode*0x9e3779b97f4a7c15>>(64-sharedSlotBits)]
}

// OpenShared is OpenFile, except that other calls may be using the descriptor.
// The caller must not depend on its file offset.
func (t *Tree) OpenShared(id protocol.FileID, flags int) (*File, error) {
	shared, miss, isFound := t.findShared(id, flags)
	if isFound {
		markRecent(id)
		return new(shared), nil
	}
	file, err := t.OpenFile(id, flags)
	if err == nil {
		markRecent(id)
		t.shareFile(file, miss, true)
	}
	return file, err
}

// sharedMiss is the state of a slot before a file is opened.
type sharedMiss struct {
	index        int // in sharedFlags, or -1
	removalCount uint64
	isOccupied   bool
}

// shareFile stores a file that was opened after miss. Closing an evicted descriptor may wait for the disk.
func (t *Tree) shareFile(file *File, miss sharedMiss, mayEvict bool) {
	if miss.index < 0 || miss.isOccupied && !mayEvict || !canShareDescriptors() || !hasLinks(file.FD) {
		return
	}
	file.shared = &sharedDescriptor{tree: t, id: file.ID, kernelID: file.KernelID, fd: file.FD}
	file.shared.referenceCount.Store(2)
	slot, evicted := getSharedSlot(file.ID), file.shared
	slot.mu.Lock()
	if slot.removalCount == miss.removalCount && (mayEvict || slot.descriptors[miss.index] == nil) {
		evicted, slot.descriptors[miss.index] = slot.descriptors[miss.index], file.shared
	}
	slot.mu.Unlock()
	evicted.release()
}

func hasLinks(fd int) bool {
	var status unix.Statx_t
	return unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &status) == nil && status.Nlink > 0
}

func (t *Tree) findShared(id protocol.FileID, flags int) (_ File, _ sharedMiss, isFound bool) {
	if id == t.Root && flags == unix.O_PATH {
		return *t.borrowRoot(), sharedMiss{}, true
	}
	slot, index := getSharedSlot(id), slices.Index(sharedFlags[:], flags)
	if index < 0 {
		return File{}, sharedMiss{index: index}, false
	}
	slot.mu.Lock()
	defer slot.mu.Unlock()
	descriptor := slot.descriptors[index]
	if descriptor == nil || descriptor.tree != t || descriptor.id != id {
		return File{}, sharedMiss{index, slot.removalCount, descriptor != nil}, false
	}
	descriptor.referenceCount.Add(1)
	return File{FD: descriptor.fd, ID: id, KernelID: descriptor.kernelID, shared: descriptor}, sharedMiss{}, true
}

// removeDescriptors removes those for which isSelected returns true. Each is closed by its last user.
func (s *sharedSlot) removeDescriptors(isSelected func(descriptor *sharedDescriptor, flags int) bool) {
	var removed [len(sharedFlags)]*sharedDescriptor
	s.mu.Lock()
	s.removalCount++
	for index, descriptor := range s.descriptors {
		if descriptor != nil && isSelected(descriptor, sharedFlags[index]) {
			removed[index], s.descriptors[index] = descriptor, nil
		}
	}
	s.mu.Unlock()
	for _, descriptor := range removed {
		descriptor.release()
	}
}

// ForgetFile drops the alias and the descriptors of a file that has lost its last link. id may be zero.
func (t *Tree) ForgetFile(id protocol.FileID) {
	if id != (protocol.FileID{}) {
		getSharedSlot(id).removeDescriptors(func(d *sharedDescriptor, _ int) bool { return d.tree == t && d.id == id })
		clearRecent(id)
		t.writeback.removeFile(id)
		t.Aliases.Remove(id)
	}
}

// CloseSharedWriter drops a file's writable descriptor, which keeps its
// preallocated blocks and makes execve on the server give ETXTBSY.
func (t *Tree) CloseSharedWriter(id protocol.FileID) {
	getSharedSlot(id).removeDescriptors(func(d *sharedDescriptor, flags int) bool { return d.tree == t && d.id == id && flags == unix.O_RDWR })
}

// CloseShared drops all of the tree's shared descriptors. Calling it
// periodically frees the files that another process has removed.
func (t *Tree) CloseShared() {
	for index := range sharedSlots {
		sharedSlots[index].removeDescriptors(func(d *sharedDescriptor, _ int) bool { return d.tree == t })
	}
}
