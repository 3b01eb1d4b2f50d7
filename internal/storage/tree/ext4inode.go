package tree

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// open_by_handle_at gives ESTALE for a corrupt inode too, and ext4 has no call that tells whether an inode
// is allocated. Its bitmap is therefore read from the block device, whose page cache is ext4's own buffer cache.

// Offsets and flags, from Documentation/filesystems/ext4/super.rst, group_descr.rst and inodes.rst.
const (
	superblockOffset = 1024

	firstDataBlockOffset       = 0x14
	logBlockSizeOffset         = 0x18
	blocksPerGroupOffset       = 0x20
	inodesPerGroupOffset       = 0x28
	inodeSizeOffset            = 0x58
	incompatibleFeaturesOffset = 0x60
	readOnlyFeaturesOffset     = 0x64
	descriptorSizeOffset       = 0xfe
	firstMetaGroupOffset       = 0x104
	errorCountOffset           = 0x194
	backupGroupsOffset         = 0x24c

	featureMetaGroups       = 0x10   // incompatible
	feature64Bit            = 0x80   // incompatible
	featureXattrInodes      = 0x400  // incompatible
	featureSparseSuperblock = 0x1    // read-only
	featureProjects         = 0x2000 // read-only

	shortDescriptorSize   = 32
	inodeBitmapLowOffset  = 0x4
	inodeTableLowOffset   = 0x8
	groupFlagsOffset      = 0x12
	inodeBitmapHighOffset = 0x24
	inodeTableHighOffset  = 0x28
	flagInodesUnused      = 0x1

	inodeFlagsOffset   = 0x20
	flagXattrInode     = 0x200000
	inodeProjectOffset = 0x9c
)

// maxInodeCreationTime is how long an allocated inode may be unopenable before it counts
// as corrupt. It also covers the work queue that adds an error to the superblock's count.
const maxInodeCreationTime = time.Second

// openExt4Device returns nil if the device cannot be opened, which CheckFileSystem reports.
func openExt4Device(number uint64) *os.File {
	name, err := getDeviceName(number)
	if err != nil {
		return nil
	}
	device, err := os.Open(filepath.Join("/dev", name))
	if err != nil {
		return nil
	}
	_ = unix.Fadvise(int(device.Fd()), 0, 0, unix.FADV_RANDOM) // no readahead; it fails only for invalid arguments
	return device
}

// confirmRemoval follows an ESTALE for a handle with this inode number. It gives EIO instead if the
// inode stays allocated, cannot be opened with any generation, and ext4 has recorded an error.
func (t *Tree) confirmRemoval(inode uint32) error {
	if t.ext4Device == nil {
		return unix.ESTALE
	}
	anyGeneration := unix.NewFileHandle(handleInode32, binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, inode), 0))
	for delay := 50 * time.Microsecond; ; delay *= 2 {
		var superblock ext4Superblock
		if _, err := t.ext4Device.ReadAt(superblock[:], superblockOffset); err != nil {
			return unix.EIO
		}
		if isAllocated, err := superblock.isFileAllocated(t.ext4Device, inode); err != nil {
			return unix.EIO
		} else if !isAllocated {
			return unix.ESTALE
		}
		fd, err := openByHandle(t.rootFD, anyGeneration, unix.O_PATH|unix.O_CLOEXEC)
		switch isOverdue := delay > maxInodeCreationTime/2; {
		case err == nil: // another file has the number
			_ = unix.Close(fd)
			return unix.ESTALE
		case !errors.Is(err, unix.ESTALE), isOverdue && superblock.getField(errorCountOffset) == 0:
			return err
		case isOverdue:
			return unix.EIO
		}
		time.Sleep(delay)
	}
}

type ext4Superblock [1024]byte

func (s *ext4Superblock) getField(offset int) int64 {
	return int64(binary.LittleEndian.Uint32(s[offset:]))
}

func (s *ext4Superblock) getBlockSize() int64 { return 1024 << s.getField(logBlockSizeOffset) }

func (s *ext4Superblock) getDescriptorSize() int64 {
	if s.getField(incompatibleFeaturesOffset)&feature64Bit == 0 {
		return shortDescriptorSize
	}
	return int64(binary.LittleEndian.Uint16(s[descriptorSizeOffset:]))
}

func (s *ext4Superblock) getInodeSize() int64 {
	return int64(binary.LittleEndian.Uint16(s[inodeSizeOffset:]))
}

// ext4Descriptor describes a block group. Its second half is zero without feature64Bit.
type ext4Descriptor [2 * shortDescriptorSize]byte

