package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOldestCallsAndStepsAreProgress(t *testing.T) {
	var tracker progressTracker
	var now time.Duration
	runOtherCallsFor := func(duration time.Duration) (progressAge time.Duration) {
		for end := now + duration; now < end; {
			var other Call
			other.beginWork(&tracker)
			now += time.Second
			progressAge = now - tracker.readProgressTime(now)
			other.EndWork()
		}
		return progressAge
	}
	var blocked Call
	blocked.beginWork(&tracker)
	require.GreaterOrEqual(t, runOtherCallsFor(time.Minute), time.Minute-time.Second, "other calls hid a hung one")
	tracker.recordStep()
	require.Equal(t, time.Second, runOtherCallsFor(time.Second), "a step is progress")
	blocked.EndWork()
	require.Equal(t, time.Second, runOtherCallsFor(time.Minute), "a wait for a client is no hang")
	blocked.resumeWork()
	require.GreaterOrEqual(t, runOtherCallsFor(time.Minute), time.Minute-time.Second, "a hang after a wait for a client went unnoticed")
}
