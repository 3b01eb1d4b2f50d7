package fault_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// repeatCount calls exceed workload.CallTimeLimit if each waits for a silent client.
const repeatCount = 15

// copyProgram uses a child, since another test's fork would inherit a descriptor of this process.
func copyProgram(t *testing.T, destination string) {
	output, err := exec.Command("cp", "/bin/dash", destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// startScript runs script in the shell at path, which then waits until finish requires that it has survived.
// env executes it, so that no vfork of this process waits for a mount.
func startScript(t *testing.T, path, script, argument string) (finish func()) {
	command := exec.Command("env", path, "-c", script+"; echo started; read line; echo finished", argument)
	input, output := workload.MustGet(command.StdinPipe()), bufio.NewReader(workload.MustGet(command.StdoutPipe()))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	require.Equal(t, "started\n", workload.MustGet(output.ReadString('\n')))
	return func() {
		require.NoError(t, input.Close())
		require.Equal(t, "finished\n", string(workload.MustGet(io.ReadAll(output))))
		require.NoError(t, command.Wait())
	}
}

func requireTextBusy(t *testing.T, path string) {
	start := time.Now()
	for range repeatCount {
		for _, flags := range []int{unix.O_WRONLY, unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC} {
			_, err := os.OpenFile(path, flags, 0o755)
			require.ErrorIs(t, err, unix.ETXTBSY)
		}
		require.ErrorIs(t, os.Truncate(path, 1), unix.ETXTBSY)
	}
	require.Less(t, time.Since(start), workload.CallTimeLimit)
}

// serverFaults occur while a client is silent. All but the first make the server forget that client's holds.
var serverFaults = map[string]struct {
	replicaCount int
	injectFault  func(*testcluster.Cluster)
}{
	"pause":      {1, func(*testcluster.Cluster) {}},
	"power loss": {1, cutServerPower},
	"checkpoint": {1, func(cluster *testcluster.Cluster) {
		cluster.StopNode(server)
		cluster.StartNode(server)
	}},
	"failover": {2, func(cluster *testcluster.Cluster) {
		cluster.WaitForSync()
		cluster.KillNode(fmt.Sprint("server", cluster.GetPrimary(0)))
	}},
}

func TestProgramOfSilentClientStaysBusy(t *testing.T) {
	for name, c := range serverFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Replicas: c.replicaCount})
			running, idle := cluster.GetMountPath(0, 0)+"/running", cluster.GetMountPath(0, 0)+"/idle"
			copyProgram(t, running)
			copyProgram(t, idle)
			finish := startScript(t, cluster.GetMountPath(1, 0)+"/running", "true", "")
			cluster.PauseNode("client1")
			c.injectFault(cluster)
			requireTextBusy(t, running)
			require.NoError(t, os.Truncate(idle, 0))
			cluster.ResumeNode("client1")
			require.FileExists(t, cluster.GetMountPath(1, 0)+"/idle") // The client is silent until it has reconnected.
			finish()
			require.NoError(t, os.Truncate(running, 0))
		})
	}
}

// executeProgram returns the error of the exec of path. env executes it, so that no vfork of this process waits for a mount.
func executeProgram(path string) error {
	command := exec.Command("env", path, "-c", "true")
	command.Env = []string{"LC_ALL=C"}
	output, err := command.CombinedOutput()
	if bytes.Contains(output, []byte("Text file busy")) {
		return unix.ETXTBSY
	}
	return err
}

// startCopy has cp write a program to destination, and keep it open until finish.
func startCopy(t *testing.T, destination string, mode uint32) (finish func()) {
	source := t.TempDir() + "/source"
	require.NoError(t, unix.Mkfifo(source, mode))
	command := exec.Command("cp", source, destination)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	input, content := workload.MustGet(os.OpenFile(source, os.O_WRONLY, 0)), workload.MustGet(os.ReadFile("/bin/dash"))
	workload.MustGet(input.Write(content))
	workload.WaitUntil(t, workload.CallTimeLimit, "cp has written the program", func() bool {
		info, err := os.Stat(destination)
		return err == nil && info.Size() == int64(len(content))
	})
	return func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	}
}

// A file that a silent client has open for writing cannot be executed, whenever it became a program.
func TestProgramOfSilentWriterStaysBusy(t *testing.T) {
	for name, c := range serverFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Replicas: c.replicaCount})
			healthy, silent := cluster.GetMountPath(0, 0)+"/", cluster.GetMountPath(1, 0)+"/"
			for _, program := range []string{"idle", "opened"} {
				copyProgram(t, healthy+program)
			}
			require.NoError(t, os.WriteFile(healthy+"truncated", []byte("x"), 0o755))
			modes := map[string]uint32{"created": 0o755, "truncated": 0o755, "chmod before": 0o644, "chmod after": 0o644, "acl": 0o644}
			finishers := map[string]func(){"opened": startScript(t, "/bin/dash", `exec 3>>"$0"`, silent+"opened")}
			for program, mode := range modes {
				finishers[program] = startCopy(t, silent+program, mode)
				// Otherwise calls on the file would wait for the replay of its deferred writes.
				require.NoError(t, os.Chtimes(healthy+program, time.Now(), time.Now()))
			}
			require.NoError(t, os.Chmod(healthy+"chmod before", 0o755))
			require.NoError(t, exec.Command("setfacl", "-m", "u:1:rx", healthy+"acl").Run())
			cluster.PauseNode("client1")
			c.injectFault(cluster)
			require.NoError(t, os.Chmod(healthy+"chmod after", 0o755))
			for program := range finishers {
				require.ErrorIs(t, executeProgram(healthy+program), unix.ETXTBSY, program)
			}
			require.NoError(t, executeProgram(healthy+"idle"))
			cluster.ResumeNode("client1")
			require.FileExists(t, silent+"idle") // The client is silent until it has reconnected.
			for program, finish := range finishers {
				finish()
				require.NoError(t, executeProgram(healthy+program), program)
			}
		})
	}
}

