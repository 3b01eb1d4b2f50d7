// Package repair gives the replicas of a lost server to other servers. It runs on the
// authority, as an administrator, and takes the steps of `nelfs volume remove-replica`
// and `add-replica` with one change of the map. docs/guide/mirroring.md describes the behavior.
//
// Invariants:
//
//   - A replica leaves the map only after the other one, as the current primary, has
//     recorded in etcd that it may not take over. So the only current copy never leaves.
//   - It leaves in the change that adds its successor.
//   - No file is erased: a successor gets an empty directory, and the old files stay.
package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/ops/provision"
)

// CheckRoute fails unless the server is an authority that can repair volumes.
const CheckRoute = "GET /v1/repair"

const (
	minSurveyInterval = time.Second
	maxSurveyInterval = 10 * time.Second
	// minSurveyCount surveys in a row must miss a server before it counts as lost.
	minSurveyCount = 5
)

// Repairer watches the servers while any of them offers a disk.
type Repairer struct {
	follower  *control.Follower // the authority's own
	adminPath string
	logger    *slog.Logger
	findings  atomic.Pointer[[]doctor.Finding]

	// Only the goroutine of run uses these.
	planner
	placer Placer
	admin  *control.Follower
}

// Start runs a Repairer until ctx ends, with the administrator file at adminPath.
func Start(ctx context.Context, server *control.Server, adminPath string, logger *slog.Logger) *Repairer {
	r := &Repairer{follower: server.Follower, adminPath: adminPath, logger: logger}
	r.findings.Store(new([]doctor.Finding))
	server.Handle(CheckRoute, control.JSON(func(*http.Request, any) (any, error) {
		_, err := r.loadAdmin()
		return nil, err
	}), pki.RoleAdmin)
	go r.run(ctx)
	return r
}

// ListFindings says what each absent replica waits for. A nil Repairer has none.
func (r *Repairer) ListFindings() []doctor.Finding {
	if r == nil {
		return nil
	}
	return *r.findings.Load()
}

func (r *Repairer) loadAdmin() (*control.Follower, error) {
	admin, err := control.LoadAdmin(r.adminPath, r.logger)
	if err != nil {
		return nil, fmt.Errorf("the authority repairs volumes as an administrator: %w; run `nelfs join` there with a token for that role", err)
	}
	return admin, admin.Install(r.follower.GetMap().Text)
}

func (r *Repairer) run(ctx context.Context) {
	for lastSurvey := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(minSurveyInterval):
		}
		clusterMap := r.follower.GetMap().ClusterMap
		interval := min(max((&planner{clusterMap: clusterMap}).getDelay(duty{})/minSurveyCount, minSurveyInterval), maxSurveyInterval)
		var findings []doctor.Finding
		if !slices.ContainsFunc(slices.Collect(maps.Values(clusterMap.Servers)), func(server config.MapServer) bool { return len(server.Disks) > 0 }) {
			r.absences = nil
		} else if elapsed := time.Since(lastSurvey); elapsed < interval {
			continue
		} else { // The limit keeps a pause of this process from counting as an absence.
			lastSurvey = time.Now()
			findings = r.runRound(ctx, min(elapsed, 2*interval))
		}
		r.findings.Store(&findings)
	}
}

func (r *Repairer) runRound(ctx context.Context, elapsed time.Duration) []doctor.Finding {
	var err error
	if r.admin, err = r.loadAdmin(); err != nil {
		return []doctor.Finding{newWarning("do as that says", "%v", err)}
	}
	client := r.admin.NewClient()
	survey := failover.TakeSurvey(ctx, client, slices.Collect(maps.Keys(client.ClusterMap.Servers)))
	r.update(client.ClusterMap, survey, elapsed)
	due, findings := r.listReplacements()
	copying := r.listCopyingServers()
	for _, next := range due {
		if next.volume == "" {
			if err := r.replaceCoordinator(ctx, next.server); err != nil {
				findings = append(findings, newWarning("choose another with `nelfs coordinator set`", "the coordinator %s is not replaced: %v", next.server, err))
			}
		} else if err := r.replaceReplica(ctx, next, copying); errors.Is(err, errBusy) {
			findings = append(findings, newWarning("wait for it with `nelfs volume wait-sync`", "the replica of %s on %s is replaced once another copy has ended", next.volume, next.server))
		} else if err != nil {
			findings = append(findings, newWarning("repair that, or offer a disk with `nelfs disk add`", "the replica of %s on %s is not replaced: %v", next.volume, next.server, err))
		}
	}
	return findings
}

