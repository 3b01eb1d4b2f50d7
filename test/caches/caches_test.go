// Package caches_test runs real mounts against a primary and its caches.
package caches_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

const waitTimeout = 2 * time.Minute

func TestMain(m *testing.M) { workload.RunMain(m) }

// repeatUntilHits calls use until the cache of server has answered count further calls.
func repeatUntilHits(t *testing.T, cluster *testcluster.Cluster, server, count int, use func()) {
	t.Helper()
	expectedCount := cluster.ReadHitCount(server) + count
	workload.WaitUntil(t, waitTimeout, "the cache answers", func() bool {
		use()
		return cluster.ReadHitCount(server) >= expectedCount
	})
}

func makeVersion(version, size int) []byte {
	return bytes.Repeat([]byte{byte('a' + version)}, size+version)
}

func TestEachKindOfCallSeesEachChange(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{UsesCaches: true})
	writer, reader := cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0)
	for version := range 3 {
		directory, content := fmt.Sprint("v", version), makeVersion(version, 1200<<10)
		require.NoError(t, os.Mkdir(filepath.Join(writer, directory), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(writer, directory, "file"), content, 0o644))
		require.NoError(t, os.WriteFile(filepath.Join(writer, "overwritten"), content[:5000+version], 0o644))
		require.NoError(t, os.Symlink(directory, filepath.Join(writer, "next")))
		require.NoError(t, os.Rename(filepath.Join(writer, "next"), filepath.Join(writer, "current")))
		repeatUntilHits(t, cluster, 1, 40, func() {
			require.EqualValues(t, len(content), workload.MustGet(os.Stat(filepath.Join(reader, "current/file"))).Size())
			require.Equal(t, directory, workload.MustGet(os.Readlink(filepath.Join(reader, "current"))))
			require.ErrorIs(t, unix.Access(filepath.Join(reader, fmt.Sprint("v", version+1)), unix.F_OK), unix.ENOENT)
			require.Len(t, workload.MustGet(os.ReadDir(reader)), version+3)
			require.Equal(t, content[:5000+version], workload.MustGet(os.ReadFile(filepath.Join(reader, "overwritten"))))
			require.True(t, bytes.Equal(content, workload.MustGet(os.ReadFile(filepath.Join(reader, "current/file")))))
		})
	}
}

func TestReplacedSymlinkLeadsToCurrentVersion(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{UsesCaches: true})
	writer := cluster.GetMountPath(0, 0)
	publishVersion := func(version int64) {
		directory := fmt.Sprint("v", version)
		require.NoError(t, os.Mkdir(filepath.Join(writer, directory), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(writer, directory, "file"), make([]byte, version), 0o644))
		require.NoError(t, os.Symlink(directory, filepath.Join(writer, "next")))
		require.NoError(t, os.Rename(filepath.Join(writer, "next"), filepath.Join(writer, "current")))
	}
	publishVersion(0)
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	var publishedVersion atomic.Int64
	defer readers.Wait()
	defer stop()
	for index := range 4 {
		readers.Go(func() {
			for isCorrect := true; isCorrect && ctx.Err() == nil; {
				minVersion := publishedVersion.Load()
				content, err := os.ReadFile(filepath.Join(cluster.GetMountPath(index%2, 0), "current/file"))
				isCorrect = assert.NoError(t, err) && assert.GreaterOrEqual(t, int64(len(content)), minVersion)
			}
		})
	}
	for publishedVersion.Load() < 100 {
		publishVersion(publishedVersion.Load() + 1)
		publishedVersion.Add(1)
	}
}

func TestPagesFromCacheAreRecalled(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{UsesCaches: true})
	const pageCount = 64
	path, pageSize := filepath.Join(cluster.GetMountPath(0, 0), "library"), os.Getpagesize()
	require.NoError(t, os.WriteFile(path, makeVersion(0, pageCount*pageSize), 0o644))
	writer, reader := workload.MustGet(os.OpenFile(path, os.O_WRONLY, 0)), workload.MustGet(os.Open(filepath.Join(cluster.GetMountPath(1, 0), "library")))
	defer writer.Close()
	defer reader.Close()
	mapping := workload.MustGet(unix.Mmap(int(reader.Fd()), 0, pageCount*pageSize, unix.PROT_READ, unix.MAP_SHARED))
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	require.NoError(t, unix.Madvise(mapping, unix.MADV_RANDOM))
	version, loaded := 0, make([]byte, len(mapping))
	// Nothing but page faults reaches the cache.
	repeatUntilHits(t, cluster, 1, 50, func() {
		version = (version + 1) % 26
		expected := makeVersion(version, len(mapping))[:len(mapping)]
		workload.MustGet(writer.WriteAt(expected, 0))
		for offset := 0; offset < len(mapping); offset += pageSize {
			require.NoError(t, workload.CopyInKernel(loaded[offset:][:pageSize], mapping[offset:][:pageSize]))
			if offset == 0 {
				time.Sleep(50 * time.Millisecond) // the file then has a page version
			}
		}
		require.True(t, bytes.Equal(expected, loaded), "the mapping lacks version %d", version)
	})
}

