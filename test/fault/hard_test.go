package fault_test

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/test/libc"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// hardOutageTime exceeds every timeout of the default mount.
const hardOutageTime = 40 * time.Second

func TestHardCallsOutlastOutage(t *testing.T) {
	for _, name := range []string{"kill", "pause", "partition", "replies-lost", "hung-disk-cuts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runHardOutage(t, outages[name])
		})
	}
}

func runHardOutage(t *testing.T, outage outage) {
	const waveCount = 4
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 1, Clients: 2, Disk: "image", Proxy: true, IsHard: true, Lease: 15 * time.Minute})
	directory, observedDirectory := cluster.GetMountPath(0, 0)+"/probes", cluster.GetMountPath(1, 0)+"/probes"
	require.NoError(t, os.MkdirAll(directory+"/subdirectory", 0o755))
	workload.CreateFile(directory+"/data", "data")
	programs := map[string]*pausedProgram{}
	for name, code := range mappingCalls {
		programs[name] = startOnOwnFile(t, directory, name, code)
	}
	dataDescriptor := workload.MustGet(unix.Open(directory+"/data", unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(dataDescriptor)
	require.NoError(t, unix.Flock(dataDescriptor, unix.LOCK_EX))
	unlinked := workload.CreateUnlinkedFile(directory, observedDirectory, "unlinked")
	defer unix.Close(unlinked.Descriptor)
	var waves [waveCount][]probe
	for wave := range waves {
		waves[wave] = prepareProbes(t, directory, wave, dataDescriptor)
	}

	endOutage := outage.begin(t, cluster)
	for _, program := range programs {
		program.resume()
	}
	var calls sync.WaitGroup
	for wave, probes := range waves {
		for _, p := range probes {
			calls.Go(func() { assert.NoError(t, p.call(), "%s of wave %d", p.name, wave) })
		}
		time.Sleep(hardOutageTime / waveCount)
	}
	endOutage()
	calls.Wait()

	for name, program := range programs {
		require.NoError(t, program.waitForExit(t), name)
		require.Equal(t, name != "load", workload.ReadFile(observedDirectory + "/" + name)[0] == 'x', name)
	}
	require.ElementsMatch(t, []string{"0", "1", "2", "3"}, strings.Fields(workload.ReadFile(observedDirectory+"/log")))
	unlinked.AppendAndVerify([]byte("after the outage"))
	other := workload.MustGet(unix.Open(observedDirectory+"/data", unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(other)
	require.ErrorIs(t, unix.Flock(other, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// The server stays down until every process has exited. The client's own tests bound the delay.
func TestFatalSignalEndsHardWait(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1, IsHard: true})
	directory := cluster.GetMountPath(0, 0)
	const open = "f = os.open(NAME, os.O_RDWR | os.O_APPEND)"
	calls := map[string][2]string{
		"stat": {"[os.stat(NAME) for _ in range(20)]", "os.stat(NAME)"}, "statfs": {open, "os.fstatvfs(f)"},
		"mkdir": {"pass", "os.mkdir(NAME + '.new')"}, "unlink": {"pass", "os.unlink(NAME)"}, "rename": {"pass", "os.rename(NAME, NAME + '.new')"},
		"append": {open, "os.write(f, b'x')"}, "truncate": {open, "os.ftruncate(f, 0)"}, "chmod": {open, "os.fchmod(f, 0)"},
		"fsync": {open, "os.fsync(f)"}, "flock": {open, "fcntl.flock(f, fcntl.LOCK_EX)"}, "execve": {"os.chmod(NAME, 0o755)", "os.execv(NAME, [NAME])"},
		"unlock-at-exit":     {open + "; fcntl.lockf(f, fcntl.LOCK_EX)", "os.fstat(f)"},
		"load-beside-writer": {open + "; " + mappingCalls["load"][0], mappingCalls["load"][1]},
		"load":               mappingCalls["load"], "store": mappingCalls["store"], "large": mappingCalls["large"],
	}
	var programs []*pausedProgram
	for index, launcher := range [][]string{nil, {"env", workload.MustGet(libc.BuildLibrary(t.TempDir()))}} {
		for _, name := range slices.Sorted(maps.Keys(calls)) { // the second half follows a failed unlock
			// Each has its own directory, since a kernel lock's waiter cannot be killed.
			own := fmt.Sprint(directory, "/", name, index)
			require.NoError(t, os.Mkdir(own, 0o755))
			programs = append(programs, startOnOwnFile(t, own, "file", calls[name], launcher...))
		}
	}
	expectedTree := workload.DescribeTree(t, directory)
	cluster.KillNode(server)
	workload.WaitUntil(t, workload.CallTimeLimit, "the mount has noticed", func() bool { return strings.Contains(cluster.ReadLog("client0"), "no connection") })
	var longest time.Duration
	for index, program := range programs {
		program.resume()
		program.waitUntilBlocked(t)
		signal, start := []unix.Signal{unix.SIGKILL, unix.SIGTERM}[index%2], time.Now()
		require.NoError(t, program.command.Process.Signal(signal))
		require.EqualError(t, program.waitForExit(t), "signal: "+signal.String(), "%v", program.command)
		longest = max(longest, time.Since(start))
		require.Less(t, time.Since(start), client.CallTimeout/2, "%v has waited for a timeout", program.command.Args)
	}
	t.Logf("the slowest of %d processes took %v to exit", len(programs), longest)
	cluster.StartNode(server)
	waitForMount(t, directory)
	time.Sleep(2 * time.Second) // for late effects
	require.Equal(t, expectedTree, workload.DescribeTree(t, directory))
	locker := startPython(t, directory, "pass", "fcntl.lockf(os.open('unlock-at-exit0/file', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)")
	locker.resume()
	require.NoError(t, locker.waitForExit(t), "the killed process has kept its lock")
}

func TestHardMountThatOutlastsItsLease(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 2, Proxy: true, IsHard: true, Lease: 3 * time.Second})
	directory, otherDirectory := cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0)
	// A child copies it, since a descriptor that this process has open for writing could reach another test's child.
	shells := map[string]*pausedProgram{}
	for _, name := range []string{"unchanged", "overwritten"} {
		require.NoError(t, exec.Command("cp", "/bin/sh", directory+"/"+name).Run())
		shells[name] = startPausedProgram(t, exec.Command(directory+"/"+name, "-c", "echo; read line; exit 0"))
	}
	const expectError = "try:\n  os.write(f, b'x')\nexcept OSError as e:\n  sys.exit(e.errno)"
	locked := startOnOwnFile(t, directory, "locked", [2]string{"f = os.open(NAME, os.O_RDWR); fcntl.flock(f, fcntl.LOCK_EX)", expectError})
	appending := startOnOwnFile(t, directory, "log", [2]string{"f = os.open(NAME, os.O_WRONLY | os.O_APPEND)", "os.write(f, b'x'); os.close(f)"})
	searching := startOnOwnFile(t, directory, "present", [2]string{"pass", "assert os.path.exists(NAME)"})

	cluster.GetProxy(0, 0).SetBlocked(true, true)
	searching.resume()
	workload.WaitUntil(t, workload.CallTimeLimit, "the lease has expired", func() bool { return strings.Contains(cluster.ReadLog(server), "lease expired") })
	workload.WaitUntil(t, workload.CallTimeLimit, "the mount has noticed", func() bool { return strings.Contains(cluster.ReadLog("client0"), "no connection") })
	// The same code, so only the check can stop its process.
	workload.WaitUntil(t, workload.CallTimeLimit, "the file is no longer busy", func() bool { return exec.Command("cp", "/bin/sh", otherDirectory+"/overwritten").Run() == nil })
	for _, program := range []*pausedProgram{shells["unchanged"], shells["overwritten"], locked, appending} {
		program.resume()
		program.waitUntilBlocked(t)
	}
	cluster.GetProxy(0, 0).SetBlocked(false, false)

	require.NoError(t, searching.waitForExit(t))
	require.NoError(t, appending.waitForExit(t))
	require.Equal(t, "....x", workload.ReadFile(otherDirectory+"/log"))
	require.EqualError(t, locked.waitForExit(t), fmt.Sprint("exit status ", int(unix.EIO)))
	require.Equal(t, "....", workload.ReadFile(otherDirectory+"/locked"))
	require.NoError(t, shells["unchanged"].waitForExit(t))
	require.ErrorContains(t, shells["overwritten"].waitForExit(t), "bus error")
	workload.WaitUntil(t, workload.CallTimeLimit, "the new program runs", func() bool { return exec.Command(directory+"/overwritten", "-c", ":").Run() == nil })
}

func TestHardCallsWaitForCutOffPageOwner(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 2, Proxy: true, IsHard: true, Lease: 15 * time.Minute})
	directory := cluster.GetMountPath(1, 0)
	owner := startOnOwnFile(t, cluster.GetMountPath(0, 0), "file", mappingCalls["msync"])
	cluster.GetProxy(0, 0).SetBlocked(true, true)
	var programs []*pausedProgram
	for _, call := range []string{
		"assert os.read(os.open('file', os.O_RDONLY), 1) == b'x'",
		"assert mmap.mmap(os.open('file', os.O_RDONLY), 1, prot=mmap.PROT_READ)[0] == ord('x')",
		"os.write(os.open('file', os.O_WRONLY | os.O_APPEND), b'y')",
	} {
		programs = append(programs, startPython(t, directory, "pass", call))
		programs[len(programs)-1].resume()
	}
	time.Sleep(hardOutageTime)
	cluster.GetProxy(0, 0).SetBlocked(false, false)
	owner.resume()
	for _, program := range append(programs, owner) {
		require.NoError(t, program.waitForExit(t), "%v", program.command)
	}
	require.Equal(t, "x...y", workload.ReadFile(directory+"/file"))
}
