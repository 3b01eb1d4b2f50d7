package conformance

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

// These calls send no request: the kernel answers them from its inodes and dentries.

func TestKernelState(t *testing.T) {
	dirpair.Run(t, checkOffsetAfterAppend, checkOffsetAfterRacingAppends, checkKernelCopiesSeeNewSize, checkSizeOfUnlinkedFile, checkStatDuringOwnTruncation,
		checkStatAfterAppendDuringTruncatingOpen,
		checkWorkingDirectoryAfterRemoteRename, checkWorkingDirectoryAfterAncestorMoves, checkWorkingDirectoryAfterExchange,
		checkWorkingDirectoryAfterRemoval, checkRenameUsesNewAncestors, checkWorkingDirectoriesUnderRacingRenames, checkOpenDirectoryFollowsRename)
}

func checkOffsetAfterAppend(t *testing.T, p pair) {
	a := open(t, p.A+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	b := open(t, p.B+"/log", unix.O_WRONLY|unix.O_APPEND)
	for _, step := range []struct {
		resize func()
		size   int64
	}{
		{func() { write(t, a, "12345") }, 5},
		{func() { require.NoError(t, unix.Ftruncate(a, 1)) }, 1},
		{func() { require.NoError(t, unix.Truncate(p.A+"/log", 100)) }, 100},
		{func() { require.NoError(t, unix.Fallocate(a, 0, 0, 200)) }, 200},
		{func() { require.NoError(t, tryOpen(p.A+"/log", unix.O_WRONLY|unix.O_TRUNC)) }, 0},
	} {
		step.resize()
		write(t, b, "67")
		require.Equal(t, step.size+2, seek(t, b, 0, io.SeekCurrent))
	}
}

// The offsets during the race may differ, but they leave nothing stale.
func checkOffsetAfterRacingAppends(t *testing.T, p pair) {
	writeFile(t, p.A+"/log", "", 0o666)
	logs := []int{open(t, p.A+"/log", unix.O_WRONLY|unix.O_APPEND), open(t, p.B+"/log", unix.O_WRONLY|unix.O_APPEND)}
	for round := range 30 {
		runWorkers(t, p, 2, func(index int, _ string) error { return getError(unix.Write(logs[index], []byte("x"))) })
		write(t, logs[round%2], "y")
		require.EqualValues(t, 3*(round+1), seek(t, logs[round%2], 0, io.SeekCurrent))
	}
}

func checkKernelCopiesSeeNewSize(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o666)
	a, b := open(t, p.A+"/file", unix.O_WRONLY), open(t, p.B+"/file", unix.O_RDONLY)
	destination := open(t, p.B+"/copy", unix.O_WRONLY|unix.O_CREAT)
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer closeFile(t, pipe[0])
	defer closeFile(t, pipe[1])
	for index, getCount := range []func() (int, error){
		func() (int, error) { return unix.IoctlGetInt(b, unix.TIOCINQ) }, // FIONREAD
		func() (int, error) { return unix.CopyFileRange(b, new(int64), destination, nil, 100, 0) },
		func() (int, error) { return unix.Sendfile(destination, b, new(int64), 100) },
		func() (int, error) {
			count, err := unix.Splice(b, new(int64), pipe[1], nil, 100, 0)
			return int(count), err
		},
	} {
		write(t, a, "grown")
		count, err := getCount()
		require.NoError(t, err)
		require.Equal(t, 5*(index+1), count)
	}
	memory := mapFile(t, b, 2*pageSize, unix.MAP_PRIVATE)
	writeAt(t, a, "far", pageSize)
	requireMemory(t, memory[pageSize:], "far")
}

func checkSizeOfUnlinkedFile(t *testing.T, p pair) {
	runAs(t, alice, func() {
		a, b := openBoth(t, p, "")
		require.NoError(t, errors.Join(unix.Fchmod(a, 0), unix.Unlink(p.A+"/file")))
		write(t, a, "grown")
		count, err := unix.IoctlGetInt(b, unix.TIOCINQ)
		require.NoError(t, err)
		require.Equal(t, 5, count)
	})
}

func checkWorkingDirectoryAfterRemoteRename(t *testing.T, p pair) {
	runAs(t, alice, func() {
		enterAndMove(t, p, p.A)
		requireMovedWorkingDirectory(t, p)
	})
}

func checkWorkingDirectoryAfterAncestorMoves(t *testing.T, p pair) {
	runAs(t, alice, func() {
		makeDirectory(t, p.A+"/private", 0o700)
		enterAndMove(t, p, p.B)
		for _, step := range [][3]string{
			{"new", "renamed", "renamed/moved"}, // an ancestor from this mount's own rename
			{"renamed", "private/inner", "private/inner/moved"},
			{"private", "old/private", "old/private/inner/moved"}, // one from the other's
		} {
			require.NoError(t, unix.Rename(p.A+"/"+step[0], p.A+"/"+step[1]))
			require.Equal(t, p.B+"/"+step[2], getWorkingDirectory(t))
		}
		require.Equal(t, lstat(t, p.A+"/old").Ino, lstat(t, "../../..").Ino)
	})
}

