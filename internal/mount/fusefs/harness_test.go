package fusefs

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

// The tests are not parallel: one's child would share another's descriptors
// until its exec, and one's page faults would delay another's garbage collection.

// startMounts returns one volume's path on two mounts.
func startMounts(t *testing.T) (first, second string) {
	cluster := testcluster.Start(t, testcluster.Options{Identity: "client"})
	return cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0)
}

func openFile(t *testing.T, path string, flags int) int {
	t.Helper()
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	require.NoError(t, err, path)
	t.Cleanup(func() { unix.Close(descriptor) })
	return descriptor
}

// writeFile creates path, and its parents.
func writeFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func statFile(t *testing.T, path string) (attributes unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Stat(path, &attributes), path)
	return attributes
}

func mapFile(t *testing.T, descriptor, size, protection int) []byte {
	t.Helper()
	mapping, err := unix.Mmap(descriptor, 0, size, protection, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

const waitTimeout, waitInterval = time.Minute, 10 * time.Millisecond

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, waitInterval, description)
}
