package fusefs

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/sys/fusectl"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

// mountFlags has MS_NODEV because the kernel would open a device node without
// any permission check.
const mountFlags = unix.MS_NODEV | unix.MS_NOSUID

// SourcePrefix starts the source of every mount in the mount table.
const SourcePrefix = "nelfs:"

// Volume is one part of the namespace.
type Volume struct {
	Path   string // absolute within the mountpoint, and not below another volume's
	Client *client.Client
	// IsRemoved: Remove has taken it from Path. It ends with its last bind mount or open file.
	IsRemoved bool
}

// Description is what the mount command asked for, and what an upgrade keeps.
type Description struct {
	Source string  // for the mount table; "nelfs:/" by default
	Flags  uintptr // MS_ flags of each volume
	// Subdirectory, if not empty, is the directory to show of the only volume, whose Path is "/".
	Subdirectory string
	// UsesHelper: mount.nelfs made the mount. IsNetworkDevice: with the option _netdev.
	UsesHelper, IsNetworkDevice bool
}

// Options configure a Namespace.
type Options struct {
	Description
	Mountpoint string
	Volumes    []Volume
	Logger     *slog.Logger // nil selects slog.Default
	// DisableForwarding makes each path component cost a round trip. It gains
	// nothing; it is for comparisons (journal/whole-path-forwarding.md).
	DisableForwarding bool
}

// getSource returns the source of the mount at path. That of the mountpoint is
// Source unchanged, by which `mount -a` knows that it is mounted.
func (o *Options) getSource(path string) string {
	source := cmp.Or(o.Source, SourcePrefix+"/")
	if path == "/" {
		return source
	}
	return filepath.Join(source, path)
}

// Namespace is a read-only tmpfs with one FUSE connection for each volume
// mounted in it, or just the connection of a volume whose Path is "/". Each
// volume therefore has its own st_dev, request queue and rename lock, and walking
// to a volume costs no upcall. It is not safe for concurrent use.
//
// Anybody may unmount a part of it and mount something else there. So it keeps
// no mount busy, and checks the device at a path before it changes that mount.
type Namespace struct {
	options Options // without Volumes
	root    *root   // nil without a tmpfs
	volumes []*mountedVolume
	ended   chan struct{} // see Ended
}

type mountedVolume struct {
	Volume
	fs *fileSystem
}

// ProbeKernel runs the probes whose results requests need. Later calls return at once.
func ProbeKernel() {
	kernel.ProbeFilePositions()
	kernel.GetFeatures()
}

func newNamespace(options Options) *Namespace {
	ProbeKernel() // before any request waits for it
	options.Logger, options.Volumes = cmp.Or(options.Logger, slog.Default()), nil
	return &Namespace{options: options, ended: make(chan struct{}, 1)}
}

// Mount mounts the namespace, in place of one whose process has died. It does
// not wait for any server.
func Mount(options Options) (_ *Namespace, err error) {
	if remedy, err := caller.CheckInspection("/"); err != nil {
		return nil, fmt.Errorf("cannot inspect the callers' system calls, which appends and io_uring require: %w; %s", err, remedy)
	}
	if options.Mountpoint, err = mounttable.ResolvePath(options.Mountpoint); err != nil {
		return nil, err
	}
	n := newNamespace(options)
	if err := checkSysctls(); err != nil { // after the probes, which load the module
		return nil, err
	}
	isReused, err := n.replacePredecessor(options.Volumes)
	if err != nil {
		return nil, err
	}
	if len(options.Volumes) != 1 || options.Volumes[0].Path != "/" {
		n.recordUserOptions("/", "helper=nelfs") // umount(8) alone would find the tmpfs busy
		if n.root, err = openRoot(options.Mountpoint, options.getSource("/"), isReused); err != nil {
			return nil, fmt.Errorf("mount %s (this needs CAP_SYS_ADMIN): %w", options.Mountpoint, err)
		}
	}
	for _, volume := range options.Volumes {
		if err := n.Add(volume); err != nil {
			return nil, errors.Join(err, n.Unmount())
		}
	}
	return n, nil
}

// checkSysctls returns an error if the kernel's settings would make a new connection unsafe.
func checkSysctls() (err error) {
	for _, problem := range kernel.CheckSysctls("/") {
		err = errors.Join(err, problem)
	}
	return err
}

// recordUserOptions records options in utab, before the mount at path. If systemd saw that without
// _netdev, even briefly, it would order it before local-fs.target as well as
// after the network, which can stall a boot.
func (n *Namespace) recordUserOptions(path string, options ...string) {
	if !n.options.UsesHelper {
		return
	} else if n.options.IsNetworkDevice {
		options = append(options, "_netdev")
	}
	if err := mounttable.SetUserOptions(n.options.getSource(path), filepath.Join(n.options.Mountpoint, path), strings.Join(options, ",")); err != nil {
		n.options.Logger.Warn("cannot record the mount's options; unmount it with `umount --recursive`", "error", err)
	}
}