func checkWorkingDirectoryAfterExchange(t *testing.T, p pair) {
	names := []string{"/one", "/two"}
	var processes []*dirpair.Process
	for _, name := range names {
		makeDirectory(t, p.A+name, 0o755)
		processes = append(processes, dirpair.StartProcess(t, alice))
		processes[len(processes)-1].Run(func() { require.NoError(t, unix.Fchdir(open(t, p.B+name, unix.O_PATH))) })
	}
	require.NoError(t, rename(p.A+names[0], p.A+names[1], unix.RENAME_EXCHANGE))
	for index, process := range processes {
		process.Run(func() { require.Equal(t, p.B+names[1-index], getWorkingDirectory(t)) })
	}
}

func checkWorkingDirectoryAfterRemoval(t *testing.T, p pair) {
	runAs(t, alice, func() {
		makeDirectory(t, p.A+"/other", 0o755)
		for _, remove := range []func(string) error{unix.Rmdir, func(path string) error { return unix.Rename(p.A+"/other", path) }} {
			makeDirectory(t, p.A+"/work", 0o755)
			require.NoError(t, errors.Join(unix.Chdir(p.B+"/work"), remove(p.A+"/work")))
			require.Equal(t, unix.ENOENT, getError(unix.Getcwd(make([]byte, unix.PathMax))))
		}
	})
}

func checkRenameUsesNewAncestors(t *testing.T, p pair) {
	runAs(t, alice, func() {
		enterAndMove(t, p, p.A)
		require.NoError(t, unix.Rename(p.B+"/old", "former parent"))
	})
}

// Each mount moves the other's working directory, so each rename waits for a
// kernel that holds its own rename lock.
func checkWorkingDirectoriesUnderRacingRenames(t *testing.T, p pair) {
	const renameCount = 40
	getPath := func(directory string, index, round int) string {
		return fmt.Sprint(directory, "/", round%2, "/", index, "-", round)
	}
	makeDirectory(t, p.A+"/0", 0o755)
	makeDirectory(t, p.A+"/1", 0o755)
	var processes []*dirpair.Process
	for index, directory := range []string{p.B, p.A} {
		makeDirectory(t, getPath(p.A, index, 0), 0o755)
		processes = append(processes, dirpair.StartProcess(t, root))
		processes[index].Run(func() { require.NoError(t, unix.Chdir(getPath(directory, index, 0))) })
	}
	runWorkers(t, p, 2, func(index int, directory string) (err error) {
		for round := 0; round < renameCount && err == nil; round++ {
			err = unix.Rename(getPath(directory, index, round), getPath(directory, index, round+1))
		}
		return err
	})
	for index, directory := range []string{p.B, p.A} {
		requireLink(t, fmt.Sprintf("/proc/self/task/%d/cwd", processes[index].ThreadID), getPath(directory, index, renameCount))
	}
}

// requireLink waits until a link in /proc shows target.
func requireLink(t *testing.T, link, target string) {
	t.Helper()
	require.Eventually(t, func() bool { return readLink(t, link) == target }, hangTimeout, hangTimeout/10000, "expected %s", target)
}

func checkOpenDirectoryFollowsRename(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/old", 0o755)
	b := open(t, p.B+"/old", unix.O_DIRECTORY)
	require.NoError(t, unix.Rename(p.A+"/old", p.A+"/new"))
	requireLink(t, fmt.Sprint("/proc/self/fd/", b), p.B+"/new")
}

// During a truncation or an allocation, newer kernels show their cached size in
// place of the one in a reply. No recall refreshes that of a file that is not open.
func checkStatDuringOwnTruncation(t *testing.T, p pair) {
	const oldSize, grownSize, newSize = 10, 16500, 1500
	writeFile(t, p.A+"/file", "", 0o666)
	a, b := open(t, p.A+"/file", unix.O_WRONLY), open(t, p.B+"/file", unix.O_PATH)
	for round := range 200 {
		require.NoError(t, unix.Ftruncate(a, oldSize))
		require.EqualValues(t, oldSize, fstat(t, b).Size)
		require.NoError(t, unix.Ftruncate(a, grownSize))
		truncated := make(chan error)
		go func() { truncated <- unix.Truncate(getDescriptorPath(b), newSize) }()
		time.Sleep(time.Duration(round) * 10 * time.Microsecond)
		remoteSize := fstat(t, a).Size
		size := [...]func() unix.Stat_t{func() unix.Stat_t { return fstat(t, b) }, func() unix.Stat_t { return lstat(t, p.B+"/file") }}[round%2]().Size
		require.NoError(t, <-truncated)
		require.Contains(t, []int64{remoteSize, newSize}, size, "round %d", round)
	}
}

// The kernel zeroes its cached size at the end of an open with O_TRUNC, even if an append came in between.
func checkStatAfterAppendDuringTruncatingOpen(t *testing.T, p pair) {
	const newSize = 1500
	path := p.A + "/file"
	writeFile(t, path, "", 0o666)
	appender, other := open(t, path, unix.O_WRONLY|unix.O_APPEND), open(t, p.B+"/file", unix.O_PATH)
	for round := range 300 {
		var group errgroup.Group
		group.Go(func() error {
			fd, err := unix.Open(path, unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0)
			return errors.Join(err, unix.Close(fd))
		})
		time.Sleep(time.Duration(round%10) * 100 * time.Microsecond)
		_, err := unix.Write(appender, make([]byte, newSize))
		require.NoError(t, errors.Join(err, group.Wait()))
		remoteSize := fstat(t, other).Size
		group.Go(func() error { return unix.Ftruncate(appender, newSize) }) // It starts during the fstat.
		size := fstat(t, appender).Size
		require.NoError(t, group.Wait())
		require.Contains(t, []int64{remoteSize, newSize}, size, "round %d", round)
	}
}
