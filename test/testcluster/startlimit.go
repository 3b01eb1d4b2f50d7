package testcluster

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startSlotCount bounds the volume replicas that all test processes of a machine create at a time.
// A new replica writes its whole log, and without a bound the parallel tests of several packages
// queue so many of those writes that every flush, etcd's included, outlasts its timeout.
const startSlotCount = 24

// startSlotsPath names a file whose first startSlotCount bytes are locked as slots. The next byte
// is held while slots are collected, so two callers never hold a part of each other's need.
// It is not in $TMPDIR, because the runner gives each test its own.
var startSlotsPath = "/tmp/nelfs-start-slots"

// RunWithStartSlots calls start, which creates replicaCount replicas, once the machine has the slots for it.
func RunWithStartSlots(t testing.TB, replicaCount int, start func()) {
	t.Helper()
	file, err := os.OpenFile(startSlotsPath, os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close() // releases the slots, as the death of the process does
	setLock := func(command int, lockType int16, index int) error {
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: int64(index), Len: 1})
	}
	require.NoError(t, setLock(unix.F_OFD_SETLKW, unix.F_WRLCK, startSlotCount))
	for {
		heldCount, expectedCount := 0, min(replicaCount, startSlotCount)
		for index := 0; index < startSlotCount && heldCount < expectedCount; index++ {
			if err := setLock(unix.F_OFD_SETLK, unix.F_WRLCK, index); err == nil {
				heldCount++
			} else {
				require.ErrorIs(t, err, unix.EAGAIN)
			}
		}
		if heldCount == expectedCount {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(t, setLock(unix.F_OFD_SETLK, unix.F_UNLCK, startSlotCount))
	start()
}
