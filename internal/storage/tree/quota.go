package tree

import (
	"os"
	"sync"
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

// quotaLocks has a *sync.RWMutex for each device number, since quotas are turned off for all trees on a file system.
var quotaLocks sync.Map

func getQuotaLock(device uint64) *sync.RWMutex {
	lock, _ := quotaLocks.LoadOrStore(device, new(sync.RWMutex))
	return lock.(*sync.RWMutex)
}

// RunUnderQuotas runs system calls while no RunWithQuotaControl does on this file system. action must call neither.
func (t *Tree) RunUnderQuotas(action func() error) error {
	t.quotaLock.RLock()
	defer t.quotaLock.RUnlock()
	return action()
}

// RunWithQuotaControl runs an action that may turn the quotas off until it returns. It must not call RunUnderQuotas.
func (t *Tree) RunWithQuotaControl(action func() error) error {
	t.quotaLock.Lock()
	defer t.quotaLock.Unlock()
	return action()
}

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
