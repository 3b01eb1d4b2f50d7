package conformance

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestNames(t *testing.T) {
	dirpair.Run(t, checkNamesAreBytes, checkNameLengthLimit, checkRenameFlags, checkRenameErrors, checkHardLinksShareInode,
		checkSymlinkTargetsAreVerbatim, checkSymlinksResolveInCallersNamespace, checkCreateThroughSymlink, checkDeletionAfterLinkIsReported, checkDeletionAfterOtherThreadsCallsIsReported)
}

// checkDeletionAfterOtherThreadsCallsIsReported leaves the threads of a refused link and of the first removal idle.
func checkDeletionAfterOtherThreadsCallsIsReported(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o644)
	require.NoError(t, unix.Link(p.B+"/file", p.B+"/link"))
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer closeFile(t, watcher)
	require.NoError(t, getError(unix.InotifyAddWatch(watcher, p.A+"/file", unix.IN_DELETE_SELF)))
	runAndLeaveIdle := func(expected error, call func() error) {
		dirpair.StartProcess(t, root).Run(func() {
			require.Equal(t, expected, call())
			unix.Getppid() // the next system call shows that the last has ended
		})
	}
	runAndLeaveIdle(unix.EEXIST, func() error { return unix.Link(p.A+"/file", p.A+"/link") })
	runAndLeaveIdle(nil, func() error { return unix.Unlink(p.A + "/file") })
	require.NoError(t, unix.Unlink(p.A+"/link"))
	require.NoError(t, getError(unix.Read(watcher, make([]byte, pageSize))))
}

func checkDeletionAfterLinkIsReported(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o644)
	runAs(t, root, func() {
		watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		require.NoError(t, err)
		defer closeFile(t, watcher)
		require.NoError(t, getError(unix.InotifyAddWatch(watcher, p.A+"/file", unix.IN_DELETE_SELF)))
		require.NoError(t, unix.Link(p.A+"/file", p.A+"/link"))
		require.Equal(t, unix.EEXIST, unix.Link(p.A+"/file", p.A+"/link"))
		require.NoError(t, unix.Unlink(p.A+"/file"))
		require.Equal(t, unix.EAGAIN, getError(unix.Read(watcher, make([]byte, pageSize))))
		require.NoError(t, unix.Unlink(p.A+"/link"))
		require.NoError(t, getError(unix.Read(watcher, make([]byte, pageSize))))
	})
}

func checkNamesAreBytes(t *testing.T, p pair) {
	var everyByte []byte
	for value := 1; value < 256; value++ {
		if value != '/' {
			everyByte = append(everyByte, byte(value))
		}
	}
	names := []string{
		string(everyByte), strings.Repeat("\xff", 255), "case", "CASE", "\u00e9", "e\u0301", " ", "...", "dot.", "\n", "a\\b", "a:b",
		".nfs0000000000000001", ".fuse_hidden0000000100000001", ".nelfs", "lost+found", ".go-fuse-epoll-hack",
	}
	for _, name := range names {
		require.Equal(t, unix.ENOENT, tryStat(p.B+"/"+name))
		writeFile(t, p.A+"/"+name, name, 0o644)
	}
	require.ElementsMatch(t, names, listNames(t, p.B))
	for _, name := range names {
		requireFile(t, p.B+"/"+name, name)
	}
}

func checkNameLengthLimit(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o644)
	for _, size := range []int{256, 1025, 3000} {
		path := p.B + "/" + strings.Repeat("n", size)
		for _, err := range []error{tryStat(path), tryOpen(path, unix.O_CREAT), unix.Mkdir(path, 0o755), unix.Rename(p.B+"/file", path)} {
			require.Equal(t, unix.ENAMETOOLONG, err, "%d bytes", size)
		}
	}
}

func checkRenameFlags(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "data", 0o644)
	makeDirectory(t, p.A+"/directory", 0o755)
	require.Equal(t, unix.EEXIST, rename(p.B+"/file", p.B+"/directory", unix.RENAME_NOREPLACE))
	require.Equal(t, unix.ENOENT, rename(p.B+"/file", p.B+"/absent", unix.RENAME_EXCHANGE))
	require.NoError(t, rename(p.B+"/file", p.B+"/directory", unix.RENAME_EXCHANGE))
	require.Empty(t, listNames(t, p.A+"/file"))
	require.NoError(t, rename(p.A+"/directory", p.A+"/moved", unix.RENAME_NOREPLACE))
	require.NoError(t, rename(p.B+"/moved", p.B+"/last", unix.RENAME_WHITEOUT))
	require.EqualValues(t, unix.S_IFCHR, lstat(t, p.A+"/moved").Mode)
	requireFile(t, p.A+"/last", "data")
}

