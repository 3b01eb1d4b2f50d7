package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const longOutage = 2 * time.Minute

func (f *outageFixture) killAfter(threadID uint32, delay time.Duration) {
	time.AfterFunc(delay, func() { f.killedThreads.Store(threadID, nil) })
}

// waitForLateEffects outlasts the outage.
func waitForLateEffects() {
	time.Sleep(longOutage + time.Minute)
	synctest.Wait()
}

func TestHardCallsOutlastOutage(t *testing.T) {
	for name, startOutage := range map[string]func(*outageFixture, time.Duration){"stop": (*outageFixture).stopServer, "pause": (*outageFixture).pauseServer} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const callCount = 2 * protocol.SlotCount
				f := startOutageFixture(t, true, nil)
				startOutage(f, longOutage)
				f.startOldCall()
				var calls sync.WaitGroup
				for threadID := range uint32(callCount) {
					for _, op := range []protocol.Op{protocol.OpLookup, protocol.OpUnlink} {
						calls.Go(func() {
							duration, err := f.callAsThread(threadID, op)
							assert.NoError(t, err)
							assert.GreaterOrEqual(t, duration, longOutage)
						})
					}
				}
				calls.Wait()
				require.EqualValues(t, callCount, f.executionCount.Load())
			})
		})
	}
}

func TestKillCancelsUnsentMutation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startOutageFixture(t, true, nil)
		f.stopServer(longOutage)
		for threadID := range uint32(2 * protocol.SlotCount) { // each must free its slot
			delay := time.Duration(threadID) * 9 * time.Millisecond
			f.killAfter(threadID+1, delay)
			duration, err := f.callAsThread(threadID+1, protocol.OpUnlink)
			require.ErrorIs(t, err, unix.EINTR)
			require.Less(t, duration, delay+time.Second)
		}
		require.Zero(t, f.readState().BusySlotCount)
		waitForLateEffects()
		require.Zero(t, f.executionCount.Load())
	})
}

func TestKilledMutationThatWasSentWaitsForItsDeadline(t *testing.T) {
	for pause, expectedErr := range map[time.Duration]error{10 * time.Second: nil, CallTimeout + 5*time.Second: unix.EINTR, longOutage: unix.EINTR} {
		synctest.Test(t, func(t *testing.T) {
			f := startOutageFixture(t, true, nil)
			f.pauseServer(pause)
			f.killAfter(1, time.Second)
			duration, err := f.callAsThread(1, protocol.OpUnlink)
			countAtExit := f.executionCount.Load()
			require.Equal(t, expectedErr, err)
			require.Less(t, duration, 30*time.Second)
			waitForLateEffects()
			require.Equal(t, countAtExit, f.executionCount.Load(), "it took effect after its process had gone")
		})
	}
}

func TestOnlyUnsentMutationMovesToNewSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startOutageFixture(t, true, nil)
		f.pauseServer(longOutage)
		f.session.Store(2)
		var calls sync.WaitGroup
		calls.Go(func() {
			time.Sleep(expiry.SilenceTimeout / 2) // the connection is still open
			_, err := f.callAsThread(2, protocol.OpUnlink)
			assert.NoError(t, err)
		})
		_, err := f.callAsThread(1, protocol.OpUnlink)
		require.ErrorIs(t, err, unix.EIO)
		calls.Wait()
		require.EqualValues(t, 1, f.executionCount.Load())
	})
}

func TestHardCallRepeatsOnlyServerTimeoutsWithoutEffect(t *testing.T) {
	for name, test := range map[string]struct {
		op          protocol.Op
		reply       protocol.Reply
		expectedErr error
	}{
		"read":               {op: protocol.OpRead},
		"unapplied write":    {op: protocol.OpWrite},
		"applied write":      {protocol.OpWrite, protocol.Reply{Count: 1}, unix.ETIMEDOUT},
		"applied truncation": {protocol.OpSetAttributes, protocol.Reply{Entries: make([]protocol.Entry, 1)}, unix.ETIMEDOUT},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requestCount atomic.Int32
				f := startOutageFixture(t, true, func(*protocol.Request) *protocol.Reply {
					reply := test.reply
					if requestCount.Add(1) <= 1000 {
						reply.Errno = unix.ETIMEDOUT
					}
					return &reply
				})
				_, err := f.callAsThread(1, test.op)
				require.Equal(t, test.expectedErr, err)
			})
		})
	}
}

func TestSoftRemountEndsWaitingCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startOutageFixture(t, true, nil)
		f.pauseServer(longOutage)
		time.AfterFunc(time.Minute, func() { f.SetHard(false) })
		duration, err := f.callAsThread(1, protocol.OpUnlink)
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		require.LessOrEqual(t, duration, time.Minute+CallTimeout)
		waitForLateEffects()
		require.Zero(t, f.executionCount.Load())
	})
}

func TestSignalInterruptsHardLockWaitInOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := startOutageFixture(t, true, withholdReply), time.Now()
		time.AfterFunc(time.Second, func() { f.stopServer(longOutage) })
		ctx, cancel := context.WithTimeout(t.Context(), longOutage/2)
		defer cancel()
		require.ErrorIs(t, f.WaitForLock(ctx, &protocol.Request{}), unix.EINTR)
		require.Equal(t, longOutage/2, time.Since(start))
	})
}

func TestHardWaitForOtherCallsDoesNotCountOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := startOutageFixture(t, true, nil), time.Now()
		f.stopServer(longOutage)
		time.AfterFunc(longOutage/2, func() { assert.False(t, f.HasWaitExpired(start, CallTimeout)) })
		_, err := f.callAsThread(1, protocol.OpRead)
		require.NoError(t, err)
		require.False(t, f.HasWaitExpired(start, CallTimeout))
		time.Sleep(CallTimeout)
		require.True(t, f.HasWaitExpired(start, CallTimeout))
	})
}
