package fusefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/library"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/test/testring"
)

// The sysctls are machine-wide, so an observed mount reads them from a test's directory.
const sysctlVariable = "NELFS_TEST_SYSCTL_DIRECTORY"

func init() {
	if directory := os.Getenv(sysctlVariable); directory != "" {
		pathwalk.SysctlDirectory = directory
	}
}

const otherUID = 1000

// startStickyMount makes directories that root owns, whose files belong to otherUID.
func startStickyMount(t *testing.T) (m *observedMount, setLevel func(level string)) {
	sysctls := t.TempDir()
	t.Setenv(sysctlVariable, sysctls)
	m = startObservedMount(t)
	writeFile(t, m.remote+"/target/file", "")
	for name, mode := range map[string]uint32{"sticky": 0o1777, "group": 0o1770, "plain": 0o777} {
		directory := m.remote + "/" + name
		writeFile(t, directory+"/file", "data")
		writeFile(t, directory+"/own", "data")
		require.NoError(t, errors.Join(unix.Chmod(directory, mode), unix.Mkfifo(directory+"/fifo", 0o666), unix.Symlink("../target", directory+"/link")))
		for _, name := range []string{"/file", "/fifo", "/link"} {
			require.NoError(t, unix.Lchown(directory+name, otherUID, -1))
		}
	}
	return m, func(level string) {
		for _, name := range []string{"symlinks", "regular", "fifos"} {
			writeFile(t, sysctls+"/protected_"+name, level+"\n")
		}
	}
}

func tryOpenAt(directory int, path string, flags int) error {
	descriptor, err := unix.Openat(directory, path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func TestProtectedRegularFilesAndFIFOs(t *testing.T) {
	m, setLevel := startStickyMount(t)
	for level, protected := range map[string]map[string]error{
		"0": {}, "1": {"sticky": unix.EACCES}, "2": {"sticky": unix.EACCES, "group": unix.EACCES},
	} {
		setLevel(level)
		for _, name := range []string{"sticky", "group", "plain"} {
			directory := openFile(t, m.path+"/"+name, unix.O_PATH)
			for _, file := range []string{"file", "fifo"} {
				assert.Equal(t, protected[name], tryOpenAt(directory, file, unix.O_RDWR|unix.O_CREAT), "level %s, %s in %s", level, file, name)
				assert.Equal(t, protected[name], tryOpenAt(unix.AT_FDCWD, m.path+"/"+name+"/"+file, unix.O_RDWR|unix.O_CREAT))
				assert.NoError(t, tryOpenAt(directory, file, unix.O_RDWR))
				assert.Equal(t, unix.EEXIST, tryOpenAt(directory, file, unix.O_CREAT|unix.O_EXCL))
			}
			assert.NoError(t, tryOpenAt(directory, "own", unix.O_RDWR|unix.O_CREAT))
			assert.NoError(t, tryOpenAt(directory, "new"+level, unix.O_RDWR|unix.O_CREAT))
		}
	}
}

func TestProtectedFileAppearsAfterLookup(t *testing.T) {
	m, setLevel := startStickyMount(t)
	setLevel("1")
	for name, expected := range map[string]error{"file": unix.EACCES, "own": nil} {
		m.runDuringCall("sticky/new-"+name, func() { assert.NoError(t, unix.Link(m.remote+"/sticky/"+name, m.remote+"/sticky/new-"+name)) })
		require.Equal(t, expected, tryOpenAt(unix.AT_FDCWD, m.path+"/sticky/new-"+name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC))
	}
	require.Equal(t, "data", readFile(t, m.remote+"/sticky/file"))
	require.Empty(t, readFile(t, m.remote+"/sticky/own"))
}

func TestProtectedSymlinks(t *testing.T) {
	m, setLevel := startStickyMount(t)
	outside := t.TempDir() + "/outside"
	require.NoError(t, errors.Join(unix.Symlink("sticky/link", m.remote+"/chain"), unix.Symlink(m.path+"/sticky/link", outside)))
	for level, denial := range map[string]error{"0": nil, "1": unix.EACCES} {
		setLevel(level)
		for range 2 { // The second call has the registers of the first.
			for path, expected := range map[string]error{
				"sticky/link": denial, "sticky/link/": denial, "chain": denial, outside: denial,
				"sticky/link/file": nil, "chain/file": nil, "group/link": nil, "plain/link": nil,
			} {
				assert.Equal(t, expected, unix.Fstatat(openFile(t, m.path, unix.O_PATH), path, new(unix.Stat_t), 0), "level %s, %s", level, path)
			}
		}
		assert.Equal(t, denial, tryOpenAt(openFile(t, m.path+"/sticky", unix.O_PATH), "link", unix.O_RDONLY))
		_, err := os.Readlink(m.path + "/sticky/link")
		assert.NoError(t, err)
	}
	require.NoError(t, unix.Chown(m.remote+"/sticky", otherUID, -1))
	statFile(t, m.path+"/sticky/link")
}

func TestLibraryLeavesProtectedSymlinksToKernel(t *testing.T) {
	const statOp = 4 // of preload/upcall.h
	m, setLevel := startStickyMount(t)
	require.NoError(t, errors.Join(unix.Symlink("own", m.remote+"/sticky/sibling"), unix.Lchown(m.remote+"/sticky/sibling", otherUID, -1)))
	var root unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, m.path, 0, unix.STATX_MNT_ID, &root))
	for level, expected := range map[string]fuse.Status{"0": fuse.OK, "1": pathwalk.StatusDeclined} {
		setLevel(level)
		for base, path := range map[string]string{m.path: "sticky/sibling", m.path + "/sticky": "sibling"} {
			reply := make([]byte, unix.PathMax)
			_, err := unix.Getxattr(base, fmt.Sprintf("%s%x.0.0.%x.%x.%s", pathwalk.LibraryPrefix+library.Version, statOp, root.Dev_minor, root.Mnt_id, path), reply)
			require.NoError(t, err)
			status := fuse.Status(binary.NativeEndian.Uint32(reply[4:]))
			assert.Equal(t, expected, status, "level %s, %s", level, path)
		}
	}
}

