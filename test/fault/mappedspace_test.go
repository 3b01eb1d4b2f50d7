package fault_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// These tests run as root, so they use XFS: ext4 would give the writebacks its reserved blocks.

// sparseMapping is a writable shared mapping of a file that started as one hole.
type sparseMapping struct {
	name   string
	memory []byte
	// accessCount is how many pages, from the first on, were accessed without a fault.
	accessCount int
}

func startFullCluster(t *testing.T, freeSize int64) *testcluster.Cluster {
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 2, Disk: "image", FileSystem: "xfs", ImageSize: 1 << 30})
	limitFreeSpace(t, cluster, 1, freeSize)
	return cluster
}

// mapSparseFile closes its descriptor, as a linker does, so that no close writes the pages back.
func mapSparseFile(t *testing.T, directory, name string, size int) *sparseMapping {
	file := workload.MustGet(os.Create(filepath.Join(directory, name)))
	defer file.Close()
	require.NoError(t, file.Truncate(int64(size)))
	memory := workload.MustGet(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	return &sparseMapping{name: name, memory: memory}
}

// accessPages stores to or loads from each page, until one faults.
func (m *sparseMapping) accessPages(isStore bool) {
	for ; m.accessCount < len(m.memory)/os.Getpagesize(); m.accessCount++ {
		destination, source := m.memory[m.accessCount*os.Getpagesize():][:1], []byte("A")
		if !isStore {
			destination, source = source, destination
		}
		if workload.CopyInKernel(destination, source) != nil {
			return
		}
	}
}

func (m *sparseMapping) getAccessedSize() int { return m.accessCount * os.Getpagesize() }

func (m *sparseMapping) requireStores(t *testing.T, cluster *testcluster.Cluster) {
	require.NoError(t, unix.Msync(m.memory, unix.MS_SYNC), m.name)
	content := workload.MustGet(os.ReadFile(filepath.Join(cluster.GetMountPath(1, 0), m.name)))
	require.Equal(t, m.accessCount, bytes.Count(content, []byte("A")), "stores in %s", m.name)
}

// XFS gives each page a whole extent of the hint's size.
func TestScatteredStoresWithAnExtentSizeHint(t *testing.T) {
	t.Parallel()
	const extentSize, size, freeSize = 1 << 20, 100 << 20, 20 << 20
	cluster := startFullCluster(t, freeSize)
	output, err := exec.Command("xfs_io", "-c", fmt.Sprint("extsize ", extentSize), cluster.GetExportPath(0)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	mapping := mapSparseFile(t, cluster.GetMountPath(0, 0), "file", size)
	require.NoError(t, unix.Madvise(mapping.memory, unix.MADV_RANDOM))
	storePages := func(limit int) {
		for mapping.accessCount < limit && workload.CopyInKernel(mapping.memory[mapping.accessCount*extentSize:][:1], []byte("A")) == nil {
			mapping.accessCount++
		}
	}
	storePages(10)
	require.ErrorIs(t, repeatOnFile(cluster.GetMountPath(1, 0), func(fd int, index int64) error {
		return getError(unix.Pwrite(fd, []byte("x"), index*extentSize))
	}), unix.ENOSPC)
	mapping.requireStores(t, cluster)

	require.NoError(t, os.Truncate(filepath.Join(cluster.GetMountPath(1, 0), "filler"), 0))
	storePages(size / extentSize)
	require.Greater(t, mapping.accessCount, 15)
	mapping.requireStores(t, cluster)
}

func TestAbsentOwnerOfALargeSparseFileLeavesSpaceAfterARestart(t *testing.T) {
	t.Parallel()
	const freeSize = 100 << 20
	cluster := startFullCluster(t, freeSize)
	mapping := mapSparseFile(t, cluster.GetMountPath(0, 0), "file", 10*freeSize)
	require.NoError(t, workload.CopyInKernel(mapping.memory[:1], []byte("A")))
	cluster.PauseNode("client0")
	defer cluster.ResumeNode("client0")
	cluster.KillNode(server)
	cluster.StartNode(server)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetMountPath(1, 0), "other"), make([]byte, freeSize/10), 0o600))
}

func TestConcurrentMappingsShareTheFreeSpace(t *testing.T) {
	t.Parallel()
	const mappingCount, size, freeSize = 6, 16 << 20, 40 << 20
	cluster := startFullCluster(t, freeSize)
	var mappings []*sparseMapping
	for index := range mappingCount {
		mappings = append(mappings, mapSparseFile(t, cluster.GetMountPath(index%2, 0), fmt.Sprint("file", index), size))
	}
	var group sync.WaitGroup
	for _, mapping := range mappings {
		group.Go(func() { mapping.accessPages(true) })
	}
	group.Wait()
	storedSize := 0
	for _, mapping := range mappings {
		mapping.requireStores(t, cluster)
		storedSize += mapping.getAccessedSize()
	}
	require.Greater(t, storedSize, freeSize*9/10, "faults must succeed while the disk has space")
}

