package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Activity is the state of a volume on the server that answers its calls.
type Activity struct {
	SessionCount   int           `json:"sessions"`
	ConnectedCount int           `json:"connected"`
	HoldCount      int64         `json:"holds"`
	LockCount      int           `json:"locks"`
	OrphanCount    int           `json:"orphans"`
	Size           uint64        `json:"size_bytes"`
	AvailableSize  uint64        `json:"available_bytes"`
	FlushAge       time.Duration `json:"flush_age_ns"`
	Caching
}

// serverReport is one server's answer.
type serverReport struct {
	Time, CertificateExpiry time.Time
	Uptime                  time.Duration
	Mirrors                 failover.ServerStatus
	Activities              map[string]*Activity
	Usages                  map[string]protocol.Usage
	ForeignChanges          map[string]treewatch.Report
	UserFindings            []doctor.Finding
	RepairFindings          []doctor.Finding
	DiskFailures            map[string]string // by volume
}

func (s *Service) readStatus(*http.Request, struct{}) (serverReport, error) {
	report := serverReport{
		CertificateExpiry: s.GetCertificate().NotAfter, Uptime: metrics.ReadClock(), Mirrors: s.GetMirrors(),
		Activities: map[string]*Activity{}, Usages: map[string]protocol.Usage{}, ForeignChanges: s.ListForeignChanges(),
	}
	caching := s.ReadCaching()
	for name, served := range s.ListVolumes() {
		statistics := served.ReadStatistics()
		usage := statistics.Usage
		report.Usages[name], report.Activities[name] = usage, &Activity{
			statistics.SessionCount, statistics.ConnectedCount, statistics.HoldCount, statistics.LockCount, statistics.OrphanCount,
			usage.BlockCount * usage.BlockSize, usage.AvailableBlockCount * usage.BlockSize, statistics.Log.FlushAge, describeCaching(caching[name]),
		}
	}
	report.UserFindings, report.RepairFindings, report.DiskFailures = s.checkUsers(), s.ListRepairFindings(), s.probeDisks()
	report.Time = time.Now()
	return report, nil
}

// ServerStatus describes a server. Only its name and address are set unless IsUp.
type ServerStatus struct {
	Name              string        `json:"name"`
	Address           string        `json:"address"`
	IsUp              bool          `json:"up"`
	Uptime            time.Duration `json:"uptime_ns"`
	ClockOffset       time.Duration `json:"clock_offset_ns"`
	CertificateExpiry time.Time     `json:"certificate_expiry,omitzero"`
	Coordinator       string        `json:"coordinator,omitempty"` // its part in etcd
}

// Replica describes one server's copy of a volume. Its Role is empty if the server lacks it.
type Replica struct {
	Server string `json:"server"`
	failover.Status
}

// RoleUnreachable is the Role of a Replica whose server does not answer.
const RoleUnreachable = "unreachable"

func (r Replica) String() string {
	if r.Role == failover.RoleUnmirrored {
		return r.Server
	}
	r.Error = "" // it is among the problems
	return r.Server + ": " + r.Status.String()
}

// The states of a volume.
const (
	StateOK          = "ok"
	StateDegraded    = "degraded" // it is mirrored, and its standby could not take over
	StateStalled     = "stalled"  // its disk does not finish a flush
	StateUnavailable = "unavailable"
)

// VolumeStatus describes a volume.
type VolumeStatus struct {
	Name     string    `json:"name"`
	Path     string    `json:"path"`
	State    string    `json:"state"`
	Server   string    `json:"server"` // that answers its calls
	Replicas []Replica `json:"replicas"`
	Activity
}

// Status describes a cluster.
type Status struct {
	Servers  []ServerStatus   `json:"servers"`
	Volumes  []VolumeStatus   `json:"volumes"`
	Problems []doctor.Finding `json:"problems"`
}

func (s *Status) addProblem(level doctor.Level, check, remedy, format string, arguments ...any) {
	s.Problems = append(s.Problems, doctor.Finding{Level: level, Check: check, Detail: fmt.Sprintf(format, arguments...), Remedy: remedy})
}

// ReadStatus asks every server at once, so dead ones cost one Timeout together.
func (c *Cluster) ReadStatus(ctx context.Context) *Status {
	status, reports, survey := &Status{Volumes: []VolumeStatus{}}, map[string]*serverReport{}, failover.NewSurvey(c.Client.ClusterMap)
	for _, result := range askServers[*serverReport](ctx, c, "", routeStatus, nil, 0) {
		server := ServerStatus{Name: result.server.Name, Address: result.server.Address}
		if result.err != nil {
			status.Problems = append(status.Problems, newUnreachableFinding(result.err))
		} else {
			reports[server.Name], server.ClockOffset = result.value, result.getClockOffset(result.value.Time)
			survey.Servers[server.Name] = result.value.Mirrors
			status.describeServer(&server, result.value)
		}
		status.Servers = append(status.Servers, server)
	}
	routes := c.Client.ClusterMap.Volumes
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		volume := VolumeStatus{Name: name, Path: c.joinPath(name, "")}
		status.describeVolume(&volume, routes[name].ListMembers(), reports, survey)
		status.Volumes = append(status.Volumes, volume)
	}
	status.Problems = doctor.SelectProblems(status.Problems)
	return status
}

