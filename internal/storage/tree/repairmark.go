package tree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// e2fsck and xfs_repair remove files and names without setting a ctime, and only while the file system is
// unmounted. e2fsck sets s_lastcheck. xfs_repair records no time, but rebuilds the inode header (AGI) of
// each allocation group with a log sequence number of zero, which the kernel replaces when it next writes that header.

const (
	lastCheckOffset = 0x40 // in ext4's superblock
	// The AGI is the third sector of its group. See struct xfs_agi in fs/xfs/libxfs/xfs_format.h.
	agiSectorIndex = 2
	agiLSNOffset   = 320
	agiMagic       = "XAGI"
)

// RepairMark is the state of a file system's metadata that an offline check changes.
type RepairMark struct {
	// Value is s_lastcheck on ext4, and the number of AGIs without a log sequence number on XFS.
	Value uint64
	// MountID is zero unless that is all AGIs, as on a new XFS. It then identifies the mount, before whose end the kernel writes one.
	MountID uint64
}

// HasRepairBetween reports whether the file system may have been checked between two results of ReadRepairMark.
func (t *Tree) HasRepairBetween(earlier, later RepairMark) bool {
	if t.fileSystemType == unix.XFS_SUPER_MAGIC && later.MountID == 0 {
		return later.Value > earlier.Value
	}
	return later != earlier
}

// ReadRepairMark reads the block device. It returns zero for a file system other than ext4 and XFS.
func (t *Tree) ReadRepairMark() (mark RepairMark, err error) {
	switch t.fileSystemType {
	case unix.XFS_SUPER_MAGIC:
		return t.readXFSRepairMark()
	case unix.EXT4_SUPER_MAGIC:
		var superblock ext4Superblock
		_, err = t.ext4Device.ReadAt(superblock[:], superblockOffset)
		mark.Value = uint64(superblock.getField(lastCheckOffset))
	}
	return mark, err
}

func (t *Tree) readXFSRepairMark() (mark RepairMark, _ error) {
	geometry, geometryErr := readXFSGeometry(uintptr(t.rootFD))
	name, err := getDeviceName(t.device)
	if err := errors.Join(geometryErr, err); err != nil {
		return mark, err
	}
	device, err := os.OpenFile(filepath.Join("/dev", name), os.O_RDONLY|unix.O_DIRECT, 0) // XFS bypasses the device's page cache
	if err != nil {
		return mark, err
	}
	defer device.Close()
	sectorSize := int(geometry.sectorSize)
	sectors, err := unix.Mmap(-1, 0, int(geometry.groupCount)*sectorSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return mark, err
	}
	defer func() { _ = unix.Munmap(sectors) }() // it fails only for invalid arguments
	var unloggedCount atomic.Uint64
	var readers errgroup.Group
	readers.SetLimit(inodeReaderCount)
	for index := range int(geometry.groupCount) {
		readers.Go(func() error {
			agi := sectors[index*sectorSize:][:sectorSize]
			if _, err := device.ReadAt(agi, int64(index)*int64(geometry.groupBlockCount)*int64(geometry.blockSize)+int64(agiSectorIndex*sectorSize)); err != nil {
				return err
			} else if string(agi[:len(agiMagic)]) != agiMagic {
				return fmt.Errorf("allocation group %d of %s has no inode header", index, device.Name())
			} else if binary.BigEndian.Uint64(agi[agiLSNOffset:]) == 0 {
				unloggedCount.Add(1)
			}
			return nil
		})
	}
	err = readers.Wait()
	if mark.Value = unloggedCount.Load(); err == nil && mark.Value == uint64(geometry.groupCount) {
		mark.MountID, err = identifyXFSMount(name)
	}
	return mark, err
}

// identifyXFSMount uses the file system's directory in sysfs, which gets a new inode number at each mount.
func identifyXFSMount(deviceName string) (uint64, error) {
	var status unix.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	err = errors.Join(err, unix.Stat(filepath.Join("/sys/fs/xfs", deviceName), &status))
	hash := fnv.New64a()
	hash.Write(binary.LittleEndian.AppendUint64(bootID, status.Ino))
	return hash.Sum64() | 1, err
}
