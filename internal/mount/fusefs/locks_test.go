package fusefs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
