package conformance

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestTimestamps(t *testing.T) {
	dirpair.Run(t, checkExplicitTimesAreExact, checkMtimeSetBeforeCloseStays, checkOneClockOrdersAllFiles, checkWhichTimesChange,
		checkMtimeSetAfterStoresStays, checkBirthTime, checkUnfollowedSymlinkKeepsAtime)
}

func setTimes(path string, accessTime, modifyTime unix.Timespec) error {
	return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{accessTime, modifyTime}, unix.AT_SYMLINK_NOFOLLOW)
}

func checkExplicitTimesAreExact(t *testing.T, p pair) {
	require.NoError(t, errors.Join(tryOpen(p.A+"/file", unix.O_CREAT), unix.Mkdir(p.A+"/directory", 0o755), unix.Symlink("absent", p.A+"/link")))
	omit := unix.Timespec{Nsec: unix.UTIME_OMIT}
	for _, name := range listNames(t, p.A) {
		a, b := p.Join(name)
		for _, seconds := range []int64{0, -86400, 1234567890, 1 << 32} {
			accessTime, modifyTime := unix.Timespec{Sec: seconds, Nsec: 1}, unix.Timespec{Sec: seconds, Nsec: 999999999}
			require.NoError(t, errors.Join(setTimes(a, accessTime, omit), setTimes(b, omit, modifyTime)))
			require.Equal(t, accessTime, lstat(t, b).Atim)
			require.Equal(t, modifyTime, lstat(t, a).Mtim)
		}
	}
}

func checkMtimeSetBeforeCloseStays(t *testing.T, p pair) {
	modifyTime := unix.Timespec{Sec: 1000, Nsec: 123456789}
	a := open(t, p.A+"/file", unix.O_RDWR|unix.O_CREAT)
	write(t, a, "data")
	require.NoError(t, errors.Join(setTimes(p.A+"/file", modifyTime, modifyTime), unix.Fsync(a), unix.Close(a)))
	require.Equal(t, modifyTime, lstat(t, p.B+"/file").Mtim)
}

// Writeback happens after the time was set.
func checkMtimeSetAfterStoresStays(t *testing.T, p pair) {
	modifyTime := unix.Timespec{Sec: 1000, Nsec: 123456789}
	a, b := openBoth(t, p, "old")
	memory := mapFile(t, a, 3, unix.MAP_SHARED)
	for content, path := range map[string]string{"one": p.A + "/file", "two": p.B + "/file"} {
		store(t, memory, content)
		require.NoError(t, errors.Join(setTimes(path, modifyTime, modifyTime), unix.Msync(memory, unix.MS_SYNC)))
		requireContent(t, b, content)
		require.Equal(t, modifyTime, fstat(t, b).Mtim)
	}
}

func checkOneClockOrdersAllFiles(t *testing.T, p pair) {
	var previous int64
	for index := range 60 {
		path := fmt.Sprint([]string{p.A, p.B}[index%2], "/", index%7)
		writeFile(t, path, "data", 0o644)
		if index%3 == 0 {
			require.NoError(t, unix.Utimes(path, nil))
		}
		status := lstat(t, path)
		require.GreaterOrEqual(t, status.Mtim.Nano(), previous)
		previous = status.Mtim.Nano()
	}
}

