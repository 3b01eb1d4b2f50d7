package fusefs

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/test/testcluster"
)

var lockCalls = map[string]func(descriptor int) error{
	"flock": func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) },
	"posix": func(descriptor int) error {
		return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	},
	"ofd": func(descriptor int) error {
		return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	},
}

func TestLockEndsWhenCloseReturns(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, lock := range lockCalls {
		for round := range 200 {
			descriptor, err := unix.Open(cluster.GetMountPath(round/2%2, 0)+"/"+name, unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o644)
			require.NoError(t, err)
			require.NoError(t, lock(descriptor), "%s, round %d", name, round)
			require.NoError(t, unix.Close(descriptor))
		}
	}
}

func TestFailedUnlockIsRetried(t *testing.T) {
	m := startObservedMount(t)
	for name, lock := range lockCalls {
		require.NoError(t, os.WriteFile(m.remote+"/"+name, nil, 0o644))
		descriptor, err := unix.Open(m.path+"/"+name, unix.O_RDWR|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, lock(descriptor))
		other := openFile(t, m.remote+"/"+name, unix.O_RDWR)
		require.ErrorIs(t, lock(other), unix.EAGAIN)

		m.control("disconnect")
		require.NoError(t, unix.Close(descriptor))
		m.control("drain")
		require.ErrorIs(t, lock(other), unix.EAGAIN)
		m.control("reconnect")
		waitUntil(t, name+" is unlocked", func() bool { return lock(other) == nil })
	}
}

func TestLockThatOverlapsAnUnlockEndsAtClose(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "")
	descriptor, err := unix.Open(m.path+"/file", unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	lock, relocked := lockCalls["posix"], make(chan error, 1)
	require.NoError(t, lock(descriptor))
	m.runDuringCall("", func() { // the second lock may wait for the unlock
		monotime.WaitWithTimeout(func() { relocked <- lock(descriptor) }, 500*time.Millisecond)
	})
	require.NoError(t, unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	require.NoError(t, <-relocked)
	require.NoError(t, unix.Close(descriptor))
	require.NoError(t, lock(openFile(t, m.remote+"/file", unix.O_RDWR)))
}

func TestFailedUnlockPrecedesNextReply(t *testing.T) {
	m, lock := startObservedMount(t), lockCalls["posix"]
	writeFile(t, m.remote+"/file", "")
	writeFile(t, m.remote+"/unrelated", "")
	other, unrelated := openFile(t, m.remote+"/file", unix.O_RDWR), openFile(t, m.path+"/unrelated", unix.O_RDWR)
	for name, call := range map[string]func() error{
		"fstat":  func() error { return unix.Fstat(unrelated, new(unix.Stat_t)) },
		"fchmod": func() error { return unix.Fchmod(unrelated, 0o600) },
		"write":  func() error { _, err := unix.Write(unrelated, []byte("x")); return err },
	} {
		descriptor, err := unix.Open(m.path+"/file", unix.O_RDWR|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, lock(descriptor))
		m.control("disconnect")
		require.NoError(t, unix.Close(descriptor))
		m.control("reconnect")
		require.NoError(t, call())
		require.NoError(t, lock(other), "the closed file's lock has outlasted %s", name)
		require.NoError(t, unix.FcntlFlock(uintptr(other), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	}
}
