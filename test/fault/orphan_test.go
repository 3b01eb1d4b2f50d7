package fault_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

const (
	orphanSize = 32 << 20
	// reapTimeout is well below the default lease, so a test with that lease
	// cannot pass because a session expired.
	reapTimeout = 30 * time.Second
	// retentionDelay gives the server time to free an orphan wrongly.
	retentionDelay = 2 * time.Second
	shortLease     = 6 * time.Second
	holderNode     = "client0"
)

var orphanContent = bytes.Repeat([]byte("orphan\n\x00"), orphanSize/8)

// orphan is a large file that client0 holds and client1 has unlinked.
type orphan struct {
	*testcluster.Cluster
	t          *testing.T
	descriptor int
	freeSpace  int64 // on the server's disk, before the file was written
}

// createOrphan opens the file with openFlags.
func createOrphan(t *testing.T, lease time.Duration, openFlags int) *orphan {
	t.Parallel()
	o := &orphan{Cluster: testcluster.Start(t, testcluster.Options{Disk: "image", Lease: lease}), t: t}
	o.freeSpace = o.getFreeSpace()
	require.NoError(t, os.WriteFile(o.GetMountPath(1, 0)+"/file", orphanContent, 0o644))
	o.descriptor = workload.MustGet(unix.Open(o.GetMountPath(0, 0)+"/file", openFlags|unix.O_CLOEXEC, 0))
	t.Cleanup(o.closeDescriptor)
	require.NoError(t, os.Remove(o.GetMountPath(1, 0)+"/file"))
	return o
}

func (o *orphan) closeDescriptor() {
	unix.Close(o.descriptor)
	o.descriptor = -1
}

func (o *orphan) pauseHolder() {
	o.PauseNode(holderNode)
	o.t.Cleanup(func() { o.ResumeNode(holderNode) }) // Otherwise closeDescriptor would block after a failure.
}

func (o *orphan) getFreeSpace() int64 {
	var usage unix.Statfs_t
	require.NoError(o.t, unix.Statfs(o.GetExportPath(0), &usage))
	return int64(usage.Bfree) * usage.Bsize
}

func (o *orphan) isFreed() bool { return o.freeSpace-o.getFreeSpace() < orphanSize/2 }

func (o *orphan) requireRetained() {
	time.Sleep(retentionDelay)
	require.False(o.t, o.isFreed(), "the orphan was freed while it had a holder")
}

// requireReadable reopens the file through /proc, which works for O_PATH too.
func (o *orphan) requireReadable() {
	content, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", o.descriptor))
	require.NoError(o.t, err)
	require.True(o.t, bytes.Equal(orphanContent, content), "read %d bytes that differ from those written", len(content))
}

func (o *orphan) waitUntilFreed() {
	workload.WaitUntil(o.t, reapTimeout, "the orphan's space is free", o.isFreed)
	requireNoOrphans(o.t, o.Cluster)
}

func requireNoOrphans(t *testing.T, cluster *testcluster.Cluster) {
	workload.WaitUntil(t, reapTimeout, "the orphan directory is empty", func() bool {
		return len(workload.MustGet(os.ReadDir(filepath.Join(cluster.GetStatePath(0), "orphans")))) == 0
	})
}

func TestOrphanLivesUntilLastClose(t *testing.T) {
	t.Parallel()
	for name, openFlags := range map[string]int{"O_RDONLY": unix.O_RDONLY, "O_PATH": unix.O_PATH} {
		t.Run(name, func(t *testing.T) {
			o := createOrphan(t, 0, openFlags)
			for _, injectFault := range []func(*testcluster.Cluster){func(*testcluster.Cluster) {}, restartServer, cutServerPower} {
				injectFault(o.Cluster)
				o.requireRetained()
				o.requireReadable()
			}
			second := workload.MustGet(unix.Open(fmt.Sprint("/proc/self/fd/", o.descriptor), openFlags|unix.O_CLOEXEC, 0))
			o.closeDescriptor()
			o.descriptor = second
			o.requireRetained()
			o.requireReadable()
			o.closeDescriptor()
			o.waitUntilFreed()
		})
	}
}

func TestOrphanLivesUntilUnmapped(t *testing.T) {
	o := createOrphan(t, 0, unix.O_RDONLY)
	mapping := workload.MustGet(unix.Mmap(o.descriptor, 0, orphanSize, unix.PROT_READ, unix.MAP_PRIVATE))
	o.closeDescriptor()
	restartServer(o.Cluster)
	o.requireRetained()
	// Through a system call, a failed page fault is an error and not SIGBUS.
	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.WriteFile(copyPath, mapping, 0o600))
	require.True(t, bytes.Equal(orphanContent, workload.MustGet(os.ReadFile(copyPath))))
	require.NoError(t, unix.Munmap(mapping))
	o.waitUntilFreed()
}

