package coordinator

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/cluster/config"
)

const testTimeout = time.Minute

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == ProcessCommand {
		if err := RunProcess(os.Args[2]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	m.Run()
}

// testServer stands for a server's port. The first 32 bytes of a connection name its protocol.
type testServer struct {
	t           *testing.T
	name        string
	directory   string
	witnessPath string
	cluster     *testCluster
	coordinator atomic.Pointer[Coordinator] // nil while it is down
}

type testCluster struct {
	servers    []*testServer
	clusterMap config.ClusterMap
	// checkDial, if set, can refuse a connection that the named server opens.
	checkDial func(server, protocol string) error
}

// newCluster starts the first three of four servers as coordinators.
func newCluster(t *testing.T) (*testCluster, []*testServer) {
	c := newStoppedCluster(t)
	for _, s := range c.servers {
		s.start()
	}
	waitForVoters(t, c.servers[:3]...)
	return c, c.servers
}

func newStoppedCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := &testCluster{clusterMap: config.ClusterMap{Coordinators: []string{"a", "b", "c"}, Servers: map[string]config.MapServer{}}}
	for _, name := range []string{"a", "b", "c", "d"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		s := &testServer{t: t, name: name, directory: filepath.Join(t.TempDir(), strings.Repeat("long", 40)), cluster: c}
		t.Cleanup(func() {
			s.stop()
			listener.Close()
		})
		go s.acceptConnections(listener)
		c.servers, c.clusterMap.Servers[name] = append(c.servers, s), config.MapServer{Address: listener.Addr().String()}
	}
	return c
}

func (s *testServer) acceptConnections(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer socket.Close()
			header := make([]byte, 32)
			_, err := io.ReadFull(socket, header)
			if coordinator := s.coordinator.Load(); coordinator != nil && err == nil {
				coordinator.ServeConnection(socket, strings.TrimSpace(string(header)))
			}
		}()
	}
}

func (s *testServer) start() {
	coordinator := New(Options{
		Name: s.name, Directory: s.directory, WitnessPath: s.witnessPath, Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil)).With("server", s.name),
		Dial: func(ctx context.Context, server config.Endpoint, protocol string) (net.Conn, error) {
			if check := s.cluster.checkDial; check != nil {
				if err := check(s.name, protocol); err != nil {
					return nil, err
				}
			}
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", server.Address)
			if err == nil {
				_, err = fmt.Fprintf(socket, "%32s", protocol)
			}
			return socket, err
		},
	})
	s.coordinator.Store(coordinator)
	coordinator.Configure(s.cluster.clusterMap)
}

func (s *testServer) stop() {
	if coordinator := s.coordinator.Load(); coordinator != nil {
		coordinator.Close()
		s.coordinator.Store(nil)
	}
}

func (s *testServer) getStatus() MemberStatus { return *s.coordinator.Load().GetStatus() }

// takeSnapshot returns a function that restores the disk of the stopped server.
func (s *testServer) takeSnapshot() (restore func()) {
	snapshot := filepath.Join(s.t.TempDir(), "snapshot")
	sockets, _ := filepath.Glob(filepath.Join(s.directory, "*:0"))
	for _, socket := range sockets {
		require.NoError(s.t, os.Remove(socket))
	}
	require.NoError(s.t, os.CopyFS(snapshot, os.DirFS(s.directory)))
	return func() {
		require.NoError(s.t, os.RemoveAll(s.directory))
		require.NoError(s.t, os.Rename(snapshot, s.directory))
	}
}

func (s *testServer) updateRecord(timeout time.Duration, change func(*Record)) (Record, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	return s.coordinator.Load().UpdateRecord(ctx, "volume", func(record *Record) error {
		change(record)
		return nil
	})
}

func (s *testServer) setEpoch(epoch uint64) {
	_, err := s.updateRecord(testTimeout, func(record *Record) { record.Epoch = epoch })
	require.NoError(s.t, err)
}

func (s *testServer) getEpoch() uint64 {
	record, err := s.updateRecord(testTimeout, func(*Record) {})
	require.NoError(s.t, err)
	return record.Epoch
}

func (s *testServer) requireNoMajority() {
	_, err := s.updateRecord(6*electionTimeout, func(*Record) {})
	require.ErrorContains(s.t, err, "no majority of etcd")
}

// listMemberIDs returns the IDs of etcd's members by peer URL.
func (s *testServer) listMemberIDs() map[string]uint64 {
	members, err := listMembers(s.t.Context(), s.coordinator.Load().getPool())
	require.NoError(s.t, err)
	ids := map[string]uint64{}
	for _, member := range members {
		ids[member.PeerURLs[0]] = member.ID
	}
	return ids
}

func waitForVoters(t *testing.T, servers ...*testServer) {
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(servers, func(s *testServer) bool { return !s.getStatus().IsVoter || !s.getStatus().HasLeader })
	}, testTimeout, 10*time.Millisecond)
}

