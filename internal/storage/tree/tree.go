// Package tree reaches the inodes of a backing file system by file ID.
//
// A file ID is the inode number and generation, so it converts to and from the
// kernel's file handle with no index, except for the files in Aliases. On XFS
// the upper half of Generation comes from the birth time: XFS counts generations
// up, so after a power loss it issues those of the lost files again. Generation is
// XORed with a salt, so that another replica's ID never names an inode here, even
// if both trees are on one file system.
package tree

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Handle types, from enum fid_type and fs/xfs/xfs_export.h in the kernel.
const (
	handleInode32    = 0x01 // 32-bit inode, generation; on tmpfs: generation, 64-bit inode
	handleXFSInode64 = 0x81 // 64-bit inode, generation
)

// Tree is an exported directory.
type Tree struct {
	Root           protocol.FileID
	Aliases        Aliases
	rootKernelID   protocol.FileID
	salt           uint64
	mountID        int
	rootFD         int
	usageFD        int // see SetUsageDirectory
	fileSystemType int64
	mountFlags     atomic.Int64 // from statfs, at Open or RefreshMount
	ext4Device     *os.File     // nil on other file systems
	device         uint64
	nodev          *nodevMount // may be nil
	allocationLock *sync.RWMutex
	writeback      writebackTable
}

// Open opens the export directory, which is on ext4, XFS or tmpfs.
func Open(directory string) (*Tree, error) {
	fd, err := unix.Open(directory, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open export directory %q: %w", directory, err)
	}
	t := &Tree{rootFD: fd, usageFD: fd}
	if err := t.identifyRoot(); err != nil {
		t.Close()
		return nil, fmt.Errorf("export directory %q: %w", directory, err)
	}
	return t, nil
}

func (t *Tree) identifyRoot() (err error) {
	var status unix.Statfs_t
	if err := unix.Fstatfs(t.rootFD, &status); err != nil {
		return err
	}
	var rootStatus unix.Stat_t
	if err := unix.Fstat(t.rootFD, &rootStatus); err != nil {
		return err
	}
	t.device, t.allocationLock = rootStatus.Dev, getAllocationLock(rootStatus.Dev)
	t.mountFlags.Store(status.Flags)
	if t.fileSystemType = status.Type; status.Type == unix.EXT4_SUPER_MAGIC {
		t.ext4Device = openExt4Device(rootStatus.Dev)
	}
	var mountID int
	if t.Root, mountID, err = t.readKernelID(t.rootFD, ""); err != nil {
		return fmt.Errorf("name_to_handle_at: %w", err)
	}
	root, err := t.OpenFile(t.Root, unix.O_PATH)
	if err != nil {
		return fmt.Errorf("open_by_handle_at: %w; the server must run as root, with CAP_DAC_READ_SEARCH", err)
	}
	root.Close()
	t.mountID, t.rootKernelID = mountID, t.Root
	return nil
}

// SetSalt changes every kernel ID, and sets Root from the aliases. No other call may be running.
func (t *Tree) SetSalt(salt uint64) {
	t.rootKernelID.Generation ^= t.salt ^ salt
	t.salt, t.Root = salt, t.Aliases.getID(t.rootKernelID)
}

// AssignRoot gives the export directory the ID that another replica's has. No other call may be running.
func (t *Tree) AssignRoot(id protocol.FileID) {
	if root := (Alias{id, t.rootKernelID}); !t.Aliases.IsBound(root) { // Bind drops other IDs with its inode number
		t.Aliases.Bind(root)
	}
	t.Root = id
}

// GetFileSystemType returns the magic number from statfs.
func (t *Tree) GetFileSystemType() int64 { return t.fileSystemType }

// Close releases the export directory.
func (t *Tree) Close() {
	t.CloseShared()
	t.writeback.removeFilesBefore(math.MaxUint64)
	t.Aliases.close()
	t.nodev.close()
	_ = t.ext4Device.Close() // it was only read, or is nil
	_ = unix.Close(t.rootFD)
}