// ListDeadDevices returns the st_dev of each volume that a dead process has left at
// the canonical mountpoint, or an error if a running process serves it.
func ListDeadDevices(mountpoint string) (devices []uint64, _ error) {
	mounts, err := listDeadMounts(mountpoint)
	for _, mount := range mounts {
		if mount.Type == fusedev.FileSystemType {
			devices = append(devices, mount.Device)
		}
	}
	return devices, err
}

// checkMountpoint returns an error if a running process serves the canonical mountpoint.
func checkMountpoint(mountpoint string) error {
	_, err := listDeadMounts(mountpoint)
	return err
}

// listDeadMounts returns what a dead process has left at mountpoint, the top mount there last.
func listDeadMounts(mountpoint string) ([]mounttable.Mount, error) {
	table, err := mounttable.Read()
	top, _ := table.FindTop(mountpoint)
	if err != nil || !strings.HasPrefix(top.Source, SourcePrefix) {
		return nil, err
	}
	mounts := append(table.ListDescendants(top), top)
	for _, mount := range mounts {
		if mount.Type == fusedev.FileSystemType && !isDeadMount(mount.Path) {
			return nil, fmt.Errorf("%s is already mounted by a running process; unmount it first, or run `nelfs upgrade` to replace that process", mount.Path)
		}
	}
	return mounts, nil
}

