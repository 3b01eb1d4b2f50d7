package deploy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

func TestTokenGrantsOnlyItsRoleAndUnusedNames(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.enroll(pki.RoleClient, "taken")
	store1.enroll(pki.RoleAdmin, "office")
	store1.enroll(pki.RoleClient, "revoked")
	store1.run("host", "revoke", "revoked")
	shared, named := store1.run("token", "create"), store1.run("token", "create", "--name", "one")
	deleted := store1.run("token", "create", "--name", "deleted")
	for line := range strings.Lines(store1.run("token", "list")) {
		if strings.Contains(line, "deleted") {
			store1.run("token", "delete", strings.Fields(line)[0])
		}
	}
	for _, testCase := range []struct {
		token      string
		role       pki.Role
		name, text string
	}{
		{shared, pki.RoleServer, "new", `for the role "client", not "server"`},
		{shared, pki.RoleAdmin, "new", `for the role "client", not "admin"`},
		{shared, pki.RoleClient, "taken", "belongs or belonged"},
		{shared, pki.RoleClient, "store1", "belongs or belonged"},
		{shared, pki.RoleClient, "office", "belongs or belonged"},
		{shared, pki.RoleClient, "revoked", "belongs or belonged"},
		{shared, pki.RoleClient, "TAKEN", "lower-case"},
		{shared, pki.RoleClient, "taken.", "lower-case DNS name"},
		{shared, pki.RoleClient, "../server/store1", "lower-case DNS name"},
		{named, pki.RoleClient, "two", `for the host "one"`},
		{deleted, pki.RoleClient, "deleted", "was deleted"},
		{store1.run("token", "create", "--lifetime", "1ns"), pki.RoleClient, "new", "has expired"},
		{shared[:len(shared)-26] + strings.Repeat("A", 26), pki.RoleClient, "new", "mistyped"},
		{shared[:len(shared)-1], pki.RoleClient, "new", "copy the whole line"},
	} {
		h := newHost(t, testCase.name)
		h.requireFailure(testCase.text, h.buildArguments(testCase.role, "join", strings.Replace(testCase.token, "client", string(testCase.role), 1))...)
	}
	store1.requireFailure("pass --name", "token", "create", "--role", "admin")
	store1.requireFailure("already enrolled", "token", "create", "--name", "taken")
	store1.requireFailure("no client named", "host", "grant-root", "new")

	one, second := newHost(t, "one"), newHost(t, "one")
	one.run(one.buildArguments(pki.RoleClient, "join", named)...)
	require.Contains(t, one.run(one.buildArguments(pki.RoleClient, "join", named)...), "nothing changed")
	second.requireFailure("already enrolled", second.buildArguments(pki.RoleClient, "join", named)...)
	store1.run("host", "revoke", "one")
	one.requireFailure("was deleted", one.buildArguments(pki.RoleClient, "join", named)...)

	keys, err := filepath.Glob(store1.getPath("authority/*/*.key"))
	require.NoError(t, err)
	require.Empty(t, keys)
	info, err := os.Stat(one.getPath("client/host.pem"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestConcurrentJoinsGiveNameToOneHost(t *testing.T) {
	t.Parallel()
	token := startAuthority(t).run("token", "create")
	var successCount atomic.Int32
	var group sync.WaitGroup
	for range 8 {
		h := newHost(t, "same")
		group.Go(func() {
			if _, err := h.try(h.buildArguments(pki.RoleClient, "join", token)...); err == nil {
				successCount.Add(1)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1, successCount.Load())
}

func TestJoinCanBeRepeatedAfterFailure(t *testing.T) {
	t.Parallel()
	store1, h := startAuthority(t), newHost(t, "store2")
	arguments := h.buildArguments(pki.RoleServer, "join", store1.run("token", "create", "--role", "server"))
	store1.killServer()
	h.requireFailure("check that nelfs-server runs there", arguments...)
	store1.startServer()
	// The authority enrolls the host, which then cannot store the result.
	require.NoError(t, os.Mkdir(h.getPath("server/host.pem"), 0o700))
	h.requireFailure("host.pem", arguments...)
	require.Contains(t, store1.run("host", "list"), "store2")
	require.NoError(t, os.Remove(h.getPath("server/host.pem")))
	h.run(arguments...)
	h.startServer()
	h.requireFailure("belongs to a cluster", "init")
}

func TestTokenIsSentOnlyToItsAuthority(t *testing.T) {
	t.Parallel()
	store1, foreign := startAuthority(t), startAuthority(t)
	store2, token, h := store1.enroll(pki.RoleServer, "store2"), store1.run("token", "create"), newHost(t, "one")
	for other, text := range map[*host]string{foreign: "does not belong to the token's cluster", store2: "not store1"} {
		h.requireFailure(text, h.buildArguments(pki.RoleClient, "join", strings.Replace(token, store1.Address, other.Address, 1))...)
	}
	h.run(h.buildArguments(pki.RoleClient, "join", token)...)
	h.requireFailure("belongs to another cluster", h.buildArguments(pki.RoleClient, "join", foreign.run("token", "create"))...)
}

func TestOnlyAdministratorsChangeCluster(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	anonymous := &control.Client{Dial: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
		return (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", server.Address)
	}}
	for _, client := range []*control.Client{
		anonymous,
		control.NewClient(store1.enroll(pki.RoleClient, "one").loadCredentials(pki.RoleClient), config.ClusterMap{}),
		control.NewClient(store1.enroll(pki.RoleServer, "store2").loadCredentials(pki.RoleServer), config.ClusterMap{}),
	} {
		for _, route := range []string{
			authority.RouteCreateToken, authority.RouteListTokens, authority.RouteDeleteToken, authority.RouteListHosts, authority.RouteRevoke,
			control.RouteChangeMap, "POST /v1/replicas", "POST /v1/users/refresh",
		} {
			require.ErrorContains(t, client.Call(t.Context(), store1.Endpoint, route, nil, nil), `needs a certificate with a role in ["admin"]`)
		}
	}
	for _, route := range []string{control.RouteGetMap, "PUT /v1/map", control.RouteRenew} {
		require.ErrorContains(t, anonymous.Call(t.Context(), store1.Endpoint, route, nil, nil), "needs a certificate")
	}
	require.ErrorContains(t, anonymous.Call(t.Context(), store1.Endpoint, authority.RouteJoin, strings.Repeat("x", 10_000), nil), "too large")
}

// openConnection returns an admitted connection to server's data port.
func openConnection(t *testing.T, credentials *pki.Credentials, server *host) net.Conn {
	require.NoError(t, checkAdmitted(t, credentials, server))
	connection, err := credentials.Dial(t.Context(), server.Endpoint, 0)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func checkAdmitted(t *testing.T, credentials *pki.Credentials, server *host) error {
	return control.NewClient(credentials, config.ClusterMap{}).Call(t.Context(), server.Endpoint, control.RouteGetMap, nil, nil)
}

// checkOpen reports whether connection stays open for duration. A server also
// ends a connection that sends no hello, but only after 30 s.
func checkOpen(t *testing.T, connection net.Conn, duration time.Duration) bool {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(duration)))
	_, err := connection.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestRevocationReachesEveryServer(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2, store3 := store1.enroll(pki.RoleServer, "store2"), store1.enroll(pki.RoleServer, "store3")
	revoked := store1.enroll(pki.RoleClient, "one").loadCredentials(pki.RoleClient)
	other := store1.enroll(pki.RoleClient, "two").loadCredentials(pki.RoleClient)
	store1.run("host", "grant-root", "one")
	store3.killServer()
	connection, otherConnection := openConnection(t, revoked, store2), openConnection(t, other, store2)
	require.True(t, checkOpen(t, connection, 100*time.Millisecond))

	store1.requireFailure("1 of 3 servers did not confirm it; each applies it once it reaches another server:\nstore3", "host", "revoke", "one")
	require.False(t, checkOpen(t, connection, 10*time.Second))
	require.True(t, checkOpen(t, otherConnection, 100*time.Millisecond))
	require.NotContains(t, store2.readFile("server/map.toml"), "root_hosts")
	store1.killServer()
	store3.startServer() // It catches up from store2.
	store1.startServer()
	for _, server := range []*host{store3, store2, store1} {
		require.ErrorContains(t, checkAdmitted(t, revoked, server), "refuses this host's certificate")
		require.NoError(t, checkAdmitted(t, other, server))
	}
	store1.run("host", "revoke", "one")

	store1.requireFailure("is the authority", "host", "revoke", "store1")
	store1.requireFailure("cannot revoke itself", "host", "revoke", "--role", "admin", "store1")
	store1.requireFailure("no host named", "host", "revoke", "mistyped")
}

func TestReplacementTakesOverRevokedServer(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2, store3 := store1.enroll(pki.RoleServer, "store2"), store1.enroll(pki.RoleServer, "store3")
	store1.addVolume("projects", store2)
	follower, credentials, _ := store1.enroll(pki.RoleClient, "one").follow()
	store1.run("host", "revoke", "store2")
	store1.run("host", "revoke", "store3")
	waitUntil(t, func() error {
		if servers := follower.GetMap().ListServers(); len(servers) != 2 {
			return fmt.Errorf("expected the two servers with duties, got %v", servers)
		}
		return nil
	})
	for _, server := range []*host{store2, store3} {
		require.ErrorContains(t, checkAdmitted(t, credentials, server), "is revoked")
	}
	store2.killServer()
	replacement := store1.enroll(pki.RoleServer, "store2")
	require.NoError(t, checkAdmitted(t, credentials, replacement))
	require.Contains(t, replacement.readFile("log"), `msg="volume recovered"`)
}

func TestCertificatesRenewWithoutRestart(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t, "--certificate-lifetime", "20s")
	store2, one := store1.enroll(pki.RoleServer, "store2"), store1.enroll(pki.RoleClient, "one")
	_, credentials, _ := one.follow()
	one.follow() // A second mount shares the files.
	first, neverRenewed := credentials.GetCertificate(), store1.enroll(pki.RoleClient, "two").loadCredentials(pki.RoleClient)
	time.Sleep(time.Until(pki.GetRenewalTime(first)))
	connection := openConnection(t, neverRenewed, store2)
	time.Sleep(time.Until(neverRenewed.GetCertificate().NotAfter.Add(time.Second)))

	require.NotEqual(t, first.PublicKey, credentials.GetCertificate().PublicKey)
	for _, server := range []*host{store1, store2} {
		require.NoError(t, checkAdmitted(t, credentials, server))
		require.ErrorContains(t, checkAdmitted(t, neverRenewed, server), "expired certificate")
	}
	require.True(t, checkOpen(t, connection, 100*time.Millisecond), "expiry is checked only at the handshake")

	// One revocation covers the certificates before and after a renewal.
	previous := one.loadCredentials(pki.RoleClient)
	waitUntil(t, func() error {
		if !one.loadCredentials(pki.RoleClient).GetCertificate().NotAfter.After(previous.GetCertificate().NotAfter) {
			return errors.New("the certificate is not renewed")
		}
		return nil
	})
	store1.run("host", "revoke", "one")
	require.ErrorContains(t, checkAdmitted(t, previous, store2), "bad certificate")
	require.ErrorContains(t, checkAdmitted(t, credentials, store2), "bad certificate")
}
