package filelock

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func newRequest(family protocol.LockFamily, lockType protocol.LockType, session, inode uint64) Held {
	return Held{File: protocol.FileID{Inode: inode}, Session: session, Lock: protocol.Lock{Family: family, Type: lockType, End: math.MaxUint64}}
}

// startWait returns once Wait has returned or blocked.
func startWait(ctx context.Context, table *Table, request Held) <-chan error {
	result := make(chan error, 1)
	go func() { result <- table.Wait(ctx, request) }()
	synctest.Wait()
	return result
}

func TestWaitEndsWithLastConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		request := newRequest(protocol.PosixLock, protocol.WriteLock, 3, 1)
		require.NoError(t, table.Wait(t.Context(), request))
		table.Apply(newRequest(protocol.PosixLock, protocol.ReadLock, 1, 1))
		table.Apply(newRequest(protocol.OpenFileLock, protocol.ReadLock, 2, 1))
		result := startWait(t.Context(), table, request)
		table.Apply(newRequest(protocol.PosixLock, protocol.Unlock, 1, 1))
		synctest.Wait()
		require.Empty(t, result)
		table.RemoveSession(2)
		require.NoError(t, <-result)
		require.Equal(t, NewTable(), table, "the table retains state")
	})
}

func TestDowngradeWakesReadersOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		table.Apply(newRequest(protocol.FlockLock, protocol.WriteLock, 1, 1))
		reader := startWait(t.Context(), table, newRequest(protocol.FlockLock, protocol.ReadLock, 2, 1))
		writer := startWait(t.Context(), table, newRequest(protocol.FlockLock, protocol.WriteLock, 3, 1))
		require.Empty(t, reader)
		table.Apply(newRequest(protocol.FlockLock, protocol.ReadLock, 1, 1))
		require.NoError(t, <-reader)
		synctest.Wait()
		require.Empty(t, writer)
	})
}

func TestOnlyPosixCyclesAreDeadlocks(t *testing.T) {
	const ownerCount = 20
	for _, family := range []protocol.LockFamily{protocol.PosixLock, protocol.OpenFileLock, protocol.FlockLock} {
		synctest.Test(t, func(t *testing.T) {
			table := NewTable()
			for session := range uint64(ownerCount) {
				table.Apply(newRequest(family, protocol.WriteLock, session, session))
			}
			firstContext, cancelFirst := context.WithCancel(t.Context())
			first := startWait(firstContext, table, newRequest(family, protocol.WriteLock, 0, 1))
			for session := uint64(1); session < ownerCount-1; session++ {
				require.Empty(t, startWait(t.Context(), table, newRequest(family, protocol.WriteLock, session, session+1)))
			}
			closing := newRequest(family, protocol.WriteLock, ownerCount-1, 0)
			if result := startWait(t.Context(), table, closing); family == protocol.PosixLock {
				require.Equal(t, unix.EDEADLK, <-result)
			} else {
				require.Empty(t, result)
			}
			cancelFirst()
			require.ErrorIs(t, <-first, context.Canceled)
			require.Empty(t, startWait(t.Context(), table, closing), "a canceled wait is still part of the cycle")
		})
	}
}

func TestTwoUpgradesAreADeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		for session := range uint64(3) {
			table.Apply(newRequest(protocol.PosixLock, protocol.ReadLock, session, 1))
		}
		require.Empty(t, startWait(t.Context(), table, newRequest(protocol.PosixLock, protocol.WriteLock, 1, 1)))
		require.Equal(t, unix.EDEADLK, table.Wait(t.Context(), newRequest(protocol.PosixLock, protocol.WriteLock, 2, 1)))
	})
}

func TestUnlockWakesConflictingWaitersOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		setLock := func(lockType protocol.LockType, session uint64) {
			table.Apply(newRequest(protocol.FlockLock, lockType, session, 1))
			synctest.Wait()
		}
		setLock(protocol.WriteLock, 1)
		first := startWait(t.Context(), table, newRequest(protocol.FlockLock, protocol.WriteLock, 2, 1))
		silent := startWait(t.Context(), table, newRequest(protocol.FlockLock, protocol.WriteLock, 3, 1))
		reader := startWait(t.Context(), table, newRequest(protocol.FlockLock, protocol.ReadLock, 4, 1))
		otherReader := startWait(t.Context(), table, newRequest(protocol.FlockLock, protocol.ReadLock, 5, 1))
		countWoken := func() []int { return []int{len(first), len(silent), len(reader), len(otherReader)} }
		setLock(protocol.Unlock, 1)
		require.Equal(t, []int{1, 0, 0, 0}, countWoken())
		setLock(protocol.WriteLock, 2)
		time.Sleep(retryTimeout / 2)
		require.Equal(t, []int{1, 1, 0, 0}, countWoken(), "only the successor follows a grant")
		setLock(protocol.Unlock, 2)
		require.Equal(t, []int{1, 1, 0, 0}, countWoken())
		time.Sleep(retryTimeout) // Session 3 never takes the lock.
		synctest.Wait()
		require.Equal(t, []int{1, 1, 1, 1}, countWoken())
		require.Equal(t, NewTable(), table, "the table retains state")
	})
}

func TestSuccessorIsParkedOnceAndKeepsItsRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		makeRequest := func(session uint64) Held { return newRequest(protocol.PosixLock, protocol.WriteLock, session, 1) }
		unlock := func(session uint64) { table.Apply(newRequest(protocol.PosixLock, protocol.Unlock, session, 1)) }
		table.Apply(makeRequest(1))
		var results [5]<-chan error
		for session := 2; session < len(results); session++ {
			results[session] = startWait(t.Context(), table, makeRequest(uint64(session)))
		}
		table.Apply(makeRequest(1))
		synctest.Wait()
		require.Empty(t, results[2], "a waiter was woken although its blocker has not changed")
		unlock(1)
		table.Apply(makeRequest(2))
		require.NoError(t, <-results[3])

		require.Nil(t, table.Park(makeRequest(4)))
		successor, start := table.Park(makeRequest(3)), time.Now()
		require.Same(t, successor, table.FindParked(makeRequest(2)))
		table.WaitUntilFree(successor)
		require.Equal(t, parkTimeout, time.Since(start))
		require.Nil(t, table.Park(makeRequest(3)))
		require.Nil(t, table.FindParked(makeRequest(2)))

		results[3] = startWait(t.Context(), table, makeRequest(3))
		unlock(2)
		synctest.Wait()
		require.Equal(t, []int{1, 0}, []int{len(results[3]), len(results[4])})
		table.Apply(makeRequest(3))
		successor, start = table.Park(makeRequest(4)), time.Now()
		unlock(3)
		table.WaitUntilFree(successor)
		require.Zero(t, time.Since(start))
		require.Equal(t, NewTable(), table, "the table retains state")
	})
}
