package fault_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// outage makes server0 unreachable for client0.
type outage struct {
	// begin returns the function that ends the outage.
	begin func(*testing.T, *testcluster.Cluster) (end func())
	// isPartition: client1 still reaches the server.
	isPartition bool
	// allowsReads: the server is alive, so a read may return its right result.
	allowsReads bool
}

func newPartition(blockToServer, blockToClient bool) outage {
	return outage{isPartition: true, begin: func(_ *testing.T, cluster *testcluster.Cluster) func() {
		cluster.GetProxy(0, 0).SetBlocked(blockToServer, blockToClient)
		return func() {
			// The withheld requests arrive first: after a new connection the server would refuse them for that reason alone.
			cluster.GetProxy(0, 0).SetBlocked(false, true)
			time.Sleep(time.Second)
			cluster.GetProxy(0, 0).SetBlocked(false, false)
		}
	}}
}

var outages = map[string]outage{
	"kill": {begin: func(_ *testing.T, cluster *testcluster.Cluster) func() {
		cluster.KillNode(server)
		return func() { cluster.StartNode(server) }
	}},
	"pause": {begin: func(_ *testing.T, cluster *testcluster.Cluster) func() {
		cluster.PauseNode(server)
		return func() { cluster.ResumeNode(server) }
	}},
	"partition":      newPartition(true, true),
	"requests-lost":  newPartition(true, false),
	"replies-lost":   newPartition(false, true),
	"hung-disk":      {allowsReads: true, begin: func(_ *testing.T, cluster *testcluster.Cluster) func() { return cluster.FreezeDisk(0) }},
	"hung-disk-cuts": {allowsReads: true, begin: freezeDiskAndCutConnections},
}

// freezeDiskAndCutConnections makes the client retransmit to a server that
// accepts connections and can finish no mutation.
func freezeDiskAndCutConnections(t *testing.T, cluster *testcluster.Cluster) (thaw func()) {
	for _, delay := range []time.Duration{5 * time.Second, 26 * time.Second} {
		timer := time.AfterFunc(delay, cluster.GetProxy(0, 0).ResetConnections)
		t.Cleanup(func() { timer.Stop() })
	}
	return cluster.FreezeDisk(0)
}

// waveDelays are the times, from the start of the outage, at which a set of
// probes starts: twenty at once, and others until after the first ones time out.
var waveDelays = append(make([]time.Duration, 20), 8*time.Second, 16*time.Second, 24*time.Second, 27*time.Second)

// probe is one system call during an outage.
type probe struct {
	name       string
	isMutation bool
	call       func() error
}

type probeResult struct {
	probe
	wave     int
	err      error
	duration time.Duration
}

// prepareProbes returns calls that all use the same directory and files, so
// that the kernel queues them behind each other's inode locks.
func prepareProbes(t *testing.T, directory string, wave int, dataDescriptor int) []probe {
	getPath := func(prefix string) string { return fmt.Sprint(directory, "/", prefix, wave) }
	workload.CreateFile(getPath("to-rename"), "")
	workload.CreateFile(getPath("to-unlink"), "")
	log := workload.MustGet(unix.Open(directory+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND|unix.O_CLOEXEC, 0o644))
	t.Cleanup(func() { unix.Close(log) })
	open := func(path string, flags int) error {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
		if err == nil {
			unix.Close(descriptor)
		}
		return err
	}
	return []probe{
		{"mkdir", true, func() error { return unix.Mkdir(getPath("directory"), 0o755) }},
		{"create", true, func() error { return open(getPath("created"), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL) }},
		{"link", true, func() error { return unix.Link(directory+"/data", getPath("link")) }},
		{"rename", true, func() error { return unix.Rename(getPath("to-rename"), getPath("subdirectory/renamed")) }},
		{"unlink", true, func() error { return unix.Unlink(getPath("to-unlink")) }},
		{"fchmod", true, func() error { return unix.Fchmod(log, 0o600) }},
		{"append", true, func() error { _, err := unix.Write(log, fmt.Appendln(nil, wave)); return err }},
		{"stat", false, func() error { return unix.Stat(directory+"/data", new(unix.Stat_t)) }},
		{"open", false, func() error { return open(directory+"/data", unix.O_RDONLY) }},
		{"read", false, func() error { _, err := unix.Pread(dataDescriptor, make([]byte, 4), 0); return err }},
		{"fstat", false, func() error { return unix.Fstat(dataDescriptor, new(unix.Stat_t)) }},
		{"fstatfs", false, func() error { return unix.Fstatfs(dataDescriptor, new(unix.Statfs_t)) }},
	}
}

