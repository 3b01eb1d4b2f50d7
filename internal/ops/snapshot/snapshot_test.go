package snapshot

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

func TestScheduleKeepsTheLatestOfEachPeriod(t *testing.T) {
	route := config.Route{Snapshots: []config.Snapshot{{Name: "manual"}}}
	route.SnapshotSchedule = &config.SnapshotSchedule{Hourly: 2, Daily: 2, Weekly: 1}
	start := time.Date(2027, 1, 8, 9, 30, 0, 0, time.FixedZone("", -8*3600)) // a Friday
	for now := start; now.Sub(start) < 3*24*time.Hour; now = now.Add(20 * time.Minute) {
		for _, period := range listDuePeriods(route, now) {
			route.Snapshots = append(route.Snapshots, config.Snapshot{Name: formatScheduledName(period, now), Period: period.Name})
		}
		route.Snapshots = selectKept(route)
		require.Empty(t, listDuePeriods(route, now))
	}
	var names []string
	for _, snapshot := range route.Snapshots {
		names = append(names, snapshot.Name)
	}
	require.Equal(t, []string{"manual", "daily-2027-01-10", "daily-2027-01-11", "weekly-2027-01-11", "hourly-2027-01-11-1600", "hourly-2027-01-11-1700"}, names)

	route.SnapshotSchedule = nil
	require.Equal(t, route.Snapshots, selectKept(route))
	require.Empty(t, listDuePeriods(route, start))
}

func TestOldOrUnsignedMapDeletesNoCopy(t *testing.T) {
	now := time.Now()
	listed, unlisted := record{Time: now.UnixMilli(), ListedVersion: 7}, record{Time: now.UnixMilli()}
	later := now.Add(abandonTimeout + time.Second)
	require.False(t, listed.isObsolete(0, later))
	require.False(t, listed.isObsolete(6, later))
	require.True(t, listed.isObsolete(8, now))
	require.False(t, unlisted.isObsolete(8, now))
	require.False(t, unlisted.isObsolete(0, later))
	require.True(t, unlisted.isObsolete(8, later))
}

// The volume is paused until runProgram returns.
func TestTimeoutDoesNotWaitForTheCommand(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := runProgram(ctx, "sleep", "600")
	require.ErrorIs(t, err, context.Canceled)
}