func (d *ext4Descriptor) isUnused() bool { return d[groupFlagsOffset]&flagInodesUnused != 0 }

func (d *ext4Descriptor) getBlock(lowOffset, highOffset int) int64 {
	return int64(binary.LittleEndian.Uint32(d[highOffset:]))<<32 | int64(binary.LittleEndian.Uint32(d[lowOffset:]))
}

// findDescriptor returns the offset of a block group's descriptor in the device.
func (s *ext4Superblock) findDescriptor(group int64) int64 {
	blockSize := s.getBlockSize()
	countPerBlock := blockSize / s.getDescriptorSize()
	tableIndex := group / countPerBlock
	block := superblockOffset/blockSize + 1 + tableIndex
	if s.getField(incompatibleFeaturesOffset)&featureMetaGroups != 0 && tableIndex >= max(s.getField(firstMetaGroupOffset), 1) {
		// The block is in the first group that it describes. That number is even, so sparse_super puts no backup there.
		firstGroup := tableIndex * countPerBlock
		block = s.getField(firstDataBlockOffset) + firstGroup*s.getField(blocksPerGroupOffset)
		if s.getField(readOnlyFeaturesOffset)&featureSparseSuperblock == 0 || firstGroup == s.getField(backupGroupsOffset) || firstGroup == s.getField(backupGroupsOffset+4) {
			block++
		}
	}
	return block*blockSize + group%countPerBlock*s.getDescriptorSize()
}

// readDescriptor returns the descriptor of inode's block group, and inode's index in that group.
func (s *ext4Superblock) readDescriptor(device *os.File, inode uint32) (descriptor ext4Descriptor, index int64, _ error) {
	group, index := int64(inode-1)/s.getField(inodesPerGroupOffset), int64(inode-1)%s.getField(inodesPerGroupOffset)
	_, err := device.ReadAt(descriptor[:min(s.getDescriptorSize(), int64(len(descriptor)))], s.findDescriptor(group))
	return descriptor, index, err
}

// findInode returns the offset in the device of the inode at index in a block group.
func (s *ext4Superblock) findInode(descriptor *ext4Descriptor, index int64) int64 {
	return descriptor.getBlock(inodeTableLowOffset, inodeTableHighOffset)*s.getBlockSize() + index*s.getInodeSize()
}

// isFileAllocated is false for an inode that holds an xattr's value, which no handle opens.
func (s *ext4Superblock) isFileAllocated(device *os.File, inode uint32) (bool, error) {
	if inodeCount := s.getField(0); inode == 0 || int64(inode) > inodeCount {
		return false, nil
	}
	descriptor, index, err := s.readDescriptor(device, inode)
	if err != nil || descriptor.isUnused() {
		return false, err
	}
	var bits [1]byte
	if _, err := device.ReadAt(bits[:], descriptor.getBlock(inodeBitmapLowOffset, inodeBitmapHighOffset)*s.getBlockSize()+index/8); err != nil || bits[0]>>(index%8)&1 == 0 {
		return false, err
	}
	if s.getField(incompatibleFeaturesOffset)&featureXattrInodes == 0 {
		return true, nil
	}
	var flags [4]byte
	_, err = device.ReadAt(flags[:], s.findInode(&descriptor, index)+inodeFlagsOffset)
	return binary.LittleEndian.Uint32(flags[:])&flagXattrInode == 0, err
}

// readExt4ProjectID reads the inode table. ext4 copies each change of an inode into that buffer before the system call returns.
func (t *Tree) readExt4ProjectID(file *File) (uint32, error) {
	var superblock ext4Superblock
	var raw [inodeProjectOffset + 4]byte
	if _, err := t.ext4Device.ReadAt(superblock[:], superblockOffset); err != nil {
		return 0, err
	} else if superblock.getField(readOnlyFeaturesOffset)&featureProjects == 0 || superblock.getInodeSize() < int64(len(raw)) {
		return 0, errors.ErrUnsupported
	}
	descriptor, index, err := superblock.readDescriptor(t.ext4Device, uint32(file.KernelID.Inode))
	if err == nil {
		_, err = t.ext4Device.ReadAt(raw[:], superblock.findInode(&descriptor, index))
	}
	if err != nil || inodeExtraSizeOffset+int(binary.LittleEndian.Uint16(raw[inodeExtraSizeOffset:])) < len(raw) { // the inode predates the field
		return 0, err
	}
	return binary.LittleEndian.Uint32(raw[inodeProjectOffset:]), nil
}