// errBusy: a server takes part in one copy at a time, so that it keeps most of its disk and link for calls.
var errBusy = errors.New("another copy is under way")

// replaceReplica adds both ends of the new copy to copying.
func (r *Repairer) replaceReplica(ctx context.Context, next replacement, copying map[string]bool) error {
	if copying[next.source] {
		return errBusy
	}
	disks, err := r.placer.ListDisks(ctx, r.admin.NewClient(), next.volume, next.source, r.listOfferingServers([]string{next.server, next.source}))
	if err != nil {
		return err
	}
	var causes []error
	for _, disk := range disks {
		if copying[disk.Server] {
			causes = append(causes, errBusy)
			continue
		}
		edit, err := r.prepareReplica(ctx, next, disk)
		if err != nil {
			causes = append(causes, err)
			continue
		}
		copying[next.source], copying[disk.Server] = true, true
		if err := r.retireReplica(ctx, next); err != nil {
			return err
		}
		r.logger.Warn("replacing a lost replica", "volume", next.volume, "lost_server", next.server, "new_server", disk.Server, "directory", disk.NewDirectory)
		return r.admin.ChangeMap(ctx, edit)
	}
	return errors.Join(causes...)
}

// prepareReplica returns the change of the map that replaces the lost replica by one on disk.
func (r *Repairer) prepareReplica(ctx context.Context, next replacement, disk provision.Disk) (func(*config.ClusterMap) error, error) {
	replica := provision.Replica{Server: disk.Server, Volume: next.volume, IsStandby: true}
	replica.ExportDirectory, replica.AllowUnsafeFileSystem = disk.NewDirectory, r.clusterMap.Servers[next.source].Volumes[next.volume].AllowUnsafeFileSystem
	expectedServers := r.clusterMap.Volumes[next.volume].Servers
	return provision.PrepareReplicas(ctx, r.admin, []provision.Replica{replica}, func(clusterMap *config.ClusterMap) error {
		if route := clusterMap.Volumes[next.volume]; route.ID != next.volumeID || !slices.Equal(route.Servers, expectedServers) {
			return errors.New("an administrator has changed the volume's replicas meanwhile")
		}
		return provision.RemoveReplicas(clusterMap, next.volume, next.server)
	})
}

// retireReplica first looks for the replica again, since measuring a tree can take long.
func (r *Repairer) retireReplica(ctx context.Context, next replacement) error {
	client := r.admin.NewClient()
	survey := failover.TakeSurvey(ctx, client, []string{next.server, next.source})
	_, primary, err := survey.FindPrimary(next.volume)
	if err != nil {
		return err
	}
	if primary.Peer != next.server || primary.IsInSync || survey.Errors[next.server] == nil && !lacksDisk(survey.Servers[next.server].Volumes[next.volume]) {
		return errors.New("it has returned, or has been removed")
	}
	return client.Call(ctx, client.ClusterMap.GetEndpoint(next.source), failover.RetireRoute, next.volume, nil)
}

// replaceCoordinator chooses among the servers that offer a disk. Both other members must have a vote, and so the records.
func (r *Repairer) replaceCoordinator(ctx context.Context, lost string) error {
	members := slices.Clone(r.clusterMap.Coordinators)
	for _, server := range members {
		if member := r.survey.Servers[server].Coordinator; server != lost && (member == nil || !member.IsVoter || !member.HasLeader) {
			return fmt.Errorf("the member of etcd on %s has no vote or no leader", server)
		}
	}
	candidates := r.listOfferingServers(members)
	if len(candidates) == 0 {
		return errors.New("no other server offers a disk")
	}
	members[slices.Index(members, lost)] = candidates[0]
	r.logger.Warn("replacing a lost coordinator", "lost_server", lost, "new_server", candidates[0])
	return r.admin.ChangeMap(ctx, func(clusterMap *config.ClusterMap) error {
		if !slices.Equal(clusterMap.Coordinators, r.clusterMap.Coordinators) {
			return errors.New("an administrator has changed the coordinators meanwhile")
		}
		return provision.SetCoordinators(clusterMap, members, nil)
	})
}
