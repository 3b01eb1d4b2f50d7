// Package readdir lists directories in an order that depends only on their
// names, and caches the sorted names of large ones.
package readdir

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The offset of a directory entry is a keyed hash of its name, and a listing is
// in the order of the offsets. So an offset means the same on every replica,
// after a restart, and whatever else is added or removed. "." and ".." have the
// offsets 0 and 1. See journal/directory-offsets.md.
const (
	firstNameOffset = 2
	endOffset       = math.MaxInt64 // follows the last entry

	smallDirectorySize = 4096 // one block of ext4 or XFS
	maxDirentSize      = 280  // a getdents record with the longest name
)

// Lister lists the directories of one tree.
type Lister struct {
	cache
	tree     *tree.Tree
	watch    *treewatch.Watch
	progress *progress.Tracker
	cipher   cipher.Block // of nameHasher
}

// NewLister returns a Lister that caches at most capacity bytes. Every replica of a volume must use the same offsetKey.
func NewLister(listedTree *tree.Tree, watch *treewatch.Watch, tracker *progress.Tracker, offsetKey [16]byte, capacity int64) *Lister {
	block, _ := aes.NewCipher(offsetKey[:]) // the key's size is valid
	return &Lister{cache: cache{capacity: capacity}, tree: listedTree, watch: watch, progress: tracker, cipher: block}
}

// nameHasher computes CBC-MAC with AES, over the name's length and bytes. A hash
// that is not cryptographic would let a user, who sees offsets, make names collide.
type nameHasher struct {
	cipher cipher.Block
	blocks [1 + protocol.MaxNameSize]byte
}

func (l *Lister) newNameHasher() *nameHasher { return &nameHasher{cipher: l.cipher} }

func (h *nameHasher) getOffset(name string) uint64 {
	h.blocks[0] = byte(len(name))
	size := 1 + copy(h.blocks[1:], name)
	blocks := h.blocks[:(size+aes.BlockSize-1)&^(aes.BlockSize-1)]
	clear(blocks[size:])
	state := blocks[:aes.BlockSize]
	h.cipher.Encrypt(state, state)
	for index := aes.BlockSize; index < len(blocks); index += aes.BlockSize {
		subtle.XORBytes(state, state, blocks[index:])
		h.cipher.Encrypt(state, state)
	}
	return min(max(binary.LittleEndian.Uint64(state)>>1, firstNameOffset), endOffset-1)
}

// listedName is a directory entry at its offset.
type listedName struct {
	offset, inode uint64
	name          string
	fileType      uint8
	isStale       bool // a mutation has added, replaced or removed it; only name and offset are valid
}

func compareListedNames(a, b listedName) int {
	if a.offset == b.offset {
		return strings.Compare(a.name, b.name)
	}
	return cmp.Compare(a.offset, b.offset)
}

// listingReply fills a reply with names, which it is given in order.
type listingReply struct {
	entries []protocol.DirectoryEntry
	room    int // bytes
}

// add reports whether the name fit. The first always does. Each entry leads to
// the offset of the next, so a collision could repeat a name but not hide one.
func (r *listingReply) add(listed listedName) bool {
	r.setNextOffset(listed.offset)
	// The size of a fuse_dirent, which is at least that of a getdents record.
	if r.room -= (24 + len(listed.name) + 7) &^ 7; r.room < 0 && len(r.entries) > 0 {
		return false
	}
	r.entries = append(r.entries, protocol.DirectoryEntry{Name: listed.name, Inode: listed.inode, Type: listed.fileType})
	return true
}

func (r *listingReply) setNextOffset(offset uint64) {
	if len(r.entries) > 0 {
		r.entries[len(r.entries)-1].NextOffset = offset
	}
}

// Request asks for the entries from Offset on that fit in Size bytes. All attempts of one call use the same.
type Request struct {
	Offset, Size uint64
	// IsShared: the result may serve listings that have not begun.
	IsShared bool

	nameOffset    uint64 // no name from Offset on is below it; zero before the first attempt
	generation    uint64 // of the volume's watch, which the windows must have reached
	directorySize uint64
}

// ErrNeedsScan means that the caller must release the directory's lock, call ScanDirectory, and try again.
var ErrNeedsScan = errors.New("the directory's names are not in the cache")

// ReadEntries is one attempt of request. The caller holds a List lock of the directory, has read its attributes,
// and shares its descriptor with nobody.
func (l *Lister) ReadEntries(directory *tree.File, request *Request) ([]protocol.DirectoryEntry, error) {
	if request.Offset >= endOffset {
		return nil, nil
	}
	var err error
	reply := listingReply{room: int(request.Size)}
	// An entry takes about twice as many bytes in a reply as in the directory.
	if request.directorySize = directory.Attributes.Size; request.directorySize <= max(request.Size/2, smallDirectorySize) {
		err = l.listSmallDirectory(directory, request.Offset, &reply)
	} else {
		err = l.listLargeDirectory(directory, request, &reply)
	}
	if err != nil {
		return nil, err
	}
	return reply.entries, nil
}