func (s *Status) describeServer(server *ServerStatus, report *serverReport) {
	server.IsUp, server.Uptime, server.CertificateExpiry = true, report.Uptime, report.CertificateExpiry
	s.Problems = append(s.Problems, doctor.CheckClockOffset(server.Name, server.ClockOffset), doctor.CheckExpiry(server.Name, server.CertificateExpiry))
	s.Problems = append(s.Problems, report.RepairFindings...)
	for _, finding := range report.UserFindings {
		s.addProblem(finding.Level, finding.Check, finding.Remedy, "%s: %s", server.Name, finding.Detail)
	}
	switch member := report.Mirrors.Coordinator; {
	case member == nil:
	case !member.HasLeader:
		server.Coordinator = "no leader"
		s.addProblem(doctor.Warning, "coordinator", "start a majority of the coordinators; until then no standby can take over",
			"etcd on %s: %s", server.Name, cmp.Or(member.Error, "it has no leader"))
	case member.IsLeader:
		server.Coordinator = "leader"
	case member.IsVoter:
		server.Coordinator = "voter"
	default:
		server.Coordinator = "learner"
	}
}

func (s *Status) describeVolume(volume *VolumeStatus, servers []string, reports map[string]*serverReport, survey failover.Survey) {
	for _, server := range servers {
		replica := Replica{server, failover.Status{Role: RoleUnreachable}}
		if report := reports[server]; report != nil {
			replica.Status = report.Mirrors.Volumes[volume.Name]
			if change, isChanged := report.ForeignChanges[volume.Name]; isChanged {
				s.describeForeignWriter(volume.Name, server, change, len(servers) > 1)
			}
		}
		switch {
		case replica.Role == "":
			s.addProblem(doctor.Failure, "volume", "check that its server file has cluster_map or this volume, and read its log", "%s does not know volume %s", server, volume.Name)
		case replica.Role == failover.RoleFailed:
			s.addProblem(doctor.Failure, "volume", "run `nelfs doctor` on "+server, "%s has stopped on %s: %s", volume.Name, server, replica.Error)
		case replica.Error != "":
			s.addProblem(doctor.Warning, "mirror", "repair any failure listed here, and read the log of "+server, "%s on %s: %s", volume.Name, server, replica.Error)
		}
		volume.Replicas = append(volume.Replicas, replica)
	}
	primary, _, err := survey.FindPrimary(volume.Name)
	if err != nil || reports[primary].Activities[volume.Name] == nil {
		volume.State = StateUnavailable
		s.addProblem(doctor.Failure, "volume", "repair "+strings.Join(servers, " or ")+", or let its recovery finish; calls wait for 25 s and then fail",
			"no server that answers serves %s", volume.Name)
		return
	}
	volume.State, volume.Server, volume.Activity = StateOK, primary, *reports[primary].Activities[volume.Name]
	if len(servers) > 1 && survey.CheckSync(volume.Name) != nil {
		volume.State = StateDegraded
		s.addProblem(doctor.Warning, "mirror", "start its other server, and watch it catch up with `nelfs volume wait-sync "+volume.Name+"`",
			"%s has no standby that could take over from %s", volume.Name, primary)
	} else if err := survey.CheckTakeover(volume.Name); len(servers) > 1 && err != nil {
		volume.State = StateDegraded
		s.addProblem(doctor.Warning, "mirror", "restore a majority of etcd, and the standby's connection to it",
			"the standby of %s could not take over from %s: %v", volume.Name, primary, err)
	}
	if volume.FlushAge > doctor.MaxFlushAge {
		volume.State = StateStalled
		s.addProblem(doctor.Failure, "disk", "read that server's kernel log; thaw the file system if it is frozen",
			"the log of %s on %s has waited %v for a flush", volume.Name, primary, volume.FlushAge.Round(time.Second))
	}
	if cause, hasFailed := reports[primary].DiskFailures[volume.Name]; hasFailed {
		volume.State = StateUnavailable
		s.addProblem(doctor.Failure, "disk", diskFailureRemedy, "the file system of %s on %s has failed: %s", volume.Name, primary, cause)
	}
	s.Problems = append(s.Problems, doctor.CheckSpace(volume.Name, reports[primary].Usages[volume.Name]))
}
