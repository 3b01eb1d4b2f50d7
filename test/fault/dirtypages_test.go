package fault_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

func TestStoresUnderLockSurviveTheirMount(t *testing.T) {
	for name, nextType := range map[string]int16{"unlock": unix.F_UNLCK, "downgrade": unix.F_RDLCK} {
		t.Run(name, func(t *testing.T) {
			m := createDirtyMapping(t, 0)
			file := workload.MustGet(os.OpenFile(filepath.Join(m.cluster.GetMountPath(0, 0), "file"), os.O_RDWR, 0))
			defer file.Close()
			require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
			m.memory[1] = 'L'
			require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: nextType}))
			m.cluster.KillNode("client0")
			m.cluster.StartNode("client0")
			m.requireContent("AL......")
		})
	}
}

func TestStoresSurviveOutageBeyondCallTimeout(t *testing.T) {
	t.Parallel()
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 1, Clients: 2})
	path := filepath.Join(cluster.GetMountPath(1, 0), "file")
	require.NoError(t, os.WriteFile(path, []byte("........"), 0o644))
	mapper := workload.StartMapper(t, filepath.Join(cluster.GetMountPath(0, 0), "file"))
	mapper.Store([]byte("before"))
	cluster.KillNode(server)
	require.Eventually(t, func() bool { return strings.Contains(cluster.ReadLog("client0"), "call timed out") }, 2*time.Minute, 100*time.Millisecond)
	cluster.StartNode(server)
	require.Eventually(t, func() bool { return unix.Stat(cluster.GetMountPath(0, 0), new(unix.Stat_t)) == nil }, time.Minute, 100*time.Millisecond)
	require.Equal(t, "before..", string(mapper.Load()))
	mapper.Store([]byte("after"))
	mapper.Close()
	require.Equal(t, "aftere..", string(workload.MustGet(os.ReadFile(path))))
}

// The kernel writes an invalidated file back one page at a time.
func TestStoresSurviveStopOfTheirMount(t *testing.T) {
	const size = 64 << 20
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 1, Clients: 2})
	file := workload.MustGet(os.Create(filepath.Join(cluster.GetMountPath(0, 0), "file")))
	defer file.Close()
	require.NoError(t, file.Truncate(size))
	memory := workload.MustGet(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	for offset := 0; offset < size; offset += os.Getpagesize() {
		memory[offset] = 'A'
	}
	cluster.StopNode("client0")
	content := workload.MustGet(os.ReadFile(filepath.Join(cluster.GetMountPath(1, 0), "file")))
	require.Equal(t, size/os.Getpagesize(), strings.Count(string(content), "A"))
}
