// Package treecopy makes one tree equal to another that is in use, file IDs
// included, and compares two such trees. docs/replication.md has the argument.
package treecopy

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	blockSize   = 64 << 10 // the unit of comparison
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
	// HasDuplicateInode: ID is only the kernel's, and another file's ID has that inode
	// number. The file is being created or removed, or was not created by the server.
	HasDuplicateInode bool
}

// Digest identifies a block or the content of a file.
type Digest = [sha256.Size]byte

// ReadRequest asks for a file's attributes, and the blocks from Offset to End that differ from Digests.
type ReadRequest struct {
	File        protocol.FileID
	Offset, End uint64 // Offset is at a block boundary
	Digests     []Digest
}

// Content answers a ReadRequest up to NextOffset.
type Content struct {
	IsGone     bool
	Attributes protocol.Attributes
	Xattrs     map[string][]byte
	Extents    []Extent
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

// openWithAttributes opens a regular file or a directory for access, and any other with O_PATH.
func (t *Tree) openWithAttributes(id protocol.FileID, access int) (*tree.File, error) {
	file, err := t.open(id, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	if err := file.Stat(); err != nil {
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
		opened.Attributes = file.Attributes
	}
	return opened, err
}

// readNames returns one page of an open directory's names, and the next offset or zero.
func readNames(directory *tree.File, offset uint64) (names []string, nextOffset uint64, _ error) {
	entries, err := directory.ReadDirectory(offset, listingSize)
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
	return nil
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
	if err = file.Stat(); file.IsAppendOnly || file.IsImmutable {
		return entry, errors.New("it is append-only or immutable, which cannot be mirrored; clear that with chattr -ai while the server is stopped")
	}
	entry.HasDuplicateInode = t.Aliases.HasDuplicateInode(file.ID)
	if entry.ID, entry.Attributes = file.ID, file.Attributes; err == nil && file.Attributes.GetType() == unix.S_IFLNK {
		entry.LinkTarget, err = file.ReadLink()
	}
	return entry, err
}

// Read implements Source.
func (t *Tree) Read(request *ReadRequest, content *Content) error {
	file, err := t.openWithAttributes(request.File, unix.O_RDONLY)
	if content.IsGone = isGone(err); err != nil {
		return ignoreGone(err)
	}
	defer file.Close()
	content.Attributes, content.NextOffset = file.Attributes, request.End
	if content.Xattrs, err = readXattrs(file); err != nil || file.Attributes.GetType() != unix.S_IFREG {
		return err
	}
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
		extent := Extent{Offset: start + uint64(index)*blockSize, Length: uint64(len(block))}
		if !bytes.Equal(block, zeroBlock[:len(block)]) {
			extent.Data = block
		}
		if index >= len(request.Digests) || request.Digests[index] != sha256.Sum256(block) {
			content.Extents = append(content.Extents, extent)
		}
	}
	return err
}

// findData returns the offset of the first data from start on, and at most end.
func findData(file *tree.File, start, end uint64) (uint64, error) {
	offset, err := unix.Seek(file.FD, int64(start), unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return end, nil
	}
	return min(uint64(max(offset, int64(start))), end), err
}

// readBlocks reads the blocks from start that begin before end, up to maxReadSize.
func readBlocks(file *tree.File, start, end uint64) (blocks [][]byte, _ error) {
	length := min(end-start, maxReadSize)
	data := make([]byte, min(length+-length%blockSize, file.Attributes.Size-min(start, file.Attributes.Size)))
	count, err := file.ReadAt(data, start)
	for offset := 0; offset < count; offset += blockSize {
		blocks = append(blocks, data[offset:min(offset+blockSize, count)])
	}
	return blocks, err
}

// readXattrs leaves out an attribute that is removed meanwhile.
func readXattrs(file *tree.File) (map[string][]byte, error) {
	xattrs := map[string][]byte{}
	names, err := file.ListXattrs()
	for name := range strings.SplitSeq(string(names), "\x00") {
		if name == "" || strings.HasPrefix(name, "trusted.SGI_ACL_") { // XFS lists each ACL under both names
			continue
		}
		if value, readErr := file.ReadXattr(name); readErr == nil {
			xattrs[name] = value
		} else if !errors.Is(readErr, unix.ENODATA) {
			err = cmp.Or(err, readErr)
		}
	}
	if errors.Is(err, unix.ERANGE) {
		return readXattrs(file)
	}
	return xattrs, err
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