func checkWhichTimesChange(t *testing.T, p pair) {
	a, b := p.Join("file")
	_, fd := openBoth(t, p, "data")
	old := unix.Timespec{Sec: 1000}
	for _, test := range []struct {
		name, fileTimes, parentTimes string // The initials of the times that change.
		call                         func() error
	}{
		{"open", "", "", func() error { return tryOpen(b, unix.O_RDWR|unix.O_CREAT) }},
		{"read", "a", "", func() error { return getError(unix.Pread(fd, make([]byte, 1), 0)) }},
		{"read with O_NOATIME", "", "", func() error { return getError(unix.Read(open(t, b, unix.O_NOATIME), make([]byte, 1))) }},
		{"read at the end", "a", "", func() error { return getError(unix.Pread(fd, make([]byte, 1), 4)) }},
		{"readdir with O_NOATIME", "", "", func() error { return getError(unix.Getdents(open(t, p.B, unix.O_NOATIME), make([]byte, pageSize))) }},
		{"readdir", "", "a", func() error { return getError(unix.Getdents(open(t, p.B, unix.O_DIRECTORY), make([]byte, pageSize))) }},
		{"empty write", "", "", func() error { return getError(unix.Write(fd, nil)) }},
		{"fsync and flock", "", "", func() error { return errors.Join(unix.Fsync(fd), unix.Flock(fd, unix.LOCK_EX)) }},
		{"write", "mc", "", func() error { return getError(unix.Write(fd, []byte("x"))) }},
		{"ftruncate to the same size", "mc", "", func() error { return unix.Ftruncate(fd, 4) }},
		{"truncate", "mc", "", func() error { return unix.Truncate(b, 0) }},
		{"O_TRUNC of an empty file", "mc", "", func() error { return tryOpen(b, unix.O_WRONLY|unix.O_TRUNC) }},
		{"fallocate", "mc", "", func() error { return unix.Fallocate(fd, 0, 0, 10) }},
		{"utimes", "amc", "", func() error { return unix.Utimes(b, nil) }},
		{"chmod", "c", "", func() error { return unix.Chmod(b, 0o666) }},
		{"chown to the same owner", "c", "", func() error { return unix.Chown(b, 0, 0) }},
		{"chown without IDs", "c", "", func() error { return unix.Chown(b, -1, -1) }},
		{"setxattr", "c", "", func() error { return unix.Setxattr(b, "user.name", nil, 0) }},
		{"link", "c", "mc", func() error { return unix.Link(b, b+".link") }},
		{"rename", "c", "mc", func() error { return unix.Rename(b+".link", b+".moved") }},
		{"unlink", "c", "mc", func() error { return unix.Unlink(b + ".moved") }},
		{"mkdir", "", "mc", func() error { return unix.Mkdir(b+".directory", 0o755) }},
		{"O_TMPFILE", "", "", func() error { return tryOpen(p.B, unix.O_TMPFILE|unix.O_RDWR) }},
	} {
		require.NoError(t, errors.Join(setTimes(a, old, old), setTimes(p.A, old, old)))
		file, parent := lstat(t, a), lstat(t, p.A)
		dirpair.WaitForClockTick()
		require.NoError(t, test.call(), test.name)
		assert.Equal(t, test.fileTimes, getChangedTimes(file, lstat(t, a)), "file after %s", test.name)
		assert.Equal(t, test.parentTimes, getChangedTimes(parent, lstat(t, p.A)), "parent after %s", test.name)
	}
}

func getChangedTimes(before, after unix.Stat_t) (initials string) {
	for index, isChanged := range []bool{before.Atim != after.Atim, before.Mtim != after.Mtim, before.Ctim != after.Ctim} {
		if isChanged {
			initials += "amc"[index : index+1]
		}
	}
	return initials
}

// A trailing slash follows a symlink only in calls that do not create or remove its name.
func checkUnfollowedSymlinkKeepsAtime(t *testing.T, p pair) {
	a, b := p.Join("link")
	old := unix.Timespec{Sec: 1000}
	require.NoError(t, errors.Join(unix.Symlink(".", a), setTimes(a, old, old)))
	for index, err := range []error{
		unix.Mkdir(b+"/", 0o755), unix.Rmdir(b + "/"), unix.Unlink(b + "/"), unix.Rename(b+"/", b+"2"), tryOpen(b+"/", unix.O_CREAT),
	} {
		require.Error(t, err, "call %d", index)
	}
	require.Equal(t, old, lstat(t, a).Atim)
	require.Equal(t, lstat(t, p.A).Ino, lstat(t, b+"/").Ino)
	require.NoError(t, tryOpen(b+"/", unix.O_NOFOLLOW))
	require.Equal(t, unix.EINVAL, getError(unix.Readlink(b+"/", make([]byte, 1))))
}

func checkBirthTime(t *testing.T, p pair) {
	a, b := p.Join("file")
	start := time.Now()
	dirpair.WaitForClockTick()
	require.NoError(t, tryOpen(a, unix.O_CREAT))
	end := time.Now()
	dirpair.WaitForClockTick()
	writeFile(t, a, "data", 0o644)
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, b, 0, unix.STATX_BTIME, &status))
	if !p.GetKernelFeatures(t).HasBirthTime {
		require.Zero(t, status.Mask&unix.STATX_BTIME)
		return
	}
	require.NotZero(t, status.Mask&unix.STATX_BTIME)
	require.WithinRange(t, time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), start, end)
}