// isDeadMount makes an upcall that needs no server.
func isDeadMount(path string) bool {
	_, err := unix.Getxattr(path, pathwalk.LibraryPrefix, nil)
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

// replacePredecessor keeps a dead process's mounts if volumes cover them all,
// so that no call meanwhile finds an empty directory, and otherwise detaches them.
func (n *Namespace) replacePredecessor(volumes []Volume) (isReused bool, _ error) {
	dead, err := listDeadMounts(n.options.Mountpoint)
	if len(dead) == 0 {
		return false, err
	}
	isDirect := len(volumes) == 1 && volumes[0].Path == "/"
	isCovered := func(mount mounttable.Mount) bool {
		if mount.Type != fusedev.FileSystemType {
			return !isDirect && mount.Source == n.options.getSource("/")
		}
		return slices.ContainsFunc(volumes, func(volume Volume) bool { return n.getPath(volume) == mount.Path })
	}
	if !slices.ContainsFunc(dead, func(mount mounttable.Mount) bool { return !isCovered(mount) }) {
		return true, nil
	}
	return false, unmount(n.options.Mountpoint, unix.MNT_DETACH)
}

func (n *Namespace) getPath(volume Volume) string {
	return filepath.Join(n.options.Mountpoint, volume.Path)
}

func unmount(path string, flags int) error {
	if err := unix.Unmount(path, flags); err != nil {
		return &os.PathError{Op: "unmount", Path: path, Err: err}
	}
	return nil
}

// findTop returns the visible mount at path, or the zero Mount.
func findTop(path string) mounttable.Mount {
	table, _ := mounttable.Read() // Mount has read it, so /proc is there
	top, _ := table.FindTop(path)
	return top
}

func (v *mountedVolume) isAttached() bool {
	select {
	case <-v.fs.device.Done(): // its device number may be another's by now
		return false
	default:
		return findTop(v.fs.device.GetMountpoint()).Device == v.fs.device.GetNumber()
	}
}

// HasRoot reports whether the namespace's tmpfs is at its mountpoint, so that volumes can be added.
func (n *Namespace) HasRoot() bool {
	return n.root != nil && findTop(n.options.Mountpoint).Device == n.root.device
}

// MakeDirectory creates path in the tmpfs, for a mount that is no volume. HasRoot must be true.
func (n *Namespace) MakeDirectory(path string) error { return n.root.makeDirectory(path) }

// RemoveDirectory undoes MakeDirectory, unless path is a mountpoint or not empty.
func (n *Namespace) RemoveDirectory(path string) { n.root.removeDirectory(path) }

// Add mounts a volume.
func (n *Namespace) Add(volume Volume) error {
	if err := checkSysctls(); err != nil {
		return err
	}
	if n.root != nil {
		if err := n.root.makeDirectory(volume.Path); err != nil {
			return err
		}
	}
	n.recordUserOptions(volume.Path)
	fs, err := mountFileSystem(volume.Client, volume.Path, n.options)
	if err == nil {
		n.register(&mountedVolume{volume, fs})
	}
	return err
}

func (n *Namespace) register(volume *mountedVolume) {
	volume.Client.SetKernel(volume.fs)
	n.volumes = append(n.volumes, volume)
	go func() {
		<-volume.fs.device.Done()
		select {
		case n.ended <- struct{}{}:
		default:
		}
	}()
}

// Remove unmounts the volume at path, or gives EBUSY while it is in use.
func (n *Namespace) Remove(path string) error {
	for _, volume := range n.volumes {
		if volume.Path != path || volume.IsRemoved {
			continue
		}
		if volume.isAttached() {
			if err := unmount(n.getPath(volume.Volume), 0); err != nil {
				return err
			}
			volume.IsRemoved = true
			defer n.root.removeDirectory(path)
			return detachDeadMounts(n.getPath(volume.Volume))
		}
		volume.IsRemoved = true
	}
	return nil
}

// Abort ends the volume of aborted, and detaches it unless it is the whole mount. Programs that still use it get ENOTCONN, or SIGBUS from a mapping.
func (n *Namespace) Abort(aborted *client.Client) error {
	volume := n.volumes[slices.IndexFunc(n.volumes, func(volume *mountedVolume) bool { return volume.Client == aborted })]
	files, err := fusectl.OpenAbortFiles([]uint64{volume.fs.device.GetNumber()})
	select {
	case <-volume.fs.device.Done(): // its device number may be another's by now
		for _, file := range files {
			file.Close()
		}
		return nil
	default:
	}
	if volume.IsRemoved = true; n.root != nil && volume.isAttached() {
		_ = unmount(n.getPath(volume.Volume), unix.MNT_DETACH) // a walk that finds the mountpoint gone detaches it too
	}
	return errors.Join(err, fusectl.Abort(files))
}

// detachDeadMounts removes the connections at path that have been aborted, or that crashed processes have left.
func detachDeadMounts(path string) error {
	for findTop(path).Type == fusedev.FileSystemType && isDeadMount(path) {
		if err := unmount(path, unix.MNT_DETACH); err != nil && findTop(path).Type == fusedev.FileSystemType {
			return err
		}
	}
	return nil
}

// ListVolumes returns the volumes that TakeEnded has not.
func (n *Namespace) ListVolumes() (volumes []Volume) {
	for _, volume := range n.volumes {
		volumes = append(volumes, volume.Volume)
	}
	return volumes
}

// ListPageFiles returns each volume's files by its st_dev.
func (n *Namespace) ListPageFiles() map[uint64]fusedev.PageFiles {
	files := map[uint64]fusedev.PageFiles{}
	for _, volume := range n.volumes {
		files[volume.fs.device.GetNumber()] = volume.fs.device.GetPageFiles()
	}
	return files
}

// Ended returns a channel that gets a value when TakeEnded may have a result.
func (n *Namespace) Ended() <-chan struct{} { return n.ended }

// TakeEnded forgets and returns the volumes that are no longer mounted anywhere, nor in use.
func (n *Namespace) TakeEnded() (ended []Volume) {
	n.volumes = slices.DeleteFunc(n.volumes, func(volume *mountedVolume) bool {
		select {
		case <-volume.fs.device.Done():
			ended = append(ended, volume.Volume)
			return true
		default:
			return false
		}
	})
	return ended
}

// Remount gives every volume, and those added later, other MS_ flags.
func (n *Namespace) Remount(flags uintptr) error {
	for index, volume := range n.volumes {
		if err := n.remountVolume(volume, flags); err != nil {
			for _, changed := range n.volumes[:index] {
				err = errors.Join(err, n.remountVolume(changed, n.options.Flags))
			}
			return err
		}
	}
	n.options.Flags = flags
	return nil
}

func (n *Namespace) remountVolume(volume *mountedVolume, flags uintptr) error {
	if path := n.getPath(volume.Volume); volume.isAttached() {
		if err := unix.Mount("", path, "", unix.MS_REMOUNT|mountFlags|flags, ""); err != nil {
			return fmt.Errorf("remount %s: %w; `fuser -vm` lists the processes that write to it", path, err)
		}
	}
	return nil
}

// Unmount removes the namespace. Programs that still use it get ENOTCONN, or SIGBUS from a mapping.
func (n *Namespace) Unmount() (err error) {
	var group sync.WaitGroup
	for _, volume := range n.volumes {
		group.Go(func() {
			volume.fs.device.EndPageUse()
			volume.Client.WriteBackAllPages()
		})
	}
	group.Wait()
	for _, volume := range n.volumes {
		if volume.isAttached() {
			err = errors.Join(err, volume.fs.device.Unmount())
		}
	}
	if n.root == nil {
		return errors.Join(err, detachDeadMounts(n.options.Mountpoint))
	}
	defer n.root.file.Close()
	if n.HasRoot() && checkMountpoint(n.options.Mountpoint) == nil { // a new process may be using the tmpfs
		if detachErr := unmount(n.options.Mountpoint, unix.MNT_DETACH); n.HasRoot() { // umount(8) may have come first
			err = errors.Join(err, detachErr)
		}
	}
	return err
}
