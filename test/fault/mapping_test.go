package fault_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// dirtyMapping is a file of eight dots, in which client0 has stored "A" at
// offset 0 through a shared mapping. Writing that page back late would undo
// client1's write of "B" at offset 7.
type dirtyMapping struct {
	t       *testing.T
	cluster *testcluster.Cluster
	memory  []byte
	path    string // through client1
}

func createDirtyMapping(t *testing.T, lease time.Duration) *dirtyMapping {
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 1, Clients: 2, Lease: lease})
	m := &dirtyMapping{t: t, cluster: cluster, path: filepath.Join(cluster.GetMountPath(1, 0), "file")}
	require.NoError(t, os.WriteFile(m.path, []byte("........"), 0o644))
	fd, err := unix.Open(filepath.Join(cluster.GetMountPath(0, 0), "file"), unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	m.memory, err = unix.Mmap(fd, 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, unix.Close(fd))
	t.Cleanup(func() { require.NoError(t, unix.Munmap(m.memory)) })
	m.memory[0] = 'A'
	return m
}

func (m *dirtyMapping) writeFromOtherClient() error {
	fd, err := unix.Open(m.path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	_, err = unix.Pwrite(fd, []byte("B"), 7)
	return err
}

func (m *dirtyMapping) requireContent(expected string) {
	content, err := os.ReadFile(m.path)
	require.NoError(m.t, err)
	require.Equal(m.t, expected, string(content))
}

func TestWriteWaitsForPausedOwnerOfDirtyPage(t *testing.T) {
	for name, fault := range map[string]func(*testcluster.Cluster){"pause": func(*testcluster.Cluster) {}, "pause and power loss": cutServerPower} {
		t.Run(name, func(t *testing.T) {
			m := createDirtyMapping(t, 0)
			m.cluster.PauseNode("client0")
			fault(m.cluster)
			written := make(chan error)
			go func() { written <- m.writeFromOtherClient() }()
			time.Sleep(6 * time.Second) // beyond the page lease
			m.cluster.ResumeNode("client0")
			require.NoError(t, <-written)
			require.NoError(t, unix.Msync(m.memory, unix.MS_SYNC))
			m.requireContent("A......B")
		})
	}
}

func TestExpiredOwnerCannotWriteBack(t *testing.T) {
	m := createDirtyMapping(t, 6*time.Second)
	m.cluster.PauseNode("client0")
	err := m.writeFromOtherClient()
	m.cluster.ResumeNode("client0")
	require.NoError(t, err)
	require.ErrorIs(t, unix.Msync(m.memory, unix.MS_SYNC), unix.EIO)
	m.requireContent(".......B")
}

// The write waits for its own client's pages to go, so that report must not wait for the write.
func TestWriteSurvivesRestartsBesideMapping(t *testing.T) {
	m := createDirtyMapping(t, 0)
	path := filepath.Join(m.cluster.GetMountPath(0, 0), "other")
	require.NoError(t, os.WriteFile(path, []byte("."), 0o644))
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_SYNC|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(fd)
	m.cluster.KillNode(server)
	written := make(chan error, 1)
	go func() {
		_, err := unix.Pwrite(fd, []byte("B"), 0)
		written <- err
	}()
	for len(written) == 0 { // each run is shorter than the page lease
		m.cluster.StartNode(server)
		time.Sleep(2 * time.Second)
		m.cluster.KillNode(server)
	}
	m.cluster.StartNode(server)
	require.NoError(t, <-written)
}

func TestMountKilledDuringWritebackLeavesNoCallerHanging(t *testing.T) {
	m := createDirtyMapping(t, 0)
	m.cluster.PauseNode(server)
	time.Sleep(6 * time.Second) // the mount loses its page lease, and waits for its writeback
	m.cluster.KillNode("client0")
	m.cluster.ResumeNode(server)
	// A call that precedes the watchdog's abort waits for it.
	require.Contains(t, []error{unix.ENOTCONN, unix.ECONNABORTED}, unix.Statfs(m.cluster.GetMountPath(0, 0), new(unix.Statfs_t)))
	require.ErrorIs(t, unix.Stat(filepath.Join(m.cluster.GetMountPath(0, 0), "file"), new(unix.Stat_t)), unix.ENOTCONN)
	m.cluster.StartNode("client0")
	require.FileExists(t, filepath.Join(m.cluster.GetMountPath(0, 0), "file"))
}