func TestProgramRunsThroughCache(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{UsesCaches: true})
	for _, name := range []string{"true", "false"} {
		require.NoError(t, os.WriteFile(filepath.Join(cluster.GetMountPath(0, 0), "program"), workload.MustGet(os.ReadFile("/bin/"+name)), 0o755))
		repeatUntilHits(t, cluster, 1, 5, func() {
			command := exec.CommandContext(t.Context(), "sh", "-c", `"$0"`, filepath.Join(cluster.GetMountPath(1, 0), "program"))
			_ = command.Run()
			require.Equal(t, map[string]int{"true": 0, "false": 1}[name], command.ProcessState.ExitCode())
		})
	}
}

// openAndUnlink opens a file repeatedly on one mount, while another unlinks it. Each open that succeeds must keep its data.
func openAndUnlink(writer, reader, name string) error {
	content := []byte(name)
	if err := os.WriteFile(filepath.Join(writer, name), content, 0o644); err != nil {
		return err
	}
	var files []*os.File
	unlinked := make(chan error, 1)
	for {
		file, err := os.Open(filepath.Join(reader, name))
		if os.IsNotExist(err) && len(files) >= 8 {
			break
		} else if err != nil {
			return err
		}
		defer file.Close()
		if files = append(files, file); len(files) == 8 {
			go func() { unlinked <- os.Remove(filepath.Join(writer, name)) }()
		}
	}
	actual := make([]byte, len(content))
	if _, err := files[len(files)-1].ReadAt(actual, 0); err != nil || !bytes.Equal(actual, content) {
		return fmt.Errorf("the unlinked file %s has %q, and its read gave %w", name, actual, err)
	}
	return <-unlinked
}

func TestKilledCacheLeaksNoOrphan(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{UsesCaches: true, Proxy: true})
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var fileCount atomic.Int64
	defer callers.Wait()
	defer stop()
	for range 6 {
		callers.Go(func() {
			var err error
			for ctx.Err() == nil && err == nil {
				err = openAndUnlink(cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0), fmt.Sprint("file", fileCount.Add(1)))
			}
			assert.NoError(t, err)
		})
	}
	for range 3 {
		repeatUntilHits(t, cluster, 1, 100, func() { require.False(t, t.Failed()) })
		// The primary grants holds for replies that the mount never gets.
		proxy := cluster.GetProxy(1, 1)
		proxy.SetBlocked(false, true)
		time.Sleep(20 * time.Millisecond)
		cluster.KillNode("server1")
		proxy.ResetConnections()
		proxy.SetBlocked(false, false)
		cluster.StartNode("server1")
	}
	stop()
	callers.Wait()
	workload.WaitUntil(t, waitTimeout, "the orphan directory is empty", func() bool {
		return len(workload.MustGet(os.ReadDir(filepath.Join(cluster.GetStatePath(0), "orphans")))) == 0
	})
}

func TestCacheFollowsFailover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{UsesCaches: true, Servers: 3, Replicas: 2})
	cluster.WaitForSync()
	primary := cluster.GetPrimary(0)
	cache := 0 + 1 + 2 - primary - cluster.GetStandby(0)
	writeAndRead := func(version int) {
		require.NoError(t, os.WriteFile(filepath.Join(cluster.GetMountPath(0, 0), "file"), makeVersion(version, 100), 0o644))
		repeatUntilHits(t, cluster, cache, 20, func() {
			require.Equal(t, makeVersion(version, 100), workload.MustGet(os.ReadFile(filepath.Join(cluster.GetMountPath(1, 0), "file"))))
		})
	}
	writeAndRead(0)
	cluster.PauseNode(fmt.Sprint("server", primary)) // which leaves the cache's links open
	writeAndRead(1)
	cluster.ResumeNode(fmt.Sprint("server", primary))
	cluster.WaitForSync()
	require.NoError(t, cluster.SwitchPrimary(0))
	writeAndRead(2)
}
