package membuffer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAllocationIsLimitedAndAccounted(t *testing.T) {
	_, err := Allocate(1 << 50)
	require.ErrorIs(t, err, unix.ENOMEM)
	buffer, err := Allocate(5000)
	require.NoError(t, err)
	require.Equal(t, make([]byte, 5000), buffer)
	require.EqualValues(t, 5000, totalSize.Load())
	Free(buffer)
	require.Zero(t, totalSize.Load())
}

func TestCgroupLimitIsTheLowestOfAllAncestors(t *testing.T) {
	root := t.TempDir()
	for name, content := range map[string]string{
		"version2": "0::/slice/unit\n", "slice/memory.max": "3000\n", "slice/unit/memory.max": "max\n",
		"version1": "5:cpu:/slice\n4:memory:/outside/container\n", "memory/memory.limit_in_bytes": "7000\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
	}
	require.EqualValues(t, 3000, readCgroupLimit(filepath.Join(root, "version2"), root))
	require.EqualValues(t, 7000, readCgroupLimit(filepath.Join(root, "version1"), root))
}
