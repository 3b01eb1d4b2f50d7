package permission

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// mapAs maps the content of a file from createFile until the test ends.
func mapAs(t *testing.T, caller user, path string, flags int) []byte {
	protection := choose(flags == unix.O_RDWR, unix.PROT_READ|unix.PROT_WRITE, unix.PROT_READ)
	memory, err := unix.Mmap(openAs(t, caller, path, flags), 0, len("content"), protection, unix.MAP_SHARED)
	if !dirpair.ProbeKernel(t).HasSharedMappings {
		require.Equal(t, unix.ENODEV, err)
		t.Skip("this kernel refuses MAP_SHARED on a mount")
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	return memory
}

func TestRevocationAndSharedMappings(t *testing.T) {
	f, leaver := startFixture(t, testcluster.Options{}, member), newUser(61003, renderGID)
	store := func(memory []byte, data string) error { return workload.CopyInKernel(memory, []byte(data)) }
	load := func(memory []byte) error { return workload.CopyInKernel(make([]byte, 1), memory) }
	runCase := func(name string, run func(t *testing.T, path string) (expected string)) {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, f.setUser(leaver))
			expected := run(t, f.createFile(t, name, 0o060, 0, renderGID))
			require.Equal(t, expected, string(workload.MustGet(os.ReadFile(f.getPath(0, name)))))
		})
	}
	runCase("another user's store survives", func(t *testing.T, path string) string {
		memory := mapAs(t, member, path, unix.O_RDWR)
		mapAs(t, leaver, path, unix.O_RDWR) // the kernel writes back through the latest
		require.NoError(t, f.setUser(newUser(leaver.UID)))
		require.NoError(t, store(memory, "changed"))
		require.NoError(t, unix.Msync(memory, unix.MS_SYNC))
		return "changed"
	})
	runCase("an earlier store survives, and later ones fault", func(t *testing.T, path string) string {
		memory := mapAs(t, leaver, path, unix.O_RDWR)
		require.NoError(t, store(memory, "changed"))
		require.NoError(t, f.removeUser(leaver.UID))
		require.NoError(t, unix.Msync(memory, unix.MS_SYNC))
		require.Eventually(t, func() bool { return load(memory) != nil }, time.Minute, time.Millisecond)
		return "changed"
	})
	runCase("an earlier store to a reader's page survives", func(t *testing.T, path string) string {
		memory := mapAs(t, leaver, path, unix.O_RDWR)
		require.NoError(t, load(mapAs(t, member, path, unix.O_RDONLY)))
		require.NoError(t, store(memory, "changed"))
		require.NoError(t, f.removeUser(leaver.UID))
		return "changed"
	})
	runCase("a reader's page gives no permission to write", func(t *testing.T, path string) string {
		memory := mapAs(t, leaver, path, unix.O_RDWR)
		require.NoError(t, f.removeUser(leaver.UID))
		require.Error(t, store(memory, "changed"))
		require.NoError(t, load(mapAs(t, member, path, unix.O_RDONLY)))
		require.NoError(t, store(memory, "changed"))
		require.ErrorIs(t, unix.Msync(memory, unix.MS_SYNC), unix.EACCES)
		return "content"
	})
}
