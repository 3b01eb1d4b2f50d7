package conformance

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestDescriptors(t *testing.T) {
	dirpair.Run(t, checkUnlinkedFileStaysUsable, checkReplacedFileStaysUsable, checkRenamedFileStaysUsable,
		checkDirectoryDescriptorFollowsRename, checkRemovedDirectory, checkPathDescriptor, checkPathDescriptorOfSymlink,
		checkTemporaryFile, checkTemporaryFilesStayOpen, checkTemporaryFileCannotAlwaysBeLinked, checkFlushCalls, checkOpenFlags)
}

// requireUsable makes each kind of call on a and b, two descriptors of a file
// that holds "old".
func requireUsable(t *testing.T, a, b, linkCount int) {
	t.Helper()
	require.EqualValues(t, linkCount, fstat(t, a).Nlink)
	require.EqualValues(t, linkCount, fstat(t, b).Nlink)
	requireContent(t, b, "old")
	writeAt(t, b, "newer", 0)
	require.NoError(t, errors.Join(unix.Ftruncate(b, 3), unix.Fchmod(b, 0o640), unix.Fchown(b, alice.UID, alice.GID),
		unix.Fsetxattr(b, "user.name", []byte("value"), 0), unix.Flock(b, unix.LOCK_EX), unix.Fsync(b),
		unix.Futimes(b, []unix.Timeval{{Sec: 1}, {Sec: 2}}), unix.Fstatfs(b, new(unix.Statfs_t))))
	status := fstat(t, a)
	require.EqualValues(t, unix.S_IFREG|0o640, status.Mode)
	require.EqualValues(t, alice.UID, status.Uid)
	require.EqualValues(t, 2, status.Mtim.Sec)
	require.Equal(t, "value", getXattr(t, getDescriptorPath(a), "user.name"))
	require.Equal(t, unix.EWOULDBLOCK, unix.Flock(a, unix.LOCK_SH|unix.LOCK_NB))
	closeFile(t, b)
	requireContent(t, a, "new")
	requireFile(t, getDescriptorPath(a), "new")
}

func checkUnlinkedFileStaysUsable(t *testing.T, p pair) {
	parent := pair{A: p.A + "/parent", B: p.B + "/parent"}
	makeDirectory(t, parent.A, 0o755)
	a, b := openBoth(t, parent, "old")
	require.NoError(t, unix.Unlink(parent.A+"/file"))
	require.Empty(t, listNames(t, parent.B))
	require.NoError(t, unix.Rmdir(parent.B))
	requireUsable(t, a, b, 0)
	require.Empty(t, listNames(t, p.A))
}

func checkReplacedFileStaysUsable(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	writeFile(t, p.A+"/next", "replacement", 0o644)
	require.NoError(t, unix.Rename(p.A+"/next", p.A+"/file"))
	requireUsable(t, a, b, 0)
	requireFile(t, p.B+"/file", "replacement")
	requirePermissions(t, p.B+"/file", 0o644)
}

func checkRenamedFileStaysUsable(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	require.NoError(t, unix.Rename(p.A+"/file", p.A+"/moved"))
	writeFile(t, p.A+"/file", "other", 0o644)
	requireUsable(t, a, b, 1)
	requireFile(t, p.B+"/moved", "new")
	requireFile(t, p.B+"/file", "other")
}

func checkDirectoryDescriptorFollowsRename(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/old", 0o755)
	b := open(t, p.B+"/old", unix.O_DIRECTORY)
	require.NoError(t, unix.Rename(p.A+"/old", p.A+"/new"))
	makeDirectory(t, p.A+"/old", 0o755)
	require.Empty(t, listNames(t, p.B+"/old"))
	require.NoError(t, errors.Join(unix.Mkdirat(b, "directory", 0o755), unix.Symlinkat("target", b, "link"),
		getError(unix.Openat(b, "file", unix.O_CREAT|unix.O_CLOEXEC, 0o644)), unix.Renameat(b, "link", b, "renamed"),
		unix.Fchmod(b, 0o750)))
	require.Equal(t, []string{"directory", "file", "renamed"}, listNames(t, p.A+"/new"))
	require.Len(t, readAllEntries(t, b), 5)
	requirePermissions(t, p.A+"/new", 0o750)
	require.Empty(t, listNames(t, p.A+"/old"))
}

func checkRemovedDirectory(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/directory", 0o751)
	inode := lstat(t, p.A+"/directory").Ino
	descriptors := []int{open(t, p.A+"/directory", unix.O_DIRECTORY), open(t, p.B+"/directory", unix.O_DIRECTORY)}
	require.NoError(t, unix.Rmdir(p.A+"/directory"))
	makeDirectory(t, p.A+"/directory", 0o755)
	for _, fd := range descriptors {
		status := fstat(t, fd)
		require.Equal(t, inode, status.Ino)
		require.Zero(t, status.Nlink)
		require.EqualValues(t, unix.S_IFDIR|0o751, status.Mode)
		require.Equal(t, unix.ENOENT, unix.Mkdirat(fd, "child", 0o755))
		require.Equal(t, unix.ENOENT, getError(unix.Openat(fd, "child", unix.O_CREAT, 0o644)))
		require.Equal(t, unix.ENOENT, getError(unix.Getdents(fd, make([]byte, pageSize))))
		require.NoError(t, unix.Fsync(fd))
	}
}

