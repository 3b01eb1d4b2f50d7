package conformance

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

func TestSubmounts(t *testing.T) {
	dirpair.Run(t, checkDeniedLookupsKeepMounts, checkMountFollowsRename, checkMountFollowsRenameBelowOldName,
		checkMountLeavesRemovedDirectory, checkMountInOtherNamespaceFollowsRename, checkRenamesRaceWithLookupsOfMount,
		checkRemovalOfMountpointEndsMount, checkDeniedWatchKeepsMounts, checkReuseOfNameRacesWithLookupsOfMount,
		checkRenamedFileMountpoint, checkOldPathOfMountKeepsMount, checkConcurrentLookupsOfOldNameOfMount, checkExchangeKeepsMount)
}

// mountScratch mounts a tmpfs with the file "marker" at directory, which it creates.
func mountScratch(t *testing.T, directory string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(directory, 0o755))
	require.NoError(t, unix.Mount(directory, directory, "tmpfs", 0, ""))
	t.Cleanup(func() {
		mounts, err := mounttable.Read()
		require.NoError(t, err)
		for _, mount := range mounts {
			if mount.Source == directory {
				require.NoError(t, unix.Unmount(mount.Path, unix.MNT_DETACH))
			}
		}
	})
	writeFile(t, directory+"/marker", "mounted", 0o644)
}

