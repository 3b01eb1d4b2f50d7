package fusefs

import (
	"errors"
	"log"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/test/testring"
)

// untrackedVariable makes an observed mount fail to load its BPF programs, for lack of a descriptor.
const untrackedVariable = "NELFS_TEST_UNTRACKED"

func init() {
	if os.Getenv(untrackedVariable) == "" {
		return
	}
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	err = errors.Join(err, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	trackingErr := caller.TrackSystemCalls()
	_, annotationErr := kernel.EnableAnnotation()
	err = errors.Join(err, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	if err != nil || trackingErr == nil || annotationErr == nil {
		log.Fatalf("cannot disable the tracking of system calls: %v", err)
	}
}

func TestMountWithoutBPFKeepsNoAnswer(t *testing.T) {
	t.Setenv(untrackedVariable, "1")
	t.Run("step", TestIdenticalCallTakesNoStepOfEarlierCall)
	t.Run("mode", TestStickyCheckUsesNoModeOfEarlierCall)
	t.Run("symlink", TestProtectedSymlinks)
	t.Run("rename", TestFailedRenameLeavesNoStepForItsRepetition)
}

func TestMountWithoutAnnotation(t *testing.T) {
	t.Setenv(untrackedVariable, "1")
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "old")
	descriptor, buffer := openFile(t, m.path+"/file", unix.O_RDWR), testring.MapBuffer(t, []byte("new"))
	const ringWrite = 23
	result := testring.RunEntry(t, uring.Entry{Opcode: ringWrite, FD: int32(descriptor), Address: testring.GetAddress(buffer), Length: 3})
	require.EqualValues(t, -int(unix.EOPNOTSUPP), result)
	require.Equal(t, unix.EOPNOTSUPP, tryRingOpen(t, m.path+"/created", unix.O_RDWR|unix.O_CREAT))

	require.EqualValues(t, -int(unix.EOPNOTSUPP), writeWithAIO(t, descriptor, buffer, unix.RWF_APPEND))
	require.Equal(t, "old", readFile(t, m.remote+"/file"))
	require.EqualValues(t, 3, writeWithAIO(t, descriptor, buffer, 0))
	count, err := unix.Pwritev2(descriptor, [][]byte{buffer}, 0, unix.RWF_APPEND)
	require.NoError(t, err)
	require.Equal(t, 3, count)
	require.Equal(t, "newnew", readFile(t, m.remote+"/file"))
}

// writeWithAIO returns the result of a write of buffer, which is outside Go's heap, at offset zero.
func writeWithAIO(t *testing.T, descriptor int, buffer []byte, flags uint32) int64 {
	var context uintptr
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0)
	require.Zero(t, errno)
	defer unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) //nolint:errcheck // the context is valid
	block := (*annotation.ControlBlock)(unsafe.Pointer(&testring.MapBuffer(t, make([]byte, 64))[0]))
	*block = annotation.ControlBlock{Opcode: 1, Flags: flags, Descriptor: int32(descriptor), Address: testring.GetAddress(buffer), Length: uint64(len(buffer))}
	_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&block)))
	require.Zero(t, errno)
	var event [4]int64
	for count := uintptr(0); count != 1; { // a signal interrupts the wait
		count, _, _ = unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	return event[2]
}

// The first call ends in a covering mount. The second has the same registers and
// path, but enters the volume through a bind mount, where the first left off.
func TestIdenticalCallTakesNoStepOfEarlierCall(t *testing.T) {
	m, outside := startObservedMount(t), t.TempDir()
	writeFile(t, m.remote+"/a/file", "old")
	require.NoError(t, errors.Join(os.Mkdir(outside+"/a", 0o755), unix.Mount(m.path+"/a", outside+"/a", "", unix.MS_BIND, ""),
		unix.Mount("", outside+"/a", "", unix.MS_PRIVATE, "")))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(outside+"/a", unix.MNT_DETACH)) })
	coverDirectory(t, m.path+"/a")
	c := newStatCaller(t, m.path)
	copy(c.path, "a/file")
	require.EqualValues(t, -1, c.getSize())

	writeFile(t, m.remote+"/a/new", "newer")
	require.NoError(t, os.Rename(m.remote+"/a/new", m.remote+"/a/file"))
	require.NoError(t, unix.Dup3(openFile(t, outside, unix.O_PATH), c.directory, unix.O_CLOEXEC))
	require.EqualValues(t, len("newer"), c.getSize())
}

// The first call looks the directory up. The second has the same registers, and starts in it.
func TestStickyCheckUsesNoModeOfEarlierCall(t *testing.T) {
	m, setLevel := startStickyMount(t)
	setLevel("1")
	plain, c := openFile(t, m.path+"/plain", unix.O_PATH), newStatCaller(t, m.path)
	for _, call := range []struct {
		path     string
		expected unix.Errno
	}{{"plain/missing/file", unix.ENOENT}, {"file", unix.EACCES}} {
		copy(c.path, call.path+"\x00")
		_, _, errno := unix.Syscall6(unix.SYS_OPENAT, uintptr(c.directory), uintptr(unsafe.Pointer(&c.path[0])), unix.O_CREAT|unix.O_CLOEXEC, 0o644, 0, 0)
		require.Equal(t, call.expected, errno, call.path)
		require.NoError(t, errors.Join(unix.Chmod(m.remote+"/plain", 0o1777), unix.Dup3(plain, c.directory, unix.O_CLOEXEC)))
	}
}

func TestPathWithRepeatedNameIsOneCall(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/src/lib/src/file", "")
	statFile(t, m.path+"/src/lib/src/file")
	require.Equal(t, 1, m.control("count calls"))
}
