package conformance

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestDirectories(t *testing.T) {
	dirpair.Run(t, checkScanReturnsStableEntriesOnce, checkOffsetsSurviveDeletions, checkEntriesAgreeWithLstat,
		checkDirectoryLinkCount, checkWorkingDirectoryAfterOwnRename,
		checkWorkingDirectoryAfterOtherUsersLookup, checkRemovedWorkingDirectory, checkInvertedHierarchy, checkDeepTree)
}

type directoryEntry struct {
	name       string
	inode      uint64
	nextOffset int64
	fileType   uint32 // the S_IFMT bits
}

// readEntries returns the result of one getdents64.
func readEntries(t *testing.T, fd, bufferSize int) (entries []directoryEntry) {
	t.Helper()
	buffer := make([]byte, bufferSize)
	count, err := unix.Getdents(fd, buffer)
	require.NoError(t, err)
	for record := buffer[:count]; len(record) > 0; record = record[binary.NativeEndian.Uint16(record[16:]):] {
		entries = append(entries, directoryEntry{
			name:       unix.ByteSliceToString(record[19:]),
			inode:      binary.NativeEndian.Uint64(record),
			nextOffset: int64(binary.NativeEndian.Uint64(record[8:])),
			fileType:   uint32(record[18]) << 12,
		})
	}
	return entries
}

func readAllEntries(t *testing.T, fd int) (entries []directoryEntry) {
	t.Helper()
	for {
		batch := readEntries(t, fd, 32<<10)
		if len(batch) == 0 {
			return entries
		}
		entries = append(entries, batch...)
	}
}

// createEntries creates enough names for a directory of several blocks.
func createEntries(t *testing.T, directory, prefix string) (names []string) {
	for index := range 150 {
		names = append(names, fmt.Sprintf("%s%0*d", prefix, index+1, index))
		require.NoError(t, unix.Mknod(directory+"/"+names[index], unix.S_IFREG, 0))
	}
	return names
}

func checkScanReturnsStableEntriesOnce(t *testing.T, p pair) {
	stable, transient := createEntries(t, p.A, "stable"), createEntries(t, p.A, "transient")
	b := open(t, p.B, unix.O_DIRECTORY)
	var seen []string
	for batch := readEntries(t, b, 400); len(batch) > 0; batch = readEntries(t, b, 400) {
		for _, entry := range batch {
			if strings.HasPrefix(entry.name, "stable") {
				seen = append(seen, entry.name)
			}
		}
		if len(transient) > 0 {
			require.NoError(t, unix.Rename(p.A+"/"+transient[0], p.A+"/renamed-"+transient[0]))
			transient = transient[1:]
		}
	}
	require.ElementsMatch(t, stable, seen)
}

func checkOffsetsSurviveDeletions(t *testing.T, p pair) {
	createEntries(t, p.A, "file")
	b := open(t, p.B, unix.O_DIRECTORY)
	entries := readAllEntries(t, b)
	for _, entry := range entries[:100] {
		if entry.fileType == unix.S_IFREG {
			require.NoError(t, unix.Unlink(p.A+"/"+entry.name))
		}
	}
	for _, index := range []int{140, 99, 120, len(entries) - 1} {
		seek(t, b, entries[index].nextOffset, io.SeekStart)
		require.True(t, slices.Equal(entries[index+1:], readAllEntries(t, b)), "listing after entry %d", index)
	}
}

func checkEntriesAgreeWithLstat(t *testing.T, p pair) {
	a, b := p.Join("parent")
	makeDirectory(t, a, 0o755)
	require.NoError(t, errors.Join(unix.Mkdir(a+"/directory", 0), unix.Symlink("target", a+"/symlink")))
	device := unix.Mkdev(300, 70000)
	for _, fileType := range []uint32{unix.S_IFREG, unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR, unix.S_IFBLK} {
		require.NoError(t, unix.Mknod(fmt.Sprint(a, "/", fileType), fileType, int(device)))
	}
	entries := readAllEntries(t, open(t, b, unix.O_DIRECTORY))
	require.Len(t, entries, 9)
	for _, entry := range entries {
		status := lstat(t, b+"/"+entry.name)
		require.Equal(t, status.Ino, entry.inode, entry.name)
		require.Equal(t, status.Mode&unix.S_IFMT, entry.fileType, entry.name)
		require.Equal(t, entry.fileType == unix.S_IFCHR || entry.fileType == unix.S_IFBLK, status.Rdev == device, entry.name)
	}
}