// The tests below keep descriptors on a paused mount. They do not run in
// parallel, since another test's child would block in closing them.

func TestSilentLockHolderIsWaitedForOnce(t *testing.T) {
	const pollerCount = 100
	cluster := testcluster.Start(t, testcluster.Options{})
	holder, pollers := openLog(t, cluster.GetMountPath(1, 0)), make([]*os.File, pollerCount)
	for index := range pollers {
		pollers[index] = openLog(t, cluster.GetMountPath(0, 0))
	}
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	cluster.PauseNode("client1")
	defer cluster.ResumeNode("client1")
	start, results := time.Now(), make(chan error, pollerCount*repeatCount)
	for _, poller := range pollers {
		go func() {
			for range repeatCount {
				results <- unix.Flock(int(poller.Fd()), unix.LOCK_EX|unix.LOCK_NB)
			}
		}()
	}
	var longestDuration time.Duration
	for len(results) < cap(results) {
		callStart := time.Now()
		require.NoError(t, os.WriteFile(cluster.GetMountPath(0, 0)+"/unrelated", []byte("x"), 0o644))
		longestDuration = max(longestDuration, time.Since(callStart))
	}
	t.Logf("the longest write of an unrelated file took %v", longestDuration)
	for range cap(results) {
		require.ErrorIs(t, <-results, unix.EWOULDBLOCK)
	}
	require.Less(t, time.Since(start), workload.CallTimeLimit)
}

func TestResumedReaderStartsNoThreadForEachAppend(t *testing.T) {
	const appendCount = 3000
	cluster := testcluster.Start(t, testcluster.Options{})
	writer, reader := openLog(t, cluster.GetMountPath(0, 0)), openLog(t, cluster.GetMountPath(1, 0))
	countThreads := func() int {
		return len(workload.MustGet(os.ReadDir(fmt.Sprintf("/proc/%d/task", cluster.GetPID("client1")))))
	}
	initialThreadCount := countThreads()
	cluster.PauseNode("client1")
	for range appendCount {
		workload.MustGet(writer.WriteString("x"))
	}
	cluster.ResumeNode("client1")
	waitForCachedSize(t, reader, appendCount)
	workload.MustGet(reader.Stat()) // Its reply follows every recall.
	require.Less(t, countThreads()-initialThreadCount, 100)
}

func TestDeadPageOwnerFailsOnlyCallsOnItsFile(t *testing.T) {
	m := createDirtyMapping(t, 0)
	m.cluster.PauseNode("client0")
	defer m.cluster.ResumeNode("client0")
	start, results := time.Now(), make(chan error, repeatCount)
	for range repeatCount {
		go func() { results <- m.writeFromOtherClient() }()
	}
	for len(results) < repeatCount {
		require.NoError(t, os.WriteFile(m.path+".unrelated", []byte("x"), 0o644))
		time.Sleep(100 * time.Millisecond)
	}
	for range repeatCount {
		require.ErrorIs(t, <-results, unix.ETIMEDOUT)
	}
	_, err := os.ReadFile(m.path)
	require.ErrorIs(t, err, unix.ETIMEDOUT, "a read must not miss the owner's store")
	require.Less(t, time.Since(start), workload.CallTimeLimit)
	m.cluster.ResumeNode("client0")
	require.NoError(t, unix.Msync(m.memory, unix.MS_SYNC))
	require.NoError(t, m.writeFromOtherClient())
	m.requireContent("A......B")
}

// The recall for the write is pending when the owner reconnects and replays its deferred write.
func TestRecallDuringReplayIsAnswered(t *testing.T) {
	m := createDirtyMapping(t, 0)
	workload.MustGet(openLog(t, m.cluster.GetMountPath(0, 0)).WriteString("deferred"))
	m.cluster.PauseNode("client0")
	m.cluster.KillNode(server)
	m.cluster.StartNode(server)
	require.FileExists(t, m.cluster.GetMountPath(1, 0)+"/file")
	result := make(chan error)
	go func() { result <- m.writeFromOtherClient() }()
	time.Sleep(recall.PageLeaseTimeout + time.Second)
	m.cluster.ResumeNode("client0")
	require.NoError(t, <-result)
	m.requireContent("A......B")
}
