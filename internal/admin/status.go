package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/doctor"
	"nelmark.example/nelfs/internal/metrics"
	"nelmark.example/nelfs/internal/protocol"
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
}

// serverReport is one server's answer.
type serverReport struct {
	Time, CertificateExpiry time.Time
	Uptime                  time.Duration
	Activities              map[string]*Activity
	Usages                  map[string]protocol.Usage
}

func (s *Service) readStatus(*http.Request, struct{}) (serverReport, error) {
	report := serverReport{
		CertificateExpiry: s.GetCertificate().NotAfter, Uptime: metrics.ReadClock(),
		Activities: map[string]*Activity{}, Usages: map[string]protocol.Usage{},
	}
	for name, served := range s.ListVolumes() {
		statistics := served.ReadStatistics()
		usage := statistics.Usage
		report.Usages[name], report.Activities[name] = usage, &Activity{
			statistics.SessionCount, statistics.ConnectedCount, statistics.HoldCount, statistics.LockCount, statistics.OrphanCount,
			usage.BlockCount * usage.BlockSize, usage.AvailableBlockCount * usage.BlockSize, statistics.Log.FlushAge,
		}
	}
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

// Replica describes one server's copy of a volume.
type Replica struct {
	Server string `json:"server"`
	Role   string `json:"role"` // that of failover.Status, or "unreachable" or "absent"
	// Lag is how far its standby is behind, on a primary.
	Lag time.Duration `json:"lag_ns"`
	// Progress is the fraction of a catch-up that is done.
	Progress float64 `json:"progress"`
}

// The states of a volume.
const (
	StateOK          = "ok"
	StateDegraded    = "degraded" // it is mirrored, and only one copy is current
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
	status, reports := &Status{Volumes: []VolumeStatus{}}, map[string]*serverReport{}
	for _, result := range askServers[*serverReport](ctx, c, "", routeStatus, nil, 0) {
		server := ServerStatus{Name: result.server.Name, Address: result.server.Address}
		if result.err != nil {
			status.Problems = append(status.Problems, newUnreachableFinding(result.err))
		} else {
			reports[server.Name], server.ClockOffset = result.value, result.getClockOffset(result.value.Time)
			status.describeServer(&server, result.value)
		}
		status.Servers = append(status.Servers, server)
	}
	routes := c.Client.ClusterMap.Volumes
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		volume := VolumeStatus{Name: name, Path: c.joinPath(name, "")}
		status.describeVolume(&volume, routes[name].Servers, reports)
		status.Volumes = append(status.Volumes, volume)
	}
	status.Problems = doctor.SelectProblems(status.Problems)
	return status
}

func (s *Status) describeServer(server *ServerStatus, report *serverReport) {
	server.IsUp, server.Uptime, server.CertificateExpiry = true, report.Uptime, report.CertificateExpiry
	s.Problems = append(s.Problems, doctor.CheckClockOffset(server.Name, server.ClockOffset), doctor.CheckExpiry(server.Name, server.CertificateExpiry))
}

func (s *Status) describeVolume(volume *VolumeStatus, servers []string, reports map[string]*serverReport) {
	for _, server := range servers {
		replica, report := Replica{Server: server, Role: "unreachable"}, reports[server]
		if report != nil && report.Activities[volume.Name] != nil {
			volume.Server, volume.Activity, replica.Role = server, *report.Activities[volume.Name], "serving"
		}
		volume.Replicas = append(volume.Replicas, replica)
	}
	switch {
	case volume.Server == "":
		volume.State = StateUnavailable
		s.addProblem(doctor.Failure, "volume", fmt.Sprintf("repair %v; meanwhile calls wait for 25 s and then fail", servers), "no server that answers serves %s", volume.Name)
		return
	case volume.FlushAge > doctor.MaxFlushAge:
		volume.State = StateStalled
		s.addProblem(doctor.Failure, "disk", "read that server's kernel log; thaw the file system if it is frozen",
			"the log of %s on %s has waited %v for a flush", volume.Name, volume.Server, volume.FlushAge.Round(time.Second))
	default:
		volume.State = StateOK
	}
	s.Problems = append(s.Problems, doctor.CheckSpace(volume.Name, reports[volume.Server].Usages[volume.Name]))
}

func (r Replica) String() string {
	return fmt.Sprintf("%s (%s)", r.Server, r.Role)
}
