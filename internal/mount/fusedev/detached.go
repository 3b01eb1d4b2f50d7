package fusedev

import (
	"os"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ServeDetached serves fileSystem while use runs, on a mount that is in no mount table.
// root is a descriptor of its root directory. It is for probing the kernel's behavior.
func ServeDetached(fileSystem fuse.RawFileSystem, options Options, use func(connection *Connection, root int) error) error {
	context, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(context)
	c, err := New(fileSystem, options)
	if err != nil {
		return err
	}
	defer c.close()
	err = c.useDevice(func(descriptor int) error {
		for key, value := range map[string]string{
			"fd": strconv.Itoa(descriptor), "rootmode": strconv.FormatInt(unix.S_IFDIR, 8),
			"user_id": strconv.Itoa(os.Geteuid()), "group_id": strconv.Itoa(os.Getegid()),
		} {
			if err := unix.FsconfigSetString(context, key, value); err != nil {
				return err
			}
		}
		if err := unix.SetNonblock(descriptor, true); err != nil {
			return err
		}
		return unix.FsconfigCreate(context)
	})
	if err != nil {
		return os.NewSyscallError("fsconfig", err)
	}
	root, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("fsmount", err)
	}
	defer unix.Close(root)
	if err := c.startServing(); err != nil {
		return err
	}
	return use(c, root)
}
