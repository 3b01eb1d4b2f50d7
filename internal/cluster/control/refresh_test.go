package control

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

func TestFailedMapRequestIsRepeatedAtAnotherServer(t *testing.T) {
	authority := pki.Authority{Directory: t.TempDir()}
	require.NoError(t, authority.Initialize())
	require.NoError(t, authority.Issue(pki.RoleClient, "ws1"))
	credentials, err := pki.LoadCredentials(config.Source{}, authority.GetFiles(pki.RoleClient, "ws1"), pki.RoleClient)
	require.NoError(t, err)
	follower := &Follower{credentials: credentials, current: SignedMap{ClusterMap: config.ClusterMap{
		Authority: "store1", Servers: map[string]config.MapServer{"store1": {Address: "store1.invalid:7440"}, "store2": {Address: "store2.invalid:7440"}},
	}}}
	closedSocket, peer := net.Pipe()
	require.NoError(t, peer.Close())
	ctx := pki.WithSocket(t.Context(), closedSocket)

	var previousServer string
	for failureCount := range 40 {
		err := follower.fetchNext(ctx, failureCount)
		require.ErrorContains(t, err, "closed pipe")
		server, _, _ := strings.Cut(err.Error(), " ")
		require.NotEqual(t, previousServer, server, "after %d failures", failureCount)
		previousServer = server
	}
}
