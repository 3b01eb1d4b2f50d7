package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/storage/coherence"
	"nelmark.example/nelfs/internal/storage/deferral"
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
	var state sharedState
	for index := range uint64(lockCount) {
		state.locks = append(state.locks, makeLock(1, index, index))
	}
	v, result := &Volume{coherenceTables: new(coherence.Tables), marks: new(deferral.MarkTable)}, make(chan error, 1)
	go func() {
		err := v.setSharedState(&state)
		for index := range uint64(2 * lockCount) {
			v.applyLock(makeLock(2, index/lockCount, index))
		}
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(2 * time.Minute):
		t.Fatal("timeout while the locks were restored")
	}
	require.Equal(t, 3*lockCount, v.fileLocks.CountLocks(1))
	conflict, isHeld := v.fileLocks.FindConflict(makeLock(1, 0, 7))
	require.True(t, isHeld)
	require.Equal(t, state.locks[7], conflict)
}
