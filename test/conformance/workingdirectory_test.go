package conformance

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestWorkingDirectoryBesidePollers(t *testing.T) {
	dirpair.Run(t, checkRenameBesideStatOfOldName, checkMoveOfAncestorBesideStatOfOldName, checkRenameBesideStatfsOfOldName,
		checkRemoteMoveBesideUnlinkOfName, checkMoveBesideWalkThroughName)
}

func TestDeepWorkingDirectory(t *testing.T) { dirpair.Run(t, checkRemoteMoveBeyondPathMax) }

func TestWorkingDirectoryInPrivateDirectory(t *testing.T) {
	dirpair.Run(t, checkMoveIntoPrivateDirectory, checkMoveBelowSeparatePrivateDirectoriesIsMissed)
}

// moveIntoPrivateDirectory moves alice's working directory to the path of names. Only root can search those that start with "private".
func moveIntoPrivateDirectory(t *testing.T, p pair, names ...string) (process *dirpair.Process, parent string) {
	makeDirectory(t, p.A+"/work", 0o755)
	for _, name := range names {
		parent += "/" + name
		makeDirectory(t, p.A+parent, map[bool]uint32{false: 0o755, true: 0o700}[strings.HasPrefix(name, "private")])
	}
	writeFile(t, p.A+parent+"/sibling", "", 0o644)
	process = dirpair.StartProcess(t, alice)
	process.Run(func() { require.NoError(t, unix.Chdir(p.B+"/work")) })
	require.NoError(t, unix.Rename(p.A+"/work", p.A+parent+"/work"))
	return process, parent
}

func checkMoveIntoPrivateDirectory(t *testing.T, p pair) {
	process, parent := moveIntoPrivateDirectory(t, p, "public", "private1", "private2", "open")
	requireGetcwd(t, process, p.B+parent+"/work")
	process.Run(func() {
		require.NoError(t, tryStat("../sibling"))
		require.Equal(t, unix.EACCES, tryStat("../../open"))
		require.Equal(t, unix.EACCES, tryStat(p.B+parent+"/work"))
	})
	require.NoError(t, unix.Rename(p.A+parent, p.A+"/public/private1/renamed"))
	requireGetcwd(t, process, p.B+"/public/private1/renamed/work")
}

// checkMoveBelowSeparatePrivateDirectoriesIsMissed has a directory in the new path that alice can reach from
// neither end. The kernel would let her ".." pass through private2 to that directory, so the server withholds it.
func checkMoveBelowSeparatePrivateDirectoriesIsMissed(t *testing.T, p pair) {
	process, parent := moveIntoPrivateDirectory(t, p, "private1", "open", "private2")
	requireGetcwd(t, process, p.B+map[bool]string{false: parent + "/work", true: "/work"}[p.Cluster != nil])
	process.Run(func() { require.Error(t, tryStat("../../private2")) })
}

// checkRemoteMoveBeyondPathMax uses a path that neither the server's /proc shows, nor one system call takes.
func checkRemoteMoveBeyondPathMax(t *testing.T, p pair) {
	name := strings.Repeat("d", unix.NAME_MAX)
	openChild := func(parent int) int { // the pair cannot close a descriptor whose path /proc does not show
		child := open(t, getDescriptorPath(parent)+"/"+name, unix.O_PATH)
		t.Cleanup(func() { closeFile(t, child) })
		return child
	}
	mover, user := open(t, p.A, unix.O_PATH), open(t, p.B, unix.O_PATH)
	for range unix.PathMax/len(name) + 2 {
		makeDirectory(t, getDescriptorPath(mover)+"/"+name, 0o711)
		mover, user = openChild(mover), openChild(user)
	}
	moverPath := getDescriptorPath(mover)
	for _, directory := range []string{"/old", "/new", "/old/work"} {
		makeDirectory(t, moverPath+directory, 0o755)
	}
	writeFile(t, moverPath+"/new/label", "", 0o644)
	process := dirpair.StartProcess(t, alice)
	process.Run(func() { require.NoError(t, errors.Join(unix.Fchdir(user), unix.Chdir("old/work"))) })
	require.NoError(t, unix.Rename(moverPath+"/old/work", moverPath+"/new/work"))
	process.Run(func() { require.NoError(t, tryStat("../label")) })
}

