package conformance

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

// TestDifferences asserts both results for the rows of docs/reference/local-disk-differences.md.
// When a kernel or nelfs removes a difference, its check fails: move the check
// to another file and delete the row.
func TestDifferences(t *testing.T) {
	dirpair.Run(t, checkLinkOfDescriptorUsesCachedMode,
		checkDirectoryLocksAreLocal, checkFIFOsAndSocketsAreLocal, checkInotifyIsLocal,
		checkLockOwnerOnOtherMount, checkErrorPrecedence, checkLeadingDotNeedsNoSearchPermission, checkPathDescriptorOfSpecialFile,
		checkPathDescriptorOfPrivateDirectory, checkWatchOfDescriptorNeedsOnlySearchPermission,
		checkRemovedDirectoryIsReadOnly, checkUnsupportedCalls, checkOpenerDecidesSetuidRemoval,
		checkMmapAloneKeepsAtime, checkFileSystemProperties)
}

// requireDifference compares actual with the expected result on p's file system.
func requireDifference[T any](t *testing.T, p pair, local, mounted, actual T) {
	t.Helper()
	require.Equal(t, map[bool]T{false: local, true: mounted}[p.Cluster != nil], actual)
}

func checkLinkOfDescriptorUsesCachedMode(t *testing.T, p pair) {
	setting, err := os.ReadFile("/proc/sys/fs/protected_hardlinks")
	require.NoError(t, err)
	writeFile(t, p.A+"/file", "setuid", 0o4777)
	runAs(t, alice, func() {
		b := open(t, p.B+"/file", unix.O_RDONLY)
		write(t, open(t, p.A+"/file", unix.O_WRONLY), "clear")
		requireDifference(t, p, nil, map[string]error{"1\n": unix.EPERM}[string(setting)], linkDescriptor(b, p.B+"/link"))
		fstat(t, b)
		require.NoError(t, linkDescriptor(b, p.B+"/second"))
	})
}

func checkDirectoryLocksAreLocal(t *testing.T, p pair) {
	require.NoError(t, setFlock(open(t, p.A, unix.O_DIRECTORY), unix.F_WRLCK, false))
	require.Equal(t, unix.EAGAIN, setFlock(open(t, p.A, unix.O_DIRECTORY), unix.F_WRLCK, false))
	requireDifference[error](t, p, unix.EAGAIN, nil, setFlock(open(t, p.B, unix.O_DIRECTORY), unix.F_WRLCK, false))
}

func checkFIFOsAndSocketsAreLocal(t *testing.T, p pair) {
	require.NoError(t, unix.Mkfifo(p.A+"/fifo", 0o644))
	open(t, p.A+"/fifo", unix.O_RDONLY|unix.O_NONBLOCK)
	requireDifference[error](t, p, nil, unix.ENXIO, tryOpen(p.B+"/fifo", unix.O_WRONLY|unix.O_NONBLOCK))
	listenOnSocket(t, p.A+"/socket")
	runAs(t, root, func() {
		requireDifference[error](t, p, nil, unix.ECONNREFUSED, getError(connectToSocket(t, p.B+"/socket")))
	})
}

func checkInotifyIsLocal(t *testing.T, p pair) {
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer closeFile(t, watcher)
	require.NoError(t, getError(unix.InotifyAddWatch(watcher, p.B, unix.IN_CREATE)))
	makeDirectory(t, p.B+"/own", 0o755)
	require.Contains(t, read(t, watcher), "own")
	makeDirectory(t, p.A+"/remote", 0o755)
	requireDifference[error](t, p, nil, unix.EAGAIN, getError(unix.Read(watcher, make([]byte, pageSize))))
}

func checkLockOwnerOnOtherMount(t *testing.T, p pair) {
	require.NoError(t, startLocker(t, p.A).tryLock(setPosixLock, unix.F_WRLCK))
	getOwner := func(directory string) int {
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		require.NoError(t, unix.FcntlFlock(uintptr(open(t, directory+"/file", unix.O_RDWR)), unix.F_GETLK, &lock))
		return int(lock.Pid)
	}
	require.Equal(t, os.Getpid(), getOwner(p.A))
	requireDifference(t, p, os.Getpid(), 0, getOwner(p.B))
}

func checkErrorPrecedence(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/directory", 0o755)
	require.NoError(t, unix.Chmod(p.A, 0o755))
	runAs(t, alice, func() { requireDifference[error](t, p, unix.EACCES, unix.EISDIR, unix.Unlink(p.B+"/directory")) })
}

func checkLeadingDotNeedsNoSearchPermission(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/private", 0o700)
	b := open(t, p.B+"/private", unix.O_PATH)
	runAs(t, alice, func() {
		for _, name := range []string{".", ".."} {
			requireDifference[error](t, p, unix.EACCES, nil, unix.Fstatat(b, name, new(unix.Stat_t), 0))
			require.Equal(t, unix.EACCES, tryStat(p.B+"/private/"+name))
		}
		require.Equal(t, unix.EACCES, tryOpen(p.B+"/private/.", unix.O_RDONLY))
	})
}