func requireGetcwd(t *testing.T, process *dirpair.Process, expected string) {
	t.Helper()
	process.Run(func() {
		actual, err := unix.Getwd()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// getRefusal returns what a lookup gives in place of errno if no later request can fail.
func getRefusal(t *testing.T, p pair, errno unix.Errno) error {
	if p.GetKernelFeatures(t).KeepsDentryAfterError {
		return errno
	}
	return unix.ENOMEM
}

func checkDeniedLookupsKeepMounts(t *testing.T, p pair) {
	home := p.A + "/home"
	makeDirectory(t, home, 0o700)
	makeDirectory(t, home+"/project", 0o777)
	writeFile(t, home+"/project/file", "private", 0o666)
	writeFile(t, home+"/covered", "", 0o666)
	mountScratch(t, home+"/job/scratch")
	require.NoError(t, unix.Mount(home+"/job/scratch/marker", home+"/covered", "", unix.MS_BIND, ""))
	owner := dirpair.StartProcess(t, root)
	owner.Run(func() { require.NoError(t, unix.Chdir(home+"/project")) })
	refusal := getRefusal(t, p, unix.EACCES)
	runAs(t, root, func() {
		require.NoError(t, errors.Join(unix.Chdir(home+"/project"), dirpair.SetUser(bob)))
		for _, name := range []string{"/project", "/project/file", "/project/absent", "/job"} {
			require.Equal(t, unix.EACCES, tryStat(home+name), name)
			require.Equal(t, unix.EACCES, tryOpen(home+name, unix.O_RDONLY), name)
			require.Equal(t, unix.EACCES, unix.Chdir(home+name), name)
		}
		require.Equal(t, unix.EACCES, tryOpen(home+"/project/new", unix.O_CREAT))
		require.Equal(t, unix.EACCES, unix.Unlink(home+"/project/file"))
		require.Equal(t, refusal, tryOpen(home+"/project", unix.O_PATH))
		require.Equal(t, refusal, tryStat(home+"/job/scratch/marker"))
		require.Equal(t, refusal, tryStat(home+"/covered"))
		require.Equal(t, refusal, unix.Statfs(home+"/job/scratch", new(unix.Statfs_t)))
		require.Equal(t, unix.EACCES, tryStat(home+"/project/file"))
		require.NoError(t, tryStat("file"), "a denial must not outlast its system call")
	})
	requireGetcwd(t, owner, home+"/project")
	requireFile(t, home+"/job/scratch/marker", "mounted")
	requireFile(t, home+"/covered", "mounted")
	require.NoError(t, unix.Unmount(home+"/covered", unix.MNT_DETACH))
}

func checkDeniedWatchKeepsMounts(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/searchable", 0o711)
	makeDirectory(t, p.A+"/searchable/scratch", 0o700)
	mountScratch(t, p.A+"/searchable/scratch")
	refusal := getRefusal(t, p, unix.EACCES)
	runAs(t, bob, func() {
		watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		require.NoError(t, err)
		require.Equal(t, refusal, getError(unix.InotifyAddWatch(watcher, p.A+"/searchable", unix.IN_CREATE)))
		requireFile(t, p.A+"/searchable/scratch/marker", "mounted")
		require.NoError(t, getError(unix.InotifyAddWatch(watcher, p.A+"/searchable/scratch", unix.IN_CREATE)), "the mode of the covering mount decides")
	})
}

// No lookup moves the dentry of a file, so on a mount both names give an error until the unmount.
func checkRenamedFileMountpoint(t *testing.T, p pair) {
	mountScratch(t, p.A+"/scratch")
	writeFile(t, p.A+"/old", "covered", 0o644)
	require.NoError(t, unix.Link(p.A+"/old", p.A+"/link"))
	require.NoError(t, unix.Mount(p.A+"/scratch/marker", p.A+"/old", "", unix.MS_BIND, ""))
	requireFile(t, p.A+"/link", "covered")
	requireFile(t, p.A+"/old", "mounted")
	// A local disk refuses the rename in a namespace that has the mount.
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec",
		`umount "$0/old"; rm "$1/link"; mv "$1/old" "$1/new"`, p.A, p.B).CombinedOutput()
	require.NoError(t, err, "%s", output)
	mountpoint := p.A + "/old"
	for range 2 {
		requireDifference[error](t, p, nil, unix.EBUSY, tryOpen(p.A+"/new", unix.O_WRONLY))
		requireDifference[error](t, p, unix.ENOENT, unix.ENOMEM, tryOpen(p.A+"/old", unix.O_WRONLY))
	}
	if p.Cluster == nil {
		mountpoint = p.A + "/new"
	}
	require.NoError(t, unix.Unmount(mountpoint, 0))
	requireFile(t, p.A+"/new", "covered")
	require.Equal(t, unix.ENOENT, tryStat(p.A+"/old"))
}

func checkMountFollowsRename(t *testing.T, p pair) {
	for index, reuseName := range []func(path string) error{
		func(string) error { return nil },
		func(path string) error { return os.MkdirAll(path+"/scratch", 0o755) },
	} {
		a, b := p.Join(fmt.Sprint("job", index))
		mountScratch(t, a+"/scratch")
		require.NoError(t, errors.Join(unix.Rename(b, b+".old"), reuseName(b)))
		require.Equal(t, unix.ENOENT, tryStat(a+"/absent"))
		require.Equal(t, unix.ENOENT, tryStat(a+"/scratch/marker"))
		requireFile(t, a+".old/scratch/marker", "mounted")
	}
}

func checkMountFollowsRenameBelowOldName(t *testing.T, p pair) {
	a, b := p.Join("job")
	mountScratch(t, a+"/scratch")
	require.NoError(t, errors.Join(unix.Rename(b, b+".old"), unix.Mkdir(b, 0o755), unix.Rename(b+".old", b+"/old")))
	requireFile(t, a+"/old/scratch/marker", "mounted")
}

// The walk passes the renamed directory, and fails at the mountpoint.
func checkOldPathOfMountKeepsMount(t *testing.T, p pair) {
	a, b := p.Join("job")
	mountScratch(t, a+"/scratch")
	require.NoError(t, unix.Rename(b, b+".old"))
	require.Contains(t, []error{unix.ENOENT, unix.ENOMEM}, tryStat(a+"/scratch/marker"))
	require.Equal(t, unix.ENOENT, tryStat(a+"/scratch/marker"))
	requireFile(t, a+".old/scratch/marker", "mounted")
}

// An older kernel would detach the mount if a lookup raced with the exchange.
func checkExchangeKeepsMount(t *testing.T, p pair) {
	mountScratch(t, p.A+"/first/scratch")
	makeDirectory(t, p.A+"/second", 0o755)
	exchangeNames := func(source, target string) error {
		return unix.Renameat2(unix.AT_FDCWD, p.A+source, unix.AT_FDCWD, p.A+target, unix.RENAME_EXCHANGE)
	}
	var expected error
	if !p.GetKernelFeatures(t).KeepsDentryAfterError {
		expected = unix.EBUSY
	}
	require.Equal(t, expected, exchangeNames("/first", "/second"))
	require.Equal(t, expected, exchangeNames("/second", "/first"))
	requireFile(t, p.A+"/first/scratch/marker", "mounted")
}

func checkMountLeavesRemovedDirectory(t *testing.T, p pair) {
	mountScratch(t, p.A+"/parent/job/scratch")
	require.NoError(t, errors.Join(unix.Rename(p.B+"/parent/job", p.B+"/job"), unix.Rmdir(p.B+"/parent")))
	require.Equal(t, unix.ENOENT, tryStat(p.A+"/parent"))
	requireFile(t, p.A+"/job/scratch/marker", "mounted")
}

// mountInContainer is mountScratch in a new mount namespace. readFile reads a path there, once.
func mountInContainer(t *testing.T, directory string) (readFile func(path string) string) {
	require.NoError(t, os.MkdirAll(directory, 0o755))
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec",
		`mount -t tmpfs tmpfs "$0"; echo mounted >"$0/marker"; echo; read -r path; cat "$path"`, directory)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan(), "the mount failed")
	return func(path string) string {
		require.NoError(t, getError(fmt.Fprintln(input, path)))
		lines.Scan()
		require.NoError(t, command.Wait(), "read %s", path)
		return lines.Text()
	}
}

