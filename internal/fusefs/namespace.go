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
	if slices.ContainsFunc(options.Volumes, func(volume Volume) bool { return isDeadMount(mountpoint + volume.Path) }) {
		if err := detach(mountpoint); err != nil {
			return nil, err
		}
	}
	if err := unix.Mount("nelfs", mountpoint, "tmpfs", mountFlags, "mode=755"); err != nil {
		return nil, fmt.Errorf("mount %s (this needs CAP_SYS_ADMIN): %w", mountpoint, err)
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

func (n *Namespace) mountVolumes(options Options) error {
	for _, volume := range options.Volumes {
		path := filepath.Join(n.mountpoint, volume.Path)
		if err := os.MkdirAll(path, 0o755); err != nil {
			return err
		}
		for directory := path; len(directory) > len(n.mountpoint); directory = filepath.Dir(directory) {
			if err := os.Chmod(directory, 0o755); err != nil { // whatever the umask
				return err
			}
		}
		fileSystem, err := mountFileSystem(volume.Client, volume.Path, options)
		if err != nil {
			return err
		}
		volume.Client.SetKernel(fileSystem)
		n.fileSystems = append(n.fileSystems, fileSystem)
		if path == n.mountpoint {
			return nil // the only volume covers the tmpfs
		}
	}
	return os.NewSyscallError("remount", unix.Mount("", n.mountpoint, "", unix.MS_REMOUNT|unix.MS_RDONLY|mountFlags, ""))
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
	if detachErr := detach(n.mountpoint); !errors.Is(detachErr, unix.EINVAL) { // EINVAL: already unmounted
		err = errors.Join(err, detachErr)
	}
	return err
}
