package identity

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// runWithCheckers runs test with personalities and without, in a directory that has "inner/file".
func runWithCheckers(t *testing.T, test func(t *testing.T, checker *Checker, directory string, directoryFD int)) {
	withRing := NewChecker()
	defer withRing.Close()
	require.NotNil(t, withRing.ring, "this test needs io_uring")
	for name, checker := range map[string]*Checker{"personalities": withRing, "setfsuid": {}} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.Chmod(directory, 0o755))
			require.NoError(t, os.Mkdir(filepath.Join(directory, "inner"), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "inner/file"), nil, 0o644))
			directoryFD, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			defer unix.Close(directoryFD)
			test(t, checker, directory, directoryFD)
		})
	}
}

func checkPath(checker *Checker, user *protocol.Credentials, directoryFD int, path string, mask uint32) error {
	fd, errno := checker.OpenPath(user, directoryFD, path)
	if errno != 0 {
		return errno
	}
	defer unix.Close(fd)
	return RunCheck(user, func() error { return unix.Faccessat2(fd, "", mask, unix.AT_EACCESS|unix.AT_EMPTY_PATH) })
}

func TestCheckerAgreesWithRunAs(t *testing.T) {
	runWithCheckers(t, func(t *testing.T, checker *Checker, directory string, directoryFD int) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		before, random, counts := readThreadStatus(t), rand.New(rand.NewPCG(1, 2)), map[error]int{}
		for range 5000 {
			for _, name := range []string{"inner", "inner/file"} {
				require.NoError(t, os.Chown(filepath.Join(directory, name), random.IntN(3), random.IntN(4)))
				require.NoError(t, unix.Chmod(filepath.Join(directory, name), random.Uint32N(0o1000)))
			}
			user := protocol.Credentials{UID: random.Uint32N(3), GID: random.Uint32N(4), Groups: listIDs(random.Uint32N(4), random.IntN(3))}
			if user.UID == 0 {
				user.MissingCapabilities = random.Uint32() & protocol.FileCapabilities
			}
			mask := random.Uint32N(8)
			expected := RunAs(user, func() error { return unix.Faccessat2(directoryFD, "inner/file", mask, unix.AT_EACCESS) })
			actual := checkPath(checker, &user, directoryFD, "inner/file", mask)
			if counts[actual]++; actual != unix.EAGAIN { //nolint:errorlint // It is not wrapped.
				require.Equal(t, expected, actual, "%+v, mask %d", user, mask)
			}
		}
		require.Greater(t, min(counts[nil], counts[unix.EACCES]), 500, "most checks were declined: %v", counts)
		after := readThreadStatus(t)
		delete(before, "Groups:")
		delete(after, "Groups:")
		require.Equal(t, before, after)
	})
}

func TestCheckerFollowsNoSymlinkAndDeclinesUncachedNames(t *testing.T) {
	runWithCheckers(t, func(t *testing.T, checker *Checker, directory string, directoryFD int) {
		require.NoError(t, os.Symlink("inner", filepath.Join(directory, "link")))
		require.Error(t, checkPath(checker, &protocol.Credentials{UID: 1}, directoryFD, "link/file", 0))
		require.Equal(t, unix.EAGAIN, checkPath(checker, &protocol.Credentials{UID: 1}, directoryFD, "inner/unseen", 0))
	})
}

func TestEvictedPersonalityIsNotUsedForItsFormerUser(t *testing.T) {
	runWithCheckers(t, func(t *testing.T, checker *Checker, directory string, directoryFD int) {
		const owner = 7
		require.NoError(t, os.Chown(filepath.Join(directory, "inner"), owner, 0))
		require.NoError(t, os.Chmod(filepath.Join(directory, "inner"), 0o700))
		for round := range 3 {
			for uid := uint32(1); uid < 2*maxPersonalityCount; uid++ {
				err := checkPath(checker, &protocol.Credentials{UID: uid, GID: 1}, directoryFD, "inner/file", 0)
				for count := 0; uid == owner && err == unix.EAGAIN && count < 1000; count++ { //nolint:errorlint // Any mount causes it, unwrapped.
					err = checkPath(checker, &protocol.Credentials{UID: uid, GID: 1}, directoryFD, "inner/file", 0)
				}
				require.Equal(t, uid == owner, err == nil, "round %d, uid %d: %v", round, uid, err)
			}
		}
		require.LessOrEqual(t, len(checker.personalities), maxPersonalityCount)
	})
}

func TestSnapshotReflectsEarlierChanges(t *testing.T) {
	const passwd = "anna:x:1000:1000::/:/bin/sh\n"
	directory := t.TempDir()
	passwdFile, groupFile := filepath.Join(directory, "passwd"), filepath.Join(directory, "group")
	writeFile(t, passwdFile, passwd)
	writeFile(t, groupFile, "artists:x:2000:anna\n")
	resolver, err := NewServerResolver(passwdFile, groupFile)
	require.NoError(t, err)
	grantsAll := func(uid uint32, groups ...uint32) bool {
		snapshot := resolver.TakeSnapshot()
		user, isResolved := snapshot.TryResolve(&protocol.Credentials{UID: uid, GID: 1000, Groups: groups})
		return isResolved && user.Claimed == nil
	}
	require.True(t, grantsAll(1000, 2000))
	require.False(t, grantsAll(1000, 2001))
	require.False(t, grantsAll(1001))
	for round := range 20 {
		group := uint32(2001 + round)
		writeFile(t, groupFile, fmt.Sprintf("artists:x:%d:anna\n", group))
		require.False(t, grantsAll(1000, group-1), "before the reload")
		_, err = resolver.Resolve(protocol.Credentials{UID: 1000})
		require.NoError(t, err)
		require.False(t, grantsAll(1000, group-1))
		require.True(t, grantsAll(1000, group))
	}
}
