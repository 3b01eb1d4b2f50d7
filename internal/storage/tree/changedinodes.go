package tree

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Every change to a file or directory sets its ctime, and no system call sets an earlier one. So the inode
// table shows what has changed. It is read in large sequential pieces, 256 bytes for each file, and no directory is read.

const (
	inodeReaderCount = 32
	// ext4ReadSize is how much of an inode table one read takes.
	ext4ReadSize = 256 << 10
	// xfsBatchCount is how many inodes one XFS_IOC_BULKSTAT returns.
	xfsBatchCount = 1024
)

// Offsets, from Documentation/filesystems/ext4/super.rst, group_descr.rst and inodes.rst.
const (
	firstInodeOffset = 0x54

	freeInodeCountLowOffset  = 0xe
	freeInodeCountHighOffset = 0x2e

	inodeChangeTimeOffset      = 0xc
	inodeGenerationOffset      = 0x64
	inodeExtraSizeOffset       = 0x80
	inodeChangeTimeExtraOffset = 0x84
	ext4RootInode              = 2
)

// inodeVisitor takes one allocated inode. Several goroutines call it at once.
type inodeVisitor func(inode uint64, generation uint32, changeTime protocol.Timestamp) error

// ListChangedFiles returns the files of the whole file system whose ctime is at least since, and an error if there
// are over maxCount. It may omit a change that is made meanwhile. The file system must be synced, because of lazytime.
func (t *Tree) ListChangedFiles(ctx context.Context, since protocol.Timestamp, maxCount int) (files []protocol.FileID, err error) {
	var mu sync.Mutex
	visit := func(inode uint64, generation uint32, changeTime protocol.Timestamp) error {
		if changeTime.Compare(since) < 0 {
			return nil
		}
		id, err := t.identifyInode(inode, generation)
		if errors.Is(err, unix.ESTALE) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		if files = append(files, id); len(files) > maxCount {
			return fmt.Errorf("over %d inodes have changed", maxCount)
		}
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(inodeReaderCount)
	switch {
	case t.fileSystemType == unix.XFS_SUPER_MAGIC:
		err = t.visitXFSInodes(groupCtx, group, visit)
	case t.ext4Device != nil:
		err = t.visitExt4Inodes(groupCtx, group, visit)
	default:
		err = errors.New("the file system's inode table cannot be read")
	}
	err = errors.Join(group.Wait(), err, ctx.Err())
	return files, err
}

// identifyInode returns the file ID of a kernel inode.
func (t *Tree) identifyInode(inode uint64, generation uint32) (protocol.FileID, error) {
	handle, _ := t.encodeHandle(protocol.FileID{Inode: inode, Generation: uint64(generation) ^ t.salt})
	fd, err := openByHandle(t.rootFD, unix.NewFileHandle(handle.kind, handle.words[:handle.size]), unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return protocol.FileID{}, err
	}
	file, err := t.adoptFile(fd)
	if err != nil {
		return protocol.FileID{}, err
	}
	defer file.Close()
	return file.ID, nil
}

// visitExt4Inodes starts a task in group for each block group that has files.
func (t *Tree) visitExt4Inodes(ctx context.Context, group *errgroup.Group, visit inodeVisitor) error {
	superblock := new(ext4Superblock)
	if _, err := t.ext4Device.ReadAt(superblock[:], superblockOffset); err != nil {
		return err
	}
	inodesPerGroup, descriptorSize := superblock.getField(inodesPerGroupOffset), superblock.getDescriptorSize()
	descriptors := make([]byte, superblock.getBlockSize())
	for groupIndex := int64(0); groupIndex < superblock.getField(0)/inodesPerGroup && ctx.Err() == nil; groupIndex++ {
		offset := groupIndex * descriptorSize % int64(len(descriptors))
		if offset == 0 {
			if _, err := t.ext4Device.ReadAt(descriptors, superblock.findDescriptor(groupIndex)); err != nil {
				return err
			}
		}
		var descriptor ext4Descriptor
		if copy(descriptor[:], descriptors[offset:offset+descriptorSize]); !descriptor.isUnused() && descriptor.getFreeInodeCount() < inodesPerGroup {
			group.Go(func() error { return t.visitExt4Group(superblock, &descriptor, groupIndex*inodesPerGroup+1, visit) })
		}
	}
	return nil
}

func (d *ext4Descriptor) getFreeInodeCount() int64 {
	return int64(binary.LittleEndian.Uint16(d[freeInodeCountHighOffset:]))<<16 | int64(binary.LittleEndian.Uint16(d[freeInodeCountLowOffset:]))
}

var ext4ReadBuffers = sync.Pool{New: func() any { return new([ext4ReadSize]byte) }}

// visitExt4Group reads only the parts of the group's inode table that have allocated inodes.
func (t *Tree) visitExt4Group(superblock *ext4Superblock, descriptor *ext4Descriptor, firstInode int64, visit inodeVisitor) error {
	bitmap := make([]byte, superblock.getField(inodesPerGroupOffset)/8)
	if _, err := t.ext4Device.ReadAt(bitmap, descriptor.getBlock(inodeBitmapLowOffset, inodeBitmapHighOffset)*superblock.getBlockSize()); err != nil {
		return err
	}
	buffer := ext4ReadBuffers.Get().(*[ext4ReadSize]byte)
	defer ext4ReadBuffers.Put(buffer)
	inodeSize, tableOffset := superblock.getInodeSize(), descriptor.getBlock(inodeTableLowOffset, inodeTableHighOffset)*superblock.getBlockSize()
	firstIndex, firstUnreserved := int64(0), superblock.getField(firstInodeOffset)
	for bits := range slices.Chunk(bitmap, int(max(ext4ReadSize/inodeSize/8, 1))) {
		count := int64(len(bits)) * 8
		for count > 0 && bits[count/8-1] == 0 {
			count -= 8
		}
		table := buffer[:count*inodeSize]
		if _, err := t.ext4Device.ReadAt(table, tableOffset+firstIndex*inodeSize); err != nil {
			return err
		}
		for index := range count {
			inode, raw := firstInode+firstIndex+index, table[index*inodeSize:][:inodeSize]
			if bits[index/8]>>(index%8)&1 == 0 || inode < firstUnreserved && inode != ext4RootInode || binary.LittleEndian.Uint32(raw[inodeFlagsOffset:])&flagXattrInode != 0 {
				continue
			}
			if err := visit(uint64(inode), binary.LittleEndian.Uint32(raw[inodeGenerationOffset:]), decodeExt4ChangeTime(raw)); err != nil {
				return err
			}
		}
		firstIndex += int64(len(bits)) * 8
	}
	return nil
}

// decodeExt4ChangeTime returns the end of the second for an inode without nanoseconds.
func decodeExt4ChangeTime(raw []byte) protocol.Timestamp {
	order := binary.LittleEndian
	seconds := int64(int32(order.Uint32(raw[inodeChangeTimeOffset:])))
	if len(raw) <= inodeExtraSizeOffset || inodeExtraSizeOffset+order.Uint16(raw[inodeExtraSizeOffset:]) < inodeChangeTimeExtraOffset+4 {
		return protocol.Timestamp{Seconds: seconds, Nanoseconds: 999_999_999}
	}
	extra := order.Uint32(raw[inodeChangeTimeExtraOffset:])
	return protocol.Timestamp{Seconds: seconds + int64(extra&3)<<32, Nanoseconds: extra >> 2}
}

// visitXFSInodes starts a task in group for each allocation group.
func (t *Tree) visitXFSInodes(ctx context.Context, group *errgroup.Group, visit inodeVisitor) error {
	geometry, err := readXFSGeometry(uintptr(t.rootFD))
	for groupIndex := range geometry.groupCount {
		group.Go(func() error { return t.visitXFSGroup(ctx, groupIndex, visit) })
	}
	return err
}

func (t *Tree) visitXFSGroup(ctx context.Context, groupIndex uint32, visit inodeVisitor) error {
	request := new(struct {
		xfsBulkRequest
		inodes [xfsBatchCount]xfsBulkStat
	})
	request.flags, request.groupIndex, request.inputCount = xfsBulkOneGroup, groupIndex, xfsBatchCount
	for ctx.Err() == nil { // each call advances firstInode
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(t.rootFD), ioctlXFSBulkStat, uintptr(unsafe.Pointer(request))); errno != 0 {
			return fmt.Errorf("XFS_IOC_BULKSTAT: %w", errno)
		}
		if request.outputCount == 0 {
			break
		}
		for index := range request.outputCount {
			status := &request.inodes[index]
			if err := visit(status.inode, status.generation, protocol.Timestamp{Seconds: status.changeSeconds, Nanoseconds: status.changeNanoseconds}); err != nil {
				return err
			}
		}
	}
	return nil
}
