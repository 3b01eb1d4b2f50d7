package pki

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

const waitTimeout = time.Minute

func createAuthority(t *testing.T) Authority {
	authority := Authority{t.TempDir()}
	require.NoError(t, authority.Initialize())
	return authority
}

func issueCredentials(t *testing.T, authority Authority, role Role, host string) *Credentials {
	require.NoError(t, authority.Issue(role, host))
	credentials, err := LoadCredentials(config.Source{}, authority.GetFiles(role, host), role)
	require.NoError(t, err)
	return credentials
}

// startEchoServer returns the endpoint of a server named "store" that echoes its input.
func startEchoServer(t *testing.T, credentials *Credentials) config.Endpoint {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", credentials.NewServerConfig())
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go credentials.EnforceRevocations(t.Context(), ServerRevocationInterval, slog.New(slog.DiscardHandler))
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	return config.Endpoint{Name: "store", Address: listener.Addr().String()}
}

func exchangeByte(connection net.Conn) error {
	if _, err := connection.Write([]byte{1}); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

// dialAndExchange includes an exchange, because a TLS 1.3 client learns of its
// rejection only at its first read.
func dialAndExchange(t *testing.T, credentials *Credentials, endpoint config.Endpoint) (net.Conn, error) {
	connection, err := credentials.Dial(t.Context(), endpoint, 0)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	return connection, exchangeByte(connection)
}

func TestHandshakeChecksAuthorityRoleAndName(t *testing.T) {
	authority := createAuthority(t)
	server, client := issueCredentials(t, authority, RoleServer, "store"), issueCredentials(t, authority, RoleClient, "store")
	endpoint := startEchoServer(t, server)
	connection, err := dialAndExchange(t, client, endpoint)
	require.NoError(t, err)
	require.EqualValues(t, tls.VersionTLS13, connection.(*tls.Conn).ConnectionState().Version)

	_, err = dialAndExchange(t, client, startEchoServer(t, client))
	require.ErrorContains(t, err, "incompatible key usage", "a client certificate as a server")
	_, err = dialAndExchange(t, server, endpoint)
	require.Error(t, err, "a server certificate as a client")
	_, err = dialAndExchange(t, client, config.Endpoint{Name: "other", Address: endpoint.Address})
	require.ErrorContains(t, err, "not other")

	foreign := issueCredentials(t, authority, RoleClient, "other")
	foreign.certificate.Store(issueCredentials(t, createAuthority(t), RoleClient, "store").certificate.Load())
	_, err = dialAndExchange(t, foreign, endpoint)
	require.Error(t, err, "another authority's certificate")

	outdated := client.newConfig(nil)
	outdated.ServerName, outdated.MinVersion, outdated.MaxVersion = endpoint.Name, tls.VersionTLS12, tls.VersionTLS12
	_, err = tls.Dial("tcp", endpoint.Address, outdated)
	require.ErrorContains(t, err, "protocol version")
}

func TestRevocationAppliesToOpenAndNewConnections(t *testing.T) {
	authority := createAuthority(t)
	endpoint := startEchoServer(t, issueCredentials(t, authority, RoleServer, "store"))
	revoked := issueCredentials(t, authority, RoleClient, "one")
	revokedConnection, err := dialAndExchange(t, revoked, endpoint)
	require.NoError(t, err)
	otherConnection, err := dialAndExchange(t, issueCredentials(t, authority, RoleClient, "two"), endpoint)
	require.NoError(t, err)

	require.NoError(t, authority.Revoke(RoleClient, "one"))
	_, err = dialAndExchange(t, revoked, endpoint)
	require.ErrorContains(t, err, "bad certificate")
	_, err = revokedConnection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, exchangeByte(otherConnection))

	replacement := issueCredentials(t, authority, RoleClient, "one")
	_, err = dialAndExchange(t, replacement, endpoint)
	require.NoError(t, err)
	require.NoError(t, authority.Revoke(RoleServer, "store"))
	_, err = dialAndExchange(t, replacement, endpoint)
	require.ErrorContains(t, err, `host "store" is revoked`)
}

func TestInvalidRevocationListAdmitsNobody(t *testing.T) {
	authority := createAuthority(t)
	endpoint := startEchoServer(t, issueCredentials(t, authority, RoleServer, "store"))
	client := issueCredentials(t, authority, RoleClient, "one")
	path := client.revocations.path
	valid, err := os.ReadFile(path)
	require.NoError(t, err)
	foreign, err := os.ReadFile(createAuthority(t).getPath("crl"))
	require.NoError(t, err)
	// The client keeps a valid copy, so that each refusal is the server's.
	client.revocations.path += ".copy"
	require.NoError(t, os.WriteFile(client.revocations.path, valid, 0o644))

	for _, text := range [][]byte{nil, valid[:len(valid)/2], foreign} {
		require.NoError(t, os.WriteFile(path, text, 0o644))
		_, err = dialAndExchange(t, client, endpoint)
		require.ErrorContains(t, err, "bad certificate")
	}
	require.NoError(t, os.WriteFile(path, valid, 0o644))
	_, err = dialAndExchange(t, client, endpoint)
	require.NoError(t, err)
}

func TestClosedConnectionsAreUnregistered(t *testing.T) {
	authority := createAuthority(t)
	server := issueCredentials(t, authority, RoleServer, "store")
	connection, err := dialAndExchange(t, issueCredentials(t, authority, RoleClient, "one"), startEchoServer(t, server))
	require.NoError(t, err)
	countConnections := func() int {
		server.revocations.mutex.Lock()
		defer server.revocations.mutex.Unlock()
		return len(server.revocations.connections)
	}
	require.Equal(t, 1, countConnections())
	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool { return countConnections() == 0 }, waitTimeout, time.Millisecond)
}

func TestAuthorityRejectsInvalidRequests(t *testing.T) {
	authority := createAuthority(t)
	require.ErrorIs(t, authority.Initialize(), os.ErrExist)
	require.NoError(t, authority.Issue(RoleClient, "one"))
	require.ErrorIs(t, authority.Issue(RoleClient, "one"), os.ErrExist)
	require.ErrorIs(t, authority.Revoke(RoleServer, "one"), os.ErrNotExist)
	require.ErrorContains(t, authority.Issue("standby", "one"), "role")
	for _, host := range []string{"", "*", "../ca", "a b"} {
		require.ErrorContains(t, authority.Issue(RoleClient, host), "host")
	}
	_, err := LoadCredentials(config.Source{}, authority.GetFiles(RoleClient, "one"), RoleServer)
	require.ErrorContains(t, err, "is not a valid server certificate")
}
