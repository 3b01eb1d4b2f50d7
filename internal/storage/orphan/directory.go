// Package orphan keeps files alive after their last name is gone, through a
// hidden link in a directory outside the export, and removes that link once no
// session holds the file.
package orphan

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	nameFormat = "%x-%x"
	// The reserve file gives up its blocks, one step at a time, when the
	// directory must grow on a full disk.
	reserveName = "reserve"
	reserveSize = 16 << 20
	reserveStep = 1 << 20
)

// Directory is the set of hidden links. The caller of Link and Unlink holds the
// file's inode lock exclusively, and has the server's privilege.
type Directory struct {
	directory *os.File
	reserve   *os.File
	spaceMu   sync.RWMutex // exclusive while freed blocks are meant for one caller; held only for system calls

	// files mirrors the directory's entries, by protocol.FileID. Every stat reads
	// it; behind an RWMutex, those readers and the unlinks formed a convoy.
	files sync.Map
}

// OpenDirectory opens or creates the directory at path.
func OpenDirectory(path string) (_ *Directory, err error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	d := new(Directory)
	defer func() {
		if err != nil {
			d.Close()
		}
	}()
	if d.directory, err = os.Open(path); err != nil {
		return nil, err
	}
	// A directory with this flag refuses links to the files of other projects.
	if err := tree.SetInodeFlag(d.getFD(), tree.ProjectInheritFlag, false); err != nil {
		return nil, fmt.Errorf("clear project inheritance on %q: %w", path, err)
	}
	if d.reserve, err = os.OpenFile(filepath.Join(filepath.Dir(path), reserveName), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	d.RefillReserve()
	return d, d.Load()
}

// Load reads the set from the disk. No other call may be running.
func (d *Directory) Load() error {
	if _, err := d.directory.Seek(0, io.SeekStart); err != nil {
		return err
	}
	names, err := d.directory.Readdirnames(0)
	if err != nil {
		return err
	}
	d.files.Clear()
	for _, name := range names {
		inodeText, generationText, _ := strings.Cut(name, "-") // Sscanf would take most of the time
		inode, inodeErr := strconv.ParseUint(inodeText, 16, 64)
		generation, generationErr := strconv.ParseUint(generationText, 16, 64)
		if inodeErr != nil || generationErr != nil {
			return fmt.Errorf("%q in %q is not an orphan; move it elsewhere", name, d.directory.Name())
		}
		d.files.Store(protocol.FileID{Inode: inode, Generation: generation}, nil)
	}
	return nil
}

// Close releases the directory's descriptors.
func (d *Directory) Close() {
	_ = d.directory.Close()
	_ = d.reserve.Close()
}

func (d *Directory) getFD() int { return int(d.directory.Fd()) }

// FormatName returns the name of the hidden link of id.
func FormatName(id protocol.FileID) string { return fmt.Sprintf(nameFormat, id.Inode, id.Generation) }

// Contains reports whether id has a hidden link.
func (d *Directory) Contains(id protocol.FileID) bool {
	_, ok := d.files.Load(id)
	return ok
}

func (d *Directory) isEmpty() bool {
	for range d.files.Range {
		return false
	}
	return true
}

// List returns the files that have a hidden link, by inode number.
func (d *Directory) List() (files []protocol.FileID) {
	for id := range d.files.Range {
		files = append(files, id.(protocol.FileID))
	}
	slices.SortFunc(files, func(a, b protocol.FileID) int { return cmp.Compare(a.Inode, b.Inode) })
	return files
}

// Link gives file a hidden link, unless it has one.
func (d *Directory) Link(file *tree.File) error { return d.LinkWithRetry(file, d.AddName) }

// LinkWithRetry is Link with retry in place of AddName.
func (d *Directory) LinkWithRetry(file *tree.File, retry func(link func() error) error) error {
	err := retry(func() error { return file.LinkWithPrivilege(d.getFD(), FormatName(file.ID)) })
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	d.files.Store(file.ID, nil)
	return nil
}

// AddName runs link, which adds a name below the state directory, with the reserve if that needs a block on a full disk.
func (d *Directory) AddName(link func() error) error {
	if err := link(); !errors.Is(err, unix.ENOSPC) {
		return err
	}
	return d.UseReserve(link)
}

// UseSpace runs system calls that may allocate blocks, at a time when they
// cannot take those that the reserve has lent to a hidden link.
func (d *Directory) UseSpace(allocate func() error) error {
	d.spaceMu.RLock()
	defer d.spaceMu.RUnlock()
	return allocate()
}

// UseSpaceExclusively runs system calls while no UseSpace does. action must not call Link, AddName or UseSpace.
func (d *Directory) UseSpaceExclusively(action func() error) error {
	d.spaceMu.Lock()
	defer d.spaceMu.Unlock()
	return action()
}

// UseReserve is UseSpaceExclusively, and repeats action with more of the reserve's blocks while it gives ENOSPC.
func (d *Directory) UseReserve(action func() error) error {
	return d.UseSpaceExclusively(func() error {
		err, hasShrunk := action(), false
		for errors.Is(err, unix.ENOSPC) && d.shrinkReserve() {
			err, hasShrunk = action(), true
		}
		if hasShrunk { // or else a recovery may have borrowed all of it
			d.RefillReserve()
		}
		return err
	})
}

// Unlink removes the hidden link of id, if it has one.
func (d *Directory) Unlink(id protocol.FileID) error {
	if !d.Contains(id) {
		return nil
	}
	if err := unix.Unlinkat(d.getFD(), FormatName(id), 0); err != nil {
		return fmt.Errorf("remove orphan %s: %w", FormatName(id), err)
	}
	d.files.Delete(id)
	return nil
}

func (d *Directory) shrinkReserve() bool {
	status, err := d.reserve.Stat()
	return err == nil && status.Size() > 0 &&
		d.reserve.Truncate(max(status.Size()-reserveStep, 0)) == nil && d.reserve.Sync() == nil
}

// ReleaseReserve lends the whole reserve to a recovery.
func (d *Directory) ReleaseReserve() { _ = d.reserve.Truncate(0) }

// RefillReserve takes back as much of the reserve as the disk has room for.
func (d *Directory) RefillReserve() { tree.GrowFile(int(d.reserve.Fd()), reserveSize) }

// HideLink subtracts the hidden link of file, if it has one, from its attributes, which the caller has just read.
func (d *Directory) HideLink(file *tree.File) {
	if !file.Attributes.IsDirectory() && d.Contains(file.ID) {
		file.Attributes.LinkCount--
	}
}
