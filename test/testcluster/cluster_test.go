package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const scenarioVariable = "NELFS_HARNESS_SCENARIO"

// runScenario runs the calling test in a child process, where it starts a
// cluster and then fails. It returns the child's output.
func runScenario(t *testing.T, fail func(*Cluster)) string {
	if os.Getenv(scenarioVariable) != "" {
		cluster := Start(t, Options{Clients: 1})
		fmt.Println(cluster.GetDirectory())
		fail(cluster)
		return ""
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), scenarioVariable+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err, "%s", output)
	return string(output)
}

func TestRaceReportFailsTheTest(t *testing.T) {
	output := runScenario(t, func(cluster *Cluster) {
		log, err := os.OpenFile(cluster.findNode("server0").GetLogPath(), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		defer log.Close()
		_, err = log.WriteString("==================\nWARNING: DATA RACE\n")
		require.NoError(t, err)
	})
	if output != "" {
		require.Contains(t, output, "server0 reported a panic or a data race")
	}
}

func TestClusterIsRemovedAfterTheTestProcessDies(t *testing.T) {
	output := runScenario(t, func(cluster *Cluster) {
		cluster.PauseNode("server0")
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	})
	directory := strings.TrimSpace(output)
	require.Contains(t, directory, "nelfs-test-")
	require.Eventually(t, func() bool {
		_, err := os.Stat(directory)
		return os.IsNotExist(err)
	}, time.Minute, 10*time.Millisecond)
}