// fillers take all the space that they can get, in a directory of a mount.
var fillers = map[string]func(directory string) error{
	"fallocate": func(directory string) error {
		return repeatOnFile(directory, func(fd int, index int64) error { return unix.Fallocate(fd, 0, index<<20, 1<<20) })
	},
	"writes": func(directory string) error {
		return repeatOnFile(directory, func(fd int, _ int64) error { return getError(unix.Write(fd, make([]byte, 256<<10))) })
	},
	"large writes": func(directory string) error {
		return repeatOnFile(directory, func(fd int, _ int64) error { return getError(unix.Write(fd, make([]byte, 3<<20))) })
	},
	"attributes": func(directory string) error {
		for index := 0; ; index++ {
			path := filepath.Join(directory, fmt.Sprint(index))
			if err := unix.Mkdir(path, 0o700); err != nil {
				return err
			}
			if err := unix.Setxattr(path, "user.large", make([]byte, 60<<10), 0); err != nil {
				return err
			}
		}
	},
}

func getError(_ int, err error) error { return err }

func repeatOnFile(directory string, call func(fd int, index int64) error) (err error) {
	file := workload.MustGet(os.Create(filepath.Join(directory, "filler")))
	defer file.Close()
	for index := int64(0); err == nil; index++ {
		err = call(int(file.Fd()), index)
	}
	return err
}

func TestAllocationsLeaveTheSpaceOfStores(t *testing.T) {
	t.Parallel()
	const size, freeSize = 12 << 20, 20 << 20
	for name, fill := range fillers {
		for client := range 2 {
			t.Run(fmt.Sprintf("%s on client %d", name, client), func(t *testing.T) {
				t.Parallel()
				cluster := startFullCluster(t, freeSize)
				mapping := mapSparseFile(t, cluster.GetMountPath(0, 0), "file", size)
				mapping.accessPages(true)
				require.Equal(t, size, mapping.getAccessedSize())
				require.ErrorIs(t, fill(cluster.GetMountPath(client, 0)), unix.ENOSPC)
				mapping.requireStores(t, cluster)
			})
		}
	}
}

func TestLoadedHolesKeepNoSpace(t *testing.T) {
	t.Parallel()
	const size, freeSize = 12 << 20, 20 << 20
	cluster := startFullCluster(t, freeSize)
	loaded := mapSparseFile(t, cluster.GetMountPath(0, 0), "loaded", 3*freeSize)
	loaded.accessPages(false)
	require.Equal(t, 3*freeSize, loaded.getAccessedSize())

	stored := mapSparseFile(t, cluster.GetMountPath(1, 0), "stored", size)
	stored.accessPages(true)
	require.Equal(t, size, stored.getAccessedSize())
	loaded.accessCount = 0
	loaded.accessPages(false)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetMountPath(1, 0), "written"), make([]byte, (freeSize-size)*3/4), 0o600))
	stored.requireStores(t, cluster)
}

// A restarted server knows the owner from its log, and not which pages it has.
func TestStoresKeepTheirSpaceThroughARestart(t *testing.T) {
	t.Parallel()
	const size, freeSize = 12 << 20, 20 << 20
	cluster := startFullCluster(t, freeSize)
	mapping := mapSparseFile(t, cluster.GetMountPath(0, 0), "file", size)
	mapping.accessPages(true)
	cluster.PauseNode("client0")
	cluster.KillNode(server)
	cluster.StartNode(server)
	require.ErrorIs(t, fillers["fallocate"](cluster.GetMountPath(1, 0)), unix.ENOSPC)
	cluster.ResumeNode("client0")
	mapping.requireStores(t, cluster)
}

// At an append XFS allocates beyond the file's end, in proportion to its size. Later appends find no hole there.
func TestAppendsToALargeFileLeaveTheSpaceOfStores(t *testing.T) {
	t.Parallel()
	const logSize, size, freeSize = 32 << 20, 39 << 20, 40 << 20
	for name, extend := range map[string]func(fd int) error{
		"written":      func(fd int) error { return getError(unix.Write(fd, make([]byte, logSize))) },
		"preallocated": func(fd int) error { return unix.Fallocate(fd, 0, 0, logSize) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 2, Disk: "image", FileSystem: "xfs", ImageSize: 1 << 30})
			log := workload.MustGet(os.OpenFile(filepath.Join(cluster.GetMountPath(1, 0), "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
			defer log.Close()
			require.NoError(t, extend(int(log.Fd())))
			require.NoError(t, log.Sync())
			output, err := exec.Command("xfs_spaceman", "-c", "prealloc -s", cluster.GetExportPath(0)).CombinedOutput()
			require.NoError(t, err, "%s", output)
			limitFreeSpace(t, cluster, 1, freeSize)
			mapping := mapSparseFile(t, cluster.GetMountPath(0, 0), "file", size)
			mapping.accessPages(true)
			require.Equal(t, size, mapping.getAccessedSize())
			for err == nil {
				_, err = log.Write(make([]byte, 64<<10))
			}
			require.ErrorIs(t, err, unix.ENOSPC)
			mapping.requireStores(t, cluster)
		})
	}
}