// listSmallDirectory keeps no state.
func (l *Lister) listSmallDirectory(directory *tree.File, offset uint64, reply *listingReply) error {
	var names []listedName
	hasher := l.newNameHasher()
	err := l.readBackingEntries(directory, 0, math.MaxInt64, 2*int(directory.Attributes.Size)+2*maxDirentSize, func(batch []protocol.DirectoryEntry) {
		names = slices.Grow(names, len(batch))
		for _, entry := range batch {
			entry.Name = strings.Clone(entry.Name)
			names = append(names, l.makeListedName(hasher, directory, entry))
		}
	})
	slices.SortFunc(names, compareListedNames)
	reply.entries = make([]protocol.DirectoryEntry, 0, len(names))
	for _, listed := range names {
		if listed.offset >= offset && !reply.add(listed) {
			return err
		}
	}
	reply.setNextOffset(endOffset)
	return err
}

func (l *Lister) makeListedName(hasher *nameHasher, directory *tree.File, entry protocol.DirectoryEntry) listedName {
	listed := listedName{inode: entry.Inode, name: entry.Name, fileType: entry.Type}
	switch entry.Name {
	case ".":
	case "..":
		if listed.offset = 1; directory.ID == l.tree.Root { // its parent is not part of the volume
			listed.inode = directory.ID.Inode
		}
	default:
		listed.offset = hasher.getOffset(entry.Name)
	}
	return listed
}

// listLargeDirectory answers from the cached windows.
func (l *Lister) listLargeDirectory(directory *tree.File, request *Request, reply *listingReply) error {
	if request.Offset < firstNameOffset {
		if isFull, err := l.listDots(directory, request.Offset, reply); isFull || err != nil {
			return err
		}
	}
	if request.nameOffset == 0 {
		request.nameOffset = max(request.Offset, firstNameOffset)
		if request.Offset < firstNameOffset || request.IsShared { // a listing that has begun need not show later changes
			request.generation = l.watch.Refresh()
		}
	}
	listing := l.add(directory.ID)
	defer l.limitSize()
	listing.mu.Lock()
	defer listing.mu.Unlock()
	for dotCount := len(reply.entries); request.nameOffset < endOffset && len(reply.entries) == dotCount; {
		window := listing.findUsableWindow(request)
		if window == nil {
			return ErrNeedsScan
		}
		if isFull, err := l.readWindow(directory, window, request.nameOffset, reply); isFull || err != nil {
			return err
		}
		request.nameOffset = window.high
		reply.setNextOffset(window.high)
	}
	return nil
}

// listDots adds "." and "..", which no window has, because a rename changes the second.
func (l *Lister) listDots(directory *tree.File, offset uint64, reply *listingReply) (isFull bool, _ error) {
	// As a scan would, this updates the atime, and fails if the directory was removed.
	if _, err := directory.ReadDirectory(0, maxDirentSize); err != nil {
		return false, err
	}
	dots := []listedName{{0, directory.ID.Inode, ".", unix.DT_DIR, false}, {1, directory.ID.Inode, "..", unix.DT_DIR, false}}
	if directory.ID != l.tree.Root {
		if err := l.lookUpName(directory, &dots[1]); err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(dots[offset:], func(dot listedName) bool { return !reply.add(dot) }), nil
}

func (l *Lister) lookUpName(directory *tree.File, listed *listedName) error {
	file, err := l.tree.FindByPath(directory, listed.name)
	if err == nil {
		err = file.Stat()
	}
	listed.inode, listed.fileType, listed.isStale = file.ID.Inode, uint8(file.Attributes.GetType()>>12), false
	return err
}

// readWindow adds the window's names from offset on, and looks the stale ones up again.
func (l *Lister) readWindow(directory *tree.File, w *listingWindow, offset uint64, reply *listingReply) (isFull bool, err error) {
	var found, absent []listedName
	w.cursor, w.usedAt, w.isRead = offset, time.Now(), true
	reply.entries = slices.Grow(reply.entries, min(int(w.size), max(reply.room, 0))/listedNameSize)
	w.listNames(offset, func(listed listedName) bool {
		if listed.isStale {
			if err = l.lookUpName(directory, &listed); errors.Is(err, unix.ENOENT) {
				absent, err = append(absent, listed), nil
				return true
			} else if err != nil {
				return false
			}
			found = append(found, listed)
		}
		isFull = !reply.add(listed)
		return !isFull
	})
	if !isFull {
		w.cursor = w.high
	}
	for _, listed := range found {
		w.put(listed)
	}
	for _, listed := range absent {
		w.remove(listed)
	}
	return isFull, err
}