// OpenFile opens a file with the server's privilege, whatever the calling
// thread's credentials. It gives ESTALE if the file no longer exists.
func (t *Tree) OpenFile(id protocol.FileID, flags int) (*File, error) {
	if id == t.Root && flags == unix.O_PATH && t.mountID != 0 {
		return t.borrowRoot(), nil
	}
	kernelID, exists := t.Aliases.getKernelID(id)
	handle, isValid := t.encodeHandle(kernelID)
	if err := t.Aliases.Err(); err != nil {
		return nil, err
	} else if !exists || !isValid {
		return nil, unix.ESTALE
	}
	file := &File{ID: id, KernelID: kernelID}
	var err error
	identity.RunAsRoot(func() {
		if file.FD, err = openByHandle(t.rootFD, unix.NewFileHandle(handle.kind, handle.words[:handle.size]), flags|unix.O_CLOEXEC); errors.Is(err, unix.ESTALE) {
			err = t.confirmRemoval(uint32(kernelID.Inode))
		}
	})
	if err != nil && !errors.Is(err, unix.ESTALE) && flags != unix.O_PATH && t.fileSystemType == unix.XFS_SUPER_MAGIC {
		// The error, such as ENOTDIR, may be that of a later file with the same handle and another birth time.
		found, findErr := t.OpenFile(id, unix.O_PATH)
		if found.Close(); errors.Is(findErr, unix.ESTALE) {
			err = findErr
		}
	}
	if err != nil {
		return nil, err
	}
	if err := t.checkGeneration(file); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// kernelHandle is struct file_handle, with room for MAX_HANDLE_SZ.
type kernelHandle struct {
	size  uint32
	kind  int32
	words [128]byte
}

// encodeHandle returns false if no file here can have kernelID.
func (t *Tree) encodeHandle(kernelID protocol.FileID) (_ kernelHandle, isValid bool) {
	order, inode, unsalted := binary.NativeEndian, kernelID.Inode, kernelID.Generation^t.salt
	handle, generation := kernelHandle{kind: handleInode32}, uint32(unsalted)
	words := handle.words[:0]
	switch t.fileSystemType {
	case unix.XFS_SUPER_MAGIC:
		handle.kind, words = handleXFSInode64, order.AppendUint32(order.AppendUint64(words, inode), generation)
	case unix.TMPFS_MAGIC:
		words = order.AppendUint32(order.AppendUint32(order.AppendUint32(words, generation), uint32(inode)), uint32(inode>>32))
	default:
		words = order.AppendUint32(order.AppendUint32(words, uint32(inode)), generation)
	}
	handle.size = uint32(len(words))
	// ext4 must not get another replica's inode number. It reads the inode table without
	// checking its bitmap, and reports corruption if that part is not initialized yet.
	return handle, unsalted>>32 == 0 || t.fileSystemType == unix.XFS_SUPER_MAGIC
}

// checkGeneration gives ESTALE if the kernel has opened a later file for the handle of file.KernelID.
func (t *Tree) checkGeneration(file *File) error {
	unsalted := file.KernelID.Generation ^ t.salt
	if birth, err := t.readBirth(file.FD, ""); err != nil || birth != unsalted>>32 {
		return cmp.Or(err, error(unix.ESTALE))
	}
	if uint32(unsalted) == 0 { // to ext4, it matches any (ext4_nfs_get_inode)
		if actual, _, err := t.readKernelID(file.FD, ""); err != nil || actual != file.KernelID {
			return cmp.Or(err, error(unix.ESTALE))
		}
	}
	return nil
}

func (t *Tree) borrowRoot() *File {
	return &File{FD: t.rootFD, ID: t.Root, KernelID: t.rootKernelID, isBorrowed: true}
}

// OpenChild looks name up in directory with the calling thread's credentials.
// It follows no symlink and enters no other mount.
func (t *Tree) OpenChild(directory *File, name string) (*File, error) {
	return t.OpenDescendant(directory, name)
}

// OpenDescendant is OpenChild for a relative path without "..". A symlink before its last component gives ELOOP.
func (t *Tree) OpenDescendant(directory *File, path string) (*File, error) {
	fd, err := unix.Openat2(directory.FD, path, &unix.OpenHow{
		Flags:   unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC,
		Resolve: unix.RESOLVE_NO_XDEV | unix.RESOLVE_NO_SYMLINKS,
	})
	if err != nil {
		return nil, err
	}
	return t.adoptFile(fd)
}

// OpenDirectory opens a directory outside the export, on the same mount.
func (t *Tree) OpenDirectory(path string) (*File, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", path, err)
	}
	return t.adoptFile(fd)
}

// CreateUnnamed makes a regular file as if in directory, with the calling
// thread's credentials and umask. It has no name, so a crash removes it.
func (t *Tree) CreateUnnamed(directory *File, mode uint32) (*File, error) {
	fd, err := unix.Openat(directory.FD, ".", unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, mode&^unix.S_IFMT)
	if err != nil {
		return nil, err
	}
	return t.adoptFile(fd)
}

