package conformance

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestRaces(t *testing.T) {
	dirpair.Run(t, checkSignalsNeitherInterruptNorRepeat, checkOneCreatorAndOneRemoverSucceed, checkCreateSurvivesUnlink,
		checkReplacedNameAlwaysResolves, checkReplacedDirectoryAndSymlinkAlwaysResolve, checkExchangeIsAtomic,
		checkFileReplacedBySymlink, checkCrossedDirectoryRenames)
}

func checkSignalsNeitherInterruptNorRepeat(t *testing.T, p pair) {
	const roundCount = 100
	process := dirpair.StartProcess(t, root)
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func() {
		for !isDone.Load() {
			_ = unix.Tgkill(os.Getpid(), process.ThreadID, unix.SIGURG) // ESRCH after a failed assertion.
			time.Sleep(50 * time.Microsecond)
		}
	}()
	process.Run(func() {
		log := open(t, p.A+"/log", unix.O_RDWR|unix.O_CREAT|unix.O_APPEND)
		for round := range roundCount {
			require.NoError(t, tryOpen(p.A+"/lock", unix.O_CREAT|unix.O_EXCL))
			require.NoError(t, unix.Mkdir(p.B+"/directory", 0o777))
			require.NoError(t, unix.Rename(p.A+"/lock", p.A+"/directory/lock"))
			require.NoError(t, unix.Flock(log, unix.LOCK_EX))
			write(t, log, "x")
			require.NoError(t, unix.Fsync(log))
			require.NoError(t, unix.Flock(log, unix.LOCK_UN))
			requireContent(t, log, strings.Repeat("x", round+1))
			require.NoError(t, unix.Unlink(p.B+"/directory/lock"))
			require.NoError(t, unix.Rmdir(p.A+"/directory"))
		}
	})
}

// requireOneWinner races call through both paths. Each loser must get loserErrno
// and then see the winner's effect.
func requireOneWinner(t *testing.T, p pair, loserErrno unix.Errno, call func(path string, index int) error) {
	t.Helper()
	var winnerCount atomic.Int32
	runWorkers(t, p, 6, func(index int, directory string) error {
		err := call(directory+"/name", index)
		if err == nil {
			winnerCount.Add(1)
		} else if !errors.Is(err, loserErrno) {
			return err
		}
		if err := tryStat(directory + "/name"); (err == nil) != (loserErrno == unix.EEXIST) {
			return fmt.Errorf("lstat after the call: %w", err)
		}
		return nil
	})
	require.EqualValues(t, 1, winnerCount.Load())
}

func checkOneCreatorAndOneRemoverSucceed(t *testing.T, p pair) {
	writeFile(t, p.A+"/name.source", "", 0o644)
	unlink := func(path string, _ int) error { return unix.Unlink(path) }
	calls := []struct{ create, remove func(string, int) error }{
		{func(path string, _ int) error { return tryOpen(path, unix.O_CREAT|unix.O_EXCL) }, unlink},
		{func(path string, _ int) error { return unix.Link(path+".source", path) }, unlink},
		{func(path string, _ int) error { return unix.Symlink("target", path) }, unlink},
		{func(path string, _ int) error { return unix.Mkfifo(path, 0o644) }, unlink},
		{
			func(path string, _ int) error { return unix.Mkdir(path, 0o755) },
			func(path string, _ int) error { return unix.Rmdir(path) },
		},
		{
			func(path string, index int) error {
				source := fmt.Sprint(path, index)
				return errors.Join(tryOpen(source, unix.O_CREAT), rename(source, path, unix.RENAME_NOREPLACE))
			},
			func(path string, index int) error { return unix.Rename(path, fmt.Sprint(path, index)) },
		},
	}
	for range 20 {
		for _, call := range calls {
			requireOneWinner(t, p, unix.EEXIST, call.create)
			requireOneWinner(t, p, unix.ENOENT, call.remove)
		}
	}
}

func checkCreateSurvivesUnlink(t *testing.T, p pair) {
	runWorkers(t, p, 6, func(index int, directory string) error {
		for range 100 {
			flags := []int{unix.O_RDONLY, unix.O_RDWR, unix.O_WRONLY | unix.O_TRUNC}[index/2]
			if err := tryOpen(directory+"/name", flags|unix.O_CREAT); err != nil {
				return fmt.Errorf("open: %w", err)
			}
			if err := unix.Unlink(directory + "/name"); err != nil && !errors.Is(err, unix.ENOENT) {
				return fmt.Errorf("unlink: %w", err)
			}
		}
		return nil
	})
}

// observeDuringChanges calls change through p.A, and meanwhile each observer in
// a loop through both paths. No call may fail.
func observeDuringChanges(t *testing.T, p pair, change func() error, observers map[string]func(directory string) error) {
	t.Helper()
	var isDone atomic.Bool
	runWorkers(t, p, 4, func(index int, directory string) error {
		defer isDone.Store(true)
		for round := 0; index == 0 && round < 200; round++ {
			if err := change(); err != nil {
				return fmt.Errorf("change: %w", err)
			}
		}
		for index != 0 && !isDone.Load() {
			for name, observe := range observers {
				if err := observe(directory); err != nil {
					return fmt.Errorf("%s in %s: %w", name, directory, err)
				}
			}
		}
		return nil
	})
}