func checkPathDescriptor(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "data", 0)
	runAs(t, alice, func() { require.NoError(t, tryOpen(p.B+"/file", unix.O_PATH)) })
	b := open(t, p.B+"/file", unix.O_PATH)
	require.Equal(t, unix.EBADF, getError(unix.Read(b, make([]byte, 1))))
	require.NoError(t, unix.Rename(p.A+"/file", p.A+"/moved"))
	require.NoError(t, unix.Linkat(b, "", unix.AT_FDCWD, p.B+"/link", unix.AT_EMPTY_PATH))
	require.EqualValues(t, 2, fstat(t, b).Nlink)
	require.NoError(t, errors.Join(unix.Unlink(p.A+"/moved"), unix.Unlink(p.A+"/link")))
	require.Equal(t, unix.ENOENT, unix.Linkat(b, "", unix.AT_FDCWD, p.B+"/link", unix.AT_EMPTY_PATH))
	require.Equal(t, unix.ENOENT, tryStat(p.B+"/file"))
	require.Zero(t, fstat(t, b).Nlink)
	requireFile(t, getDescriptorPath(b), "data")
}

func checkPathDescriptorOfSymlink(t *testing.T, p pair) {
	require.NoError(t, unix.Symlink("target", p.A+"/link"))
	b := open(t, p.B+"/link", unix.O_PATH|unix.O_NOFOLLOW)
	require.NoError(t, unix.Unlink(p.A+"/link"))
	target := make([]byte, len("target"))
	require.NoError(t, getError(unix.Readlinkat(b, "", target)))
	require.Equal(t, "target", string(target))
}

func linkDescriptor(fd int, path string) error {
	return unix.Linkat(unix.AT_FDCWD, getDescriptorPath(fd), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
}

func checkTemporaryFile(t *testing.T, p pair) {
	writeFile(t, p.B+"/taken", "", 0o644)
	runAs(t, alice, func() {
		unix.Umask(0o027)
		a := open(t, p.A, unix.O_TMPFILE|unix.O_RDWR)
		write(t, a, "data")
		require.Zero(t, fstat(t, a).Nlink)
		require.Equal(t, []string{"taken"}, listNames(t, p.B))
		require.Equal(t, unix.EEXIST, linkDescriptor(a, p.A+"/taken"))
		require.NoError(t, linkDescriptor(a, p.A+"/file"))
		write(t, a, " and more")
		require.Equal(t, fstat(t, a).Ino, lstat(t, p.B+"/file").Ino)
		require.EqualValues(t, 1, fstat(t, a).Nlink)
	})
	requireFile(t, p.B+"/file", "data and more")
	requirePermissions(t, p.B+"/file", 0o640)
	require.EqualValues(t, alice.UID, lstat(t, p.B+"/file").Uid)
}

// The server must not free a file without a name before it knows of the descriptor.
func checkTemporaryFilesStayOpen(t *testing.T, p pair) {
	var descriptors []int
	for range 50 {
		descriptors = append(descriptors, open(t, p.A, unix.O_TMPFILE|unix.O_RDWR))
	}
	for _, fd := range descriptors {
		write(t, fd, "data")
	}
}

func checkTemporaryFileCannotAlwaysBeLinked(t *testing.T, p pair) {
	require.Equal(t, unix.ENOENT, linkDescriptor(open(t, p.A, unix.O_TMPFILE|unix.O_RDWR|unix.O_EXCL), p.A+"/file"))
	a := open(t, p.A, unix.O_TMPFILE|unix.O_RDWR)
	require.NoError(t, linkDescriptor(a, p.A+"/file"))
	require.NoError(t, unix.Unlink(p.B+"/file"))
	require.Equal(t, unix.ENOENT, linkDescriptor(a, p.A+"/file"))
	require.NoError(t, unix.Chmod(p.B, 0o755))
	runAs(t, alice, func() { require.Equal(t, unix.EACCES, tryOpen(p.A, unix.O_TMPFILE|unix.O_RDWR)) })
}

func checkFlushCalls(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "data", 0o644)
	for _, fd := range []int{open(t, p.B, unix.O_DIRECTORY), open(t, p.B+"/file", unix.O_RDONLY)} {
		require.NoError(t, errors.Join(unix.Fsync(fd), unix.Fdatasync(fd), unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE)))
	}
}

func checkOpenFlags(t *testing.T, p pair) {
	a, b := p.Join("file")
	content := makeRandomData(mebibyte / 16) // Aligned for O_DIRECT.
	for _, flag := range []int{unix.O_SYNC, unix.O_DSYNC, unix.O_DIRECT, unix.O_NONBLOCK, unix.O_NOATIME, unix.O_NOFOLLOW} {
		write(t, open(t, a, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|flag), content)
		require.True(t, content == readAt(t, open(t, b, flag), len(content), 0), "flag %#x", flag)
	}
	require.Equal(t, unix.ENOTDIR, tryOpen(b, unix.O_DIRECTORY))
	require.Equal(t, unix.EISDIR, tryOpen(p.B, unix.O_WRONLY))
	require.NoError(t, tryOpen(b, unix.O_RDONLY|unix.O_TRUNC))
	requireFile(t, a, "")
	require.NoError(t, unix.Chmod(a, 0o644))
	runAs(t, alice, func() {
		require.Equal(t, unix.EPERM, tryOpen(b, unix.O_NOATIME))
		require.Equal(t, unix.EACCES, tryOpen(b, unix.O_RDONLY|unix.O_TRUNC))
		require.Equal(t, unix.EACCES, tryOpen(b, unix.O_ACCMODE))
	})
}
