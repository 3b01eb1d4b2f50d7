package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
)

const (
	statusTimeout = time.Second
	// maxStatusTimeout is what the timeout grows to during a wait, so that the wait can end on a busy machine.
	maxStatusTimeout = 10 * time.Second
	surveyInterval   = 25 * time.Millisecond
	progressInterval = 2 * time.Second
)

// Survey is what some servers say about themselves, for administrators' commands.
type Survey struct {
	clusterMap config.ClusterMap
	Servers    map[string]ServerStatus
	Errors     map[string]error // of the servers that did not answer
}

// NewSurvey returns a Survey without answers.
func NewSurvey(clusterMap config.ClusterMap) Survey {
	return Survey{clusterMap, map[string]ServerStatus{}, map[string]error{}}
}

// TakeSurvey asks the named servers concurrently.
func TakeSurvey(ctx context.Context, admin *control.Client, servers []string) Survey {
	return takeSurvey(ctx, admin, servers, statusTimeout)
}

func takeSurvey(ctx context.Context, admin *control.Client, servers []string, timeout time.Duration) Survey {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s := NewSurvey(admin.ClusterMap)
	var group sync.WaitGroup
	var mu sync.Mutex
	for _, server := range servers {
		group.Go(func() {
			var status ServerStatus
			err := admin.Call(ctx, admin.ClusterMap.GetEndpoint(server), StatusRoute, nil, &status)
			mu.Lock()
			defer mu.Unlock()
			s.Servers[server], s.Errors[server] = status, err
		})
	}
	group.Wait()
	return s
}

// WaitForSurvey repeats TakeSurvey until check passes, and writes the error of
// check to progress every few seconds. When ctx ends it returns that error.
func WaitForSurvey(ctx context.Context, admin *control.Client, servers []string, progress io.Writer, check func(Survey) error) (Survey, error) {
	var lastErr error
	for start, lastReport := time.Now(), time.Now(); ; {
		survey := takeSurvey(ctx, admin, servers, min(statusTimeout+time.Since(start)/4, maxStatusTimeout))
		err := check(survey)
		if err == nil {
			return survey, nil
		} else if ctx.Err() != nil {
			return survey, cmp.Or(lastErr, err)
		}
		if lastErr = err; time.Since(lastReport) >= progressInterval {
			lastReport = time.Now()
			fmt.Fprintln(progress, err)
		}
		time.Sleep(min(time.Second, surveyInterval+time.Since(start)/20))
	}
}

// FindPrimary returns the server that serves the named volume in the latest epoch.
func (s Survey) FindPrimary(volume string) (primary string, status Status, err error) {
	latestEpoch := uint64(0)
	for _, server := range s.clusterMap.Volumes[volume].ListMembers() {
		current := s.Servers[server].Volumes[volume]
		if (current.Role == RolePrimary || current.Role == RoleUnmirrored) && current.Epoch >= status.Epoch {
			primary, status = server, current
		}
		latestEpoch = max(latestEpoch, current.Epoch)
	}
	if primary == "" || status.Epoch < latestEpoch {
		return "", Status{}, fmt.Errorf("%s has no primary: %s", volume, s.describeReplicas(volume))
	}
	return primary, status, nil
}

// CheckSync returns nil if the named volume has a primary and an in-sync standby.
func (s Survey) CheckSync(volume string) error {
	_, primary, err := s.FindPrimary(volume)
	if standby := s.Servers[primary.Peer].Volumes[volume]; err == nil && (!primary.IsInSync || standby.Role != RoleStandby || standby.Epoch != primary.Epoch) {
		return fmt.Errorf("%s is not in sync: %s", volume, s.describeReplicas(volume))
	}
	return err
}

// CheckTakeover returns an error if etcd would keep the in-sync standby of the named volume from taking over.
func (s Survey) CheckTakeover(volume string) error {
	_, primary, _ := s.FindPrimary(volume) // CheckSync has its error.
	if cause := s.Servers[primary.Peer].Volumes[volume].Error; cause != "" {
		return errors.New(cause)
	}
	// The standby notices only after its request's timeout.
	coordinators, answerCount := s.clusterMap.Coordinators, 0
	for _, server := range coordinators {
		if s.Servers[server].Coordinator != nil {
			answerCount++
		}
	}
	if len(coordinators) > 0 && answerCount <= len(coordinators)/2 {
		return fmt.Errorf("only %d of the %d coordinators answer", answerCount, len(coordinators))
	}
	return nil
}

// CheckLease returns an error while server is the primary of the named volume, but may have been replaced without knowing it.
func (s Survey) CheckLease(volume, server string) error {
	primary, status, _ := s.FindPrimary(volume) // Without one, there is no lease to check.
	if primary == server && status.Role == RolePrimary && !status.HasLease {
		return fmt.Errorf("%s may no longer be the primary of %s, since it reaches neither its standby nor etcd: %s", server, volume, s.describeReplicas(volume))
	}
	return nil
}

// CheckSwitch returns an error if the named volume's primary could not follow target,
// which would leave one copy after a switch. An empty target stands for the standby.
func (s Survey) CheckSwitch(volume, target string) error {
	primary, status, _ := s.FindPrimary(volume) // Without one, there is nothing to compare.
	version := s.Servers[status.Peer].FormatVersion
	if target != primary && version > s.Servers[primary].FormatVersion {
		return fmt.Errorf("%s runs an older nelfs, which cannot be the standby of format version %d on %s; upgrade and restart %s, which also hands %s over",
			primary, version, status.Peer, primary, volume)
	}
	return nil
}

// CheckAll is CheckSync for each mirrored volume whose servers were all asked. It
// also checks that each coordinator that was asked votes, and knows a leader.
func (s Survey) CheckAll() (err error) {
	isSkipped := func(server string) bool { _, ok := s.Servers[server]; return !ok }
	for _, server := range s.clusterMap.Coordinators {
		switch member := s.Servers[server].Coordinator; {
		case isSkipped(server):
		case member == nil:
			err = errors.Join(err, fmt.Errorf("%s has no etcd member: %w", server, cmp.Or(s.Errors[server], errors.New("its cluster map is outdated"))))
		case !member.IsVoter || !member.HasLeader:
			err = errors.Join(err, fmt.Errorf("the etcd member of %s is not ready: %s", server, cmp.Or(member.Error, "it has no leader or vote")))
		}
	}
	for _, volume := range slices.Sorted(maps.Keys(s.clusterMap.Volumes)) {
		if servers := s.clusterMap.Volumes[volume].Servers; len(servers) > 1 && !slices.ContainsFunc(servers, isSkipped) {
			err = errors.Join(err, s.CheckSync(volume))
		}
	}
	return err
}

func (s Survey) describeReplicas(volume string) string {
	var parts []string
	for _, server := range s.clusterMap.Volumes[volume].Servers {
		parts = append(parts, s.DescribeReplica(volume, server))
	}
	return strings.Join(parts, "; ")
}

// DescribeReplica returns the state of the named volume on server, which was asked, as a clause.
func (s Survey) DescribeReplica(volume, server string) string {
	if err := s.Errors[server]; err != nil {
		return err.Error()
	}
	return server + " is " + s.Servers[server].Volumes[volume].String()
}

func (s Status) String() string {
	text := cmp.Or(s.Role, "without the volume")
	if s.Role == RoleCatchingUp {
		text += fmt.Sprintf(", at %d of up to %d files and %d of up to %d MiB", s.FileCount, s.TotalFileCount, s.ByteCount>>20, s.TotalByteCount>>20)
	}
	if s.Error != "" {
		text += " (" + s.Error + ")"
	}
	return text
}
