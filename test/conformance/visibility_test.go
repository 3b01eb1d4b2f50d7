package conformance

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestVisibility(t *testing.T) {
	dirpair.Run(t, checkNamesAreNotCached, checkAttributesAreNotCached, checkDataIsNotCached, checkEndOfFileIsNotCached,
		checkEndOfFileAfterLosingALink, checkListingIsNotCached, checkRecreatedNameIsANewFile)
}

func checkNamesAreNotCached(t *testing.T, p pair) {
	a, b := p.Join("name")
	require.Equal(t, unix.ENOENT, tryStat(b))
	writeFile(t, a, "file", 0o644)
	requireFile(t, b, "file")
	require.Equal(t, unix.ENOTDIR, tryStat(b+"/child"))

	require.NoError(t, unix.Unlink(a))
	require.Equal(t, unix.ENOENT, tryOpen(b, unix.O_PATH))
	for _, target := range []string{"one", "two"} {
		require.NoError(t, unix.Symlink(target, a))
		require.Equal(t, target, readLink(t, b))
		require.NoError(t, unix.Unlink(a))
	}

	makeDirectory(t, a, 0o755)
	writeFile(t, a+"/child", "child", 0o644)
	requireFile(t, b+"/child", "child")
	require.NoError(t, unix.Rename(a, a+".moved"))
	require.Equal(t, unix.ENOENT, tryStat(b+"/child"))
	require.NoError(t, unix.Mkdir(b, 0o755))
	requireFile(t, b+".moved/child", "child")
}

func checkAttributesAreNotCached(t *testing.T, p pair) {
	a, b := openBoth(t, p, "data")
	for _, change := range []func() error{
		func() error { return unix.Fchmod(a, 0o1640) },
		func() error { return unix.Fchown(a, alice.UID, bob.GID) },
		func() error { return unix.Ftruncate(a, 12345) },
		func() error { return unix.Futimes(a, []unix.Timeval{{Sec: 1}, {Sec: 2}}) },
		func() error { return unix.Link(p.A+"/file", p.A+"/link") },
	} {
		before := fstat(t, b)
		require.NoError(t, change())
		actual, expected := fstat(t, b), fstat(t, a)
		require.NotEqual(t, before, actual)
		expected.Dev = actual.Dev
		require.Equal(t, expected, actual)
		require.Equal(t, expected, lstat(t, p.B+"/file"))
	}
}

func checkDataIsNotCached(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	for _, content := range []string{"one", "two", "six"} {
		writeAt(t, a, content, 0)
		require.NoError(t, unix.Futimes(a, []unix.Timeval{{Sec: 1}, {Sec: 1}})) // Size and mtime stay the same.
		requireContent(t, b, content)
	}
}

func checkEndOfFileIsNotCached(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	requireContent(t, b, "")
	write(t, a, "grown")
	requireContent(t, b, "grown")
	write(t, a, " again")
	require.EqualValues(t, 11, seek(t, b, 0, io.SeekEnd))
	require.NoError(t, unix.Ftruncate(a, 2))
	requireContent(t, b, "gr")
	// B's kernel has seen this size before, and must not skip the call.
	require.NoError(t, unix.Ftruncate(b, 11))
	require.EqualValues(t, 11, seek(t, a, 0, io.SeekEnd))
}

func checkEndOfFileAfterLosingALink(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	require.NoError(t, errors.Join(unix.Link(p.B+"/file", p.B+"/link"), unix.Unlink(p.B+"/file")))
	write(t, a, "grown")
	require.EqualValues(t, 5, seek(t, b, 0, io.SeekEnd))
	require.NoError(t, unix.Ftruncate(a, 2))
	require.EqualValues(t, 2, seek(t, b, 0, io.SeekEnd))
	writeAt(t, a, "new", pageSize)
	require.EqualValues(t, 1, fstat(t, b).Nlink)
	requireMemory(t, mapFile(t, b, 2*pageSize, unix.MAP_SHARED)[pageSize:], "new")
}

func checkListingIsNotCached(t *testing.T, p pair) {
	b := open(t, p.B, unix.O_DIRECTORY)
	require.Len(t, readAllEntries(t, b), 2)
	writeFile(t, p.A+"/file", "", 0o644)
	seek(t, b, 0, io.SeekStart)
	require.Len(t, readAllEntries(t, b), 3)
	require.NoError(t, unix.Unlink(p.A+"/file"))
	seek(t, b, 0, io.SeekStart)
	require.Len(t, readAllEntries(t, b), 2)
}

// The server's disk reuses inode numbers at once, also for another file type.
func checkRecreatedNameIsANewFile(t *testing.T, p pair) {
	a, b := p.Join("name")
	for range 20 {
		writeFile(t, a, "file", 0o644)
		requireFile(t, b, "file")
		require.NoError(t, unix.Unlink(a))
		makeDirectory(t, a, 0o755)
		require.Empty(t, listNames(t, b))
		require.NoError(t, unix.Rmdir(a))
	}
}
