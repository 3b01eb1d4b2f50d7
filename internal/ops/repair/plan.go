package repair

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
)

// duty is a server's replica of a mirrored volume or, without a volume, its member of etcd.
type duty struct {
	server, volume string
	volumeID       uint64
}

// planner decides which duties to give to other servers. It does no I/O.
type planner struct {
	clusterMap config.ClusterMap
	survey     failover.Survey
	// absences has the duties that the latest survey did not find, and for how long no survey has.
	absences map[duty]time.Duration
	// copies has the replicas that are catching up, and the time since a survey last saw one do so.
	copies map[duty]time.Duration
}

// maxRetryGap is how long an interrupted catch-up keeps its servers from other repairs. One that keeps failing retries less often.
const maxRetryGap = 30 * time.Second

// replacement is a duty that is due to move. For a replica, source is the primary.
type replacement struct {
	duty
	source string
}

func (p *planner) isAnswering(server string) bool {
	return p.survey.Errors[server] == nil && !p.clusterMap.Servers[server].IsRevoked
}

// lacksDisk reports whether a replica's disk has failed, hangs, or has not opened yet.
func lacksDisk(status failover.Status) bool {
	return status.Role == failover.RoleFailed || status.IsOpening || status.IsHung
}

// update takes a survey of all servers. elapsed is the time since the previous one.
func (p *planner) update(clusterMap config.ClusterMap, survey failover.Survey, elapsed time.Duration) {
	previous, previousCopies := p.absences, p.copies
	p.clusterMap, p.survey, p.absences, p.copies = clusterMap, survey, map[duty]time.Duration{}, map[duty]time.Duration{}
	noteAbsence := func(absent duty) {
		p.absences[absent] = 0
		if duration, wasAbsent := previous[absent]; wasAbsent {
			p.absences[absent] = duration + elapsed
		}
	}
	for _, server := range clusterMap.Coordinators {
		if !p.isAnswering(server) {
			noteAbsence(duty{server: server})
		}
	}
	for name, route := range clusterMap.Volumes {
		// A replica that only the authority cannot reach is still a second copy.
		_, primary, _ := survey.FindPrimary(name)
		if len(route.Servers) < 2 || primary.IsInSync {
			continue
		}
		for _, server := range route.Servers {
			d, status := duty{server, name, route.ID}, survey.Servers[server].Volumes[name]
			sinceCopy, hasCopied := previousCopies[d]
			switch {
			case !p.isAnswering(server) || lacksDisk(status):
				noteAbsence(d)
			case status.Role == failover.RoleCatchingUp || status.Error == "" && server == primary.Peer:
				p.copies[d] = 0
			case hasCopied && sinceCopy+elapsed < maxRetryGap:
				p.copies[d] = sinceCopy + elapsed
			}
		}
	}
}

// getDelay returns the absence after which d moves. A coordinator's is the shortest of any mirrored volume.
func (p *planner) getDelay(d duty) time.Duration {
	shortest, _ := config.RepairNever.Parse()
	for name, route := range p.clusterMap.Volumes {
		if name == d.volume || d.volume == "" && len(route.Servers) > 1 {
			delay, _ := route.GetRepairDelay().Parse() // The map is valid.
			shortest = min(shortest, delay)
		}
	}
	return shortest
}

// listReplacements returns what may be replaced now, and says why any other absent replica waits.
func (p *planner) listReplacements() (due []replacement, findings []doctor.Finding) {
	absent := slices.SortedFunc(maps.Keys(p.absences), func(a, b duty) int {
		return cmp.Or(cmp.Compare(a.server, b.server), cmp.Compare(a.volume, b.volume))
	})
	var servers []string
	for _, d := range absent {
		servers = append(servers, d.server)
	}
	// Several absences are more likely a partition or a power failure, after which all copies would be made in vain.
	if servers = slices.Compact(servers); len(servers) > 1 {
		return nil, []doctor.Finding{newWarning("start or repair all but one of them, or move their replicas with `nelfs volume remove-replica` and `add-replica`",
			"no replica is replaced while several servers are missing or have failed: %s", strings.Join(servers, ", "))}
	}
	never, _ := config.RepairNever.Parse()
	for _, d := range absent {
		source, primary, err := p.survey.FindPrimary(d.volume)
		switch delay := p.getDelay(d); {
		case delay == never:
		case d.volume == "":
			if p.absences[d] >= delay {
				due = append(due, replacement{duty: d})
			}
		case err != nil || primary.Role != failover.RolePrimary || !primary.HasLease || primary.Error != "":
			findings = append(findings, newWarning("restore that server, or the primary and a majority of etcd",
				"the replica of %s on %s is not replaced, since no other is known to have every call", d.volume, d.server))
		case p.absences[d] < delay:
			findings = append(findings, newWarning("bring it back, or keep it with `nelfs volume set "+d.volume+" --repair-after never`",
				"the replica of %s on %s is replaced in %v", d.volume, d.server, (delay-p.absences[d]).Round(time.Second)))
		default:
			due = append(due, replacement{d, source})
		}
	}
	return due, findings
}

// listCopyingServers returns both ends of each catch-up that is under way.
func (p *planner) listCopyingServers() map[string]bool {
	copying := map[string]bool{}
	for d := range p.copies {
		for _, server := range p.clusterMap.Volumes[d.volume].Servers {
			copying[server] = true
		}
	}
	return copying
}

// listOfferingServers returns the servers that answer and offer a disk, sorted by name, except those in excluded.
func (p *planner) listOfferingServers(excluded []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.clusterMap.Servers)), func(server string) bool {
		return !p.isAnswering(server) || len(p.clusterMap.Servers[server].Disks) == 0 || slices.Contains(excluded, server)
	})
}

func newWarning(remedy, format string, arguments ...any) doctor.Finding {
	return doctor.Finding{Level: doctor.Warning, Check: "repair", Detail: fmt.Sprintf(format, arguments...), Remedy: remedy}
}
