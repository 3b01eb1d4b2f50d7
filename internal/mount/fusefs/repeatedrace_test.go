package fusefs

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel repeats a system call only once after ESTALE. In these tests,
// another client wins the race in both attempts.

// runDuringCalls is runDuringCall for as many consecutive calls as there are actions.
func (m *observedMount) runDuringCalls(path string, actions ...func()) {
	if len(actions) > 0 {
		m.runDuringCall(path, func() {
			actions[0]()
			m.runDuringCalls(path, actions[1:]...)
		})
	}
}

func TestAttributeChangeMeetsTwoReplacementsOfItsDirectory(t *testing.T) {
	m := startObservedMount(t)
	replace := func() {
		assert.NoError(t, os.Mkdir(m.remote+"/new", 0o755))
		assert.NoError(t, unix.Rename(m.remote+"/new", m.remote+"/d"))
	}
	replace()
	m.runDuringCalls("d", replace, replace, replace) // The second attempt looks the name up twice.
	require.NoError(t, unix.Chmod(m.path+"/d", 0o700))
	require.EqualValues(t, unix.S_IFDIR|0o755, statFile(t, m.remote+"/d").Mode, "the change went to a removed directory")

	require.NoError(t, unix.Setfsuid(1000))
	defer func() { require.NoError(t, unix.Setfsuid(0)) }()
	m.runDuringCalls("d", replace, replace, replace, replace)
	require.Equal(t, unix.EPERM, unix.Chmod(m.path+"/d", 0o700))
}

// The kernel compares the types from two lookups. Here the source is gone before the target exists.
func TestRenameComparesOnlyTypesThatExistedTogether(t *testing.T) {
	m := startObservedMount(t)
	createFile := func(path string) error { return os.WriteFile(path, nil, 0o644) }
	createDirectory := func(path string) error { return os.Mkdir(path, 0o755) }
	for _, test := range []struct {
		createSource, createTarget func(path string) error
		errno                      unix.Errno
	}{{createFile, createDirectory, unix.EISDIR}, {createDirectory, createFile, unix.ENOTDIR}} {
		require.NoError(t, test.createSource(m.remote+"/source"))
		directory := openFile(t, m.path, unix.O_PATH) // two descriptors keep the lookups apart
		m.runDuringCall("source", func() {
			assert.NoError(t, errors.Join(os.Remove(m.remote+"/source"), test.createTarget(m.remote+"/target")))
		})
		require.Equal(t, unix.ENOENT, unix.Renameat(directory, "source", openFile(t, m.path, unix.O_PATH), "target"))
		require.NoError(t, test.createSource(m.remote+"/source"))
		require.Equal(t, test.errno, unix.Rename(m.path+"/source", m.path+"/target"))
		require.NoError(t, errors.Join(os.Remove(m.remote+"/source"), os.Remove(m.remote+"/target")))
	}
}

func TestCreateWithNoFollowMeetsTwoNewSymlinks(t *testing.T) {
	m := startObservedMount(t)
	create := func() { assert.NoError(t, os.Symlink("target", m.remote+"/name")) }
	remove := func() { assert.NoError(t, os.Remove(m.remote+"/name")) }
	// During the lookup, the create, the lookup that explains its failure, and the next lookup.
	m.runDuringCalls("name", create, func() {}, remove, create)
	_, err := unix.Open(m.path+"/name", unix.O_CREAT|unix.O_WRONLY|unix.O_NOFOLLOW, 0o644)
	_, _ = os.Lstat(m.path + "/name") // It runs the last action, if open has not.
	require.Equal(t, unix.ELOOP, err)
}

func TestCreateMeetsTwoNewSymlinks(t *testing.T) {
	m := startObservedMount(t)
	create := func() { assert.NoError(t, os.Symlink("target", m.remote+"/name")) }
	remove := func() { assert.NoError(t, os.Remove(m.remote+"/name")) }
	m.runDuringCalls("name", create, func() {}, remove, create)
	err := tryOpenAt(unix.AT_FDCWD, m.path+"/name", unix.O_CREAT|unix.O_WRONLY)
	_, _ = os.Lstat(m.path + "/name") // It runs the last action, if open has not.
	require.NoError(t, err)
	require.Empty(t, readFile(t, m.remote+"/target"))
}

// No third attempt follows the second ESTALE, so the symlink that caused it must not be kept for one.
func TestRetriedCreateDoesNotFollowRemovedSymlink(t *testing.T) {
	m := startObservedMount(t)
	m.runDuringCall("name", func() {
		assert.NoError(t, os.Symlink("target", m.remote+"/name"))
		m.runDuringCall("target", func() { assert.NoError(t, os.Symlink("other", m.remote+"/target")) })
	})
	directory, path := openFile(t, m.path, unix.O_PATH), []byte("name\x00")
	for _, expected := range []unix.Errno{unix.ESTALE, 0} { // The calls have the same registers.
		descriptor, _, errno := unix.Syscall6(unix.SYS_OPENAT, uintptr(directory), uintptr(unsafe.Pointer(&path[0])), unix.O_CREAT|unix.O_WRONLY, 0o644, 0, 0)
		if errno == 0 {
			require.NoError(t, unix.Close(int(descriptor)))
		}
		require.Equal(t, expected, errno)
		require.NoFileExists(t, m.remote+"/other")
		require.NoError(t, os.Remove(m.remote+"/target"))
	}
}

