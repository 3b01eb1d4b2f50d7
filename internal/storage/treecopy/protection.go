package treecopy

import (
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The flags of chattr +a and +i stop even root. So a round clears them on each file
// that it changes, and sets them at its end. If it is interrupted, the file's new
// ctime makes the next copy read it again.

// Protection is a set of the two inode flags below.
type Protection uint32

// From include/uapi/linux/fs.h.
const (
	appendOnly Protection = tree.AppendOnlyFlag
	immutable  Protection = 0x10 // FS_IMMUTABLE_FL
)

func (p Protection) String() string {
	return map[Protection]string{0: "no flags", appendOnly: "chattr +a", immutable: "chattr +i", appendOnly | immutable: "chattr +ai"}[p]
}

// getProtection follows file.Stat.
func getProtection(file *tree.File) (p Protection) {
	if file.IsAppendOnly {
		p |= appendOnly
	}
	if file.IsImmutable {
		p |= immutable
	}
	return p
}

func (t *Tree) setProtection(id protocol.FileID, expected Protection) error {
	file, err := t.open(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	flags, err := unix.IoctlGetUint32(file.FD, unix.FS_IOC_GETFLAGS)
	if changed := flags&^uint32(appendOnly|immutable) | uint32(expected); err == nil && changed != flags {
		err = unix.IoctlSetPointerInt(file.FD, unix.FS_IOC_SETFLAGS, int(changed))
	}
	if err != nil {
		return fmt.Errorf("give inode %d %v, which needs CAP_LINUX_IMMUTABLE: %w", id.Inode, expected, err)
	}
	return nil
}

// unprotect clears the flags, which are own, of the file with id until the round ends.
func (c *Copier) unprotect(id protocol.FileID, own Protection) error {
	if own == 0 {
		return nil
	}
	c.protections.LoadOrStore(id, own)
	return c.tree.setProtection(id, 0)
}

// unprotectFile is unprotect for a file whose flags are not known yet.
func (c *Copier) unprotectFile(file *tree.File) error {
	if err := file.Stat(); err != nil {
		return err
	}
	return c.unprotect(file.ID, getProtection(file))
}

// expectProtection notes the source's flags of an unprotected file.
func (c *Copier) expectProtection(id protocol.FileID, expected Protection) {
	if _, wasProtected := c.protections.Load(id); wasProtected || expected != 0 {
		c.protections.Store(id, expected)
	}
}

func (c *Copier) restoreProtections() (err error) {
	c.protections.Range(func(key, value any) bool {
		id, _ := key.(protocol.FileID)
		expected, _ := value.(Protection)
		if err = ignoreGone(c.tree.setProtection(id, expected)); err == nil {
			c.protections.Delete(id)
		}
		return err == nil
	})
	return err
}
