package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// From include/uapi/linux/fs.h.
const (
	getAttributesRequest = 0x801c581f // FS_IOC_FSGETXATTR
	setAttributesRequest = 0x401c5820 // FS_IOC_FSSETXATTR

	preallocatedFlag   = 0x2   // FS_XFLAG_PREALLOC
	synchronousFlag    = 0x20  // FS_XFLAG_SYNC
	noAccessTimeFlag   = 0x40  // FS_XFLAG_NOATIME
	noDumpFlag         = 0x80  // FS_XFLAG_NODUMP
	projectInheritFlag = 0x200 // FS_XFLAG_PROJINHERIT

	// copiedFlags are those that both ext4 and XFS have, without the two of Protection.
	copiedFlags = synchronousFlag | noAccessTimeFlag | noDumpFlag | projectInheritFlag
)

// fileAttributes is struct fsxattr.
type fileAttributes struct {
	flags, _, _, projectID uint32
	_                      [3]uint32
}

// Settings are the project ID and the copiedFlags of a directory or a regular file. A new file
// inherits them, so the replicas stay equal once a copy has made their directories equal.
type Settings struct {
	IsKnown   bool // false for other types of file, and from a primary of 06d6d31
	ProjectID uint32
	Flags     uint32
}

func (s Settings) String() string {
	var letters []byte
	for index, flag := range []uint32{synchronousFlag, noAccessTimeFlag, noDumpFlag, projectInheritFlag} {
		if s.Flags&flag != 0 {
			letters = append(letters, "SAdP"[index])
		}
	}
	return fmt.Sprintf("project %d with flags %q", s.ProjectID, letters)
}

// differsFrom reports whether a file with own must change to get s.
func (s Settings) differsFrom(own Settings) bool { return s.IsKnown && s != own }

// getInheritedProjectID returns the project of the files that are created in a directory with s.
func (s Settings) getInheritedProjectID() uint32 {
	if s.Flags&projectInheritFlag == 0 {
		return 0
	}
	return s.ProjectID
}

func hasSettings(attributes *protocol.Attributes) bool {
	return attributes.IsDirectory() || attributes.GetType() == unix.S_IFREG
}

// readFileAttributes takes a file that is not open with O_PATH.
func readFileAttributes(file *tree.File) (attributes fileAttributes, _ error) {
	err := controlFile(file, getAttributesRequest, unsafe.Pointer(&attributes))
	return attributes, os.NewSyscallError("FS_IOC_FSGETXATTR", err)
}

// readSettings takes a directory or a regular file that is not open with O_PATH.
func readSettings(file *tree.File) (Settings, error) {
	attributes, err := readFileAttributes(file)
	return Settings{IsKnown: true, ProjectID: attributes.projectID, Flags: attributes.flags & copiedFlags}, err
}

// reopenAndReadSettings takes any file with attributes.
func reopenAndReadSettings(file *tree.File) (Settings, error) {
	if !hasSettings(&file.Attributes) {
		return Settings{}, nil
	}
	fd, err := unix.Open(file.GetPath(), unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return Settings{}, err
	}
	opened := tree.File{FD: fd}
	defer opened.Close()
	return readSettings(&opened)
}

func writeSettings(file *tree.File, settings Settings) error {
	attributes, err := readFileAttributes(file)
	if err != nil {
		return err
	}
	attributes.projectID, attributes.flags = settings.ProjectID, attributes.flags&^copiedFlags|settings.Flags
	err = controlFile(file, setAttributesRequest, unsafe.Pointer(&attributes))
	if errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("this replica's file system cannot store %v; on ext4, unmount it and run `tune2fs -O project`: %w", settings, err)
	}
	return os.NewSyscallError("FS_IOC_FSSETXATTR", err)
}

// updateSettings takes an unprotected file, whose lock in fileLocks is held. c.mu is not.
func (c *Copier) updateSettings(ctx context.Context, file *tree.File, expected Settings) error {
	if !expected.IsKnown {
		return nil
	}
	own, err := readSettings(file)
	if err != nil || own == expected {
		return err
	}
	if own.ProjectID != expected.ProjectID {
		if err := c.projects.claim(ctx, expected.ProjectID); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if projectID := expected.getInheritedProjectID(); projectID != 0 && projectID != own.getInheritedProjectID() {
		if err := c.removeSpecialFiles(file); err != nil {
			return err
		}
	}
	return c.RetryWithoutQuotas(func() error { return writeSettings(file, expected) })
}

// removeSpecialFiles makes the copy create the symlinks and special files of directory again. That is the only
// way to change their project, and the directory would refuse to rename one of another project. c.mu is held.
func (c *Copier) removeSpecialFiles(directory *tree.File) error {
	var names []string
	if err := readAllNames(directory, func(page []string) { names = append(names, page...) }); err != nil {
		return err
	}
	for _, name := range names {
		entry, err := c.tree.describeEntry(directory, name)
		if err == nil && !hasSettings(&entry.Attributes) {
			c.touched[directory.ID] = true
			c.postponed.AddName(directory.ID, name)
			err = c.removeEntry(directory, name, false, true, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveIntoProject runs move, which gives a file a name in directory. A directory with a project refuses
// other projects' files with EXDEV, although the source's may have some. c.mu is held.
func (c *Copier) moveIntoProject(directory *tree.File, move func() error) error {
	if err := move(); !errors.Is(err, unix.EXDEV) {
		return err
	}
	opened, err := c.tree.OpenDirectory(directory.GetPath())
	if err != nil {
		return err
	}
	defer opened.Close()
	if err := tree.SetInodeFlag(opened.FD, tree.ProjectInheritFlag, false); err != nil {
		return err
	}
	return cmp.Or(move(), tree.SetInodeFlag(opened.FD, tree.ProjectInheritFlag, true))
}

// createDetachedDirectory makes one that takes the files of every project.
func (c *Copier) createDetachedDirectory() error {
	if err := os.MkdirAll(c.DetachedPath, 0o700); err != nil {
		return err
	}
	directory, err := c.tree.OpenDirectory(c.DetachedPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	return tree.SetInodeFlag(directory.FD, tree.ProjectInheritFlag, false)
}
