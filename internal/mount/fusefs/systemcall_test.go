package fusefs

import (
	"errors"
	"log"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// untrackedVariable makes an observed mount fail to load its BPF program, for lack of a descriptor.
const untrackedVariable = "NELFS_TEST_UNTRACKED"

func init() {
	if os.Getenv(untrackedVariable) == "" {
		return
	}
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	err = errors.Join(err, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	trackingErr := caller.TrackSystemCalls()
	err = errors.Join(err, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	if err != nil || trackingErr == nil {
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
