package pki

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

func TestSessionResumesAcrossRestartUntilRevocation(t *testing.T) {
	authority := createAuthority(t)
	server, client := issueCredentials(t, authority, RoleServer, "store"), issueCredentials(t, authority, RoleClient, "one")
	isResumed := func(server *Credentials) bool {
		connection, err := dialAndExchange(t, client, startEchoServer(t, server))
		require.NoError(t, err)
		return connection.(*tls.Conn).ConnectionState().DidResume
	}
	require.False(t, isResumed(server))
	restarted, err := LoadCredentials(config.Source{}, server.Files, RoleServer)
	require.NoError(t, err)
	require.True(t, isResumed(restarted))

	require.NoError(t, client.ReloadCertificate())
	require.False(t, isResumed(restarted), "a session of the client's previous certificate")
	require.True(t, isResumed(restarted))

	require.NoError(t, authority.Revoke(RoleClient, "one"))
	_, err = dialAndExchange(t, client, startEchoServer(t, restarted))
	require.ErrorContains(t, err, "bad certificate")
}