func checkMountInOtherNamespaceFollowsRename(t *testing.T, p pair) {
	readFile := mountInContainer(t, p.A+"/job/scratch")
	require.NoError(t, unix.Rename(p.B+"/job", p.B+"/moved"))
	require.Equal(t, unix.ENOENT, tryStat(p.A+"/job"))
	require.Equal(t, "mounted", readFile(p.A+"/moved/scratch/marker"))
}

func checkRemovalOfMountpointEndsMount(t *testing.T, p pair) {
	a, b := p.Join("scratch")
	readFile := mountInContainer(t, a)
	require.NoError(t, errors.Join(unix.Rmdir(b), unix.Mkdir(b, 0o755)))
	writeFile(t, b+"/marker", "new", 0o644)
	require.Equal(t, "new", readFile(a+"/marker"))
}

func checkRenamesRaceWithLookupsOfMount(t *testing.T, p pair) {
	const renameCount = 100
	mountScratch(t, p.A+"/job0/scratch")
	var doneCount atomic.Int32
	runWorkers(t, p, 4, func(worker int, _ string) error {
		for worker > 0 && doneCount.Load() < renameCount {
			if err := tryStat(fmt.Sprint(p.A, "/job", doneCount.Load())); err != nil && !errors.Is(err, unix.ENOENT) {
				return err
			}
		}
		defer doneCount.Store(renameCount)
		for index := doneCount.Load(); index < renameCount; index = doneCount.Add(1) {
			directory := []string{p.B, p.B, p.A}[index%3]
			if err := unix.Rename(fmt.Sprint(directory, "/job", index), fmt.Sprint(directory, "/job", index+1)); err != nil {
				return err
			}
		}
		return nil
	})
	requireFile(t, fmt.Sprint(p.A, "/job", renameCount, "/scratch/marker"), "mounted")
}

// A walk can find a dentry before it moves, and get its reply after another directory has taken the name.
func checkReuseOfNameRacesWithLookupsOfMount(t *testing.T, p pair) {
	for round := range 20 {
		a, b := p.Join(fmt.Sprint("job", round))
		mountScratch(t, a+"/scratch")
		require.NoError(t, errors.Join(unix.Rename(b, b+".old"), unix.Mkdir(b, 0o755), unix.Rename(b+".old", b+"/old")))
		runWorkers(t, p, 16, func(worker int, _ string) error {
			time.Sleep(time.Duration(worker*round) * 50 * time.Microsecond)
			return tryStat(a + "/old")
		})
		requireFile(t, a+"/old/scratch/marker", "mounted")
	}
}

// One lookup starts the move of the dentry. The second walks of the others must not find it under the old name.
func checkConcurrentLookupsOfOldNameOfMount(t *testing.T, p pair) {
	for round := range 10 {
		a, b := p.Join(fmt.Sprint("job", round))
		mountScratch(t, a+"/scratch")
		require.NoError(t, unix.Rename(b, b+".old"))
		var expected error = unix.ENOENT
		if round%2 == 1 {
			expected = nil
			makeDirectory(t, b, 0o755)
		}
		runWorkers(t, p, 8, func(int, string) error {
			if err := tryStat(a); !errors.Is(err, expected) {
				return errors.Join(fmt.Errorf("unexpected result of lstat in round %d", round), err)
			}
			return nil
		})
		requireFile(t, a+".old/scratch/marker", "mounted")
	}
}

func TestOutageKeepsMountsAndWorkingDirectories(t *testing.T) {
	t.Parallel()
	cluster := dirpair.StartCluster(t, testcluster.Options{})
	p := dirpair.NewMounted(t, cluster)
	readFile := mountInContainer(t, p.A+"/job/scratch")
	makeDirectory(t, p.A+"/project", 0o755)
	user := exec.CommandContext(t.Context(), "sleep", "infinity")
	user.Dir = p.A + "/project"
	require.NoError(t, user.Start())
	t.Cleanup(func() { _ = user.Wait() }) // It was killed.

	cluster.KillNode("server0")
	require.Equal(t, unix.ETIMEDOUT, tryStat(user.Dir))
	require.Equal(t, getRefusal(t, p, unix.ETIMEDOUT), tryStat(p.A+"/job/scratch"))
	require.Equal(t, user.Dir, readLink(t, fmt.Sprintf("/proc/%d/cwd", user.Process.Pid)))
	cluster.StartNode("server0")
	require.Eventually(t, func() bool { return tryStat(p.A) == nil }, hangTimeout, hangTimeout/1000)
	require.Equal(t, "mounted", readFile(p.A+"/job/scratch/marker"))
}
