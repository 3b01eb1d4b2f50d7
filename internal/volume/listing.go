package volume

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

	"github.com/google/btree"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

// The offset of a directory entry is a keyed hash of its name, and a listing is
// in the order of the offsets. So an offset means the same on every replica,
// after a restart, and whatever else is added or removed. "." and ".." have the
// offsets 0 and 1. See journal/directory-offsets.md.
const (
	firstNameOffset = 2
	endOffset       = math.MaxInt64 // follows the last entry

	smallDirectorySize = 4096 // one block of ext4 or XFS
	scanBufferSize     = 32 << 10
	maxDirentSize      = 280 // a getdents record with the longest name
)

// nameHasher computes CBC-MAC with AES, over the name's length and bytes. A hash
// that is not cryptographic would let a user, who sees offsets, make names collide.
type nameHasher struct {
	cipher cipher.Block
	blocks [1 + protocol.MaxNameSize]byte
}

func (v *Volume) newNameHasher() *nameHasher {
	c := &v.listings
	c.keyOnce.Do(func() { c.cipher, _ = aes.NewCipher(v.history.deriveKey("directory offsets")[:16]) }) // the key's size is valid
	return &nameHasher{cipher: c.cipher}
}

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

// readDirectory lists a directory, whose List lock is held, from the call's offset.
func (v *Volume) readDirectory(call *Call, directory *tree.File) error {
	offset, reply := call.Request.Offset, listingReply{room: int(call.Request.Length)}
	if offset >= endOffset {
		return nil
	}
	if err := directory.Stat(); err != nil {
		return err
	}
	// An entry takes about twice as many bytes in a reply as in the directory.
	list := v.listLargeDirectory
	if directory.Attributes.Size <= max(call.Request.Length/2, smallDirectorySize) {
		list = v.listSmallDirectory
	}
	err := list(directory, offset, &reply)
	if err == nil {
		call.Reply.Listing = reply.entries
	}
	return err
}

// listSmallDirectory keeps no state.
func (v *Volume) listSmallDirectory(directory *tree.File, offset uint64, reply *listingReply) error {
	var names []listedName
	hasher := v.newNameHasher()
	err := v.scanDirectory(directory, 2*int(directory.Attributes.Size)+2*maxDirentSize, func(batch []protocol.DirectoryEntry) {
		names = slices.Grow(names, len(batch))
		for _, entry := range batch {
			names = append(names, v.makeListedName(hasher, directory, entry))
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

func (v *Volume) makeListedName(hasher *nameHasher, directory *tree.File, entry protocol.DirectoryEntry) listedName {
	listed := listedName{inode: entry.Inode, name: entry.Name, fileType: entry.Type}
	switch entry.Name {
	case ".":
	case "..":
		if listed.offset = 1; directory.ID == v.tree.Root { // its parent is not part of the volume
			listed.inode = directory.ID.Inode
		}
	default:
		listed.offset = hasher.getOffset(entry.Name)
	}
	return listed
}

// scanDirectory passes all entries to visit, in the file system's order.
func (v *Volume) scanDirectory(directory *tree.File, bufferSize int, visit func([]protocol.DirectoryEntry)) error {
	for offset, size := uint64(0), bufferSize; ; {
		batch, err := directory.ReadDirectory(offset, uint64(size))
		if len(batch) == 0 {
			return err
		}
		v.tree.Aliases.TranslateListing(batch)
		visit(batch)
		// A short batch is the last, unless a signal interrupted it.
		if offset = batch[len(batch)-1].NextOffset; offset == math.MaxInt64 { // ext4's end
			return nil
		} else if len(batch)*maxDirentSize < size {
			size = 2 * maxDirentSize
		} else {
			size = bufferSize
		}
	}
}

// listLargeDirectory answers from the cached window that contains offset, and scans if there is none.
func (v *Volume) listLargeDirectory(directory *tree.File, offset uint64, reply *listingReply) error {
	if offset < firstNameOffset {
		if isFull, err := v.listDots(directory, offset, reply); isFull || err != nil {
			return err
		}
	}
	listing := v.listings.add(directory.ID)
	defer v.listings.limitSize()
	listing.scanMu.Lock()
	defer listing.scanMu.Unlock()
	dotCount := len(reply.entries)
	for offset = max(offset, firstNameOffset); offset < endOffset && len(reply.entries) == dotCount; {
		listing.mu.Lock()
		window := listing.findWindow(offset)
		if window == nil {
			high := listing.findGapEnd(offset)
			listing.mu.Unlock()
			var err error
			if window, err = v.scanWindow(directory, offset, high); err != nil {
				return err
			}
			listing.mu.Lock()
			listing.windows = append(listing.windows, window)
			v.listings.size.Add(emptyWindowSize + window.size)
		}
		isFull, err := v.readWindow(directory, window, offset, reply)
		offset = window.high
		listing.mu.Unlock()
		if isFull || err != nil {
			return err
		}
		reply.setNextOffset(offset)
	}
	return nil
}

// listDots adds "." and "..", which no window has, because a rename changes the second.
func (v *Volume) listDots(directory *tree.File, offset uint64, reply *listingReply) (isFull bool, _ error) {
	// As a scan would, this updates the atime, and fails if the directory was removed.
	if _, err := directory.ReadDirectory(0, maxDirentSize); err != nil {
		return false, err
	}
	dots := []listedName{{0, directory.ID.Inode, ".", unix.DT_DIR, false}, {1, directory.ID.Inode, "..", unix.DT_DIR, false}}
	if directory.ID != v.tree.Root {
		if err := v.lookUpName(directory, &dots[1]); err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(dots[offset:], func(dot listedName) bool { return !reply.add(dot) }), nil
}

func (v *Volume) lookUpName(directory *tree.File, listed *listedName) error {
	file, err := v.tree.FindByPath(directory, listed.name)
	if err == nil {
		err = file.Stat()
	}
	listed.inode, listed.fileType, listed.isStale = file.ID.Inode, uint8(file.Attributes.GetType()>>12), false
	return err
}

// scanWindow reads the whole directory, and keeps the names from low on, below high, that a window has room for.
func (v *Volume) scanWindow(directory *tree.File, low, high uint64) (*listingWindow, error) {
	w := &listingWindow{low: low, high: high, names: btree.NewG(32, func(a, b listedName) bool { return compareListedNames(a, b) < 0 })}
	hasher, start, hasSlot := v.newNameHasher(), time.Now(), false
	err := v.scanDirectory(directory, scanBufferSize, func(batch []protocol.DirectoryEntry) {
		for _, entry := range batch {
			if listed := v.makeListedName(hasher, directory, entry); w.contains(listed.offset) {
				w.put(listed)
			}
		}
		w.shrink(v.listings.getCapacity() / 2)
		if !hasSlot && w.size > v.listings.getCapacity()/256 {
			largeScans <- struct{}{}
			hasSlot = true
		}
	})
	if hasSlot {
		<-largeScans
	}
	w.scanTime = time.Since(start)
	return w, err
}

// readWindow adds the window's names from offset on, and looks the stale ones up again.
func (v *Volume) readWindow(directory *tree.File, w *listingWindow, offset uint64, reply *listingReply) (isFull bool, err error) {
	var found, absent []listedName
	w.cursor, w.usedAt = offset, time.Now()
	reply.entries = slices.Grow(reply.entries, min(w.names.Len(), max(reply.room, 0)/32))
	w.names.AscendGreaterOrEqual(listedName{offset: offset}, func(listed listedName) bool {
		if listed.isStale {
			if err = v.lookUpName(directory, &listed); errors.Is(err, unix.ENOENT) {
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
