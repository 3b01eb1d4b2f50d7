package coordinator

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/pki"
)

// A retry that replaced its learner would fail the other coordinator's start, and so on without end.
func TestFailedJoinsDoNotChangeTheMembership(t *testing.T) {
	cluster := newStoppedCluster(t)
	var isConnected atomic.Bool
	refusalCounts := map[string]*atomic.Int64{"b": {}, "c": {}}
	cluster.checkDial = func(server, protocol string) error {
		if count := refusalCounts[server]; count != nil && protocol == pki.ProtocolEtcdPeer && !isConnected.Load() {
			count.Add(1)
			return errors.New("the test refuses the connection")
		}
		return nil
	}
	// A start dials at most its two peers, so three refusals span two starts.
	waitForRefusals := func(count int64) {
		for _, refusalCount := range refusalCounts {
			refusalCount.Store(0)
		}
		require.Eventually(t, func() bool { return min(refusalCounts["b"].Load(), refusalCounts["c"].Load()) >= count }, testTimeout, 10*time.Millisecond)
	}
	for _, s := range cluster.servers {
		s.start()
	}
	waitForRefusals(1)
	expectedIDs := cluster.servers[0].listMemberIDs()
	waitForRefusals(3)
	isConnected.Store(true)
	waitForVoters(t, cluster.servers[:3]...)
	require.Equal(t, expectedIDs, cluster.servers[0].listMemberIDs())
}

func TestBootstrappingMemberRefusesItsPeers(t *testing.T) {
	t.Parallel()
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	// Like etcd during its bootstrap, it listens and accepts nothing.
	listener, err := net.Listen("unix", getSocketPath(directory.Fd(), getPeerSocketName("a")))
	require.NoError(t, err)
	defer listener.Close()
	c := &Coordinator{options: Options{Name: "a"}, member: new(member)}
	c.member.directory.Store(directory)

	peer, socket := net.Pipe()
	defer peer.Close()
	require.NoError(t, peer.SetDeadline(time.Now().Add(testTimeout)))
	go c.ServeConnection(socket, pki.ProtocolEtcdPeer)
	_, err = peer.Write([]byte("GET /version"))
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
