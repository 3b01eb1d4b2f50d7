package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func returnResult(result Result) func() (Result, error) {
	return func() (Result, error) { return result, nil }
}

func requireResult(t *testing.T, expected Result, session *Session, slot uint32, sequence uint64, mutation func() (Result, error)) {
	t.Helper()
	result, err := session.Execute(slot, sequence, mutation)
	require.NoError(t, err)
	require.Equal(t, expected, result)
}

func TestFailedMutationLeavesNoResult(t *testing.T) {
	session := new(Session)
	_, err := session.Execute(0, 1, func() (Result, error) { return Result{Count: 1}, unix.EIO })
	require.ErrorIs(t, err, unix.EIO)
	requireResult(t, Result{Count: 2}, session, 0, 1, returnResult(Result{Count: 2}))
}

func TestReplayNeverMovesSlotBackwards(t *testing.T) {
	session := new(Session)
	session.Record(0, 5, Result{Count: 5})
	session.Record(0, 4, Result{Count: 4})
	requireResult(t, Result{Count: 5}, session, 0, 5, nil)
	requireResult(t, Result{IsLate: true}, session, 0, 4, nil)
}

func TestEndWaitsForRunningMutationAndRefusesOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, start := new(Session), time.Now()
		go func() {
			_, _ = session.Execute(protocol.SlotCount-1, 1, func() (Result, error) {
				time.Sleep(time.Minute)
				return Result{Count: 1}, nil
			})
		}()
		synctest.Wait()
		session.End()
		require.Equal(t, time.Minute, time.Since(start))
		requireResult(t, Result{Count: 1}, session, protocol.SlotCount-1, 1, nil)
		requireResult(t, Result{IsLate: true}, session, 0, 2, nil)
		require.False(t, session.Attach(1, func() {}))
	})
}

func TestAttachFencesEarlierAttempts(t *testing.T) {
	session, disconnectCount := new(Session), 0
	disconnect := func() { disconnectCount++ }
	require.True(t, session.Attach(2, disconnect))
	require.False(t, session.Attach(2, disconnect) || session.Attach(1, disconnect))
	require.Zero(t, disconnectCount)
	require.True(t, session.Attach(3, disconnect))
	require.Equal(t, 1, disconnectCount)
	require.Equal(t, []bool{false, true}, []bool{session.IsCurrent(2), session.IsCurrent(3)})
}

func TestCheckpointKeepsEverySlot(t *testing.T) {
	session, restored := &Session{Identity: Identity{ID: 1, Host: "host", MountName: "mount", Instance: 2}}, new(Session)
	makeResult := func(slot uint32) Result {
		return Result{File: protocol.FileID{Inode: uint64(slot) + 1}, Attributes: protocol.Attributes{Size: 3}, Offset: 4, Count: 5}
	}
	for slot := range uint32(protocol.SlotCount) {
		session.Record(slot, 7, makeResult(slot))
	}
	require.NoError(t, codec.Decode(codec.Append(nil, session), restored))
	require.Equal(t, session.Identity, restored.Identity)
	for slot := range uint32(protocol.SlotCount) {
		requireResult(t, makeResult(slot), restored, slot, 7, nil)
	}
}

// A paused server makes no ticks, so time alone must expire nothing.
func TestLeaseCountsTicksAndExpiresOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, session := NewTable(), &Session{Identity: Identity{ID: 1}}
		table.Add(session)
		for range 2 {
			session.RenewLease()
			time.Sleep(time.Hour)
			require.Empty(t, append(table.Tick(2), table.Tick(2)...))
		}
		require.Equal(t, []*Session{session}, table.Tick(2))
		require.Empty(t, table.Tick(2))
	})
}

// The log may repeat a predecessor's start and end over a snapshot that has its successor.
func TestReplayKeepsSuccessorOfMount(t *testing.T) {
	makeSession := func(id uint64) *Session {
		return &Session{Identity: Identity{ID: id, Host: "host", MountName: "mount"}}
	}
	table, successor := NewTable(), makeSession(2)
	table.Add(successor)
	table.Add(makeSession(1))
	table.Remove(1)
	table.Add(makeSession(2))
	found, hostCount := table.FindByMount("host", "mount")
	require.Same(t, successor, found)
	require.Equal(t, 1, hostCount)
	table.Remove(2)
	require.Equal(t, NewTable(), table)
}
