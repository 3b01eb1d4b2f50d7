package tree

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From include/uapi/linux/dqblk_xfs.h. ext4 with the quota feature takes these commands too.
const (
	quotaOnCommand       = ('X'<<8 + 1) << 8  // Q_XQUOTAON
	quotaOffCommand      = ('X'<<8 + 2) << 8  // Q_XQUOTAOFF
	quotaStatusCommand   = ('X'<<8 + 5) << 8  // Q_XGETQSTAT
	quotaEnforcementMask = 1<<1 | 1<<3 | 1<<5 // FS_QUOTA_UDQ_ENFD, FS_QUOTA_GDQ_ENFD, FS_QUOTA_PDQ_ENFD
)

// GetEnforcedQuotas returns the flags of the quota types whose limits apply, or zero if it cannot tell.
func (t *Tree) GetEnforcedQuotas() uint32 {
	var status struct { // struct fs_quota_stat
		_, flags uint16
		_        [10]uint64
	}
	if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(t.rootFD), quotaStatusCommand, 0, uintptr(unsafe.Pointer(&status)), 0, 0); errno != 0 {
		return 0
	}
	return uint32(status.flags) & quotaEnforcementMask
}

// SetQuotaEnforcement turns the limits of the quota types in flags on or off, for the whole file system. Accounting continues.
func (t *Tree) SetQuotaEnforcement(flags uint32, isEnforced bool) error {
	command := uintptr(quotaOffCommand)
	if isEnforced {
		command = quotaOnCommand
	}
	if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(t.rootFD), command, 0, uintptr(unsafe.Pointer(&flags)), 0, 0); errno != 0 {
		return os.NewSyscallError("quotactl_fd", errno)
	}
	return nil
}