func checkPathDescriptorOfSpecialFile(t *testing.T, p pair) {
	require.NoError(t, unix.Mkfifo(p.A+"/fifo", 0o644))
	runAs(t, alice, func() { requireDifference[error](t, p, nil, unix.EACCES, tryOpen(p.B+"/fifo", unix.O_PATH)) })
}

func checkPathDescriptorOfPrivateDirectory(t *testing.T, p pair) {
	for name, mode := range map[string]uint32{"private": 0o700, "searchable": 0o711, "listable": 0o744} {
		makeDirectory(t, p.A+"/"+name, mode)
	}
	runAs(t, alice, func() {
		for _, getDescriptor := range []func(path string) error{
			func(path string) error { return tryOpen(path, unix.O_PATH) },
			func(path string) error {
				return getError(unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC}))
			},
			func(path string) error { return getError(unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLOEXEC)) },
		} {
			requireDifference[error](t, p, nil, unix.EACCES, getDescriptor(p.B+"/private"))
			require.NoError(t, errors.Join(getDescriptor(p.B+"/searchable"), getDescriptor(p.B+"/listable")))
		}
		makeDirectory(t, p.A+"/own", 0)
		require.NoError(t, errors.Join(tryOpen(p.B+"/own", unix.O_PATH), tryStat(p.B+"/private")))
	})
}

func checkWatchOfDescriptorNeedsOnlySearchPermission(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/searchable", 0o711)
	runAs(t, alice, func() {
		watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		require.NoError(t, err)
		defer closeFile(t, watcher)
		path := getDescriptorPath(open(t, p.B+"/searchable", unix.O_PATH))
		requireDifference[error](t, p, unix.EACCES, nil, getError(unix.InotifyAddWatch(watcher, path, unix.IN_CREATE)))
	})
}

func checkRemovedDirectoryIsReadOnly(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/directory", 0o755)
	b := open(t, p.B+"/directory", unix.O_DIRECTORY)
	require.NoError(t, errors.Join(unix.Chmod(p.A+"/directory", 0o700), unix.Rmdir(p.A+"/directory")))
	requireDifference(t, p, 0o700, 0o755, fstat(t, b).Mode&0o777)
	requireDifference[error](t, p, nil, unix.ENOENT, unix.Fchmod(b, 0o777))
}

func checkUnsupportedCalls(t *testing.T, p pair) {
	a, _ := openBoth(t, p, makeZeros(2*pageSize))
	for _, mode := range []uint32{unix.FALLOC_FL_INSERT_RANGE, unix.FALLOC_FL_COLLAPSE_RANGE} {
		requireDifference[error](t, p, nil, unix.EOPNOTSUPP, unix.Fallocate(a, mode, 0, pageSize))
	}
	requireDifference[error](t, p, nil, unix.ENOTTY, getError(unix.IoctlGetInt(a, unix.FS_IOC_GETFLAGS)))
	_, _, err := unix.NameToHandleAt(a, "", unix.AT_EMPTY_PATH)
	requireDifference(t, p, nil, map[bool]error{true: unix.EOPNOTSUPP}[dirpair.ProbeKernel(t).RefusesFileHandles], err)
}

func checkOpenerDecidesSetuidRemoval(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o4777)
	runAs(t, alice, func() {
		b := open(t, p.B+"/file", unix.O_WRONLY)
		require.NoError(t, dirpair.SetUser(root))
		write(t, b, "data")
		requireDifference(t, p, unix.S_ISUID, 0, fstat(t, b).Mode&unix.S_ISUID)
	})
}

func checkMmapAloneKeepsAtime(t *testing.T, p pair) {
	a, b := openBoth(t, p, "data")
	require.NoError(t, unix.Futimes(a, make([]unix.Timeval, 2)))
	memory := mapFile(t, b, 4, unix.MAP_SHARED)
	requireDifference(t, p, false, true, fstat(t, a).Atim.Sec == 0)
	requireMemory(t, memory, "data")
	require.NotZero(t, fstat(t, a).Atim.Sec)
}

func checkFileSystemProperties(t *testing.T, p pair) {
	a, _ := openBoth(t, p, "")
	requireDifference(t, p, pageSize, 128<<10, fstat(t, a).Blksize)
	requireDifference(t, p, unix.EXT4_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, getUsage(t, p.A).Type)
}

func TestSetuidBitsAndDevicesHaveNoEffect(t *testing.T) {
	p := dirpair.NewMounted(t, dirpair.StartCluster(t, testcluster.Options{}))
	installProgram(t, "id", p.A+"/id", 0o4755)
	output, err := runProgram(alice, p.B+"/id", "-u")
	require.NoError(t, err)
	require.Equal(t, "2001\n", output)
	require.NoError(t, unix.Mknod(p.A+"/null", unix.S_IFCHR|0o666, int(unix.Mkdev(1, 3))))
	require.Equal(t, unix.EACCES, tryOpen(p.B+"/null", unix.O_RDONLY))
}
