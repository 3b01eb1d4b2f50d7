package security

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func issueCertificate(t *testing.T, authority pki.Authority, role pki.Role, host string) *tls.Certificate {
	require.NoError(t, authority.Issue(role, host))
	files := authority.GetFiles(role, host)
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	return &certificate
}

// reissueCertificate returns original with another issuer and expiry.
func reissueCertificate(t *testing.T, original, issuer *tls.Certificate, validity time.Duration) *tls.Certificate {
	template := *original.Leaf
	template.NotAfter = time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, &template, issuer.Leaf, template.PublicKey, issuer.PrivateKey)
	require.NoError(t, err)
	return &tls.Certificate{Certificate: append([][]byte{encoded}, issuer.Certificate...), PrivateKey: original.PrivateKey}
}

func TestOnlyValidCertificateGetsSession(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	authority, foreign := cluster.GetAuthority(), pki.Authority{Directory: t.TempDir()}
	require.NoError(t, foreign.Initialize())
	issuer, err := tls.LoadX509KeyPair(filepath.Join(authority.Directory, "ca.crt"), filepath.Join(authority.Directory, "ca.key"))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(issuer.Leaf)
	connect := func(certificate *tls.Certificate) (*peer, error) {
		socket, err := net.Dial("tcp", cluster.GetAddress(0))
		require.NoError(t, err)
		if certificate != nil {
			socket = tls.Client(socket, &tls.Config{
				RootCAs: roots, ServerName: "server0",
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
			})
		}
		p := newPeer(t, socket)
		return p, p.sendHello(newHello(0))
	}
	valid, revoked := issueCertificate(t, authority, pki.RoleClient, "valid"), issueCertificate(t, authority, pki.RoleClient, "revoked")
	established, err := connect(revoked)
	require.NoError(t, err)
	bystander, err := connect(reissueCertificate(t, valid, &issuer, time.Hour))
	require.NoError(t, err)
	require.NoError(t, authority.Revoke(pki.RoleClient, "revoked"))

	for name, certificate := range map[string]*tls.Certificate{
		"no TLS":             nil,
		"no certificate":     {},
		"another authority":  issueCertificate(t, foreign, pki.RoleClient, "admin"),
		"server role":        issueCertificate(t, authority, pki.RoleServer, "admin"),
		"expired":            reissueCertificate(t, valid, &issuer, -time.Minute),
		"issued by a client": reissueCertificate(t, issueCertificate(t, foreign, pki.RoleClient, "child"), valid, time.Hour),
		"another key":        {Certificate: valid.Certificate, PrivateKey: revoked.PrivateKey},
		"revoked":            revoked,
	} {
		p, err := connect(certificate)
		require.Error(t, err, name)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, name)
		require.Zero(t, p.welcome, name)
	}
	established.requireClosed()
	bystander.requireSuccess(protocol.Request{Op: protocol.OpLookup, Caller: ann})

	require.NoError(t, os.Truncate(authority.GetFiles(pki.RoleServer, "server0").RevocationList, 10))
	_, err = connect(revoked)
	require.Error(t, err, "with a damaged revocation list")
}
