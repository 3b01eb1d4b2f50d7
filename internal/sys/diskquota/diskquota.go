// Package diskquota reads and sets the quotas of ext4 and XFS. Each function takes a descriptor on
// that file system, which may not be open with O_PATH. See quotactl(2).
package diskquota

import (
	"errors"
	"math"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Kind is a type of quota.
type Kind uint32

// The kinds, with the kernel's numbers.
const (
	User Kind = iota
	Group
	Project
)

// From include/uapi/linux/quota.h and dqblk_xfs.h. ext4 with the quota feature takes the XFS commands too.
const (
	getCommand     = 0x800007 // Q_GETQUOTA
	setCommand     = 0x800008 // Q_SETQUOTA
	getNextCommand = 0x800009 // Q_GETNEXTQUOTA
	onCommand      = 'X'<<8 + 1
	offCommand     = 'X'<<8 + 2
	statusCommand  = 'X'<<8 + 5 // Q_XGETQSTAT
	limitFields    = 1 | 4      // QIF_BLIMITS and QIF_ILIMITS
	blockSize      = 1024       // QIF_DQBLKSIZE
)

// GetEnforcementFlag returns FS_QUOTA_UDQ_ENFD, FS_QUOTA_GDQ_ENFD or FS_QUOTA_PDQ_ENFD.
func (k Kind) GetEnforcementFlag() uint32 { return 2 << (2 * k) }

// Entry is the usage and the limits of one ID. A limit of zero is none.
type Entry struct {
	ID                   uint32
	Size, FileCount      uint64
	SizeLimit, FileLimit uint64
	// softSizeLimit is zero unless its grace period has ended.
	softSizeLimit uint64
}

// GetAvailableSize returns the bytes that the ID may still allocate, or math.MaxUint64 without a limit.
func (e Entry) GetAvailableSize() uint64 {
	available := uint64(math.MaxUint64)
	for _, limit := range []uint64{e.SizeLimit, e.softSizeLimit} {
		if limit != 0 {
			available = min(available, limit-min(limit, e.Size))
		}
	}
	return available
}

// block is struct if_nextdqblk, and so begins with struct if_dqblk.
type block struct {
	blockHardLimit, blockSoftLimit, size       uint64
	inodeHardLimit, inodeSoftLimit, inodeCount uint64
	blockGraceEnd, inodeGraceEnd               uint64
	validFields, id                            uint32
}

func (b block) makeEntry(id uint32) Entry {
	entry := Entry{ID: id, Size: b.size, FileCount: b.inodeCount, SizeLimit: b.blockHardLimit * blockSize, FileLimit: b.inodeHardLimit}
	if b.blockGraceEnd != 0 && b.blockGraceEnd <= uint64(time.Now().Unix()) {
		entry.softSizeLimit = b.blockSoftLimit * blockSize
	}
	return entry
}

func runCommand(fd int, command uintptr, kind Kind, id uint32, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(fd), command<<8|uintptr(kind), uintptr(id), uintptr(argument), 0, 0); errno != 0 {
		return os.NewSyscallError("quotactl_fd", errno)
	}
	return nil
}

// Read returns zeros for an ID that the file system does not know.
func Read(fd int, kind Kind, id uint32) (Entry, error) {
	var stored block
	err := runCommand(fd, getCommand, kind, id, unsafe.Pointer(&stored))
	if errors.Is(err, unix.ENOENT) {
		err = nil
	}
	return stored.makeEntry(id), err
}

// List returns the entries of all IDs that the file system knows, in order.
func List(fd int, kind Kind) (entries []Entry, _ error) {
	for id := uint64(0); id < math.MaxUint32; {
		var stored block
		if err := runCommand(fd, getNextCommand, kind, uint32(id), unsafe.Pointer(&stored)); errors.Is(err, unix.ENOENT) {
			break
		} else if err != nil {
			return nil, err
		}
		entries, id = append(entries, stored.makeEntry(stored.id)), uint64(stored.id)+1
	}
	return entries, nil
}

// SetLimits sets the hard limits of an ID, and removes its soft ones. sizeLimit is a multiple of 1024.
func SetLimits(fd int, kind Kind, id uint32, sizeLimit, fileLimit uint64) error {
	return runCommand(fd, setCommand, kind, id, unsafe.Pointer(&block{blockHardLimit: sizeLimit / blockSize, inodeHardLimit: fileLimit, validFields: limitFields}))
}

// GetEnforced returns the enforcement flags of the kinds whose limits apply, or zero if it cannot tell.
func GetEnforced(fd int) uint32 {
	var status struct { // struct fs_quota_stat
		_, flags uint16
		_        [10]uint64
	}
	if runCommand(fd, statusCommand, 0, 0, unsafe.Pointer(&status)) != nil {
		return 0
	}
	return uint32(status.flags) & (User.GetEnforcementFlag() | Group.GetEnforcementFlag() | Project.GetEnforcementFlag())
}

// SetEnforced turns the limits of the kinds in flags on or off. Accounting continues.
func SetEnforced(fd int, flags uint32, isEnforced bool) error {
	command := uintptr(offCommand)
	if isEnforced {
		command = onCommand
	}
	return runCommand(fd, command, 0, 0, unsafe.Pointer(&flags))
}