func compareFile(path string, allowed ...string) error {
	content, err := os.ReadFile(path)
	if err == nil && !slices.Contains(allowed, string(content)) {
		return fmt.Errorf("content is %q, expected one of %q", content, allowed)
	}
	return err
}

func checkReplacedNameAlwaysResolves(t *testing.T, p pair) {
	replace := func() error {
		return errors.Join(os.WriteFile(p.A+"/new", []byte("whole"), 0o644), unix.Rename(p.A+"/new", p.A+"/name"))
	}
	require.NoError(t, replace())
	observeDuringChanges(t, p, replace, map[string]func(string) error{
		"read":      func(directory string) error { return compareFile(directory+"/name", "whole") },
		"open":      func(directory string) error { return tryOpen(directory+"/name", unix.O_RDWR|unix.O_CREAT) },
		"lstat":     func(directory string) error { return tryStat(directory + "/name") },
		"access":    func(directory string) error { return unix.Access(directory+"/name", unix.R_OK) },
		"chmod":     func(directory string) error { return unix.Chmod(directory+"/name", 0o664) },
		"listxattr": func(directory string) error { return getError(unix.Listxattr(directory+"/name", nil)) },
	})
}

func checkReplacedDirectoryAndSymlinkAlwaysResolve(t *testing.T, p pair) {
	writeFile(t, p.A+"/target", "whole", 0o644)
	replace := func() error {
		return errors.Join(unix.Symlink("target", p.A+"/new"), unix.Rename(p.A+"/new", p.A+"/link"),
			unix.Mkdir(p.A+"/new", 0o755), unix.Rename(p.A+"/new", p.A+"/directory"))
	}
	require.NoError(t, replace())
	observeDuringChanges(t, p, replace, map[string]func(string) error{
		"follow":   func(directory string) error { return compareFile(directory+"/link", "whole") },
		"readlink": func(directory string) error { return getError(os.Readlink(directory + "/link")) },
		"lstat":    func(directory string) error { return tryStat(directory + "/directory") },
		"opendir":  func(directory string) error { return tryOpen(directory+"/directory", unix.O_DIRECTORY) },
	})
}

// The symlink's target is outside the pair, so only the caller's kernel can follow it.
func checkFileReplacedBySymlink(t *testing.T, p pair) {
	outside := t.TempDir() + "/file"
	writeFile(t, outside, "outside", 0o644)
	outsideDevice := lstat(t, outside).Dev
	replace := func() error {
		return errors.Join(tryOpen(p.A+"/new", unix.O_CREAT), unix.Rename(p.A+"/new", p.A+"/name"),
			unix.Symlink(outside, p.A+"/new"), unix.Rename(p.A+"/new", p.A+"/name"))
	}
	require.NoError(t, replace())
	observeDuringChanges(t, p, replace, map[string]func(string) error{"open": func(directory string) error {
		fd, err := unix.Open(directory+"/name", unix.O_RDONLY|unix.O_CREAT, 0o644)
		if err != nil {
			return err
		}
		var status unix.Stat_t
		if err := errors.Join(unix.Fstat(fd, &status), unix.Close(fd)); err != nil || status.Size == 0 || status.Dev == outsideDevice {
			return err
		}
		return errors.New("the server followed the symlink")
	}})
}

func checkExchangeIsAtomic(t *testing.T, p pair) {
	for _, name := range []string{"left", "right"} {
		makeDirectory(t, p.A+"/"+name, 0o755)
		writeFile(t, p.A+"/"+name+"/file", name, 0o644)
	}
	exchange := func() error {
		return errors.Join(rename(p.A+"/left", p.A+"/right", unix.RENAME_EXCHANGE),
			rename(p.A+"/left/file", p.A+"/right/file", unix.RENAME_EXCHANGE))
	}
	observeDuringChanges(t, p, exchange, map[string]func(string) error{
		"left":  func(directory string) error { return compareFile(directory+"/left/file", "left", "right") },
		"right": func(directory string) error { return compareFile(directory+"/right/file", "left", "right") },
	})
	requireFile(t, p.B+"/left/file", "left")
}

// Each kernel prevents cycles only among the renames that it sees.
func checkCrossedDirectoryRenames(t *testing.T, p pair) {
	for range 30 {
		makeDirectory(t, p.A+"/0", 0o755)
		makeDirectory(t, p.A+"/1", 0o755)
		var winner atomic.Int32
		runWorkers(t, p, 2, func(index int, directory string) error {
			err := unix.Rename(fmt.Sprint(directory, "/", index), fmt.Sprint(directory, "/", 1-index, "/child"))
			if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINVAL) {
				return nil
			}
			winner.Store(int32(index))
			return err
		})
		parent := fmt.Sprint(p.B, "/", 1-winner.Load())
		require.NoError(t, errors.Join(unix.Rmdir(parent+"/child"), unix.Rmdir(parent)))
		require.Empty(t, listNames(t, p.A))
	}
}
