package mirroring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const callTimeout = 25 * time.Second

// newLimitedTracker has a clock that stands at zero, and allows 100 mutations a second.
func newLimitedTracker() *ChangeTracker {
	tracker := (&Link{Clock: func() time.Duration { return 0 }}).TrackChanges()
	tracker.LimitMutations(100, false)
	return tracker
}

func newTimedCall(request protocol.Request, deadline time.Duration) *fscall.Call {
	request.Sequence, request.Deadline = 1, deadline
	return &fscall.Call{Connection: &fscall.Connection{Session: new(session.Session)}, Request: &request}
}

func TestMutationLimitSlowsLargeWritesAlone(t *testing.T) {
	tracker, write := newLimitedTracker(), protocol.Request{Op: protocol.OpWrite, StageID: 1, Length: 25 << 20}
	require.Zero(t, tracker.reserveDelay(newTimedCall(write, callTimeout)))
	require.Equal(t, time.Second, tracker.reserveDelay(newTimedCall(write, callTimeout)))
	require.Equal(t, 30*time.Millisecond, tracker.reserveDelay(newTimedCall(protocol.Request{Op: protocol.OpUnlink}, callTimeout)))
	require.Equal(t, MaxCopyDelay, tracker.reserveDelay(newTimedCall(protocol.Request{Op: protocol.OpWrite, Data: make([]byte, 1<<20)}, callTimeout)))
	require.Equal(t, MaxCopyDelay, tracker.reserveDelay(newTimedCall(write, callTimeout)))
}

func TestPauseWaitsForLargeWritesAndHoldsNewOnes(t *testing.T) {
	var now time.Duration
	link := &Link{Clock: func() time.Duration { return now }, CheckClock: func() {}}
	tracker, write := link.TrackChanges(), protocol.Request{Op: protocol.OpWrite, StageID: 1, Length: 1 << 30}
	running, held := newTimedCall(write, time.Hour), newTimedCall(protocol.Request{Op: protocol.OpWrite, StageID: 2, Length: 64 << 20}, time.Hour)
	link.BeginMutation(running)
	require.False(t, tracker.PreparePause(time.Second))
	require.Equal(t, MaxCopyDelay, tracker.reserveDelay(held))
	require.Equal(t, maxStalledDelay, tracker.reserveDelay(newTimedCall(write, time.Hour)))
	require.Zero(t, tracker.reserveDelay(newTimedCall(protocol.Request{Op: protocol.OpUnlink}, time.Hour)))
	now += time.Second
	require.Equal(t, time.Second, tracker.GetLongestWait())
	tracker.endWait(held)
	require.Zero(t, tracker.GetLongestWait())

	now += maxHoldTime
	require.True(t, tracker.PreparePause(time.Second), "a write that never ends must not prevent every pause")
	require.False(t, tracker.PreparePause(time.Second))
	link.EndMutation(running)
	require.True(t, tracker.PreparePause(time.Second))
	require.Zero(t, tracker.reserveDelay(held))
}

func TestEarlyHoldDoesNotProlongTheWaitForAPause(t *testing.T) {
	var now time.Duration
	link := &Link{Clock: func() time.Duration { return now }, CheckClock: func() {}}
	tracker, write := link.TrackChanges(), protocol.Request{Op: protocol.OpWrite, StageID: 1, Length: 1 << 30}
	tracker.HoldLargeWrites(time.Second)
	require.Zero(t, tracker.reserveDelay(newTimedCall(write, time.Hour)), "a pause could copy everything")
	link.BeginMutation(newTimedCall(write, time.Hour))
	tracker.HoldLargeWrites(time.Second)
	require.Equal(t, maxStalledDelay, tracker.reserveDelay(newTimedCall(write, time.Hour)))
	now += maxHoldTime
	tracker.HoldLargeWrites(time.Second)
	require.True(t, tracker.PreparePause(time.Second))
}

func TestMutationLimitKeepsCallsFarFromTheirDeadlines(t *testing.T) {
	tracker, unlink := newLimitedTracker(), protocol.Request{Op: protocol.OpUnlink}
	for range 4000 {
		require.LessOrEqual(t, tracker.reserveDelay(newTimedCall(unlink, time.Hour)), MaxCopyDelay)
	}
	require.Equal(t, MaxCopyDelay/2, tracker.reserveDelay(newTimedCall(unlink, minRemainingTime+MaxCopyDelay/2)))
	require.Negative(t, tracker.reserveDelay(newTimedCall(unlink, time.Second)))
}

func TestStalledCopyHoldsCallsForLonger(t *testing.T) {
	tracker, delay := newLimitedTracker(), time.Duration(0)
	tracker.LimitMutations(100, true)
	for range 4000 {
		delay = tracker.reserveDelay(newTimedCall(protocol.Request{Op: protocol.OpUnlink}, time.Hour))
	}
	require.Equal(t, maxStalledDelay, delay)
}