func checkDirectoryLinkCount(t *testing.T, p pair) {
	require.EqualValues(t, 2, lstat(t, p.B).Nlink)
	makeDirectory(t, p.A+"/one", 0o755)
	makeDirectory(t, p.A+"/two", 0o755)
	require.EqualValues(t, 4, lstat(t, p.B).Nlink)
	require.NoError(t, unix.Rename(p.A+"/two", p.A+"/one/two"))
	require.EqualValues(t, 3, lstat(t, p.B).Nlink)
	require.EqualValues(t, 3, lstat(t, p.B+"/one").Nlink)
}

func getWorkingDirectory(t *testing.T) string {
	t.Helper()
	directory, err := unix.Getwd()
	require.NoError(t, err)
	return directory
}

// enterAndMove starts in p.B/old/work, and moves that directory to new/moved through mover.
func enterAndMove(t *testing.T, p pair, mover string) {
	for _, name := range []string{"old", "old/work", "new"} {
		makeDirectory(t, p.A+"/"+name, 0o755)
	}
	require.NoError(t, unix.Chdir(p.B+"/old/work"))
	require.NoError(t, unix.Rename(mover+"/old/work", mover+"/new/moved"))
}

func requireMovedWorkingDirectory(t *testing.T, p pair) {
	t.Helper()
	require.Equal(t, p.B+"/new/moved", getWorkingDirectory(t))
	require.Equal(t, lstat(t, p.A+"/new").Ino, lstat(t, "..").Ino)
	require.Equal(t, unix.ENOENT, tryStat(p.B+"/old/work"))
	require.Equal(t, p.B+"/new/moved", getWorkingDirectory(t))
	writeFile(t, "file", "data", 0o644)
	requireFile(t, p.A+"/new/moved/file", "data")
}

func checkWorkingDirectoryAfterOwnRename(t *testing.T, p pair) {
	runAs(t, alice, func() {
		enterAndMove(t, p, p.B)
		requireMovedWorkingDirectory(t, p)
	})
}

func checkWorkingDirectoryAfterOtherUsersLookup(t *testing.T, p pair) {
	owner := dirpair.StartProcess(t, alice)
	owner.Run(func() {
		makeDirectory(t, p.A+"/private", 0o700)
		makeDirectory(t, p.A+"/private/work", 0o755)
		require.NoError(t, unix.Chdir(p.B+"/private/work"))
	})
	runAs(t, bob, func() { require.Equal(t, unix.EACCES, tryStat(p.B+"/private/work")) })
	owner.Run(func() { require.Equal(t, p.B+"/private/work", getWorkingDirectory(t)) })
}

func checkRemovedWorkingDirectory(t *testing.T, p pair) {
	runAs(t, alice, func() {
		makeDirectory(t, p.A+"/work", 0o755)
		require.NoError(t, unix.Chdir(p.B+"/work"))
		require.NoError(t, unix.Rmdir(p.A+"/work"))
		require.Zero(t, lstat(t, ".").Nlink)
		require.Equal(t, unix.ENOENT, tryOpen("file", unix.O_CREAT))
		require.Equal(t, unix.ENOENT, tryStat("file"))
		require.NoError(t, tryOpen(".", unix.O_DIRECTORY))
		require.NoError(t, unix.Chdir(".."))
		require.Equal(t, p.B, getWorkingDirectory(t))
	})
}

// B's kernel remembers inner below outer, and refuses to make a cycle of dentries.
func checkInvertedHierarchy(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/outer", 0o755)
	makeDirectory(t, p.A+"/outer/inner", 0o755)
	inner := open(t, p.B+"/outer/inner", unix.O_DIRECTORY)
	require.NoError(t, errors.Join(unix.Rename(p.A+"/outer/inner", p.A+"/inner"), unix.Rename(p.A+"/outer", p.A+"/inner/outer")))
	require.NoError(t, unix.Mkdirat(inner, "outer/child", 0o755))
	require.Equal(t, []string{"child"}, listNames(t, p.B+"/inner/outer"))
}

func checkDeepTree(t *testing.T, p pair) {
	name := strings.Repeat("d", 200)
	runAs(t, alice, func() {
		require.NoError(t, unix.Chdir(p.A))
		for range 30 { // Deeper than PATH_MAX.
			require.NoError(t, errors.Join(unix.Mkdir(name, 0o755), unix.Chdir(name)))
		}
		writeFile(t, "file", "data", 0o644)
		half := strings.Repeat(name+"/", 15)
		require.NoError(t, unix.Chdir(p.B+"/"+half))
		requireFile(t, half+"file", "data")
		require.Equal(t, unix.ENAMETOOLONG, tryStat(p.B+"/"+half+half))
	})
}
