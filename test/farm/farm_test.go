// Package farm_test runs `nelfs bench farm` at a small size. It asserts nothing about speed.
package farm_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/test/libc"
	"nelmark.example/nelfs/test/testcluster"
)

// installation has nelfs and its library where every user can run them.
type installation struct{ binary, runDirectory string }

func install(t *testing.T) installation {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	installed := installation{directory + "/nelfs", directory + "/runs"}
	require.NoError(t, exec.Command("cp", testcluster.GetBinaryPath(t), installed.binary).Run())
	require.NoError(t, os.Mkdir(installed.runDirectory, 0o755))
	_, err := libc.BuildLibrary(directory)
	require.NoError(t, err)
	return installed
}

type result struct {
	exitCode       int
	stdout, stderr string
}

func (i installation) runFarm(t *testing.T, arguments ...string) result {
	command := exec.Command(i.binary, slices.Concat(
		[]string{"bench", "farm", "--dir", i.runDirectory, "--job-size", "5", "--library-mib", "1", "--probe-duration", "20ms"}, arguments)...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if assert.NoError(t, testcluster.StartChild(t, command)) {
		_ = command.Wait() // The exit code is returned.
	}
	assert.NotContains(t, stderr.String(), "DATA RACE")
	return result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

func (i installation) requireNoMounts(t *testing.T) {
	mounts, err := os.ReadFile("/proc/self/mounts")
	require.NoError(t, err)
	require.NotContains(t, string(mounts), i.runDirectory)
}

func TestOneMachineWithKilledPrimary(t *testing.T) {
	installed := install(t)
	run := installed.runFarm(t, "--servers", "3", "--mounts", "4", "--frames", "5", "--fault", "kill", "--fault-duration", "0s", "--capacity", "0,2", "--capacity-duration", "50ms", "--json")
	require.Zero(t, run.exitCode, run.stderr)
	require.Contains(t, run.stderr, "Every result was right.")
	installed.requireNoMounts(t)
	entries, err := os.ReadDir(installed.runDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)

	var measured report.Report
	require.NoError(t, json.Unmarshal([]byte(run.stdout), &measured))
	require.Equal(t, map[string][]string{"software": {"server0"}, "show0": {"server1", "server2"}, "show1": {"server0"}, "show2": {"server1"}}, measured.Hardware.Replicas)
	require.Len(t, measured.Phases, 4)
	for _, phase := range measured.Phases {
		require.Positive(t, phase.Calls.ReadingCount+phase.Calls.ChangingCount, phase.Name)
		require.Positive(t, phase.Limit.Workstation, phase.Name)
		require.Len(t, phase.Hosts, 4, phase.Name)
		require.Len(t, phase.Shows, 3, phase.Name)
	}
	launch, load, publish := measured.Phases[0], measured.Phases[2], measured.Phases[3]
	require.Greater(t, launch.Calls.ReadSize, float64(1<<20))
	require.Positive(t, launch.Latencies["(round trip)"].Count)
	require.EqualValues(t, 12*64<<10, load.Calls.ReadSize)
	require.EqualValues(t, 4*12, load.Latencies["open"].Count)
	require.Greater(t, publish.Calls.WrittenSize, float64(5*128<<10))
	require.EqualValues(t, 4*5*2, publish.Latencies["append"].Count)
	require.Equal(t, "server1", publish.Fault.Server)
	require.Len(t, measured.Capacities, 8)
	require.Equal(t, 2, measured.Capacities[5].CacheCount)
	require.Equal(t, "stat/s", measured.Capacities[5].Unit)
	require.Positive(t, measured.Capacities[5].BareRate)
}

func TestRollingRestartFailsNoCall(t *testing.T) {
	run := install(t).runFarm(t, "--servers", "3", "--mounts", "2", "--phases", "publish", "--frames", "20", "--fault", "restart", "--fault-duration", "0s", "--json")
	require.Zero(t, run.exitCode, run.stderr)
	require.Contains(t, run.stderr, "Every result was right.")
	var measured report.Report
	require.NoError(t, json.Unmarshal([]byte(run.stdout), &measured))
	restarts := measured.Phases[0].Fault.Restarts
	require.Len(t, restarts, 3)
	for index, restart := range restarts {
		require.Equal(t, fmt.Sprint("server", index), restart.Server)
		require.Positive(t, restart.Stopped)
	}
}

func TestStressPhasesThroughKilledServer(t *testing.T) {
	run := install(t).runFarm(t, "--servers", "1", "--replicas", "1", "--mounts", "2", "--phases", "open,browse,revoke,reread,mutate,log,lock,directory",
		"--stress-duration", "50ms", "--open-files", "3", "--idle-volumes", "1", "--fault", "kill", "--fault-phase", "browse", "--fault-duration", "0s", "--json")
	require.Zero(t, run.exitCode, run.stderr)
	require.Contains(t, run.stderr, "Every result was right.")
	var measured report.Report
	require.NoError(t, json.Unmarshal([]byte(run.stdout), &measured))
	require.Len(t, measured.Phases, 8)
	for _, phase := range measured.Phases {
		require.NotEmpty(t, phase.Timeline, phase.Name)
	}
	require.Equal(t, "server0", measured.Phases[1].Fault.Server)
	require.Positive(t, measured.Phases[2].Latencies["denied"].Count)
	require.EqualValues(t, 2*(3+1), measured.Phases[3].Latencies["read"].Count)
}

// The executable that is measured here adds a line to the shared log whenever a worker starts.
func TestSeparateHostsDetectWrongResult(t *testing.T) {
	installed := install(t)
	wrapper, secretFile := installed.binary+"-wrapper", installed.binary+"-secret"
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" != run ] || echo 'frame 0 part 0' >>\"$4/render.log\"\nexec %s \"$@\"\n", installed.binary)
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o755))
	require.NoError(t, os.WriteFile(secretFile, []byte("a secret for this test only\r\n"), 0o600))
	server := localcluster.Node{ClusterDirectory: installed.runDirectory, Role: pki.RoleServer}.GetEndpoint().Address

	hosts := []string{server, "east", "west"}
	runs := make([]result, len(hosts))
	var group sync.WaitGroup
	for index, host := range hosts {
		group.Go(func() {
			runs[index] = installed.runFarm(t, "--host", host, "--server-hosts", server, "--workstation-hosts", "east,west", "--secret-file", secretFile,
				"--replicas", "1", "--mounts", "1", "--phases", "publish", "--fault", "pause", "--fault-duration", "100ms", "--binary", wrapper)
		})
	}
	group.Wait()
	for _, run := range runs {
		require.Equal(t, 1, run.exitCode, run.stderr)
		require.Contains(t, run.stderr, "east: wrong result: line")
	}
	require.Contains(t, runs[0].stdout, "pause of server0")
	require.Equal(t, 2, strings.Count(runs[0].stdout, "FAILED"), "the logs of show0 and show1:\n%s", runs[0].stdout)
	require.Empty(t, runs[1].stdout)
	installed.requireNoMounts(t)
}