// startPollers repeats poll on path from several threads until stop or the end of the test. It may fail with ENOENT.
func startPollers(t *testing.T, poll func(path string) error, path string) (stop func()) {
	var isStopped atomic.Bool
	var pollers sync.WaitGroup
	for range 3 {
		pollers.Go(func() {
			for !isStopped.Load() {
				if err := poll(path); err != nil && !assert.ErrorIs(t, err, unix.ENOENT) {
					return
				}
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		pollers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// renameBesidePollers moves a directory between two paths, with a working directory at suffix below it.
func renameBesidePollers(t *testing.T, first, second, suffix string, poll func(path string) error) {
	require.NoError(t, os.MkdirAll(first+suffix, 0o755))
	process := dirpair.StartProcess(t, dirpair.User{})
	process.Run(func() { require.NoError(t, unix.Chdir(first+suffix)) })
	startPollers(t, poll, first)
	for range 300 {
		require.NoError(t, unix.Rename(first, second))
		requireGetcwd(t, process, second+suffix)
		first, second = second, first
	}
}

func checkRenameBesideStatOfOldName(t *testing.T, p pair) {
	renameBesidePollers(t, p.A+"/running", p.A+"/done", "", tryStat)
}

func tryStatfs(path string) error { return unix.Statfs(path, new(unix.Statfs_t)) }

func checkRenameBesideStatfsOfOldName(t *testing.T, p pair) {
	renameBesidePollers(t, p.A+"/running", p.A+"/done", "", tryStatfs)
}

func checkMoveOfAncestorBesideStatOfOldName(t *testing.T, p pair) {
	require.NoError(t, os.Mkdir(p.A+"/second", 0o755))
	renameBesidePollers(t, p.A+"/first/job", p.A+"/second/job", "/work", tryStat)
}

// waitForGetcwd allows for the repair that follows a lookup which could not move the dentry. It does
// not look again, since a walk that began before the rename can still move the dentry back for a moment.
func waitForGetcwd(t *testing.T, process *dirpair.Process, expected string) {
	t.Helper()
	process.Run(func() {
		actual, err := unix.Getwd()
		for deadline := time.Now().Add(hangTimeout); actual != expected && time.Now().Before(deadline); actual, err = unix.Getwd() {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// moveBetweenParents moves the parent of a working directory through moverRoot, while poll uses both its paths.
func moveBetweenParents(t *testing.T, p pair, moverRoot string, moveCount int, poll func(path string) error) {
	source, target := "/first/job", "/second/job"
	require.NoError(t, os.MkdirAll(p.A+source+"/work", 0o755))
	require.NoError(t, os.Mkdir(p.A+"/second", 0o755))
	process := dirpair.StartProcess(t, dirpair.User{})
	process.Run(func() { require.NoError(t, unix.Chdir(p.A+source+"/work")) })
	stopFirst, stopSecond := startPollers(t, poll, p.A+source), startPollers(t, poll, p.A+target)
	for range moveCount {
		require.NoError(t, unix.Rename(moverRoot+source, moverRoot+target))
		waitForGetcwd(t, process, p.A+target+"/work")
		source, target = target, source
	}
	// The last walk can still need a repair. After that, the path must stay, also through the mount's delayed lookups.
	stopFirst()
	stopSecond()
	waitForGetcwd(t, process, p.A+source+"/work")
	time.Sleep(1500 * time.Millisecond)
	requireGetcwd(t, process, p.A+source+"/work")
}

// checkRemoteMoveBesideUnlinkOfName polls with a call that locks the parent, and so cannot move the dentry.
func checkRemoteMoveBesideUnlinkOfName(t *testing.T, p pair) {
	moveBetweenParents(t, p, p.B, 30, func(path string) error {
		time.Sleep(5 * time.Millisecond) // the move needs a moment without that lock
		if err := unix.Unlink(path); !errors.Is(err, unix.EISDIR) {
			return err
		}
		return nil
	})
}

// checkMoveBesideWalkThroughName polls with a call whose failure invalidates the dentry before the next rename.
func checkMoveBesideWalkThroughName(t *testing.T, p pair) {
	moveBetweenParents(t, p, p.A, 100, func(path string) error { return tryStatfs(path + "/work") })
}
