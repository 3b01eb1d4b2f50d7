package authority

import (
	"cmp"
	"context"
	"crypto"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// DefaultCertificateLifetime lets a host, or the authority, be off for eight months.
const DefaultCertificateLifetime = 365 * 24 * time.Hour

// JoinRequest asks for a host's first certificate.
type JoinRequest struct {
	Secret string
	Role   pki.Role
	// Name is empty for the token's own name or, if it has none, DefaultName.
	Name, DefaultName  string
	Address            string // of a server
	CertificateRequest []byte // PKCS #10; only its key is used
}

// JoinReply holds the PEM form of the certificate, and the signed map.
type JoinReply struct{ Certificate, ClusterMap []byte }

// HostRecord describes an enrolled host.
type HostRecord struct {
	pki.Host
	Expiry time.Time
	Groups []string // in its certificate
}

// RevokeRequest names the host to revoke. An empty Role stands for all of its roles.
type RevokeRequest struct {
	pki.Host
	// IsUnlisted allows a host that joined after the backup from which the
	// authority was restored.
	IsUnlisted bool
}

// findCertificate returns host's latest certificate, or nil if it is not enrolled.
func (s *Service) findCertificate(host pki.Host) *x509.Certificate {
	certificate, err := pki.ReadCertificate(s.files.GetFiles(host.Role, host.Name).Certificate)
	if err != nil || s.follower.GetMap().Revocations.IsRevoked(certificate) {
		return nil
	}
	return certificate
}

// isNameUsed reports whether any host has or had name. It errs towards true.
func (s *Service) isNameUsed(name string) bool {
	current := s.follower.GetMap()
	_, isServer := current.Servers[name]
	_, hasGroups := current.HostGroups[name]
	for _, route := range current.Volumes {
		if slices.Contains(route.Export.ListHosts(), name) {
			return true
		}
	}
	return isServer || hasGroups || slices.Contains(current.RootHosts, name) || slices.ContainsFunc(pki.Roles, func(role pki.Role) bool {
		_, err := os.Stat(s.files.GetFiles(role, name).Certificate)
		return !os.IsNotExist(err) || current.Revocations.WasRevoked(pki.Host{Role: role, Name: name})
	})
}

func newEnrolledError(host pki.Host) error {
	return fmt.Errorf("%v is already enrolled; to replace it, run `nelfs host revoke --role %s %s` first", host, host.Role, host.Name)
}

func parseRequest(encoded []byte) (*x509.CertificateRequest, error) {
	request, err := x509.ParseCertificateRequest(encoded)
	if err != nil {
		return nil, fmt.Errorf("invalid certificate request: %w", err)
	}
	return request, request.CheckSignature()
}

// Certify issues a certificate, records it in files, and returns its PEM form.
func Certify(files pki.Authority, issuer pki.Issuer, current control.SignedMap, host pki.Host, key crypto.PublicKey, groups ...string) ([]byte, error) {
	certificate, err := issuer.Certify(current.Revocations, host, key, current.CertificateLifetime.Duration, groups...)
	if err != nil {
		return nil, err
	}
	text := pki.EncodeCertificate(certificate)
	return text, config.ReplaceFile(files.GetFiles(host.Role, host.Name).Certificate, text, 0o644)
}

// join is idempotent for one key, so a host that lost the reply can ask again.
func (s *Service) join(httpRequest *http.Request, input JoinRequest) (reply JoinReply, err error) {
	s.catchUp.Do(func() { s.follower.CatchUp(context.Background()) })
	token, err := s.findToken(input.Secret)
	if err != nil {
		return reply, err
	}
	request, err := parseRequest(input.CertificateRequest)
	if err != nil {
		return reply, err
	}
	host := pki.Host{Role: input.Role, Name: cmp.Or(input.Name, token.Name, input.DefaultName)}
	if err := host.Check(); err != nil {
		return reply, fmt.Errorf("%w; pass --name", err)
	}
	existing := s.findCertificate(host)
	switch {
	case host.Role != token.Role:
		return reply, fmt.Errorf("the token is for the role %q, not %q; make another with `nelfs token create --role %[2]s`", token.Role, string(host.Role))
	case token.Name != "" && token.Name != host.Name:
		return reply, fmt.Errorf("the token is for the host %q, not %q; omit --name", token.Name, host.Name)
	case existing != nil && slices.Equal(existing.RawSubjectPublicKeyInfo, request.RawSubjectPublicKeyInfo):
	case token.Name == "" && s.isNameUsed(host.Name):
		return reply, fmt.Errorf("the name %q belongs or belonged to an enrolled host; pass another with --name, or use a token from `nelfs token create --role %s --name %[1]s`", host.Name, host.Role)
	case existing != nil:
		return reply, newEnrolledError(host)
	}
	if err := config.CheckAddress(input.Address); host.Role == pki.RoleServer && err != nil {
		return reply, fmt.Errorf("--address: %w", err)
	}
	// The record comes before the map, so that a repeated request finds its key.
	if reply.Certificate, err = Certify(s.files, s.issuer, s.follower.GetMap(), host, request.PublicKey, token.Groups...); err != nil {
		return reply, err
	}
	s.logger.Info("enrolled a host", "role", host.Role, "name", host.Name, "token", token.ID, "address", httpRequest.RemoteAddr)
	current := s.follower.GetMap()
	if reply.ClusterMap = current.Text; host.Role == pki.RoleServer {
		clusterMap := current.Clone()
		clusterMap.Servers[host.Name] = config.MapServer{Address: input.Address, Volumes: clusterMap.Servers[host.Name].Volumes}
		reply.ClusterMap, err = s.commit(clusterMap)
	}
	return reply, err
}

func (s *Service) renew(httpRequest *http.Request, encoded []byte) ([]byte, error) {
	request, err := parseRequest(encoded)
	if err != nil {
		return nil, err
	}
	groups := pki.GetClient(httpRequest.TLS.PeerCertificates[0]).Groups
	return Certify(s.files, s.issuer, s.follower.GetMap(), control.GetPeer(httpRequest), request.PublicKey, groups...)
}

func (s *Service) listHosts(*http.Request, any) (hosts []HostRecord, err error) {
	for _, role := range pki.Roles {
		entries, err := os.ReadDir(filepath.Dir(s.files.GetFiles(role, "any").Certificate))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			host := pki.Host{Role: role, Name: strings.TrimSuffix(entry.Name(), ".crt")}
			if certificate := s.findCertificate(host); certificate != nil {
				hosts = append(hosts, HostRecord{host, certificate.NotAfter, pki.GetClient(certificate).Groups})
			}
		}
	}
	return hosts, nil
}

