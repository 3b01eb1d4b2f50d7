package treecopy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
)

// Project IDs belong to a file system, which other volumes share, so they are not copied. A
// directory with a project refuses other projects' files with EXDEV, which must not end a copy.

const (
	setAttributesRequest = 0x401c5820 // FS_IOC_FSSETXATTR
	projectIndex         = 3          // of fsx_projid in fileAttributes
)

// fileAttributes is struct fsxattr.
type fileAttributes [7]uint32

// moveIntoProject runs move, which gives file a name in directory. It repeats
// that with the directory's project, which a file that is created there gets too.
func (t *Tree) moveIntoProject(file, directory *tree.File, move func() error) error {
	if err := move(); !errors.Is(err, unix.EXDEV) {
		return err
	}
	if err := t.copyProject(directory, file); err != nil {
		return fmt.Errorf("give inode %d the project of its directory; remove that project or this replica's copy: %w", file.ID.Inode, err)
	}
	return move()
}

func (t *Tree) copyProject(source, destination *tree.File) error {
	opened, err := t.openWithAttributes(destination.ID, unix.O_RDONLY, nil)
	if err != nil {
		return err
	}
	defer opened.Close()
	directory, err := t.OpenDirectory(source.GetPath())
	if err != nil {
		return err
	}
	defer directory.Close()
	var own, expected fileAttributes
	if err := cmp.Or(controlFile(opened, getAttributesRequest, unsafe.Pointer(&own)), controlFile(directory, getAttributesRequest, unsafe.Pointer(&expected))); err != nil {
		return err
	}
	own[projectIndex] = expected[projectIndex]
	return controlFile(opened, setAttributesRequest, unsafe.Pointer(&own))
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
