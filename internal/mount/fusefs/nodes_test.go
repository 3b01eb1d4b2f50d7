package fusefs

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRootHasNoReservedName(t *testing.T) {
	first, second := startMounts(t)
	const name = "/.go-fuse-epoll-hack"
	require.NoFileExists(t, first+name)
	writeFile(t, first+name, "content")
	require.Equal(t, "content", readFile(t, second+name))
}

func TestRemovedDirectoryActsAsOnLocalDisk(t *testing.T) {
	first, second := startMounts(t)
	require.NoError(t, os.Mkdir(first+"/d", 0o750))
	directory := openFile(t, first+"/d", unix.O_RDONLY)
	require.NoError(t, os.Remove(second+"/d"))

	var attributes unix.Stat_t
	require.NoError(t, unix.Fstat(directory, &attributes))
	require.EqualValues(t, []any{unix.S_IFDIR | 0o750, 0}, []any{int(attributes.Mode), int(attributes.Nlink)})
	require.ErrorIs(t, unix.Mkdirat(directory, "child", 0o755), unix.ENOENT)
	_, err := unix.Openat(directory, "child", unix.O_CREAT|unix.O_WRONLY, 0o644)
	require.ErrorIs(t, err, unix.ENOENT)
	_, err = unix.Getdents(openFile(t, fmt.Sprintf("/proc/self/fd/%d", directory), unix.O_RDONLY), make([]byte, 4096))
	require.ErrorIs(t, err, unix.ENOENT)
}

func TestUnlinkedFileIsForgottenAfterItsLastUser(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/unused", "")
	writeFile(t, m.remote+"/open", "content")
	statFile(t, m.path+"/unused")
	descriptor, err := unix.Open(m.path+"/open", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(m.remote+"/unused"))
	require.NoError(t, os.Remove(m.remote+"/open"))

	waitUntil(t, "the open file's name is invalidated", func() bool {
		target, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
		return target == m.path+"/open (deleted)"
	})
	require.Equal(t, 1, m.control("count nodes"))
	size, err := unix.Read(descriptor, make([]byte, 100))
	require.NoError(t, err)
	require.Equal(t, len("content"), size)
	unix.Close(descriptor)
	waitUntil(t, "the closed file is forgotten", func() bool { return m.control("count nodes") == 0 })
}

func TestIdleFileIsForgotten(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/d/idle", "")
	statFile(t, m.path+"/d/idle")
	require.Equal(t, 2, m.control("count nodes"))
	waitUntil(t, "the idle file is forgotten (this needs Linux 6.18)", func() bool { return m.control("count nodes") == 0 })
}

func TestOnlyOneOfTwoEqualRenamesSucceeds(t *testing.T) {
	m := startObservedMount(t)
	for _, create := range []func(string) error{
		func(path string) error { return os.WriteFile(path, nil, 0o644) },
		func(path string) error { return os.Mkdir(path, 0o755) },
	} {
		for _, flags := range []uint{0, unix.RENAME_NOREPLACE} {
			require.NoError(t, create(m.remote+"/source"))
			// Two descriptors make the mount look the names up one after the other.
			from, to := openFile(t, m.path, unix.O_PATH), openFile(t, m.path, unix.O_PATH)
			m.runDuringCall("source", func() { assert.NoError(t, os.Rename(m.remote+"/source", m.remote+"/target")) })
			require.ErrorIs(t, unix.Renameat2(from, "source", to, "target", flags), unix.ENOENT)
			require.NoError(t, os.Remove(m.remote+"/target"))
		}
	}
}

func TestRenameBetweenHardLinksKeepsBoth(t *testing.T) {
	first, _ := startMounts(t)
	writeFile(t, first+"/a", "")
	require.NoError(t, os.Link(first+"/a", first+"/b"))
	require.NoError(t, unix.Rename(first+"/a", first+"/b"))
	require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, first+"/a", unix.AT_FDCWD, first+"/b", unix.RENAME_NOREPLACE), unix.EEXIST)
	require.Equal(t, statFile(t, first+"/a").Ino, statFile(t, first+"/b").Ino)
}

