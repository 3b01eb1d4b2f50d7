// Package fusefs presents volumes as a FUSE mount that caches nothing: every
// timeout is zero, file data bypasses the page cache, and the server makes
// every permission decision. docs/mount.md lists what the kernel forces on it.
package fusefs

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/client"
)

// mountFlags has MS_NODEV because the kernel would open a device node without
// any permission check.
const mountFlags = unix.MS_NODEV | unix.MS_NOSUID

// Volume is one part of the namespace.
type Volume struct {
	Path   string // absolute within the namespace, and not below another volume's
	Client *client.Client
}

// Options configure a Namespace.
type Options struct {
	Mountpoint string
	Volumes    []Volume
	Logger     *slog.Logger // nil selects slog.Default
	// DisableForwarding makes each path component cost a round trip. It gains
	// nothing; it is for comparisons (journal/whole-path-forwarding.md).
	DisableForwarding bool
	// DisableIOUring selects /dev/fuse even where the kernel offers io_uring. It
	// saves a thread per CPU, and an upcall takes longer (journal/upcall-transport.md).
	DisableIOUring bool
}

// Namespace is a read-only tmpfs with one FUSE connection for each volume
// mounted in it. Each volume therefore has its own st_dev, request queue and
// rename lock, and walking to a volume costs no upcall.
type Namespace struct {
	mountpoint  string
	fileSystems []*fileSystem
}

// Mount mounts the namespace, in place of one whose process has died. It does
// not wait for any server.
func Mount(options Options) (*Namespace, error) {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	mountpoint, err := filepath.Abs(options.Mountpoint)
	if err != nil {
		return nil, err
	}
	// New connections cover the dead ones, so that no call meanwhile finds an empty directory.
	isDead := func(volume Volume) bool { return isDeadMount(mountpoint + volume.Path) }
	if slices.ContainsFunc(options.Volumes, func(volume Volume) bool { return !isDead(volume) }) {
		if slices.ContainsFunc(options.Volumes, isDead) { // the cluster map has changed
			if err := detach(mountpoint); err != nil {
				return nil, err
			}
		}
		if err := mountRoot(mountpoint, options.Volumes); err != nil {
			return nil, fmt.Errorf("mount %s (this needs CAP_SYS_ADMIN): %w", mountpoint, err)
		}
	}
	options.Mountpoint = mountpoint
	namespace := &Namespace{mountpoint: mountpoint}
	if err := namespace.mountVolumes(options); err != nil {
		return nil, errors.Join(err, namespace.Unmount())
	}
	return namespace, nil
}

func isDeadMount(path string) bool {
	err := unix.Statfs(path, new(unix.Statfs_t))
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

func detach(mountpoint string) error {
	if err := unix.Unmount(mountpoint, unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount %s: %w", mountpoint, err)
	}
	return nil
}

// mountRoot mounts the tmpfs once it has the volumes' directories and is read-only.
func mountRoot(mountpoint string, volumes []Volume) error {
	context, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(context)
	if err := errors.Join(unix.FsconfigSetString(context, "source", "nelfs"), unix.FsconfigSetString(context, "mode", "755"), unix.FsconfigCreate(context)); err != nil {
		return os.NewSyscallError("fsconfig", err)
	}
	root, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOSUID)
	if err != nil {
		return os.NewSyscallError("fsmount", err)
	}
	defer unix.Close(root)
	rootPath := fmt.Sprintf("/proc/self/fd/%d", root)
	for _, volume := range volumes {
		path := filepath.Join(rootPath, volume.Path)
		err = errors.Join(err, os.MkdirAll(path, 0o755))
		for directory := path; directory != rootPath; directory = filepath.Dir(directory) {
			err = errors.Join(err, os.Chmod(directory, 0o755)) // whatever the umask
		}
	}
	if err := errors.Join(err, unix.MountSetattr(root, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})); err != nil {
		return err
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(root, "", unix.AT_FDCWD, mountpoint, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS))
}

func (n *Namespace) mountVolumes(options Options) error {
	for _, volume := range options.Volumes {
		fileSystem, err := mountFileSystem(volume.Client, volume.Path, options)
		if err != nil {
			return err
		}
		volume.Client.SetKernel(fileSystem)
		n.fileSystems = append(n.fileSystems, fileSystem)
	}
	return nil
}

// Wait returns when every volume has been unmounted, by Unmount or by umount(8).
func (n *Namespace) Wait() {
	for _, fileSystem := range n.fileSystems {
		<-fileSystem.device.Done()
	}
}

// Unmount removes the namespace. Programs that still use it get ENOTCONN.
func (n *Namespace) Unmount() error {
	var err error
	for _, fileSystem := range n.fileSystems {
		err = errors.Join(err, fileSystem.device.Unmount())
	}
	for err == nil && isDeadMount(n.mountpoint) { // predecessors of a volume at the root
		err = detach(n.mountpoint)
	}
	if detachErr := detach(n.mountpoint); !errors.Is(detachErr, unix.EINVAL) { // EINVAL: already unmounted
		err = errors.Join(err, detachErr)
	}
	return err
}
