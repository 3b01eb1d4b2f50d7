package identity

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

// Every thread has these credentials, and uid 0, outside RunAs.
var (
	processGID              = uint32(os.Getegid())
	processGroups, errSetup = inspectProcess()
)

// inspectProcess returns the process's supplementary groups, or the reason why
// setresuid would not drop its capabilities (cap_emulate_setxuid in Linux).
func inspectProcess() ([]uint32, error) {
	const secureNoSetuidFixup = 1 << 2
	secureBits, err := unix.PrctlRetInt(unix.PR_GET_SECUREBITS, 0, 0, 0, 0)
	if err != nil {
		return nil, os.NewSyscallError("prctl(PR_GET_SECUREBITS)", err)
	}
	if os.Getuid() != 0 || os.Geteuid() != 0 || secureBits&secureNoSetuidFixup != 0 {
		return nil, errors.New("running a call as its user requires uid 0 without SECBIT_NO_SETUID_FIXUP")
	}
	gids, err := os.Getgroups()
	groups := make([]uint32, len(gids))
	for index, gid := range gids {
		groups[index] = uint32(gid)
	}
	return groups, err
}

// RunAs calls action on a thread whose effective uid, gid and groups are
// credentials, and which has no capability unless the uid is 0.
//
// Only the calling goroutine is affected. The real uid stays 0, so action must
// pass AT_EACCESS to faccessat2. RunAs does not nest. It panics if the thread
// cannot be restored, and leaves it locked so that no other goroutine gets it.
func RunAs(credentials protocol.Credentials, action func() error) error {
	if err := validateIDs(credentials); err != nil {
		return err
	}
	if errSetup != nil {
		return errSetup
	}
	// Root's capabilities make its groups irrelevant; its gid owns new files.
	changeUID := credentials.UID != 0
	changeGID := credentials.GID != processGID
	changeGroups := changeUID && !slices.Equal(credentials.Groups, processGroups)

	runtime.LockOSThread()
	var changed threadChanges
	defer changed.restoreThread()
	if changeGroups {
		if err := setGroups(credentials.Groups); err != nil {
			return err
		}
		changed.groups = true
	}
	if changeGID {
		if err := setEffectiveID(unix.SYS_SETRESGID, "setresgid", credentials.GID); err != nil {
			return err
		}
		changed.gid = true
	}
	if changeUID {
		if err := setEffectiveID(unix.SYS_SETRESUID, "setresuid", credentials.UID); err != nil {
			return err
		}
		changed.uid = true
	}
	return action()
}

// threadChanges records which credentials of a locked thread were replaced.
type threadChanges struct{ uid, gid, groups bool }

func (c *threadChanges) restoreThread() {
	var err error
	if c.uid { // First, because it returns the capabilities that the others need.
		err = setEffectiveID(unix.SYS_SETRESUID, "setresuid", 0)
	}
	if c.gid && err == nil {
		err = setEffectiveID(unix.SYS_SETRESGID, "setresgid", processGID)
	}
	if c.groups && err == nil {
		err = setGroups(processGroups)
	}
	if err != nil {
		panic(fmt.Errorf("restore thread credentials: %w", err))
	}
	runtime.UnlockOSThread()
}

// The system calls are raw because package syscall applies them to every thread.

func setEffectiveID(number uintptr, name string, id uint32) error {
	if _, _, errno := unix.RawSyscall(number, invalidID, uintptr(id), invalidID); errno != 0 {
		return os.NewSyscallError(name, errno)
	}
	return nil
}

func setGroups(groups []uint32) error {
	_, _, errno := unix.RawSyscall(unix.SYS_SETGROUPS, uintptr(len(groups)), uintptr(unsafe.Pointer(unsafe.SliceData(groups))), 0)
	if errno != 0 {
		return os.NewSyscallError("setgroups", errno)
	}
	return nil
}

// RunWithUmask calls action on a thread with a private umask. It may be nested
// inside RunAs. The thread also keeps a private working directory afterwards,
// so a process that calls RunWithUmask must not call chdir.
func RunWithUmask(umask uint32, action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Needed on every call: the runtime may have cloned a thread from this one
	// since the last call, and the two then share a umask again.
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return os.NewSyscallError("unshare(CLONE_FS)", err)
	}
	defer unix.Umask(unix.Umask(int(umask)))
	return action()
}