func TestDirectoryStaysUsableAfterRemoteMove(t *testing.T) {
	first, second := startMounts(t)
	for _, name := range []string{"/x/d/inner/file", "/y/file", "/z/file"} {
		writeFile(t, first+name, name)
	}
	directory := openFile(t, first+"/x/d", unix.O_PATH)

	require.NoError(t, os.Rename(second+"/x/d", second+"/y/d"))
	statFile(t, first+"/y/d")
	target, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", directory))
	require.NoError(t, err)
	require.Equal(t, first+"/y/d", target, "a lookup of the new path repairs the descriptor's")

	require.NoError(t, os.Rename(second+"/y/d", second+"/z/d"))
	require.NoError(t, unix.Rename(first+"/z/d", first+"/x/d"), "the kernel cannot move a dentry during a rename")

	inner := openFile(t, first+"/x/d/inner", unix.O_PATH)
	require.NoError(t, os.Rename(second+"/x/d/inner", second+"/inner"))
	require.NoError(t, os.Rename(second+"/x", second+"/inner/x"))
	require.NoError(t, unix.Fstatat(inner, "x/d", new(unix.Stat_t), 0), "the former ancestor is now below")
}

func TestDirectorySurvivesRemovalOfItsSuccessor(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/d/file", "")
	openFile(t, m.path+"/d", unix.O_PATH)
	m.runDuringCall("d", func() {
		assert.NoError(t, os.Rename(m.remote+"/d", m.remote+"/moved"))
		assert.NoError(t, os.Mkdir(m.remote+"/d", 0o755))
	})
	require.NoError(t, unix.Rmdir(m.path+"/d"))
	statFile(t, m.path+"/moved/file")
}

func TestCreateThatMeetsNewSymlinkFollowsIt(t *testing.T) {
	m := startObservedMount(t)
	m.runDuringCall("name", func() { assert.NoError(t, os.Symlink("target", m.remote+"/name")) })
	openFile(t, m.path+"/name", unix.O_CREAT|unix.O_WRONLY)
	require.FileExists(t, m.remote+"/target")
}

func TestPathCallFollowsReplacementOfItsDirectory(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/new/file", "")
	require.NoError(t, os.Mkdir(m.remote+"/d", 0o755))
	m.runDuringCall("d", func() { assert.NoError(t, unix.Rename(m.remote+"/new", m.remote+"/d")) })
	require.NoError(t, unix.Chmod(m.path+"/d", 0o700))
	require.EqualValues(t, unix.S_IFDIR|0o700, statFile(t, m.remote+"/d").Mode)
}

func TestLinkSucceedsWhileAnotherNameIsUnlinked(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/x/kept", "")
	require.NoError(t, os.Link(m.remote+"/x/kept", m.remote+"/removed"))
	kept := openFile(t, m.path+"/x/kept", unix.O_RDONLY)
	// The first call for the name is its lookup, and the second the unlink.
	m.runDuringCall("removed", func() {
		m.runDuringCall("removed", func() {
			var attributes unix.Stat_t
			assert.NoError(t, unix.Fstat(kept, &attributes))
			assert.EqualValues(t, 1, attributes.Nlink)
		})
	})
	require.NoError(t, unix.Unlink(m.path+"/removed"))
	require.NoError(t, unix.Linkat(kept, "", unix.AT_FDCWD, m.path+"/x/new", unix.AT_EMPTY_PATH))
}

func TestLookupThatRenameOvertakesHidesNoMove(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/x/d/file", "")
	writeFile(t, m.remote+"/y/busy", "")
	x, y := openFile(t, m.path+"/x", unix.O_PATH), openFile(t, m.path+"/y", unix.O_PATH)
	openFile(t, m.path+"/x/d", unix.O_PATH)
	m.runDuringCall("d", func() { assert.NoError(t, unix.Renameat(x, "d", y, "d")) })
	_ = unix.Fstatat(x, "d", new(unix.Stat_t), 0) // either result is correct
	require.NoError(t, os.Rename(m.remote+"/y/d", m.remote+"/x/e"))
	// The kernel cannot move the dentry out of y while the unlink has locked that.
	m.runDuringCall("busy", func() { assert.ErrorIs(t, unix.Mkdirat(x, "e", 0o755), unix.EEXIST) })
	require.NoError(t, unix.Unlinkat(y, "busy", 0))
}

func TestLinkReachesServerAfterSourceGainedAndLostName(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/x/source", "")
	from, to := openFile(t, m.path+"/x", unix.O_PATH), openFile(t, m.path, unix.O_PATH)
	isUnlinked := make(chan struct{})
	m.runDuringCall("target", func() {
		// The unlink's lookup finds one name, and its removal leaves one.
		m.runDuringCall("source", func() { assert.NoError(t, os.Link(m.remote+"/x/source", m.remote+"/kept")) })
		assert.NoError(t, unix.Unlinkat(from, "source", 0))
		close(isUnlinked)
	})
	require.NoError(t, unix.Linkat(from, "source", to, "target", 0))
	<-isUnlinked
}
