// Package treecopy makes one tree equal to another that is in use, file IDs
// included, and compares two such trees. docs/design/replication.md has the argument.
package treecopy

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/changefeed"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	blockSize   = 64 << 10 // the unit of comparison
	pageSize    = 4 << 10  // the unit of holes
	maxReadSize = 32 * blockSize
	listingSize = 32 << 10 // bytes of getdents records
)

// OrphanDirectory stands for the directory of hidden links, which is copied like the export.
var OrphanDirectory protocol.FileID

var zeroBlock [blockSize]byte

// Source is the tree that is copied. Its methods take no lock, so each result
// is true only of some moment during the call.
type Source interface {
	List(request *ListRequest, listing *Listing) error
	Read(request *ReadRequest, content *Content) error
	// FindLive reports which files exist.
	FindLive(files []protocol.FileID, isLive *[]bool) error
	Summarize(files []protocol.FileID, summaries *[]Summary) error
}

// ListRequest asks for Names or, if there are none, for the entries from Offset on.
type ListRequest struct {
	Directory protocol.FileID
	Names     []string
	Offset    uint64
}

// Listing is empty if the directory is gone.
type Listing struct {
	Entries    []Entry
	NextOffset uint64 // zero at the end
}

// Entry is a name and the file that it refers to.
type Entry struct {
	Name       string
	ID         protocol.FileID // zero if the name is absent
	Attributes protocol.Attributes
	LinkTarget []byte
	Protection Protection
	Settings   Settings
	kernelID   protocol.FileID // it is not sent
}

// Digest identifies a block or the content of a file.
type Digest = [sha256.Size]byte

// ReadRequest asks for a file's attributes, and the blocks from Offset to End that differ from Digests.
type ReadRequest struct {
	File        protocol.FileID
	Offset, End uint64 // Offset is at a block boundary
	Digests     []Digest
	OmitsData   bool // it asks only which parts of the range are allocated
}

// Content answers a ReadRequest up to NextOffset.
type Content struct {
	IsGone     bool
	Attributes protocol.Attributes
	Protection Protection
	Settings   Settings
	Xattrs     map[string][]byte
	XattrNames []string // in the file system's order
	Extents    []Extent
	// Allocated has the ranges with disk space. After the last block it includes those beyond the file's end.
	Allocated  []Range
	NextOffset uint64
}

// Extent is a range of a file. Without Data, it is zeros.
type Extent struct {
	Offset, Length uint64
	Data           []byte
}

// Tree is a replica's export and orphans. It is a Source.
type Tree struct {
	*tree.Tree
	Feed       *changefeed.Feed // may be nil
	OrphanPath string
}

func (t *Tree) open(id protocol.FileID, flags int) (*tree.File, error) {
	if id == OrphanDirectory {
		return t.OpenDirectory(t.OrphanPath)
	}
	file, err := t.OpenFile(id, flags)
	if err != nil {
		return nil, fmt.Errorf("open inode %d: %w", id.Inode, err)
	}
	return file, nil
}

// isGone reports whether err comes from a file that has been removed.
func isGone(err error) bool { return errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) }

func ignoreGone(err error) error {
	if isGone(err) {
		return nil
	}
	return err
}

