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

func TestStoresSurviveEndOfSessionUnlessAnotherClientUsedTheFile(t *testing.T) {
	t.Parallel()
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 1, Clients: 2})
	getPath := func(client int, name string) string { return filepath.Join(cluster.GetMountPath(client, 0), name) }
	expectedContents := map[string]string{"unused": "new", "read": "old", "written": "oWd"}
	var mappers []*workload.Mapper
	for name := range expectedContents {
		require.NoError(t, os.WriteFile(getPath(1, name), []byte("old"), 0o644))
		mappers = append(mappers, workload.StartMapper(t, getPath(0, name)))
	}
	for _, mapper := range mappers {
		mapper.Store([]byte("new"))
	}
	cluster.PauseNode("client0")
	workload.MustGet(cluster.RunAdmin("evict", "client0"))
	require.Equal(t, "old", string(workload.MustGet(os.ReadFile(getPath(1, "read")))))
	written := workload.MustGet(os.OpenFile(getPath(1, "written"), os.O_WRONLY, 0))
	workload.MustGet(written.WriteAt([]byte("W"), 1))
	require.NoError(t, written.Close())
	cluster.ResumeNode("client0")
	for _, mapper := range mappers {
		mapper.Close()
	}
	workload.MustGet(os.ReadFile(getPath(0, "unused"))) // which waits for the writeback
	for name, expected := range expectedContents {
		require.Equal(t, expected, string(workload.MustGet(os.ReadFile(getPath(1, name)))), name)
	}
}

func TestStoreToHoleFaultsOnAFullDisk(t *testing.T) {
	const size, freeSize = 24 << 20, 4 << 20
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1, Disk: "image", ImageSize: 1 << 30})
	file := workload.MustGet(os.Create(filepath.Join(cluster.GetMountPath(0, 0), "file")))
	defer file.Close()
	require.NoError(t, file.Truncate(size))
	memory := workload.MustGet(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	limitFreeSpace(t, cluster, 1, freeSize)
	pageSize := os.Getpagesize()
	for offset := 0; offset < size; offset += pageSize {
		require.NoError(t, workload.CopyInKernel(make([]byte, 1), memory[offset:offset+1]), "a load needs no space")
	}
	require.NoError(t, os.Chtimes(file.Name(), time.Now(), time.Now())) // which drops the pages
	storeCount := 0
	for storeCount < size/pageSize && workload.CopyInKernel(memory[storeCount*pageSize:][:1], []byte("A")) == nil {
		storeCount++
	}
	require.NoError(t, unix.Msync(memory, unix.MS_SYNC))
	require.Equal(t, storeCount, strings.Count(string(workload.MustGet(os.ReadFile(file.Name()))), "A"))
	require.Greater(t, storeCount*pageSize, freeSize/2)

	workload.MustGet(file.WriteAt(make([]byte, pageSize), 0))
	require.NoError(t, workload.CopyInKernel(memory[:1], []byte("B")), "an allocated page of zeros needs no space")
	require.NoError(t, unix.Mprotect(memory, unix.PROT_READ))
	require.NoError(t, workload.CopyInKernel(make([]byte, 1), memory[size-1:]), "a read-only mapping needs no space")
}

// A restarted server has no holds, and knows the owner only from its log.
func TestReadAfterRestartWaitsForOwnerOfDirtyPage(t *testing.T) {
	m := createDirtyMapping(t, 0)
	m.cluster.PauseNode("client0")
	m.cluster.KillNode(server)
	m.cluster.StartNode(server)
	file := workload.MustGet(os.Open(m.path))
	defer file.Close()
	content, results := make([]byte, 8), make(chan error, 1)
	go func() {
		_, err := file.ReadAt(content, 0)
		results <- err
	}()
	time.Sleep(time.Second)
	m.cluster.ResumeNode("client0")
	require.NoError(t, <-results)
	require.Equal(t, "A.......", string(content))
}

// A program that keeps a lock while it uses shared memory never finds that memory older than a peer left it.
func TestStoresLostUnderWriteLockFailFaultsUntilFileIsUnlocked(t *testing.T) {
	m := createDirtyMapping(t, 0)
	lockByte := func(file *os.File, offset int64, lockType int16) {
		require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: offset, Len: 1}))
	}
	writer := workload.MustGet(os.OpenFile(filepath.Join(m.cluster.GetMountPath(0, 0), "file"), os.O_RDWR, 0))
	defer writer.Close()
	survivor := workload.MustGet(os.OpenFile(m.path, os.O_RDWR, 0))
	defer survivor.Close()
	memory := workload.MustGet(unix.Mmap(int(survivor.Fd()), 0, 8, unix.PROT_READ, unix.MAP_SHARED))
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	load := func() error { return workload.CopyInKernel(make([]byte, 8), memory) }
	lockByte(survivor, 0, unix.F_RDLCK)
	lockByte(writer, 1, unix.F_WRLCK)
	m.memory[1] = 'L'
	m.cluster.PauseNode("client0") // so that its watchdog's drop is not written back
	m.cluster.KillNode("client0")
	m.cluster.StartNode("client0")
	require.ErrorIs(t, load(), unix.EFAULT)
	for _, stopServer := range []func(string){m.cluster.KillNode, m.cluster.StopNode} { // the log has the loss, and then a checkpoint
		stopServer(server)
		m.cluster.StartNode(server)
		require.ErrorIs(t, load(), unix.EFAULT)
	}
	lockByte(survivor, 0, unix.F_UNLCK)
	lockByte(survivor, 0, unix.F_WRLCK)
	require.NoError(t, load())
}
