package fscall

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/progress"
)

func TestOnlyOldestCallsAndStepsAreProgress(t *testing.T) {
	var tracker progress.Tracker
	var now time.Duration
	runOtherCallsFor := func(duration time.Duration) (progressAge time.Duration) {
		for end := now + duration; now < end; {
			var other Call
			other.BeginWork(&tracker)
			now += time.Second
			progressAge = now - tracker.ReadProgressTime(now)
			other.EndWork()
		}
		return progressAge
	}
	var blocked Call
	blocked.BeginWork(&tracker)
	require.GreaterOrEqual(t, runOtherCallsFor(time.Minute), time.Minute-time.Second, "other calls hid a hung one")
	tracker.RecordStep()
	require.Equal(t, time.Second, runOtherCallsFor(time.Second), "a step is progress")
	blocked.EndWork()
	require.Equal(t, time.Second, runOtherCallsFor(time.Minute), "a wait for a client is no hang")
	blocked.ResumeWork()
	require.GreaterOrEqual(t, runOtherCallsFor(time.Minute), time.Minute-time.Second, "a hang after a wait for a client went unnoticed")
}