// openWithAttributes opens a regular file or a directory for access, and any other
// with O_PATH. beforeOpen, unless it is nil, gets the file before it is opened for access.
func (t *Tree) openWithAttributes(id protocol.FileID, access int, beforeOpen func(*tree.File) error) (*tree.File, error) {
	file, err := t.open(id, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	if err = file.Stat(); err == nil && beforeOpen != nil {
		err = beforeOpen(file)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	if file.Attributes.IsDirectory() {
		access = unix.O_RDONLY
	} else if file.Attributes.GetType() != unix.S_IFREG {
		return file, nil
	}
	defer file.Close()
	opened, err := t.open(id, access|unix.O_NOATIME)
	if err == nil {
		opened.Attributes, opened.IsAppendOnly, opened.IsImmutable = file.Attributes, file.IsAppendOnly, file.IsImmutable
	}
	return opened, err
}

// readNames returns one page of an open directory's names, and the next offset or zero.
func readNames(directory *tree.File, offset uint64) (names []string, nextOffset uint64, _ error) {
	entries, err := directory.ReadDirectory(offset, listingSize)
	// ext4 limits a removed directory's offsets to its size, since it is no longer hashed (is_dx_dir).
	if errors.Is(err, unix.EINVAL) && directory.Stat() == nil && directory.Attributes.LinkCount == 0 {
		err = unix.ENOENT
	}
	for _, entry := range entries {
		if nextOffset = entry.NextOffset; entry.Name != "." && entry.Name != ".." {
			names = append(names, entry.Name)
		}
	}
	return names, nextOffset, err
}

// readAllNames calls visit for each page of an open directory's names.
func readAllNames(directory *tree.File, visit func(names []string)) error {
	for offset := uint64(0); ; {
		names, nextOffset, err := readNames(directory, offset)
		if visit(names); err != nil || nextOffset == 0 {
			return err
		}
		offset = nextOffset
	}
}

// List implements Source.
func (t *Tree) List(request *ListRequest, listing *Listing) error {
	directory, err := t.open(request.Directory, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME)
	if err != nil {
		return ignoreGone(err)
	}
	defer directory.Close()
	// Before and after, since the key can be added or removed at any time.
	if err := checkEncryptionKey(directory, request.Directory); err != nil {
		return err
	}
	names := request.Names
	if len(names) == 0 {
		if names, listing.NextOffset, err = readNames(directory, request.Offset); err != nil {
			return ignoreGone(err)
		}
	}
	for _, name := range names {
		entry, err := t.describeEntry(directory, name)
		if err != nil {
			return fmt.Errorf("%q in the directory with inode %d: %w", name, request.Directory.Inode, err)
		}
		listing.Entries = append(listing.Entries, entry)
	}
	return checkEncryptionKey(directory, request.Directory)
}

// checkEncryptionKey refuses a directory that fscrypt lists with encoded names.
func checkEncryptionKey(directory *tree.File, id protocol.FileID) error {
	err := directory.CheckEncryptionKey()
	if errors.Is(err, unix.ENOKEY) {
		return fmt.Errorf("the directory with inode %d is encrypted: %w; add its key, or remove it", id.Inode, err)
	}
	return ignoreGone(err)
}

// listAll calls visit for each page of a directory.
func listAll(source Source, directory protocol.FileID, visit func([]Entry) error) error {
	for request := (ListRequest{Directory: directory}); ; {
		var listing Listing
		if err := source.List(&request, &listing); err != nil {
			return err
		}
		if err := visit(listing.Entries); err != nil || listing.NextOffset == 0 {
			return err
		}
		request.Offset = listing.NextOffset
	}
}

func (t *Tree) describeEntry(directory *tree.File, name string) (Entry, error) {
	entry := Entry{Name: name}
	if name == ".." || strings.Contains(name, "/") {
		return entry, unix.EINVAL
	}
	file, err := t.OpenChild(directory, name)
	if errors.Is(err, unix.EXDEV) {
		return entry, errors.New("it is a mount point, which cannot be mirrored; unmount it")
	} else if err != nil {
		return entry, ignoreGone(err)
	}
	defer file.Close()
	err = file.Stat()
	entry.Protection, entry.kernelID = getProtection(file), file.KernelID
	if entry.ID, entry.Attributes = file.ID, file.Attributes; err == nil && file.Attributes.GetType() == unix.S_IFLNK {
		entry.LinkTarget, err = t.Feed.ReadLink(t.Tree, file)
	}
	if err == nil {
		entry.Settings, err = t.readAnySettings(file)
	}
	return entry, err
}

// Read implements Source.
func (t *Tree) Read(request *ReadRequest, content *Content) error {
	file, err := t.openWithAttributes(request.File, unix.O_RDONLY, nil)
	if content.IsGone = isGone(err); err != nil {
		return ignoreGone(err)
	}
	defer file.Close()
	content.Attributes, content.Protection, content.NextOffset = file.Attributes, getProtection(file), request.End
	if hasSettings(&file.Attributes) {
		if content.Settings, err = readSettings(file); err != nil {
			return err
		}
	}
	if content.XattrNames, content.Xattrs, err = t.readXattrs(file); err != nil || file.Attributes.GetType() != unix.S_IFREG {
		return err
	}
	if !request.OmitsData {
		if err := readExtents(file, request, content); err != nil {
			return err
		}
	}
	allocated := Range{request.Offset, content.NextOffset}
	if allocated.End >= file.Attributes.Size {
		allocated.End = EndOfFile
	}
	content.Allocated, err = t.listAllocated(file, allocated)
	return err
}

// readExtents sets the Extents and the NextOffset of content.
func readExtents(file *tree.File, request *ReadRequest, content *Content) error {
	start, end := request.Offset, min(request.End, file.Attributes.Size)
	if start >= end {
		return nil
	}
	dataOffset, err := findData(file, start, end)
	if holeEnd := dataOffset - dataOffset%blockSize; err != nil || holeEnd > start {
		content.Extents, content.NextOffset = []Extent{{Offset: start, Length: holeEnd - start}}, holeEnd
		return err
	}
	blocks, err := readBlocks(file, start, end)
	content.NextOffset = start + maxReadSize
	for index, block := range blocks {
		if index >= len(request.Digests) || request.Digests[index] != sha256.Sum256(block) {
			content.Extents = appendBlock(content.Extents, start+uint64(index)*blockSize, block)
		}
	}
	return err
}

// appendBlock splits block into runs of data and of zero pages, so that a sparse file stays sparse.
func appendBlock(extents []Extent, offset uint64, block []byte) []Extent {
	isZeroPage := func(start int) bool { return isZero(block[start:min(start+pageSize, len(block))]) }
	for start, end := 0, 0; start < len(block); start = end {
		isZeroRun := isZeroPage(start)
		for end < len(block) && isZeroPage(end) == isZeroRun {
			end = min(end+pageSize, len(block))
		}
		extent := Extent{Offset: offset + uint64(start), Length: uint64(end - start)}
		if !isZeroRun {
			extent.Data = block[start:end]
		}
		extents = append(extents, extent)
	}
	return extents
}

// isZero takes at most blockSize bytes.
func isZero(data []byte) bool { return bytes.Equal(data, zeroBlock[:len(data)]) }

// findData returns the offset of the first data from start on, and at most end.
func findData(file *tree.File, start, end uint64) (uint64, error) {
	offset, err := unix.Seek(file.FD, int64(start), unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return end, nil
	}
	return min(uint64(max(offset, int64(start))), end), err
}

// readBlocks reads the blocks from start that begin before end, up to maxReadSize.
func readBlocks(file *tree.File, start, end uint64) ([][]byte, error) {
	length := min(end-start, maxReadSize)
	data := make([]byte, min(length+-length%blockSize, file.Attributes.Size-min(start, file.Attributes.Size)))
	count, err := file.ReadAt(data, start)
	return slices.Collect(slices.Chunk(data[:count], blockSize)), err
}

// FindLive implements Source.
func (t *Tree) FindLive(files []protocol.FileID, isLive *[]bool) error {
	for _, id := range files {
		file, err := t.OpenFile(id, unix.O_PATH)
		if file.Close(); ignoreGone(err) != nil {
			return err
		}
		*isLive = append(*isLive, err == nil)
	}
	return nil
}