func (t *Tree) adoptFile(fd int) (*File, error) {
	id, _, err := t.readKernelID(fd, "")
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	file := &File{FD: fd, ID: t.Aliases.getID(id), KernelID: id}
	if err := t.Aliases.Err(); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// FindByPath identifies the file at path without opening it. The kernel follows
// symlinks in all but the last component, so the caller must know those to be directories.
func (t *Tree) FindByPath(base *File, path string) (File, error) {
	id, mountID, err := t.readKernelID(base.FD, path)
	if err == nil && mountID != t.mountID {
		err = unix.EXDEV
	}
	file := File{FD: base.FD, Path: path, isBorrowed: true, ID: t.Aliases.getID(id), KernelID: id}
	if err = cmp.Or(err, t.Aliases.Err()); err == nil {
		markRecent(file.ID)
	}
	return file, err
}

func (t *Tree) readKernelID(fd int, path string) (id protocol.FileID, mountID int, err error) {
	terminatedPath, err := terminatePath(path)
	if err != nil {
		return id, 0, err
	}
	var mount int32
	var handle kernelHandle
	handle.size = uint32(len(handle.words))
	var errno unix.Errno
	if path == "" { // as in File.Stat
		_, _, errno = unix.RawSyscall6(unix.SYS_NAME_TO_HANDLE_AT, uintptr(fd), uintptr(unsafe.Pointer(terminatedPath)), uintptr(unsafe.Pointer(&handle)),
			uintptr(unsafe.Pointer(&mount)), unix.AT_EMPTY_PATH, 0)
	} else {
		_, _, errno = unix.Syscall6(unix.SYS_NAME_TO_HANDLE_AT, uintptr(fd), uintptr(unsafe.Pointer(terminatedPath)), uintptr(unsafe.Pointer(&handle)),
			uintptr(unsafe.Pointer(&mount)), unix.AT_EMPTY_PATH, 0)
	}
	if errno != 0 {
		return id, 0, errno
	}
	mountID = int(mount)
	if id, err = t.decodeHandle(&handle); err != nil {
		return id, mountID, err
	}
	birth, err := t.readBirth(fd, path)
	id.Generation ^= birth<<32 ^ t.salt
	return id, mountID, err
}

// readBirth returns the upper half of a file's Generation.
func (t *Tree) readBirth(fd int, path string) (uint64, error) {
	if t.fileSystemType != unix.XFS_SUPER_MAGIC {
		return 0, nil
	}
	file := File{FD: fd, Path: path}
	err := file.Stat()
	birth := file.Attributes.BirthTime
	return uint64(uint32(birth.Seconds)*1e9 + birth.Nanoseconds), err
}

func (t *Tree) decodeHandle(handle *kernelHandle) (protocol.FileID, error) {
	order, words := binary.NativeEndian, handle.words[:handle.size]
	switch {
	case t.fileSystemType == unix.TMPFS_MAGIC && len(words) == 12:
		return protocol.FileID{Inode: uint64(order.Uint32(words[4:])) | uint64(order.Uint32(words[8:]))<<32, Generation: uint64(order.Uint32(words))}, nil
	case handle.kind == handleXFSInode64 && len(words) == 12:
		return protocol.FileID{Inode: order.Uint64(words), Generation: uint64(order.Uint32(words[8:]))}, nil
	case handle.kind == handleInode32 && len(words) == 8:
		return protocol.FileID{Inode: uint64(order.Uint32(words)), Generation: uint64(order.Uint32(words[4:]))}, nil
	}
	return protocol.FileID{}, fmt.Errorf("unsupported file handle type %#x; use ext4 or XFS", handle.kind)
}

// ModifiesExchangedDirectories reports whether RENAME_EXCHANGE sets the mtime of
// a directory that gets another parent (xfs_dir_exchange_children).
func (t *Tree) ModifiesExchangedDirectories() bool { return t.fileSystemType == unix.XFS_SUPER_MAGIC }

// Sync makes everything on the file system durable. regularFile is any on it.
// XFS's syncfs flushes the device only by forcing its log, which does nothing if
// that is clean. fdatasync of a regular file always flushes it (xfs_file_fsync).
// After a failure, each later call fails too.
func (t *Tree) Sync(regularFile *File) error {
	return t.writeback.runSync(func() error {
		if err := unix.Syncfs(t.rootFD); err != nil {
			return err
		}
		return unix.Fdatasync(regularFile.FD)
	})
}
