package identity

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Outside RunAs and RunCheck, every thread has uid 0 and processGID. Its supplementary groups
// are those of its last user: root's capabilities make them irrelevant.
var (
	processGID = uint32(os.Getegid())
	errSetup   = checkProcess()
)

var errNested = errors.New("RunAs was called inside RunAs")

// checkProcess returns the reason why setresuid would not drop this process's
// capabilities (cap_emulate_setxuid in Linux), or nil.
func checkProcess() error {
	const secureNoSetuidFixup = 1 << 2
	secureBits, err := unix.PrctlRetInt(unix.PR_GET_SECUREBITS, 0, 0, 0, 0)
	if err != nil {
		return os.NewSyscallError("prctl(PR_GET_SECUREBITS)", err)
	}
	if os.Getuid() != 0 || os.Geteuid() != 0 || secureBits&secureNoSetuidFixup != 0 {
		return errors.New("running a call as its user requires uid 0 without SECBIT_NO_SETUID_FIXUP; start the server as root, without systemd's SecureBits")
	}
	return nil
}

// RunAs calls action on a thread whose effective uid, gid and groups are
// credentials, and which has no capability unless the uid is 0. Then it
// lacks only credentials.MissingCapabilities.
//
// Only the calling goroutine is affected. The real uid stays 0, so action must
// pass AT_EACCESS to faccessat2. RunAs does not nest. It panics if the thread
// cannot be restored, and leaves it locked so that no other goroutine gets it.
func RunAs(credentials protocol.Credentials, action func() error) error {
	if err := cmp.Or(validateIDs(credentials), errSetup); err != nil {
		return err
	}
	// An inner call's restore would return the outer action to root.
	if unix.Geteuid() != 0 {
		return errNested
	}
	runtime.LockOSThread()
	previousGID := uint32(unix.Getegid())
	changeUID, changeGID := credentials.UID != 0, credentials.GID != previousGID
	defer restoreThread(changeUID, changeGID, previousGID)
	var err error
	dropsCapabilities := !changeUID && credentials.MissingCapabilities != 0
	if (changeUID || dropsCapabilities) && !threadHasGroups(credentials.Groups) {
		err = setGroups(credentials.Groups)
	}
	if changeGID && err == nil {
		err = setEffectiveGID(credentials.GID)
	}
	if changeUID && err == nil {
		err = setEffectiveUID(credentials.UID)
	}
	if err != nil {
		return err
	} else if dropsCapabilities {
		return runWithCapabilities(0, credentials.MissingCapabilities&protocol.FileCapabilities, action)
	}
	return action()
}

// RunWithoutResourceLimits is RunAs with CAP_SYS_RESOURCE, if the process has it. ext4
// then enforces no quota, and allows the use of its reserved blocks.
func RunWithoutResourceLimits(credentials protocol.Credentials, action func() error) error {
	return RunAs(credentials, func() error { return runWithCapabilities(1<<unix.CAP_SYS_RESOURCE, 0, action) })
}

// RunWithModeCapabilities calls action inside RunAs, with those of capabilities that are protocol.ModeCapabilities.
func RunWithModeCapabilities(capabilities uint32, action func() error) error {
	if capabilities&protocol.ModeCapabilities == 0 {
		return action()
	}
	return runWithCapabilities(capabilities&protocol.ModeCapabilities, 0, action)
}

// runWithCapabilities calls action while the locked thread's effective set has the permitted ones of added, and lacks dropped.
func runWithCapabilities(added, dropped uint32, action func() error) error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var original [2]unix.CapUserData
	if err := unix.Capget(&header, &original[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	changed := original
	changed[0].Effective = (changed[0].Effective | added&changed[0].Permitted) &^ dropped
	if err := unix.Capset(&header, &changed[0]); err != nil {
		return os.NewSyscallError("capset", err)
	}
	defer func() {
		if err := unix.Capset(&header, &original[0]); err != nil {
			panic(fmt.Errorf("restore thread capabilities: %w", err))
		}
	}()
	return action()
}

// RunAsRoot calls action with uid 0 and its capabilities, on a thread that may
// have a user's credentials. action must not call RunAs.
func RunAsRoot(action func()) {
	// A thread with another uid is locked already.
	if uid := uint32(unix.Geteuid()); uid != 0 && errSetup == nil {
		requireRestored(setEffectiveUID(0))
		defer func() { requireRestored(setEffectiveUID(uid)) }()
	}
	action()
}

// requireRestored panics with the thread still locked, so that no other goroutine gets it.
func requireRestored(err error) {
	if err != nil {
		panic(fmt.Errorf("restore thread credentials: %w", err))
	}
}

func restoreThread(changedUID, changedGID bool, gid uint32) {
	if changedUID {
		requireRestored(setEffectiveUID(0))
	}
	if changedGID {
		requireRestored(setEffectiveGID(gid))
	}
	runtime.UnlockOSThread()
}

var groupBuffers = sync.Pool{New: func() any { return new([]uint32) }}

// threadHasGroups reports whether setGroups(groups) would change nothing. Asking
// is ten times cheaper than setting, which sorts (journal/identity-cost.md).
func threadHasGroups(groups []uint32) bool {
	buffer, _ := groupBuffers.Get().(*[]uint32)
	defer groupBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], len(groups))[:len(groups)]
	count, errno := callWithGroups(unix.SYS_GETGROUPS, *buffer)
	return errno == 0 && count == len(groups) && slices.Equal(*buffer, groups)
}

// These system calls are direct because package syscall applies them to every thread.

func setEffectiveUID(uid uint32) error { return setEffectiveID(unix.SYS_SETRESUID, "setresuid", uid) }

func setEffectiveGID(gid uint32) error { return setEffectiveID(unix.SYS_SETRESGID, "setresgid", gid) }

func setEffectiveID(number uintptr, name string, id uint32) error {
	if _, _, errno := unix.RawSyscall(number, invalidID, uintptr(id), invalidID); errno != 0 {
		return os.NewSyscallError(name, errno)
	}
	return nil
}

func setGroups(groups []uint32) error {
	if _, errno := callWithGroups(unix.SYS_SETGROUPS, groups); errno != 0 {
		return os.NewSyscallError("setgroups", errno)
	}
	return nil
}

// callWithGroups tells the scheduler about the call, since sorting 65,536 groups
// takes tens of milliseconds and would stall the garbage collector.
func callWithGroups(number uintptr, groups []uint32) (int, unix.Errno) {
	result, _, errno := unix.Syscall(number, uintptr(len(groups)), uintptr(unsafe.Pointer(unsafe.SliceData(groups))), 0)
	return int(result), errno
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
