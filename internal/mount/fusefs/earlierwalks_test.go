package fusefs

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// A walk finds the dentry of an attached directory, and its handler starts after a successor has the name.
func TestStalledWalkKeepsMounts(t *testing.T) {
	if !caller.CanReadKernelStacks() {
		t.Skip("the kernel shows no stacks")
	}
	for _, side := range []string{"remote", "local"} {
		t.Run(side, func(t *testing.T) {
			m := startObservedMount(t)
			require.NoError(t, os.MkdirAll(m.path+"/job/scratch", 0o755))
			require.NoError(t, unix.Mount("tmpfs", m.path+"/job/scratch", "tmpfs", 0, ""))
			t.Cleanup(func() { assert.NoError(t, unix.Unmount(m.path+"/moved/scratch", unix.MNT_DETACH)) })
			writeFile(t, m.path+"/job/scratch/marker", "mounted")
			m.control("scan attachments")

			root, threadIDs, result := openFile(t, m.path, unix.O_PATH), make(chan int), make(chan error, 1)
			go func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				m.control("lock thread", strconv.Itoa(unix.Gettid()))
				threadIDs <- unix.Gettid()
				result <- unix.Fstatat(root, "job", new(unix.Stat_t), 0)
			}()
			hold := m.control("wait")
			walker := caller.NewThread(uint32(<-threadIDs))
			defer walker.Close()
			assert.Eventually(t, func() bool { return walker.ReadKernelStack().ContainsAny("fuse_dentry_revalidate") }, waitTimeout, waitInterval)

			directory := map[string]string{"remote": m.remote, "local": m.path}[side]
			assert.NoError(t, errors.Join(unix.Rename(directory+"/job", directory+"/moved"), unix.Mkdir(directory+"/job", 0o755),
				unix.Stat(m.path+"/job", new(unix.Stat_t))))
			m.control("resume", strconv.Itoa(hold))
			assert.Equal(t, unix.ENOMEM, <-result)
			require.Equal(t, "mounted", readFile(t, m.path+"/moved/scratch/marker"))
			statFile(t, m.path+"/job")
		})
	}
}
