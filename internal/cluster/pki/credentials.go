package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/sys/netdelay"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Credentials are one host's certificate and its means of verifying peers.
type Credentials struct {
	Files  config.TLS
	Issuer *x509.Certificate

	certificate atomic.Pointer[tls.Certificate]
	resumption  atomic.Pointer[resumption]
	roots       *x509.CertPool
	revocations *revocationChecker
}

// LoadCredentials reads files, and checks that the certificate is valid for
// role. Errors are attributed to the keys of source, which may be zero.
func LoadCredentials(source config.Source, files config.TLS, role Role) (*Credentials, error) {
	issuer, err := ReadCertificate(files.CA)
	if err != nil {
		return nil, source.WrapError("tls.ca", err)
	}
	c := &Credentials{Files: files, Issuer: issuer, roots: x509.NewCertPool(), revocations: newRevocationChecker(files.RevocationList, issuer)}
	c.roots.AddCert(issuer)
	if err := c.loadCertificate(source, role); err != nil {
		return nil, err
	}
	if err := c.revocations.reloadList(); err != nil {
		return nil, source.WrapError("tls.revocation_list", err)
	}
	return c, nil
}

// ReloadCertificate makes new connections use the certificate that is now in
// the files. After an error they keep the previous one.
func (c *Credentials) ReloadCertificate() error {
	return c.loadCertificate(config.Source{}, GetRole(c.GetCertificate()))
}

func (c *Credentials) loadCertificate(source config.Source, role Role) error {
	// One read of a file that holds both keeps them consistent during a renewal.
	text, err := os.ReadFile(c.Files.Certificate)
	keyText := text
	if err == nil && c.Files.Key != c.Files.Certificate {
		keyText, err = os.ReadFile(c.Files.Key)
	}
	if err != nil {
		return source.WrapError("tls", err)
	}
	leaf, err := x509.ParseCertificate(DecodePEM(text))
	if err != nil {
		return source.WrapError("tls.certificate", fmt.Errorf("%s is not a PEM certificate: %w", c.Files.Certificate, err))
	}
	if GetRole(leaf) != role {
		err = fmt.Errorf("its role is %q", GetRole(leaf))
	} else if _, err = leaf.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		err = fmt.Errorf("%w; check this host's clock, or enroll it again", err)
	}
	if err != nil {
		return source.WrapError("tls.certificate", fmt.Errorf("%s is not a valid %s certificate: %w", c.Files.Certificate, role, err))
	}
	pair, err := tls.X509KeyPair(text, keyText)
	if err != nil {
		return source.WrapError("tls.key", err)
	}
	// A joining host knows only the hash of the issuer's certificate.
	pair.Certificate = append(pair.Certificate, c.Issuer.Raw)
	c.certificate.Store(&pair)
	return nil
}

// GetCertificate returns the certificate that new connections use.
func (c *Credentials) GetCertificate() *x509.Certificate { return c.certificate.Load().Leaf }

// GetName returns the name in this host's certificate.
func (c *Credentials) GetName() string { return c.GetCertificate().Subject.CommonName }

// newConfig returns the configuration for either end of connection, whose peer
// must have one of roles. Revoking the peer closes connection.
func (c *Credentials) newConfig(connection net.Conn, roles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		RootCAs:                     c.roots,
		ClientCAs:                   c.roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // small records help only a reader of partial frames
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil // Only NewControlConfig lets a handshake get this far.
			}
			if peer := GetHost(state.PeerCertificates[0]); !slices.Contains(roles, peer.Role) {
				return fmt.Errorf("the peer is %v; expected a role in %v", peer, roles)
			}
			return c.revocations.admitPeer(connection, state.PeerCertificates[0])
		},
	}
}

// NewServerConfig returns a configuration that admits only peers with a valid
// certificate that is not revoked, and has one of roles: RoleClient by default.
func (c *Credentials) NewServerConfig(roles ...Role) *tls.Config {
	if len(roles) == 0 {
		roles = []Role{RoleClient}
	}
	return c.newServerConfig(tls.RequireAndVerifyClientCert, roles)
}

// NewControlConfig is NewServerConfig for all roles, and also admits peers
// without a certificate, so that they can enroll.
func (c *Credentials) NewControlConfig() *tls.Config {
	return c.newServerConfig(tls.VerifyClientCertIfGiven, Roles)
}

func (c *Credentials) newServerConfig(clientAuth tls.ClientAuthType, roles []Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			tlsConfig := c.newConfig(hello.Conn, roles...)
			tlsConfig.ClientAuth = clientAuth
			if clientAuth == tls.RequireAndVerifyClientCert {
				c.issueTickets(tlsConfig)
			}
			if !slices.Contains(roles, RoleClient) { // A failover needs the servers' own connections just when all clients reconnect.
				return tlsConfig, nil
			}
			return tlsConfig, rpc.AdmitHandshake(hello)
		},
	}
}

// Dial connects to a server and completes the handshake. A positive delay is
// added to each round trip. protocols are offered through ALPN.
func (c *Credentials) Dial(ctx context.Context, server config.Endpoint, delay time.Duration, protocols ...string) (net.Conn, error) {
	socket, err := connectTCP(ctx, server.Address)
	if err != nil {
		return nil, err
	}
	tlsConfig := c.newConfig(socket, RoleServer)
	tlsConfig.ServerName, tlsConfig.NextProtos = server.Name, protocols
	c.useTickets(tlsConfig)
	connection, err := rpc.StartTLS(ctx, netdelay.Wrap(socket, delay), tlsConfig)
	if isInternalErrorAlert(err) && len(protocols) == 0 && rpc.GetNoticeHandler(ctx) != nil {
		err = fmt.Errorf("%w, with which release 1c02a8f refuses newer mounts; upgrade that server to release 06d6d31 first", err)
	}
	if err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", server.Address, err)
	}
	return connection, nil
}