func checkRenameErrors(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/empty", 0o755)
	makeDirectory(t, p.A+"/full", 0o755)
	writeFile(t, p.A+"/full/file", "", 0o644)
	require.Equal(t, unix.ENOTEMPTY, unix.Rename(p.B+"/empty", p.B+"/full"))
	require.Equal(t, unix.ENOTEMPTY, unix.Rmdir(p.B+"/full"))
	require.Equal(t, unix.ENOTDIR, unix.Rename(p.B+"/empty", p.B+"/full/file"))
	require.Equal(t, unix.EISDIR, unix.Rename(p.B+"/full/file", p.B+"/empty"))
	require.Equal(t, unix.EINVAL, unix.Rename(p.B+"/full", p.B+"/full/child"))
	require.NoError(t, unix.Rename(p.B+"/full", p.B+"/empty"))
	require.Equal(t, []string{"file"}, listNames(t, p.A+"/empty"))
}

func checkHardLinksShareInode(t *testing.T, p pair) {
	writeFile(t, p.A+"/first", "old", 0o644)
	inode := lstat(t, p.A+"/first").Ino
	require.NoError(t, errors.Join(unix.Link(p.B+"/first", p.B+"/second"), unix.Rename(p.A+"/second", p.A+"/renamed")))
	require.NoError(t, unix.Rename(p.B+"/first", p.B+"/renamed")) // Two names of one file: both stay.
	writeFile(t, p.B+"/renamed", "new", 0o600)
	for _, path := range []string{p.A + "/first", p.A + "/renamed", p.B + "/first", p.B + "/renamed"} {
		require.Equal(t, inode, lstat(t, path).Ino)
		require.EqualValues(t, 2, lstat(t, path).Nlink)
		requireFile(t, path, "new")
	}
	require.NoError(t, unix.Unlink(p.A+"/first"))
	require.EqualValues(t, 1, lstat(t, p.B+"/renamed").Nlink)
}

func checkSymlinkTargetsAreVerbatim(t *testing.T, p pair) {
	a, b := p.Join("link")
	for _, target := range []string{"/", "a//b/./../c/", "../../../../..", "\xff\n", strings.Repeat("t", 1000), strings.Repeat("t", unix.PathMax-1)} {
		require.NoError(t, unix.Symlink(target, a))
		require.Equal(t, target, readLink(t, b))
		require.EqualValues(t, len(target), lstat(t, b).Size)
		require.NoError(t, unix.Unlink(b))
	}
}

func checkSymlinksResolveInCallersNamespace(t *testing.T, p pair) {
	require.NoError(t, os.MkdirAll(p.A+"/real/child", 0o755))
	writeFile(t, p.A+"/real/file", "real", 0o644)
	writeFile(t, p.A+"/file", "lexical", 0o644)
	require.NoError(t, errors.Join(unix.Symlink("real/child", p.A+"/link"), unix.Symlink("/file", p.A+"/real/absolute"), unix.Symlink("loop", p.A+"/loop")))
	requireFile(t, p.B+"/link/../file", "real")
	require.Equal(t, unix.ELOOP, tryOpen(p.B+"/loop", unix.O_RDONLY))
	require.Equal(t, unix.ELOOP, tryOpen(p.B+"/link", unix.O_NOFOLLOW))
	runAs(t, root, func() {
		require.NoError(t, unix.Chroot(p.B))
		requireFile(t, "/real/absolute", "lexical")
		requireFile(t, "/../../file", "lexical")
	})
}

func checkCreateThroughSymlink(t *testing.T, p pair) {
	require.NoError(t, unix.Symlink("target", p.A+"/link"))
	require.Equal(t, unix.EEXIST, tryOpen(p.B+"/link", unix.O_CREAT|unix.O_EXCL))
	writeFile(t, p.B+"/link", "data", 0o644)
	requireFile(t, p.A+"/target", "data")
}
