package fusefs

import (
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/dentry"
	"nelmark.example/nelfs/internal/mount/kernel"
)

// If a dentry moves during a walk, Linux 6.1 and 6.12 revalidate it with another name than the caller's.
// The test simulates that request for a thread that revalidates "job" on a second mount.
func TestRevalidationWithOtherName(t *testing.T) {
	for kind, name := range map[string]string{"torn": "move", "later": "intermediate"} {
		t.Run(kind, func(t *testing.T) {
			m, blocking := startObservedMount(t), startObservedMount(t)
			require.NoError(t, os.MkdirAll(m.path+"/job/scratch", 0o755))
			require.NoError(t, unix.Rename(m.path+"/job", m.path+"/intermediate"))
			require.NoError(t, unix.Rename(m.path+"/intermediate", m.path+"/moved"))
			require.NoError(t, unix.Mount("tmpfs", m.path+"/moved/scratch", "tmpfs", 0, ""))
			t.Cleanup(func() { assert.NoError(t, unix.Unmount(m.path+"/moved/scratch", unix.MNT_DETACH)) })
			m.control("scan attachments")
			require.NoError(t, unix.Mkdir(m.remote+"/job", 0o755))
			require.NoError(t, unix.Mkdir(blocking.path+"/job", 0o755))
			openFile(t, blocking.path+"/job", unix.O_PATH) // keeps the dentry

			lookup := SimulatedLookup{uint32(unix.Gettid()), name}
			blocking.runDuringCall("job", func() {
				var status fuse.Status
				assert.NoError(t, m.observer.Call("Observer.SimulateStat", lookup, &status))
				assert.Contains(t, []fuse.Status{kernel.StatusStale, dentry.StatusKeepsDentry}, status) // the latter without BPF
			})
			statFile(t, blocking.path+"/job")
		})
	}
}
