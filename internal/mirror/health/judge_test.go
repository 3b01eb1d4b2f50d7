package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	healthy    = Report{IsKnown: true, FlushTime: time.Millisecond, ServiceTime: 500 * time.Microsecond}
	slowDisk   = Report{IsKnown: true, FlushTime: 40 * time.Millisecond, ServiceTime: 15 * time.Millisecond}
	loadedDisk = Report{IsKnown: true, FlushTime: 400 * time.Millisecond, ServiceTime: 400 * time.Microsecond}
	slowCPU    = Report{IsKnown: true, FlushTime: time.Millisecond, ServiceTime: 500 * time.Microsecond, StallShare: 0.9}
)

// timedJudge has a clock that advances by a second with each call.
type timedJudge struct {
	Judge
	now time.Time
}

// reviewFor returns the first cause for dropping the standby within duration.
func (j *timedJudge) reviewFor(duration time.Duration, primary, standby Report) error {
	for range duration / time.Second {
		j.now = j.now.Add(time.Second)
		if cause := j.Review(j.now, primary, standby); cause != nil {
			return cause
		}
	}
	return nil
}

func (j *timedJudge) measureExclusion(standby Report) (duration time.Duration) {
	for ; j.CheckJoin(j.now, healthy, standby) != nil && duration < 2*maxBackoff; duration += time.Second {
		j.now = j.now.Add(time.Second)
	}
	return duration
}

func TestOnlyASustainedGapIsSlowness(t *testing.T) {
	for name, test := range map[string]struct {
		own, other    Report
		expectedCause string
	}{
		"slow disk":                {slowDisk, healthy, "disk is slow: a flush takes 40ms, and 1ms on the other replica"},
		"slow CPU":                 {slowCPU, healthy, "CPU is slow"},
		"both disks slow":          {slowDisk, slowDisk, ""},
		"both CPUs slow":           {slowCPU, slowCPU, ""},
		"loaded disk":              {loadedDisk, healthy, ""},
		"small gap":                {Report{IsKnown: true, FlushTime: 10 * time.Millisecond, ServiceTime: 5 * time.Millisecond}, healthy, ""},
		"peer of an older release": {slowDisk, Report{}, ""},
		"peer whose probe fails":   {slowDisk, Report{IsKnown: true}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			j := timedJudge{now: time.Now()}
			for range 3 {
				require.NoError(t, j.reviewFor(sustainedTime, test.other, test.own))
				require.NoError(t, j.reviewFor(sustainedTime, test.own, test.other))
				require.NoError(t, j.GetPrimarySlowness())
			}
			require.NoError(t, j.reviewFor(time.Second, test.own, test.other))
			causes := map[string]error{"the primary's ": j.GetPrimarySlowness()}
			causes["the standby's "] = j.reviewFor(time.Minute, test.other, test.own)
			for role, cause := range causes {
				if test.expectedCause == "" {
					require.NoError(t, cause)
				} else {
					require.ErrorContains(t, cause, role+test.expectedCause)
				}
			}
		})
	}
}

func TestStandbyThatIsSlowOnlyInSyncRejoinsEverLater(t *testing.T) {
	j := timedJudge{now: time.Now()}
	require.Zero(t, j.measureExclusion(healthy))
	for _, expected := range []time.Duration{10 * time.Second, 40 * time.Second, 160 * time.Second, 640 * time.Second, maxBackoff, maxBackoff} {
		require.Error(t, j.reviewFor(time.Minute, healthy, slowDisk))
		require.Equal(t, expected, j.measureExclusion(healthy))
	}
	require.NoError(t, j.reviewFor(backoffResetTime, healthy, healthy))
	require.Error(t, j.reviewFor(time.Minute, healthy, slowDisk))
	require.Equal(t, 2*maxBackoff, j.measureExclusion(slowDisk), "a standby that stays slow has rejoined")
	require.InDelta(t, minRejoinDelay, j.measureExclusion(healthy), float64(time.Second))
}