// After a restart, the server does not know what the paused client holds.
func TestOrphanWaitsForAbsentHolder(t *testing.T) {
	o := createOrphan(t, 0, unix.O_RDONLY)
	o.pauseHolder()
	restartServer(o.Cluster)
	require.NoError(t, os.WriteFile(o.GetMountPath(1, 0)+"/other", nil, 0o644), "there is no grace period")
	o.requireRetained()
	o.ResumeNode(holderNode)
	o.requireReadable()
	o.closeDescriptor()
	o.waitUntilFreed()
}

func TestOrphanClosedWhileServerIsDownIsFreed(t *testing.T) {
	o := createOrphan(t, 0, unix.O_RDONLY)
	o.KillNode(server)
	o.closeDescriptor()
	o.StartNode(server)
	o.waitUntilFreed()
}

func TestLeaseStandsStillWhileServerIsAway(t *testing.T) {
	o := createOrphan(t, shortLease, unix.O_RDONLY)
	o.PauseNode(server)
	time.Sleep(2 * shortLease)
	o.ResumeNode(server)
	o.requireRetained()
	o.requireReadable()
	o.KillNode(server)
	time.Sleep(2 * shortLease)
	o.StartNode(server)
	o.requireRetained()
	o.requireReadable()
}

func TestOrphanIsFreedWhenHolderExpires(t *testing.T) {
	o := createOrphan(t, shortLease, unix.O_RDONLY)
	lastCall := time.Now()
	require.NoError(t, unix.Fstat(o.descriptor, new(unix.Stat_t)))
	o.pauseHolder()
	o.waitUntilFreed()
	require.GreaterOrEqual(t, time.Since(lastCall), shortLease, "the orphan was freed before the lease ended")

	o.ResumeNode(holderNode)
	require.NoError(t, os.WriteFile(o.GetMountPath(0, 0)+"/other", orphanContent, 0o644), "the mount gets a new session")
	_, err := unix.Pread(o.descriptor, make([]byte, 1), 0)
	require.Contains(t, []error{unix.ESTALE, unix.EIO}, err)
}

func TestKilledClientExpiresAcrossServerRestart(t *testing.T) {
	o := createOrphan(t, shortLease, unix.O_RDONLY)
	o.KillNode(holderNode)
	restartServer(o.Cluster)
	o.waitUntilFreed()
}

func TestRestartedClientFreesOrphanAtOnce(t *testing.T) {
	o := createOrphan(t, 0, unix.O_RDONLY)
	o.KillNode(holderNode)
	o.requireRetained()
	o.StartNode(holderNode)
	o.waitUntilFreed()
}

// The client is killed with mutations in flight, orphans, and a lock. More of
// its slots are occupied over the test than one session has.
func TestKilledClientLeaksNothing(t *testing.T) {
	t.Parallel()
	const restartCount, jobCount = 20, 8
	cluster := testcluster.Start(t, testcluster.Options{})
	countDescriptors := func() int {
		links := workload.MustGet(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", cluster.GetPID(server))))
		return len(slices.DeleteFunc(links, func(link string) bool {
			target, _ := os.Readlink(link)
			return target == "/proc/loadavg" // internal/sys/spin opens it at its first use
		}))
	}
	if cluster.UsesCaches() { // the cache keeps the links that its first call opens
		workload.WaitUntil(t, reapTimeout, "the cache answers", func() bool {
			workload.MustGet(os.Stat(cluster.GetMountPath(0, 0)))
			return cluster.ReadHitCount(1) > 0
		})
	}
	initialDescriptorCount := countDescriptors()
	for restart := range restartCount {
		directory := fmt.Sprint(cluster.GetMountPath(0, 0), "/", restart)
		jobs := workload.StartJobs(t, []string{directory}, jobCount)
		locked := workload.MustGet(os.OpenFile(cluster.GetMountPath(0, 0)+"/locked", os.O_RDWR|os.O_CREATE, 0o644))
		require.NoError(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX|unix.LOCK_NB), "the predecessor's lock has ended")
		cluster.KillNode(holderNode)
		for _, job := range jobs {
			<-job.Exited
			require.ErrorAs(t, job.Err, new(*exec.ExitError), "calls on a dead mount fail")
		}
		_ = locked.Close() // Its mount is dead.
		cluster.StartNode(holderNode)
	}
	requireNoOrphans(t, cluster)
	workload.WaitUntil(t, reapTimeout, fmt.Sprintf("the server has %d descriptors again", initialDescriptorCount), func() bool {
		return countDescriptors() <= initialDescriptorCount
	})
}
