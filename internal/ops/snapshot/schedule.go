package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/ops/doctor"
)

const (
	schedulePollInterval = time.Second
	// retryDelay follows a failure. Each attempt may pause the volume.
	retryDelay = 5 * time.Minute
)

// scheduler runs on the authority, as an administrator. It has no state but the map: a snapshot is due
// while its volume has none from the current period. All snapshots of a round, and the
// removals that they allow, are one change of the map, since every workstation fetches each version.
type scheduler struct {
	mu       sync.Mutex
	failures map[string]failure // of each volume's latest round
}

type failure struct {
	cause     error
	retryTime time.Time // zero if the snapshot was taken, with a warning
}

// listDuePeriods returns those of which route lacks a snapshot at now. Periods start at whole hours, at
// midnight and on Monday, in UTC.
func listDuePeriods(route config.Route, now time.Time) []config.SnapshotPeriod {
	return slices.DeleteFunc(route.SnapshotSchedule.ListPeriods(), func(period config.SnapshotPeriod) bool {
		_, exists := route.FindSnapshot(formatScheduledName(period, now))
		return period.KeptCount == 0 || exists
	})
}

func formatScheduledName(period config.SnapshotPeriod, now time.Time) string {
	layout := time.DateOnly
	if period.Length < 24*time.Hour {
		layout += "-1504"
	}
	return period.Name + "-" + now.Truncate(period.Length).UTC().Format(layout)
}

// selectKept returns the snapshots of route without the oldest of each period that has more than its count.
// A period with a count of zero keeps those that it has.
func selectKept(route config.Route) []config.Snapshot {
	excessCounts := map[string]int{}
	for _, snapshot := range route.Snapshots {
		excessCounts[snapshot.Period]++
	}
	delete(excessCounts, "")
	for _, period := range route.SnapshotSchedule.ListPeriods() {
		if excessCounts[period.Name] -= period.KeptCount; period.KeptCount == 0 {
			delete(excessCounts, period.Name)
		}
	}
	kept := []config.Snapshot{}
	for _, snapshot := range route.Snapshots {
		if excessCounts[snapshot.Period]--; excessCounts[snapshot.Period] < 0 {
			kept = append(kept, snapshot)
		}
	}
	return kept
}

func (s *scheduler) run(ctx context.Context, options Options) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(schedulePollInterval):
		}
		current, now := options.Control.Follower.GetMap(), time.Now()
		due := s.listDueVolumes(current.ClusterMap, now)
		if len(due) == 0 {
			continue
		}
		failures := map[string]failure{}
		admin, err := control.LoadAdmin(options.Settings.Source.GetAbsolutePath("admin.toml"), options.Logger)
		if err != nil {
			err = fmt.Errorf("the authority acts as an administrator: %w", err)
		} else if err = admin.Install(current.Text); err == nil {
			failures, err = runRound(ctx, admin, due, now)
		}
		s.mu.Lock()
		for _, route := range due {
			if err != nil {
				failures[route.Name] = failure{err, time.Now().Add(retryDelay)}
			}
			if s.failures[route.Name] = failures[route.Name]; failures[route.Name].cause != nil && ctx.Err() == nil {
				options.Logger.Warn("a scheduled snapshot is missing or incomplete", "volume", route.Name, "error", failures[route.Name].cause, "remedy", scheduleRemedy)
			}
		}
		s.mu.Unlock()
	}
}

// listDueVolumes also forgets the failures of volumes without a schedule.
func (s *scheduler) listDueVolumes(clusterMap config.ClusterMap, now time.Time) (due []config.Route) {
	s.mu.Lock()
	defer s.mu.Unlock()
	failures := map[string]failure{}
	for name, route := range clusterMap.Volumes {
		if route.SnapshotSchedule == nil {
			continue
		}
		failures[name] = s.failures[name]
		if now.After(failures[name].retryTime) && (len(listDuePeriods(route, now)) > 0 || len(selectKept(route)) < len(route.Snapshots)) {
			due = append(due, route)
		}
	}
	s.failures = failures
	return due
}

// runRound takes the snapshots of several volumes at once, but one at a time on each server, where they would lengthen each other's pause.
func runRound(ctx context.Context, admin *control.Follower, due []config.Route, now time.Time) (map[string]failure, error) {
	taken, failures := make([][]config.Snapshot, len(due)), make([]failure, len(due))
	serverLocks := map[string]*sync.Mutex{}
	for _, route := range due {
		for _, server := range route.Servers {
			serverLocks[server] = new(sync.Mutex)
		}
	}
	var group sync.WaitGroup
	for index, route := range due {
		group.Go(func() {
			for _, server := range slices.Sorted(slices.Values(route.Servers)) {
				serverLocks[server].Lock()
				defer serverLocks[server].Unlock()
			}
			taken[index], failures[index] = takeDueSnapshots(ctx, admin.NewClient(), route, now)
		})
	}
	group.Wait()
	errUnchanged := errors.New("there is nothing to change")
	err := admin.ChangeMap(ctx, func(clusterMap *config.ClusterMap) error {
		result := errUnchanged
		for index, source := range due {
			for _, snapshot := range taken[index] {
				if err := addSnapshot(clusterMap, source, snapshot); err != nil {
					failures[index] = failure{err, time.Now().Add(retryDelay)}
				} else {
					result = nil
				}
			}
			if route := clusterMap.Volumes[source.Name]; len(selectKept(route)) < len(route.Snapshots) {
				route.Snapshots, result = selectKept(route), nil
				clusterMap.Volumes[source.Name] = route
			}
		}
		return result
	})
	byVolume := map[string]failure{}
	for index, route := range due {
		byVolume[route.Name] = failures[index]
	}
	if errors.Is(err, errUnchanged) {
		err = nil
	}
	return byVolume, err
}

func takeDueSnapshots(ctx context.Context, client *control.Client, route config.Route, now time.Time) (taken []config.Snapshot, problem failure) {
	for _, period := range listDuePeriods(route, now) {
		if len(route.Snapshots)+len(taken) >= config.MaxSnapshotCount {
			return taken, failure{fmt.Errorf("the volume has the maximum of %d snapshots", config.MaxSnapshotCount), time.Now().Add(retryDelay)}
		}
		result, err := takeSnapshot(ctx, client, route.Name, formatScheduledName(period, now))
		if err != nil {
			return taken, failure{err, time.Now().Add(retryDelay)}
		} else if len(result.Warnings) > 0 {
			problem.cause = errors.New(strings.Join(result.Warnings, "; "))
		}
		result.Period = period.Name
		taken = append(taken, result.Snapshot)
	}
	return taken, problem
}

const scheduleRemedy = "repair that; a missing snapshot is tried again every 5 minutes"

func (s *scheduler) listFindings() (findings []doctor.Finding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.failures)) {
		if cause := s.failures[name].cause; cause != nil {
			findings = append(findings, newWarning(fmt.Errorf("the latest scheduled snapshot of %s: %w", name, cause), scheduleRemedy))
		}
	}
	return findings
}
