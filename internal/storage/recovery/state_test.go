package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A primary waits for its standby to do this. It would take 10^11 steps if it scanned the file's locks.
func TestLocksOfOneFileAreRestoredAndReplayedWithoutScans(t *testing.T) {
	t.Parallel()
	const lockCount = 200_000
	makeLock := func(inode, owner, index uint64) filelock.Held {
		lock := protocol.Lock{Type: protocol.WriteLock, Owner: owner, Start: 2 * index, End: 2 * index}
		return filelock.Held{File: protocol.FileID{Inode: inode}, Session: 1, Lock: lock}
	}
	var state SharedState
	for index := range uint64(lockCount) {
		state.Locks = append(state.Locks, makeLock(1, index, index))
	}
	s, result := NewState(), make(chan error, 1)
	go func() {
		err := s.SetSharedState(&state)
		for index := range uint64(2 * lockCount) {
			s.FileLocks.Apply(makeLock(2, index/lockCount, index))
		}
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(2 * time.Minute):
		t.Fatal("timeout while the locks were restored")
	}
	require.Equal(t, 3*lockCount, s.FileLocks.CountLocks(1))
	conflict, isHeld := s.FileLocks.FindConflict(makeLock(1, 0, 7))
	require.True(t, isHeld)
	require.Equal(t, state.Locks[7], conflict)
}