// revoke can be repeated until every server confirms. Each time it also revokes the enrollment
// that follows a revoked one, since a restored authority has no record of whether that was issued.
func (s *Service) revoke(request *http.Request, input RevokeRequest) ([]byte, error) {
	roles := pki.Roles
	if input.Role != "" {
		roles = []pki.Role{input.Role}
	}
	current := s.follower.GetMap()
	var hosts []pki.Host
	for _, role := range roles {
		host := pki.Host{Role: role, Name: input.Name}
		if err := host.Check(); err != nil {
			return nil, err
		}
		if input.IsUnlisted || s.findCertificate(host) != nil || current.Revocations.WasRevoked(host) {
			hosts = append(hosts, host)
		}
	}
	switch {
	case len(hosts) == 0:
		return nil, fmt.Errorf("no host named %q is enrolled; see `nelfs host list`, or pass --unlisted if it joined after the authority's last backup", input.Name)
	case slices.Contains(hosts, pki.Host{Role: pki.RoleServer, Name: current.Authority}):
		return nil, fmt.Errorf("server %q is the authority, which cannot be revoked; pass --role to revoke another of its roles", input.Name)
	case slices.Contains(hosts, control.GetPeer(request)):
		return nil, fmt.Errorf("%v cannot revoke itself; run this command as another administrator, or pass --role", control.GetPeer(request))
	}
	// A host could otherwise come back with the token that it joined with.
	clusterMap := current.Clone()
	if _, err := s.markTokensDeleted(&clusterMap, func(token TokenRecord) bool {
		return slices.Contains(hosts, pki.Host{Role: token.Role, Name: token.Name})
	}); err != nil {
		return nil, err
	}
	list, err := s.issuer.Revoke(current.Revocations, hosts...)
	if err != nil {
		return nil, err
	}
	clusterMap.RevocationList = string(list)
	for _, host := range hosts {
		removeHost(&clusterMap, host)
		s.logger.Warn("revoking a host", "role", host.Role, "name", host.Name, "by", control.GetPeer(request).Name)
	}
	return s.commit(clusterMap)
}

func removeHost(clusterMap *config.ClusterMap, host pki.Host) {
	if server, ok := clusterMap.Servers[host.Name]; ok && host.Role == pki.RoleServer {
		server.IsRevoked = true
		clusterMap.Servers[host.Name] = server
	} else if host.Role == pki.RoleClient {
		clusterMap.RemoveClient(host.Name)
	}
}