// takeSnapshot returns everything that a probe can change.
func takeSnapshot(t *testing.T, directory string) (snapshot []string) {
	require.NoError(t, filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
		if err == nil {
			snapshot = append(snapshot, fmt.Sprint(strings.TrimPrefix(path, directory), " ", info.Mode()))
		}
		return err
	}))
	appends := strings.Fields(workload.ReadFile(directory + "/log"))
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(appends))), len(appends), "an append was applied twice")
	return append(snapshot, appends...)
}

// The probes block about 1,700 threads. The runtime creates them one at a time, and meanwhile
// delays all goroutines, those of every Proxy included. So no other test runs in parallel.
func TestUnreachableServer(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOutage(t, outage)
		})
	}
}

func runOutage(t *testing.T, outage outage) {
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 2, Clients: 2, Disk: "image", Proxy: true})
	directory, observedDirectory := cluster.GetMountPath(0, 0)+"/probes", cluster.GetMountPath(1, 0)+"/probes"
	require.NoError(t, os.MkdirAll(directory+"/subdirectory", 0o755))
	workload.CreateFile(directory+"/data", "data")
	dataDescriptor := workload.MustGet(unix.Open(directory+"/data", unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(dataDescriptor)
	unlinked := workload.CreateUnlinkedFile(directory, observedDirectory, "unlinked")
	defer unix.Close(unlinked.Descriptor)
	var waves [][]probe
	for wave := range waveDelays {
		waves = append(waves, prepareProbes(t, directory, wave, dataDescriptor))
	}
	recording := workload.StartRecording(t, getMountPaths(cluster, 2), 1)

	endOutage := outage.begin(t, cluster)
	// A cache has the server validate its replies, so it can answer a mount that is cut off from only the server.
	runProbes(t, waves, outage.allowsReads || outage.isPartition && cluster.UsesCaches(), cluster.GetMountPath(0, 1))
	if !outage.isPartition {
		endOutage()
		waitForMount(t, observedDirectory)
	}
	afterFailures := takeSnapshot(t, observedDirectory)
	if outage.isPartition {
		endOutage() // The proxy now delivers the requests that it withheld.
	}

	waitForMount(t, directory)
	require.NoError(t, unix.Fstat(dataDescriptor, new(unix.Stat_t)))
	unlinked.AppendAndVerify([]byte("after the outage"))
	time.Sleep(2 * time.Second) // for late effects, and for the workers to observe them
	require.Equal(t, afterFailures, takeSnapshot(t, directory), "a call took effect after it had failed")
	workload.StopProcesses(t, recording.Processes)
	require.Positive(t, recording.Verify(t).UnknownOutcomes)
}

// runProbes requires that every probe fails in time, and that otherVolume
// completes mutations while the probes are still blocked.
func runProbes(t *testing.T, waves [][]probe, allowsReads bool, otherVolume string) {
	results := make(chan probeResult, len(waves)*len(waves[0]))
	var hasMutationReturned atomic.Bool
	for wave, probes := range waves {
		for _, p := range probes {
			time.AfterFunc(waveDelays[wave], func() {
				start := time.Now()
				err := p.call()
				hasMutationReturned.CompareAndSwap(false, p.isMutation)
				results <- probeResult{p, wave, err, time.Since(start)}
			})
		}
	}
	timeout := time.After(slices.Max(waveDelays) + workload.CallTimeLimit)
	time.Sleep(time.Second)
	for index := range 10 {
		require.NoError(t, os.WriteFile(fmt.Sprint(otherVolume, "/", index), []byte("unaffected"), 0o644))
	}
	require.False(t, hasMutationReturned.Load(), "the other volume waited for the unreachable one, or a call failed early")

	var longest time.Duration
	for pendingCount := cap(results); pendingCount > 0; pendingCount-- {
		select {
		case p := <-results:
			longest = max(longest, p.duration)
			assert.LessOrEqual(t, p.duration, workload.CallTimeLimit, "%s of wave %d", p.name, p.wave)
			if p.err != nil || p.isMutation || !allowsReads {
				assert.Contains(t, []error{unix.ETIMEDOUT, unix.EIO}, p.err, "%s of wave %d", p.name, p.wave)
			}
		case <-timeout:
			t.Fatalf("%d calls have not returned after %v", pendingCount, workload.CallTimeLimit)
		}
	}
	t.Logf("%d probes; the longest took %v", cap(results), longest)
}

// waitForMount returns when a mount has recovered from an outage.
func waitForMount(t *testing.T, path string) {
	workload.WaitUntil(t, workload.CallTimeLimit, path+" works again", func() bool { return unix.Stat(path, new(unix.Stat_t)) == nil })
}