func TestConcurrentUpdatesSurviveTheLossOfEachMember(t *testing.T) {
	_, servers := newCluster(t)
	ids := servers[3].listMemberIDs()
	var mu sync.Mutex
	writers := map[uint64]string{} // by epoch
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for _, writer := range []string{"first", "second", "third"} {
		group.Go(func() error {
			for ctx.Err() == nil {
				record, err := servers[3].updateRecord(testTimeout, func(record *Record) { record.Epoch, record.Primary.Server = record.Epoch+1, writer })
				mu.Lock()
				other := writers[record.Epoch]
				writers[record.Epoch] = writer
				mu.Unlock()
				if err != nil || other != "" {
					return fmt.Errorf("%s wrote epoch %d after %q; error %w", writer, record.Epoch, other, err)
				}
			}
			return nil
		})
	}
	for _, s := range servers[:3] {
		s.stop()
		epoch := servers[3].getEpoch()
		require.Eventually(t, func() bool { return servers[3].getEpoch() > epoch+10 }, testTimeout, time.Millisecond)
		s.start()
		waitForVoters(t, s)
	}
	cancel()
	require.NoError(t, group.Wait())
	require.Equal(t, ids, servers[3].listMemberIDs(), "a member with a current disk keeps its identity")
	require.Nil(t, servers[3].coordinator.Load().GetStatus())
	require.NoDirExists(t, servers[3].directory)
}

func TestMemberWithAnOldOrEmptyDiskDoesNotVote(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			_, servers := newCluster(t)
			a, b, c := servers[0], servers[1], servers[2]
			ids := a.listMemberIDs()
			a.setEpoch(1)
			a.stop()
			restore := a.takeSnapshot()
			a.start()
			waitForVoters(t, a)
			// Only a and c have epoch 2, and then a forgets it.
			time.Sleep(2 * generationInterval) // b stores what it has heard of a.
			b.stop()
			a.setEpoch(2)
			a.stop()
			c.stop()
			if restore(); disk == "empty" {
				require.NoError(t, os.RemoveAll(a.directory))
			}
			b.start()
			a.start()
			a.requireNoMajority()
			require.Contains(t, a.getStatus().Error, "its data is missing or old")
			c.start()
			require.EqualValues(t, 2, a.getEpoch())
			waitForVoters(t, a, b, c)
			require.NotEqual(t, ids[getPeerURL("a")], a.listMemberIDs()[getPeerURL("a")])
			c.stop()
			a.setEpoch(3)
		})
	}
}

func TestCoordinatorIsReplaced(t *testing.T) {
	for _, isAlive := range []bool{true, false} {
		t.Run(fmt.Sprint("alive=", isAlive), func(t *testing.T) {
			cluster, servers := newCluster(t)
			servers[0].setEpoch(1)
			if !isAlive {
				servers[0].stop()
			}
			cluster.clusterMap.Coordinators = []string{"d", "b", "c"}
			for _, s := range servers {
				if coordinator := s.coordinator.Load(); coordinator != nil {
					coordinator.Configure(cluster.clusterMap)
				}
			}
			require.Eventually(t, func() bool { return servers[3].listMemberIDs()[getPeerURL("a")] == 0 }, testTimeout, 50*time.Millisecond)
			servers[0].stop()
			servers[1].stop()
			require.EqualValues(t, 1, servers[3].getEpoch())
		})
	}
}

func TestLossOfTwoDisksNeedsAnAdministrator(t *testing.T) {
	_, servers := newCluster(t)
	survivor := servers[2]
	survivor.setEpoch(1)
	require.ErrorContains(t, survivor.coordinator.Load().ForceMembership(), "etcd has a leader")
	time.Sleep(electionTimeout) // The write reaches every member.
	for _, s := range servers[:2] {
		s.stop()
		require.NoError(t, os.RemoveAll(s.directory))
	}
	servers[0].start()
	servers[1].start()
	survivor.requireNoMajority()
	require.ErrorContains(t, servers[0].coordinator.Load().ForceMembership(), "no etcd data")
	require.NoError(t, survivor.coordinator.Load().ForceMembership())
	waitForVoters(t, servers[:3]...)
	require.Zero(t, survivor.getEpoch(), "a record that may be stale was kept")
	survivor.setEpoch(2)
	survivor.stop()
	require.EqualValues(t, 2, servers[0].getEpoch())
}

func TestExternalEtcd(t *testing.T) {
	t.Parallel()
	settings := embed.NewConfig()
	settings.Dir, settings.LogLevel = t.TempDir(), "panic"
	settings.ListenClientUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	settings.ListenPeerUrls, settings.AdvertisePeerUrls = settings.ListenClientUrls, settings.ListenClientUrls
	settings.InitialCluster = settings.InitialClusterFromName(settings.Name)
	etcd, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	defer etcd.Close()
	// It accepts connections and never answers, like a paused member.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()

	s := &testServer{t: t, cluster: &testCluster{}}
	s.start()
	defer s.stop()
	_, err = s.updateRecord(testTimeout, func(*Record) {})
	require.ErrorIs(t, err, errNoEtcd)
	s.coordinator.Load().Configure(config.ClusterMap{EtcdEndpoints: []string{"http://" + paused.Addr().String(), "http://" + etcd.Clients[0].Addr().String()}})
	s.setEpoch(7)
	committedIndex, revision := etcd.Server.CommittedIndex(), etcd.Server.KV().Rev()
	require.EqualValues(t, 7, s.getEpoch())
	require.Greater(t, etcd.Server.CommittedIndex(), committedIndex, "a read must go through the Raft log")
	require.Equal(t, revision, etcd.Server.KV().Rev(), "a read must change no key")
	s.setEpoch(0)
	client := s.coordinator.Load().getPool().getPreferred()
	deleted, err := client.Get(t.Context(), recordPrefix+"volume")
	require.NoError(t, err)
	require.Empty(t, deleted.Kvs)

	_, err = client.Put(t.Context(), recordPrefix+"volume", `{"format": 2}`)
	require.NoError(t, err)
	_, err = s.updateRecord(testTimeout, func(*Record) {})
	require.ErrorContains(t, err, "reads format 1, not 2")
}
