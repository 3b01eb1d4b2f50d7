package fusefs

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// coverDirectory mounts over path, which makes the kernel leave a walk there,
// and returns a descriptor of the hidden directory.
func coverDirectory(t *testing.T, path string) int {
	hidden := openFile(t, path, unix.O_PATH)
	require.NoError(t, unix.Mount("none", path, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
	return hidden
}

// statCaller makes fstatat calls whose registers are all the same.
type statCaller struct {
	directory  int
	path       []byte
	attributes unix.Stat_t
}

func newStatCaller(t *testing.T, directory string) *statCaller {
	growStack(64) // so that it does not move between two calls
	return &statCaller{directory: openFile(t, directory, unix.O_PATH), path: make([]byte, 64)}
}

func growStack(depth int) byte {
	var frame [4096]byte
	if depth > 0 {
		frame[depth] = growStack(depth - 1)
	}
	return frame[1]
}

// getSize returns the size of the file at the path in the buffer, or -1.
func (c *statCaller) getSize() int64 {
	_, _, errno := unix.Syscall6(unix.SYS_NEWFSTATAT, uintptr(c.directory),
		uintptr(unsafe.Pointer(&c.path[0])), uintptr(unsafe.Pointer(&c.attributes)), unix.AT_EMPTY_PATH, 0, 0)
	if errno != 0 {
		return -1
	}
	return c.attributes.Size
}

func TestRepeatedCallSeesChange(t *testing.T) {
	m := startObservedMount(t)
	c := newStatCaller(t, m.path)
	copy(c.path, "a/b/file")
	require.EqualValues(t, -1, c.getSize())
	for _, content := range []string{"1", "22", "333"} {
		writeFile(t, m.remote+"/a/b/file", content)
		require.EqualValues(t, len(content), c.getSize())
	}
}

func TestDescriptorCallTakesNoStepOfEarlierPathCall(t *testing.T) {
	m := startObservedMount(t)
	require.NoError(t, os.MkdirAll(m.remote+"/a/plain", 0o755))
	require.NoError(t, os.Mkdir(m.remote+"/a/covered", 0o755))
	for name, test := range map[string]struct{ descriptor, flags int }{
		"/a/plain":   {openFile(t, m.path+"/a/plain", unix.O_PATH), unix.AT_STATX_DONT_SYNC},
		"/a/covered": {coverDirectory(t, m.path+"/a/covered"), 0},
	} {
		// The kernel sends no GETATTR for this call.
		require.NoError(t, unix.Statx(0, m.path+name, test.flags, unix.STATX_BASIC_STATS, new(unix.Statx_t)))
		require.NoError(t, os.Chmod(m.remote+name, 0o700))
		var attributes unix.Stat_t
		require.NoError(t, unix.Fstat(test.descriptor, &attributes))
		require.EqualValues(t, unix.S_IFDIR|0o700, attributes.Mode, name)
	}
}

// The first call ends in a covering mount. The second has the same registers,
// but its descriptor is the hidden directory, where the first left off.
func TestCallWithEqualRegistersTakesNoStepOfEarlierCall(t *testing.T) {
	m := startObservedMount(t)
	for _, test := range []struct{ covered, firstPath, secondPath, changed string }{
		{"/a", "a/file", "file", "/a/file"},
		{"/x", "x/x/x", "x/x/x", "/x/x/x/x"},
		{"/y", "y/y", "y/y", "/y/y/y"},
	} {
		writeFile(t, m.remote+test.changed, "old")
		hidden := coverDirectory(t, m.path+test.covered)
		c := newStatCaller(t, m.path)
		copy(c.path, test.firstPath+"\x00")
		require.EqualValues(t, -1, c.getSize())

		// The name that the second call looks up first now belongs to another file.
		first, _, _ := strings.Cut(test.secondPath, "/")
		require.NoError(t, os.Rename(m.remote+test.covered+"/"+first, m.remote+test.covered+"/former"))
		writeFile(t, m.remote+test.changed, "newer")
		require.NoError(t, unix.Dup3(hidden, c.directory, unix.O_CLOEXEC))
		copy(c.path, test.secondPath+"\x00")
		require.EqualValues(t, len("newer"), c.getSize(), test.firstPath)
	}
}

func TestPathThatAnotherThreadRewritesGivesCurrentResults(t *testing.T) {
	m := startObservedMount(t)
	paths := []string{"a/b/c/f\x00", "a/b/f\x00", "b/c/f\x00", "a/f\x00"}
	c := newStatCaller(t, m.path)
	// One aligned store replaces the whole path.
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	setPath := func(path string) {
		(*atomic.Uint64)(unsafe.Pointer(&c.path[0])).Store(binary.NativeEndian.Uint64([]byte(path + "\x00\x00\x00\x00")))
	}
	setPath(paths[0])
	group.Go(func() {
		for index := 0; !isDone.Load(); index++ {
			setPath(paths[index%len(paths)])
		}
	})
	for size := range 100 {
		for _, path := range paths {
			writeFile(t, m.remote+"/"+path[:len(path)-1], strings.Repeat("x", size))
		}
		for range 10 {
			require.EqualValues(t, size, c.getSize())
		}
	}
}

func TestFailedRenameLeavesNoStepForItsRepetition(t *testing.T) {
	m := startObservedMount(t)
	root := openFile(t, m.path, unix.O_PATH)
	for _, paths := range [][2]string{{"x", "x"}, {"a/x", "a"}, {"b/x", "b/y"}} {
		source, target := append([]byte(paths[0]), 0), append([]byte(paths[1]), 0)
		var results [2]unix.Errno
		for attempt := range results {
			_, _, results[attempt] = unix.Syscall6(unix.SYS_RENAMEAT2, uintptr(root), uintptr(unsafe.Pointer(&source[0])),
				uintptr(root), uintptr(unsafe.Pointer(&target[0])), 0, 0)
			writeFile(t, m.remote+"/"+paths[0], "")
		}
		require.Equal(t, unix.ENOENT, results[0], paths)
		require.NotEqual(t, unix.ENOENT, results[1], paths)
	}
}

func TestForwardedSizeDoesNotTruncateNewerPages(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/d/file", "")
	descriptor := openFile(t, m.path+"/d/file", unix.O_RDWR)
	mapping := mapFile(t, descriptor, 1, unix.PROT_READ|unix.PROT_WRITE)
	m.runDuringCall("d/file", func() {
		assert.NoError(t, unix.Ftruncate(descriptor, 1))
		mapping[0] = 'm'
	})
	statFile(t, m.path+"/d/file")
	require.NoError(t, unix.Fsync(descriptor))
	require.Equal(t, "m", readFile(t, m.remote+"/d/file"))
}

func TestForwardedNameDoesNotUndoNewerRename(t *testing.T) {
	m := startObservedMount(t)
	require.NoError(t, os.MkdirAll(m.remote+"/d/old", 0o755))
	parent, directory := openFile(t, m.path+"/d", unix.O_PATH), openFile(t, m.path+"/d/old", unix.O_PATH)
	m.runDuringCall("d/old", func() { assert.NoError(t, unix.Renameat(parent, "old", parent, "new")) })
	_ = unix.Stat(m.path+"/d/old", new(unix.Stat_t)) // either result is correct
	target, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", directory))
	require.NoError(t, err)
	require.Equal(t, m.path+"/d/new", target)
}

func TestOpenThatTheKernelRefusesLeavesNoHold(t *testing.T) {
	m := startObservedMount(t)
	installProgram(t, "/bin/true", m.remote+"/d/program")
	require.ErrorIs(t, closeOnSuccess(unix.Open(m.path+"/d/program", unix.O_WRONLY|unix.O_DIRECTORY, 0)), unix.ENOTDIR)
	require.NoError(t, runProgram(m.remote+"/d/program"))
}

// Each of the remaining tests hangs if reading the caller can block the mount.

func TestExecutionWithCloseOnExecDescriptors(t *testing.T) {
	m := startObservedMount(t)
	installProgram(t, "/bin/true", m.remote+"/d/program")
	locked := openFile(t, m.path+"/d/locked", unix.O_CREAT|unix.O_RDWR)
	require.NoError(t, lockCalls["posix"](locked))
	for range 20 {
		require.NoError(t, exec.Command(m.path+"/d/program").Run())
	}
}

func TestPathInEvictedPageOfTheMount(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/a/b/file", "content")
	writeFile(t, m.remote+"/paths", "a/b/file\x00")
	c := newStatCaller(t, m.path)
	c.path = mapFile(t, openFile(t, m.path+"/paths", unix.O_RDONLY), 1, unix.PROT_READ)
	writer := openFile(t, m.remote+"/paths", unix.O_WRONLY)
	m.runDuringCall("a/b/file", func() {
		_, err := unix.Pwrite(writer, []byte("a"), 0) // recalls the page
		assert.NoError(t, err)
	})
	require.EqualValues(t, len("content"), c.getSize())
}

func TestPathBeforePageOfTheMount(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/ab/file", "content")
	pageSize := os.Getpagesize()
	writeFile(t, m.remote+"/mapped", strings.Repeat("x", 2*pageSize))
	mapping := mapFile(t, openFile(t, m.path+"/mapped", unix.O_RDONLY), 2*pageSize, unix.PROT_READ)
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&mapping[0]), uintptr(pageSize),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	c := newStatCaller(t, m.path)
	c.path = mapping[pageSize-8 : pageSize] // the kernel itself reads whole words
	copy(c.path, "ab/file\x00")
	before := m.control("count calls")
	require.EqualValues(t, len("content"), c.getSize())
	require.Equal(t, 1, m.control("count calls")-before)

	var isResident [1]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[pageSize])), 1, uintptr(unsafe.Pointer(&isResident)))
	require.Zero(t, errno)
	require.Zero(t, isResident[0], "the mount read beyond the string")
}

func TestLookupsWhileAnotherThreadUnmapsDirtyPages(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/a/b/file", "x")
	descriptor := openFile(t, m.path+"/a/b/file", unix.O_RDWR)
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		for range 100 {
			mapping, err := unix.Mmap(descriptor, 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			if !assert.NoError(t, err) {
				return
			}
			mapping[0]++
			assert.NoError(t, unix.Munmap(mapping))
		}
	}()
	for !isDone.Load() {
		statFile(t, m.path+"/a/b/file")
	}
	require.NoError(t, unix.Fsync(descriptor))
	require.Equal(t, string([]byte{'x' + 100}), readFile(t, m.remote+"/a/b/file"))
}
