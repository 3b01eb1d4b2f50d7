package fault_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/history"
)

// callTimeLimit is promise P5.
const callTimeLimit = 30 * time.Second

const workersPerGroup = 4

// recording is a running workload of nelfs-history processes.
type recording struct {
	mountPath   string
	directory   string // for the record files; `go test -artifacts` keeps it
	groups      []string
	recordFiles []string
	processes   []*process
}

// startRecording spreads the workers of each group over mountPaths, which show
// one volume. It returns when every worker has made calls.
func startRecording(t *testing.T, mountPaths []string, groupCount int) *recording {
	r := &recording{mountPath: mountPaths[0], directory: t.ArtifactDir()}
	for groupIndex := range groupCount {
		group := fmt.Sprint("group", groupIndex)
		r.groups = append(r.groups, group)
		for workerIndex := range workersPerGroup {
			mountIndex := (groupIndex + workerIndex) % len(mountPaths)
			name := fmt.Sprintf("%s-worker%d-mount%d", group, workerIndex, mountIndex)
			r.processes = append(r.processes, startProcess(t, r.newCommand("record", group, mountPaths[mountIndex], name)))
		}
	}
	for index, path := range r.recordFiles {
		waitUntil(t, time.Minute, path+" has records", func() bool {
			r.processes[index].requireRunning(t)
			info, err := os.Stat(path)
			return err == nil && info.Size() > 0
		})
	}
	return r
}

func (r *recording) newCommand(verb, group, mountPath, workerName string) *exec.Cmd {
	recordFile := filepath.Join(r.directory, workerName)
	r.recordFiles = append(r.recordFiles, recordFile)
	return exec.Command(historyProgram, verb, "--group", group, mountPath, recordFile)
}

// verify audits the files and checks the history of a stopped recording.
func (r *recording) verify(t *testing.T) history.Report {
	for _, group := range r.groups {
		output, err := r.newCommand("audit", group, r.mountPath, group+"-audit").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	check := startProcess(t, exec.Command(historyProgram, append([]string{"check"}, r.recordFiles...)...))
	<-check.exited
	t.Logf("history: %s", &check.stdout)
	require.NoError(t, check.err, "%s", &check.stderr)

	var report history.Report
	require.NoError(t, json.Unmarshal(check.stdout.Bytes(), &report))
	require.LessOrEqual(t, report.LongestCall, callTimeLimit)
	return report
}