func TestProtectedSymlinksBehindOutsideSymlink(t *testing.T) {
	m, setLevel := startStickyMount(t)
	setLevel("1")
	outside := t.TempDir()
	require.NoError(t, errors.Join(unix.Mkdir(outside+"/link", 0o755),
		unix.Symlink(m.path+"/sticky/link/file", outside+"/inner"), unix.Symlink(m.path+"/sticky/link", outside+"/link/final")))
	assert.NoError(t, tryOpenAt(unix.AT_FDCWD, outside+"/inner", unix.O_RDONLY))
	assert.Equal(t, unix.EACCES, tryOpenAt(unix.AT_FDCWD, outside+"/link/final", unix.O_RDONLY))
}

// tryRingOpen is tryOpenAt through a new io_uring instance.
func tryRingOpen(t *testing.T, path string, flags uint32) error {
	const opcode = 18
	text := testring.MapBuffer(t, []byte(path+"\x00"))
	result := testring.RunEntry(t, uring.Entry{Opcode: opcode, FD: unix.AT_FDCWD, Address: testring.GetAddress(text), TransferFlags: flags | unix.O_CLOEXEC})
	if result < 0 {
		return unix.Errno(-result)
	}
	return unix.Close(int(result))
}

func TestProtectedFilesOfIOURing(t *testing.T) {
	m, setLevel := startStickyMount(t)
	setLevel("1")
	runtime.LockOSThread() // A request belongs to the thread that submits it.
	defer runtime.UnlockOSThread()
	for _, name := range []string{"/file", "/fifo"} {
		assert.Equal(t, unix.EACCES, tryRingOpen(t, m.path+"/sticky"+name, unix.O_RDWR|unix.O_CREAT), name)
		assert.NoError(t, tryRingOpen(t, m.path+"/sticky"+name, unix.O_RDWR), name)
		assert.NoError(t, tryRingOpen(t, m.path+"/plain"+name, unix.O_RDWR|unix.O_CREAT), name)
	}
	require.NoError(t, unix.Symlink("sticky/file", m.remote+"/alias"))
	assert.Equal(t, unix.EACCES, tryRingOpen(t, m.path+"/alias", unix.O_RDWR|unix.O_CREAT))
}
