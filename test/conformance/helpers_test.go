// Package conformance checks that system calls give the results of a local
// disk, also when the calls come from different clients.
//
// Each check runs on a local disk and across two mounts (see package dirpair).
// A check that treats the two differently belongs in differences_test.go, and
// its subject in docs/reference/local-disk-differences.md.
package conformance

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

type pair = dirpair.Pair

const (
	pageSize = 4096
	mebibyte = 1 << 20
	// hangTimeout only turns a hang into a failure.
	hangTimeout = time.Minute
)

var (
	root  = dirpair.User{}
	alice = dirpair.User{UID: 2001, GID: 3001}
	bob   = dirpair.User{UID: 2002, GID: 3002}
)

// runAs calls function in a new process of user, which then exits.
func runAs(t *testing.T, user dirpair.User, function func()) {
	t.Helper()
	process := dirpair.StartProcess(t, user)
	process.Run(function)
	process.Exit()
}

// open returns a descriptor that dirpair closes at the end of the check.
func open(t *testing.T, path string, flags int) int {
	t.Helper()
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o666)
	require.NoError(t, err, "open %s", path)
	return fd
}

// tryOpen opens and closes path.
func tryOpen(path string, flags int) error {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o666)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// openBoth creates a file with content and opens it O_RDWR through both paths.
func openBoth(t *testing.T, p pair, content string) (a, b int) {
	t.Helper()
	writeFile(t, p.A+"/file", content, 0o666)
	return open(t, p.A+"/file", unix.O_RDWR), open(t, p.B+"/file", unix.O_RDWR)
}

func closeFile(t *testing.T, fd int) {
	t.Helper()
	require.NoError(t, unix.Close(fd))
}

// writeFile sets the content and the exact mode of path.
func writeFile(t *testing.T, path, content string, mode uint32) {
	t.Helper()
	fd := open(t, path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	write(t, fd, content)
	require.NoError(t, unix.Fchmod(fd, mode))
	closeFile(t, fd)
}

// makeDirectory creates path with exactly mode.
func makeDirectory(t *testing.T, path string, mode uint32) {
	t.Helper()
	require.NoError(t, unix.Mkdir(path, mode))
	require.NoError(t, unix.Chmod(path, mode))
}

func write(t *testing.T, fd int, data string) {
	t.Helper()
	count, err := unix.Write(fd, []byte(data))
	require.NoError(t, err)
	require.Equal(t, len(data), count)
}

func writeAt(t *testing.T, fd int, data string, offset int64) {
	t.Helper()
	count, err := unix.Pwrite(fd, []byte(data), offset)
	require.NoError(t, err)
	require.Equal(t, len(data), count)
}

// readAt returns the result of one pread.
func readAt(t *testing.T, fd, size int, offset int64) string {
	t.Helper()
	buffer := make([]byte, size)
	count, err := unix.Pread(fd, buffer, offset)
	require.NoError(t, err)
	return string(buffer[:count])
}

// requireContent checks the whole file with one pread and no preceding fstat.
func requireContent(t *testing.T, fd int, expected string) {
	t.Helper()
	actual := readAt(t, fd, len(expected)+1, 0)
	if len(expected) < 200 {
		require.Equal(t, expected, actual)
	}
	require.True(t, expected == actual, "content differs: expected %d bytes, read %d", len(expected), len(actual))
}

func requireFile(t *testing.T, path, expected string) {
	t.Helper()
	fd := open(t, path, unix.O_RDONLY)
	requireContent(t, fd, expected)
	closeFile(t, fd)
}

func seek(t *testing.T, fd int, offset int64, whence int) int64 {
	t.Helper()
	result, err := unix.Seek(fd, offset, whence)
	require.NoError(t, err)
	return result
}

func lstat(t *testing.T, path string) (status unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Lstat(path, &status), "lstat %s", path)
	return status
}

func fstat(t *testing.T, fd int) (status unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Fstat(fd, &status))
	return status
}

func tryStat(path string) error { return unix.Lstat(path, new(unix.Stat_t)) }

func requirePermissions(t *testing.T, path string, expected uint32) {
	t.Helper()
	require.Equal(t, fmt.Sprintf("%#o", expected), fmt.Sprintf("%#o", lstat(t, path).Mode&0o7777), "mode of %s", path)
}

func readLink(t *testing.T, path string) string {
	t.Helper()
	target, err := os.Readlink(path)
	require.NoError(t, err)
	return target
}

// listNames returns the sorted names in a directory.
func listNames(t *testing.T, path string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func rename(source, destination string, flags uint) error {
	return unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, destination, flags)
}

func getDescriptorPath(fd int) string { return fmt.Sprintf("/proc/thread-self/fd/%d", fd) }

// getError drops the first result of a call.
func getError[T any](_ T, err error) error { return err }

func makeRandomData(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data) // It never fails.
	return string(data)
}

func makeZeros(size int) string { return strings.Repeat("\x00", size) }

// runWorkers calls work concurrently: even indexes get p.A, odd ones p.B.
func runWorkers(t *testing.T, p pair, count int, work func(index int, directory string) error) {
	t.Helper()
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return work(index, []string{p.A, p.B}[index%2]) })
	}
	require.NoError(t, group.Wait())
}

// receiveResult waits for the result of dirpair.Process.Start.
func receiveResult(t *testing.T, result <-chan error) error {
	t.Helper()
	select {
	case err := <-result:
		return err
	case <-time.After(hangTimeout):
		require.FailNow(t, "the call did not return", "timeout %v", hangTimeout)
		return nil
	}
}

// requireBlocked gives a call that must block the time to return by mistake.
func requireBlocked(t *testing.T, result <-chan error) {
	t.Helper()
	select {
	case err := <-result:
		require.FailNow(t, "the call did not block", "result: %v", err)
	case <-time.After(200 * time.Millisecond):
	}
}
