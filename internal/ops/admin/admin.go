// Package admin answers an administrator's questions about a running cluster.
// Each file has one topic, with both ends: a method of Service, which runs on a
// server, and a method of Cluster, which asks the servers in parallel and merges
// their answers. Names in answers have passed through metrics.EscapeName.
package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/server/cache"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// The routes on a server's control port.
const (
	routeTime     = "GET /v1/time"
	routeStatus   = "GET /v1/status"
	routeTop      = "POST /v1/top"
	routePaths    = "POST /v1/top/paths"
	routeClients  = "POST /v1/clients"
	routeEvict    = "POST /v1/evict"
	routeHolders  = "POST /v1/holders"
	routeLocks    = "POST /v1/locks"
	routeFindings = "GET /v1/findings"
)

// Service is a server's end.
type Service struct {
	ListVolumes        func() map[string]*volume.Volume         // those whose calls it answers now
	ReadCaching        func() map[string]server.CacheStatistics // of those volumes
	Cache              *cache.Server                            // of other servers' volumes; may be nil
	GetMirrors         func() failover.ServerStatus
	GetCertificate     func() *x509.Certificate
	ListForeignChanges func() map[string]treewatch.Report
	Diagnose           func() []doctor.Finding
	ListRepairFindings func() []doctor.Finding
	ListUserProblems   func() []identity.Problem
}

// Register adds the routes. Only the time is open to hosts that are not administrators.
func (s *Service) Register(routes *control.Server) {
	routes.Handle(routeTime, control.JSON(readTime), pki.RoleAdmin, pki.RoleServer, pki.RoleClient)
	routes.Handle(routeStatus, control.JSON(s.readStatus), pki.RoleAdmin)
	routes.Handle(routeTop, control.JSON(s.sampleCalls), pki.RoleAdmin)
	routes.Handle(routePaths, control.JSON(s.findPaths), pki.RoleAdmin)
	routes.Handle(routeClients, control.JSON(s.listClients), pki.RoleAdmin)
	routes.Handle(routeEvict, control.JSON(s.evictClients), pki.RoleAdmin)
	routes.Handle(routeHolders, control.JSON(s.findHolders), pki.RoleAdmin)
	routes.Handle(routeLocks, control.JSON(s.listLocks), pki.RoleAdmin)
	routes.Handle(routeFindings, control.JSON(s.listFindings), pki.RoleAdmin)
}

type servedVolume struct {
	Name   string
	Volume *volume.Volume
}

// listServedVolumes returns the volumes whose calls this server answers: all, or the one called selectedName.
func (s *Service) listServedVolumes(selectedName string) (volumes []servedVolume) {
	for name, served := range s.ListVolumes() {
		if cmp.Or(selectedName, name) == name {
			volumes = append(volumes, servedVolume{name, served})
		}
	}
	return volumes
}

// Mount names a client's session with each volume.
type Mount struct {
	Host       string `json:"host"`
	Mountpoint string `json:"mountpoint"`
}

func describeMount(owner *session.Session) Mount {
	name := owner.MountName
	if index := strings.LastIndexByte(name, '#'); index > 0 { // a hash follows
		name = name[:index]
	}
	return Mount{metrics.EscapeName(owner.Host), metrics.EscapeName(name)}
}

func (m Mount) compare(other Mount) int {
	return cmp.Or(cmp.Compare(m.Host, other.Host), cmp.Compare(m.Mountpoint, other.Mountpoint))
}

// Cluster is an administrator's end.
type Cluster struct {
	Client *control.Client
	// Timeout bounds the wait for each server, beyond the time that a request asks it to take.
	Timeout time.Duration
}

// answer is one server's.
type answer[Value any] struct {
	server           config.Endpoint
	value            Value
	err              error
	sentAt, received time.Time
}

// askServers sends request to each server of volume, or of the cluster if volume
// is empty. duration is how long the request takes on a healthy server.
func askServers[Value any](ctx context.Context, c *Cluster, volume, route string, request any, duration time.Duration) []answer[Value] {
	servers := c.Client.ClusterMap.ListServers()
	if volume != "" {
		servers = c.Client.ClusterMap.ListEndpoints(volume)
	}
	ctx, cancel := context.WithTimeout(ctx, duration+c.Timeout)
	defer cancel()
	answers := make([]answer[Value], len(servers))
	var requests sync.WaitGroup
	for index, endpoint := range servers {
		requests.Go(func() {
			result := &answers[index]
			result.server, result.sentAt = endpoint, time.Now()
			result.err = c.Client.Call(ctx, endpoint, route, request, &result.value)
			result.received = time.Now()
		})
	}
	requests.Wait()
	return answers
}

// collectValues returns the values that arrived, and an error that names the other servers.
func collectValues[Value any](answers []answer[Value]) (values []Value, _ error) {
	var failures []error
	for _, result := range answers {
		if result.err == nil {
			values = append(values, result.value)
		} else {
			failures = append(failures, result.err)
		}
	}
	if len(failures) == 0 {
		return values, nil
	}
	return values, fmt.Errorf("the result lacks %d of %d servers:\n%w", len(failures), len(answers), errors.Join(failures...))
}

// checkVolume accepts the empty name, which means all volumes.
func (c *Cluster) checkVolume(name string) error {
	if _, exists := c.Client.ClusterMap.Volumes[name]; !exists && name != "" {
		return fmt.Errorf("the cluster map has no volume %q; `nelfs status` lists the volumes", name)
	}
	return nil
}

// joinPath returns the namespace path of an escaped path within volume.
func (c *Cluster) joinPath(volume, path string) string {
	root := cmp.Or(metrics.EscapeName(c.Client.ClusterMap.Volumes[volume].Path), volume+":")
	if path == "" {
		return root
	}
	return strings.TrimSuffix(root, "/") + "/" + path
}
