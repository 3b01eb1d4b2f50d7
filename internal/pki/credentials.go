package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"time"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/netdelay"
	"nelmark.example/nelfs/internal/rpc"
)

// Credentials are one host's certificate and its means of verifying peers.
type Credentials struct {
	certificate tls.Certificate
	roots       *x509.CertPool
	revocations *revocationChecker
}

// LoadCredentials reads files, and checks that the certificate is valid for
// role. Errors are attributed to the keys of source, which may be zero.
func LoadCredentials(source config.Source, files config.TLS, role Role) (*Credentials, error) {
	issuer, err := readCertificate(files.CA)
	if err != nil {
		return nil, source.WrapError("tls.ca", err)
	}
	credentials := &Credentials{roots: x509.NewCertPool(), revocations: newRevocationChecker(files.RevocationList, issuer)}
	credentials.roots.AddCert(issuer)
	leaf, err := readCertificate(files.Certificate)
	if err != nil {
		return nil, source.WrapError("tls.certificate", err)
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: credentials.roots, KeyUsages: []x509.ExtKeyUsage{keyUsages[role]}}); err != nil {
		return nil, source.WrapError("tls.certificate", fmt.Errorf("%s is not a valid %s certificate: %w", files.Certificate, role, err))
	}
	if credentials.certificate, err = tls.LoadX509KeyPair(files.Certificate, files.Key); err != nil {
		return nil, source.WrapError("tls.key", err)
	}
	if err := credentials.revocations.reloadList(); err != nil {
		return nil, source.WrapError("tls.revocation_list", err)
	}
	return credentials, nil
}

// newConfig returns the configuration for either end of connection.
func (c *Credentials) newConfig(connection net.Conn) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		RootCAs:                     c.roots,
		ClientCAs:                   c.roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // small records help only a reader of partial frames
		VerifyConnection: func(state tls.ConnectionState) error {
			return c.revocations.admitPeer(connection, state.PeerCertificates[0])
		},
	}
}

// NewServerConfig returns a configuration that admits only clients with a valid
// certificate that is not revoked.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return c.newConfig(hello.Conn), nil },
	}
}

// NewDialer returns a function that connects to route's server and completes
// the handshake. A positive delay is added to each round trip.
func (c *Credentials) NewDialer(route config.Route, delay time.Duration) func(context.Context) (net.Conn, error) {
	return func(ctx context.Context) (net.Conn, error) {
		socket, err := connectTCP(ctx, route.Server)
		if err != nil {
			return nil, err
		}
		tlsConfig := c.newConfig(socket)
		tlsConfig.ServerName = route.ServerName
		connection := tls.Client(netdelay.Wrap(rpc.WrapSocket(socket), delay), tlsConfig)
		if err := connection.HandshakeContext(ctx); err != nil {
			connection.Close()
			return nil, fmt.Errorf("TLS handshake with %s: %w", route.Server, err)
		}
		return connection, nil
	}
}
