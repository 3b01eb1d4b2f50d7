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
	tracker, write := newLimitedTracker(), protocol.Request{Op: protocol.OpWrite, StageID: 1, Length: 50 << 20}
	require.Zero(t, tracker.reserveDelay(newTimedCall(write, callTimeout)))
	require.Equal(t, 2*time.Second, tracker.reserveDelay(newTimedCall(write, callTimeout)))
	require.Equal(t, 20*time.Millisecond, tracker.reserveDelay(newTimedCall(protocol.Request{Op: protocol.OpUnlink}, callTimeout)))
	require.Equal(t, maxCopyDelay, tracker.reserveDelay(newTimedCall(protocol.Request{Op: protocol.OpWrite, Data: make([]byte, 1<<20)}, callTimeout)))
}

func TestMutationLimitKeepsCallsFarFromTheirDeadlines(t *testing.T) {
	tracker, unlink := newLimitedTracker(), protocol.Request{Op: protocol.OpUnlink}
	for range 4000 {
		require.LessOrEqual(t, tracker.reserveDelay(newTimedCall(unlink, time.Hour)), maxCopyDelay)
	}
	require.Equal(t, maxCopyDelay/2, tracker.reserveDelay(newTimedCall(unlink, minRemainingTime+maxCopyDelay/2)))
	require.Negative(t, tracker.reserveDelay(newTimedCall(unlink, time.Second)))
}

func TestStalledCopyHoldsCallsForLonger(t *testing.T) {
	tracker, delay := newLimitedTracker(), time.Duration(0)
	tracker.LimitMutations(100, true)
	for range 4000 {
		delay = tracker.reserveDelay(newTimedCall(protocol.Request{Op: protocol.OpUnlink}, time.Hour))
	}
	require.Equal(t, maxLongDelay, delay)
}
