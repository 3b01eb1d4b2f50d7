package server

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// watchMountTable precedes the start of a fixture.
func watchMountTable(t *testing.T) {
	originalPath := fill.MountTablePath
	t.Cleanup(func() { fill.MountTablePath = originalPath })
	fill.MountTablePath = mounttable.OwnTablePath
}

func (f *cacheFixture) remountExport(flags uintptr) {
	require.NoError(f.t, unix.Mount("", filepath.Dir(f.export), "", unix.MS_REMOUNT|unix.MS_BIND|flags, ""))
}

func mountTmpfs(t *testing.T, path string) (unmount func()) {
	require.NoError(t, os.MkdirAll(path, 0o755))
	require.NoError(t, unix.Mount("tmpfs", path, "tmpfs", 0, ""))
	unmount = func() { _ = unix.Unmount(path, unix.MNT_DETACH) } // the second call fails
	t.Cleanup(unmount)
	return unmount
}

func TestRemountInvalidatesAll(t *testing.T) {
	watchMountTable(t)
	f := startCacheFixture(t, "tmpfs")
	file := f.findFile(filePath)
	f.remountExport(unix.MS_NOATIME)
	require.Equal(t, []cachewire.Key{keyAll}, f.cache.readChanges(), "the remount is not in the feed")
	require.Empty(t, f.cache.readChanges())
	require.EqualValues(t, math.MaxInt64, f.volume.GetFiller().Tree.GetAccessTimeValidity(new(f.cache.fillInode(file).Attributes)), "the tree has the earlier flags")

	f.remountExport(unix.MS_STRICTATIME)
	require.False(t, f.cache.fillInode(file).IsReadable, "a cache may read on a strictatime mount")
}

func TestRemountThatIsUndoneInvalidatesItsFills(t *testing.T) {
	watchMountTable(t)
	f := startCacheFixture(t, "tmpfs")
	file := f.findFile(filePath)
	f.remountExport(unix.MS_NOEXEC)
	f.cache.readChanges()
	f.remountExport(0)
	position := f.cache.fillEntry(cachewire.Fill{Kind: cachewire.FillInode, File: file}).Position
	f.remountExport(unix.MS_NOEXEC)
	require.Contains(t, f.cache.readChanges(), keyAll, "a fill between two remounts stays valid")
	require.Greater(t, f.cache.cursor, position)
}

func TestOnlyMountsInsideExportInvalidateAll(t *testing.T) {
	watchMountTable(t)
	f := startCacheFixture(t, "ext4")
	mountTmpfs(t, filepath.Join(f.export, "../elsewhere"))
	require.Empty(t, f.cache.readChanges(), "a mount outside the export has emptied the caches")

	unmount := mountTmpfs(t, filepath.Join(f.export, "show"))
	require.Equal(t, []cachewire.Key{keyAll}, f.cache.readChanges(), "the mount is not in the feed")
	require.Zero(t, f.cache.fillPath("show").Lifetime)
	unmount()
	require.Equal(t, []cachewire.Key{keyAll}, f.cache.readChanges(), "the unmount is not in the feed")
}

// requireInvalidation passes if changes has the inode of path, or everything.
func (f *cacheFixture) requireInvalidation(path string, changes []cachewire.Key) {
	expected := makeInodeKey(f.findFile(path))
	for _, change := range changes {
		if change == expected || change == keyAll {
			return
		}
	}
	require.Failf(f.t, "the change of flags is not in the feed", "path %q, changes %v", path, changes)
}

func TestChattrInvalidatesItsFile(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		f := startCacheFixture(t, fileSystem)
		for _, path := range []string{filePath, "show"} {
			require.NoError(t, exec.CommandContext(t.Context(), "chattr", "+d", filepath.Join(f.export, path)).Run())
			f.requireInvalidation(path, f.cache.readChanges())
		}
	}
}

// The watch ignores this process's events, so the ioctl is as silent as on a kernel that does not report it.
func TestCloseReportsFlagsThatTheKernelDoesNot(t *testing.T) {
	original := treewatch.KernelReportsFlagChanges
	t.Cleanup(func() { treewatch.KernelReportsFlagChanges = original }) // after the server has stopped
	treewatch.KernelReportsFlagChanges = func() bool { return false }
	f := startCacheFixture(t, "ext4")
	f.connectCache().Close() // the first cache still needs the closes
	for _, path := range []string{filePath, "show"} {
		opened, err := os.Open(filepath.Join(f.export, path))
		require.NoError(t, err)
		require.NoError(t, tree.SetInodeFlag(int(opened.Fd()), 0x40, true)) // FS_NODUMP_FL
		require.NoError(t, opened.Close())
		require.NoError(t, exec.CommandContext(t.Context(), "lsattr", "-d", opened.Name()).Run())
		changes := f.cache.readChanges()
		require.NotContains(t, changes, keyAll, "a reader has emptied the caches")
		f.requireInvalidation(path, changes)
	}
}

// startRecheckFixture returns a file that a cache has with fill.RecheckedLifetime.
func startRecheckFixture(t *testing.T, timeout time.Duration) (*cacheFixture, protocol.FileID) {
	originalAge, originalTimeout := fill.RecentWriteAge, fill.RecheckTimeout
	t.Cleanup(func() { fill.RecentWriteAge, fill.RecheckTimeout = originalAge, originalTimeout })
	fill.RecentWriteAge, fill.RecheckTimeout = 0, timeout
	f := startCacheFixture(t, "ext4")
	first := f.cache.fillPath(filePath).Inodes
	file := first[len(first)-1]
	require.Equal(t, fill.EntryLifetime, file.Lifetime, "an inode that was filled once is rechecked")
	require.Equal(t, fill.RecheckedLifetime, f.cache.fillInode(file.ID).Lifetime)
	return f, file.ID
}

func TestRecheckFindsUnannouncedChange(t *testing.T) {
	f, file := startRecheckFixture(t, time.Hour)
	directory := f.findFile("show")
	f.volume.GetFiller().RecheckInodes(t.Context())
	require.Empty(t, f.cache.readChanges())

	f.setAccessTime(filePath, time.Now().Add(time.Minute))
	f.setAccessTime("show", time.Now().Add(time.Minute))
	require.Equal(t, fill.EntryLifetime, f.cache.fillInode(file).Lifetime, "a later fill hides the change from the recheck")
	f.volume.GetFiller().RecheckInodes(t.Context())
	require.ElementsMatch(t, []cachewire.Key{makeInodeKey(file), makeContentsKey(directory)}, f.cache.readChanges(), "the recheck has missed a change")
	f.volume.GetFiller().RecheckInodes(t.Context())
	require.Empty(t, f.cache.readChanges())
}

func TestOverdueRecheckInvalidatesAll(t *testing.T) {
	f, file := startRecheckFixture(t, 0)
	require.Equal(t, []cachewire.Key{keyAll}, f.cache.readChanges(), "an inode outlasts its recheck")
	require.Empty(t, f.cache.readChanges())
	require.Equal(t, fill.EntryLifetime, f.cache.fillInode(file).Lifetime)
}
