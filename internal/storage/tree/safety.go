package tree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
)

// ErrUnsafeFileSystem means that a power loss could defeat recovery.
var ErrUnsafeFileSystem = errors.New("recovery from power loss is not sound on this file system")

var errInlineData = errors.New("ext4 has inline_data, so small directories cannot be opened by their IDs; copy the tree to a file system without that feature")

// CacheInlineDirectories looks up every directory below directory if its file system has
// inline_data. They can then be opened by their IDs, for as long as the kernel keeps them cached.
func CacheInlineDirectories(directory string) {
	if errors.Is(CheckFileSystem(directory), errInlineData) {
		_ = filepath.WalkDir(directory+"/", func(string, fs.DirEntry, error) error { return nil }) // it returns no error
	}
}

// From Documentation/filesystems/ext4/super.rst.
const (
	ext4CompatibleFeaturesOffset = 1024 + 0x5c
	ext4FeatureFastCommit        = 0x400
	ext4FeatureInlineData        = 0x8000 // of the incompatible features, which follow the compatible ones
)

// xfsGeometry is struct xfs_fsop_geom_v1 of fs/xfs/libxfs/xfs_fs.h.
type xfsGeometry struct {
	blockSize, _       uint32
	groupBlockCount    uint32
	groupCount         uint32
	_, sectorSize      uint32
	_                  [2]uint64
	realtimeBlockCount uint64
	_                  [11]uint32
	flags              uint32
	_                  [2]uint64
}

const (
	ioctlXFSGeometry   = 0x80705864
	xfsGeometryBigTime = 1 << 21
)

func readXFSGeometry(fd uintptr) (geometry xfsGeometry, _ error) {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, ioctlXFSGeometry, uintptr(unsafe.Pointer(&geometry))); errno != 0 {
		return geometry, os.NewSyscallError("XFS_IOC_FSGEOMETRY_V1", errno)
	}
	return geometry, nil
}

// CheckFileSystem returns nil if directory is on a file system that commits
// each metadata operation atomically and in order, as recovery assumes.
func CheckFileSystem(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return fmt.Errorf("statfs %q: %w", directory, err)
	}
	var cause error
	switch status.Type {
	case unix.XFS_SUPER_MAGIC:
		cause = checkXFS(directory)
	case unix.EXT4_SUPER_MAGIC:
		cause = checkExt4(directory)
	case unix.TMPFS_MAGIC:
		cause = errors.New("tmpfs is not durable; use ext4 or XFS")
	default:
		return fmt.Errorf("%q is on %s; use ext4 or XFS", directory, mounttable.FormatType(status.Type))
	}
	if cause != nil {
		return fmt.Errorf("%q: %w: %w", directory, ErrUnsafeFileSystem, cause)
	}
	return nil
}

// HasNanoseconds is false on ext4 with 128-byte inodes, which have room for neither those nor a birth time.
func (t *Tree) HasNanoseconds() bool {
	var status unix.Statx_t
	err := unix.Statx(t.rootFD, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status)
	return err != nil || t.fileSystemType != unix.EXT4_SUPER_MAGIC || status.Mask&unix.STATX_BTIME != 0
}

// Has32BitTimes is true on XFS without bigtime, which stores no time after January 2038.
func (t *Tree) Has32BitTimes() bool {
	if t.fileSystemType != unix.XFS_SUPER_MAGIC {
		return false
	}
	geometry, err := readXFSGeometry(uintptr(t.rootFD))
	return err == nil && geometry.flags&xfsGeometryBigTime == 0
}

func checkXFS(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status); err != nil {
		return err
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return errors.New("XFS version 4 has no birth times, which file IDs need; copy the tree to a new file system")
	}
	geometry, err := readXFSGeometry(file.Fd())
	if err != nil {
		return err
	}
	if geometry.realtimeBlockCount != 0 { // Tree.Sync flushes only the data device
		return errors.New("XFS has a realtime device, whose cache syncfs does not flush; copy the tree to a file system without one")
	}
	return nil
}

// getDeviceName returns the name that a block device has in /dev.
func getDeviceName(device uint64) (string, error) {
	link, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	return filepath.Base(link), err
}

func checkExt4(directory string) error {
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return err
	}
	name, err := getDeviceName(status.Dev)
	if err != nil {
		return err
	}
	journalTask, err := os.ReadFile(filepath.Join("/sys/fs/ext4", name, "journal_task"))
	if err != nil {
		return err
	}
	if strings.TrimSpace(string(journalTask)) == "<none>" {
		return fmt.Errorf("ext4 has no journal; add one with tune2fs -O has_journal /dev/%s", name)
	}
	options, err := os.ReadFile(filepath.Join("/proc/fs/ext4", name, "options"))
	if err != nil {
		return err
	}
	if slices.Contains(strings.Fields(string(options)), "nobarrier") {
		return errors.New("ext4 is mounted with nobarrier; remount it with barrier")
	}
	// Its journal can commit a new block before that block's data, which recovery takes for the file's own.
	if slices.Contains(strings.Fields(string(options)), "data=writeback") {
		return errors.New("ext4 is mounted with data=writeback, so a file can have another's old data after a power loss; unmount it, and mount it with data=ordered")
	}
	device, err := os.Open(filepath.Join("/dev", name))
	if err != nil {
		return err
	}
	defer func() { _ = device.Close() }()
	var features [8]byte
	if _, err := device.ReadAt(features[:], ext4CompatibleFeaturesOffset); err != nil {
		return err
	}
	if binary.LittleEndian.Uint32(features[:])&ext4FeatureFastCommit != 0 {
		return fmt.Errorf("ext4 has fast_commit; remove it with tune2fs -O ^fast_commit /dev/%s", name)
	}
	// open_by_handle_at needs a directory's "..", which ext4_get_parent does not find in an inline one.
	if binary.LittleEndian.Uint32(features[4:])&ext4FeatureInlineData != 0 {
		return errInlineData
	}
	return nil
}