// While the unlink has locked x, the dentry cannot leave it, so both walks would find it there.
func TestOldNameOfAttachedDirectoryIsAbsentWhileItsMoveFails(t *testing.T) {
	m := startObservedMount(t)
	for _, name := range []string{"/x/job/scratch/covered", "/x/busy", "/y/file"} {
		writeFile(t, m.remote+name, "")
	}
	m.control("ignore refreshes")
	require.NoError(t, unix.Mount("tmpfs", m.path+"/x/job/scratch", "tmpfs", 0, ""))
	x := openFile(t, m.path+"/x", unix.O_PATH)
	m.runDuringCall("busy", func() {
		assert.NoError(t, unix.Rename(m.remote+"/x/job", m.remote+"/y/job"))
		assert.Equal(t, unix.ENOENT, unix.Fstatat(x, "job", new(unix.Stat_t), 0))
	})
	require.NoError(t, unix.Unlinkat(x, "busy", 0))
	require.NoError(t, unix.Unmount(m.path+"/y/job/scratch", unix.MNT_DETACH))
}

// The first walk fails to move one dentry, and the second walk meets another.
func TestWalkMeetsTwoDirectoriesThatCannotMove(t *testing.T) {
	m := startObservedMount(t)
	for _, name := range []string{"/x/outer/file", "/x/inner/file", "/x/busy"} {
		writeFile(t, m.remote+name, "")
		openFile(t, m.path+name, unix.O_PATH)
	}
	x := openFile(t, m.path+"/x", unix.O_PATH)
	require.NoError(t, unix.Rename(m.remote+"/x/outer", m.remote+"/outer"))
	require.NoError(t, unix.Rename(m.remote+"/x/inner", m.remote+"/outer/inner"))
	m.runDuringCall("busy", func() { assert.NoError(t, tryOpenAt(unix.AT_FDCWD, m.path+"/outer/inner/file", unix.O_RDONLY)) })
	require.NoError(t, unix.Unlinkat(x, "busy", 0))
}

// The replies to fchmod and fstat have the true link count, and link(2) makes no further lookup of the file.
func TestLinkSurvivesUnlinkAfterAttributeChange(t *testing.T) {
	t.Run("subdirectory", func(t *testing.T) { checkLinkSurvivesUnlink(t, "/x") })
	t.Run("root", func(t *testing.T) { checkLinkSurvivesUnlink(t, "") })
}

func checkLinkSurvivesUnlink(t *testing.T, directory string) {
	m := startObservedMount(t)
	writeFile(t, m.remote+directory+"/source", "")
	require.NoError(t, os.Mkdir(m.remote+"/y", 0o755))
	x, y := openFile(t, m.path+directory, unix.O_PATH), openFile(t, m.path+"/y", unix.O_PATH)
	source := openFile(t, m.path+directory+"/source", unix.O_RDONLY)
	m.runDuringCall("target", func() {
		m.runDuringCall("source", func() {
			assert.NoError(t, unix.Fchmod(source, 0o600))
			assert.NoError(t, unix.Fstat(source, new(unix.Stat_t)))
			assert.NoError(t, os.Link(m.remote+directory+"/source", m.remote+"/kept"))
		})
		assert.NoError(t, unix.Unlinkat(x, "source", 0))
	})
	require.NoError(t, unix.Linkat(x, "source", y, "target", 0))
}

// The unlink's lookup finds one link. The kernel discards the reply to the link's, since the unlink overtakes it.
func TestLinkSurvivesUnlinkThatOvertakesItsLookup(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/y/removed", "")
	require.NoError(t, os.Mkdir(m.remote+"/x", 0o755))
	x, y := openFile(t, m.path+"/x", unix.O_PATH), openFile(t, m.path+"/y", unix.O_PATH)
	openFile(t, m.path+"/y/removed", unix.O_PATH)
	isLookedUp, isUnlinked, result := make(chan struct{}), make(chan struct{}), make(chan error)
	m.runDuringCall("removed", func() {
		assert.NoError(t, os.Link(m.remote+"/y/removed", m.remote+"/x/source"))
		m.runDuringCall("source", func() {
			close(isLookedUp)
			<-isUnlinked
		})
		go func() { result <- unix.Linkat(x, "source", y, "target", 0) }()
		<-isLookedUp
	})
	assert.NoError(t, unix.Unlinkat(y, "removed", 0))
	close(isUnlinked)
	require.NoError(t, <-result)
}
