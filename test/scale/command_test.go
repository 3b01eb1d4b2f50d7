package scale_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

func TestLoadCommand(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Servers: 2, Clients: 1})
	runLoad := func(arguments ...string) ([]byte, error) {
		return exec.Command(testcluster.GetBinaryPath(t), append([]string{"load", "--files", "50"}, arguments...)...).CombinedOutput()
	}
	arguments := strings.Fields("run --clients 3 --duration 200ms --interval 200ms --config " + cluster.GetConfigPath("client0"))
	output, err := runLoad(arguments...)
	require.Error(t, err, "the working set is absent")
	require.Contains(t, string(output), "wrong answer")

	for index, node := range []string{"server0", "server1"} {
		cluster.StopNode(node)
		output, err := runLoad("prepare", cluster.GetExportPath(index))
		require.NoError(t, err, "%s", output)
		cluster.StartNode(node)
	}
	for _, rate := range []string{"0", "200"} {
		output, err := runLoad(append(arguments, "--rate", rate)...)
		require.NoError(t, err, "%s", output)
		var volumes []string
		for line := range bytes.Lines(output) {
			var report struct {
				Volume string
				Count  int
			}
			require.NoError(t, json.Unmarshal(line, &report), "%s", line)
			require.Positive(t, report.Count)
			volumes = append(volumes, report.Volume)
		}
		require.ElementsMatch(t, []string{"vol0", "vol1"}, volumes)
	}
}

func TestServerBenchmarkCommand(t *testing.T) {
	directory, phases := t.TempDir(), []string{"render", "buildx4", "render@2000", "miss", "mutation/1"}
	runBenchmark := func(phases ...string) ([]byte, error) {
		command := exec.Command(testcluster.GetBinaryPath(t), "bench", "server", "--dir", directory, "--json", "--clients", "20", "--files", "200",
			"--warm-up", "0s", "--duration", "500ms", "--phases", strings.Join(phases, ","))
		command.Stderr = t.Output()
		return command.Output()
	}
	_, err := runBenchmark("render@0")
	require.Error(t, err)
	output, err := runBenchmark(phases...)
	require.NoError(t, err)
	var reported []string
	for line := range bytes.Lines(output) {
		var result struct {
			Phase            string
			Reads, Mutations struct{ Count int }
		}
		require.NoError(t, json.Unmarshal(line, &result), "%s", line)
		require.Positive(t, result.Reads.Count+result.Mutations.Count, result.Phase)
		reported = append(reported, result.Phase)
	}
	require.Equal(t, phases, reported)
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
