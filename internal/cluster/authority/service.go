// Package authority is the part of the control API that only one server runs: it
// holds the certificate authority's key, enrolls hosts and signs the cluster map.
//
// Its state is a pki.Authority directory with the tokens added, and the server's
// own copy of the signed map, which has the revocation list. Every server has a
// copy of that, so only the directory needs a backup. While the authority is
// down, nothing stops but enrollment, renewal and changes to the map.
package authority

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// The authority's routes, besides control.RouteRenew and control.RouteChangeMap.
const (
	RouteCreateToken = "POST /v1/tokens"   // TokenRequest to the token's text
	RouteListTokens  = "GET /v1/tokens"    // to []TokenRecord
	RouteDeleteToken = "DELETE /v1/tokens" // TokenRecord.ID
	RouteJoin        = "POST /v1/hosts"    // JoinRequest to JoinReply
	RouteListHosts   = "GET /v1/hosts"     // to []HostRecord
	RouteRevoke      = "DELETE /v1/hosts"  // RevokeRequest to the signed map's text
)

// Service serves the authority's routes.
type Service struct {
	files    pki.Authority
	issuer   pki.Issuer
	follower *control.Follower
	logger   *slog.Logger

	mutex   sync.Mutex // held by each handler
	catchUp sync.Once  // precedes the first join, since a restored map lacks the latest deleted tokens
}

// Register adds the routes of the authority in directory to server.
func Register(server *control.Server, directory string, logger *slog.Logger) (err error) {
	s := &Service{files: pki.Authority{Directory: directory}, follower: server.Follower, logger: logger}
	if s.issuer, err = s.files.LoadIssuer(); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(s.getTokenPath("")), 0o700); err != nil {
		return err
	}
	server.Handle(RouteCreateToken, serialize(s, s.createToken), pki.RoleAdmin)
	server.Handle(RouteListTokens, serialize(s, s.listTokens), pki.RoleAdmin)
	server.Handle(RouteDeleteToken, serialize(s, s.deleteToken), pki.RoleAdmin)
	server.Handle(RouteJoin, serialize(s, s.join), control.Anonymous)
	server.Handle(RouteListHosts, serialize(s, s.listHosts), pki.RoleAdmin)
	server.Handle(RouteRevoke, serialize(s, s.revoke), pki.RoleAdmin)
	server.Handle(control.RouteRenew, serialize(s, s.renew), pki.Roles...)
	server.Handle(control.RouteChangeMap, serialize(s, s.changeMap), pki.RoleAdmin)
	return nil
}

// serialize runs handle under the mutex, and only with a verified map and for a
// caller that was not revoked while it waited.
func serialize[In, Out any](s *Service, handle func(*http.Request, In) (Out, error)) http.Handler {
	return control.JSON(func(request *http.Request, input In) (output Out, err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		current := s.follower.GetMap()
		if current.Text == nil {
			return output, errors.New("the authority's cluster map was edited; replace that file with another host's copy")
		}
		if chains := request.TLS.VerifiedChains; len(chains) > 0 && current.Revocations.IsRevoked(chains[0][0]) {
			return output, fmt.Errorf("%v is revoked; enroll it again", control.GetPeer(request))
		}
		return handle(request, input)
	})
}

// commit signs and installs clusterMap, a changed clone of the current map.
func (s *Service) commit(clusterMap config.ClusterMap) ([]byte, error) {
	// A revoked server stays while it has duties, for a replacement to take over.
	for name, server := range clusterMap.Servers {
		if server.IsRevoked && len(server.Volumes) == 0 && !slices.Contains(clusterMap.Coordinators, name) {
			clusterMap.RemoveServer(name)
		}
	}
	clusterMap.Version++
	signed, err := control.SignMap(s.issuer, clusterMap)
	if err != nil {
		return nil, err
	}
	if err := s.follower.Install(signed.Text); err != nil {
		return nil, err
	}
	if s.follower.GetMap().Version != signed.Version { // A restored authority caught up meanwhile.
		return nil, control.ErrConflict
	}
	return signed.Text, nil
}

func (s *Service) changeMap(request *http.Request, clusterMap config.ClusterMap) ([]byte, error) {
	current := s.follower.GetMap()
	if clusterMap.Version != current.Version {
		return nil, control.ErrConflict
	}
	if clusterMap.RevokedUsers == nil { // Signing it would restore every revoked user.
		return nil, errors.New("the command omits the revoked users, as release 1c02a8f does; upgrade nelfs on that host to release 06d6d31 or later")
	}
	for name, route := range clusterMap.Volumes {
		route.VolumeOptions = route.ApplyTo(current.Volumes[name].VolumeOptions)
		if route.Replacement == nil {
			route.Replacement = current.Volumes[name].Replacement
		}
		if route.MoveTarget = cmp.Or(route.MoveTarget, current.Volumes[name].MoveTarget); slices.Index(route.Servers, route.MoveTarget) != 1 {
			route.MoveTarget = ""
		}
		if route.Quotas == nil {
			route.Quotas = current.Volumes[name].Quotas
		}
		if route.Snapshots == nil {
			route.Snapshots = current.Volumes[name].Snapshots
		}
		clusterMap.Volumes[name] = route
	}
	for name, route := range current.Volumes {
		if _, exists := clusterMap.Volumes[name]; !exists && len(route.Snapshots) > 0 {
			return nil, fmt.Errorf("volume %q has %d snapshots, which its removal would delete; copy what you need from them, and run `nelfs snapshot delete %[1]s --all`", name, len(route.Snapshots))
		}
	}
	for name, server := range clusterMap.Servers {
		if server.Disks == nil {
			server.Disks = current.Servers[name].Disks
			clusterMap.Servers[name] = server
		}
	}
	if clusterMap.HostGroups == nil {
		clusterMap.HostGroups = current.HostGroups
	}
	if err := s.checkNewClients(current.ClusterMap, clusterMap); err != nil {
		return nil, err
	}
	clusterMap.Authority, clusterMap.RevocationList, clusterMap.DeletedTokens = current.Authority, current.RevocationList, current.DeletedTokens
	text, err := s.commit(clusterMap)
	if err == nil {
		s.logger.Info("signed a cluster map", "version", current.Version+1, "by", control.GetPeer(request).Name)
	}
	return text, err
}
