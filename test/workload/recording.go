package workload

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

// CallTimeLimit is promise P5.
const CallTimeLimit = 30 * time.Second

const workersPerGroup = 4

// Recording is a running workload of nelfs-history processes.
type Recording struct {
	mountPath   string
	directory   string // for the record files; `go test -artifacts` keeps it
	groups      []string
	recordFiles []string
	Processes   []*Process
}

// StartRecording spreads the workers of each group over mountPaths, which show
// one volume. It returns when every worker has made calls.
func StartRecording(t *testing.T, mountPaths []string, groupCount int) *Recording {
	r := &Recording{mountPath: mountPaths[0], directory: t.ArtifactDir()}
	for groupIndex := range groupCount {
		group := fmt.Sprint("group", groupIndex)
		r.groups = append(r.groups, group)
		for workerIndex := range workersPerGroup {
			mountIndex := (groupIndex + workerIndex) % len(mountPaths)
			name := fmt.Sprintf("%s-worker%d-mount%d", group, workerIndex, mountIndex)
			r.Processes = append(r.Processes, StartProcess(t, r.newCommand("record", group, mountPaths[mountIndex], name)))
		}
	}
	for index, path := range r.recordFiles {
		WaitUntil(t, time.Minute, path+" has records", func() bool {
			r.Processes[index].RequireRunning(t)
			info, err := os.Stat(path)
			return err == nil && info.Size() > 0
		})
	}
	return r
}

func (r *Recording) newCommand(verb, group, mountPath, workerName string) *exec.Cmd {
	recordFile := filepath.Join(r.directory, workerName)
	r.recordFiles = append(r.recordFiles, recordFile)
	return exec.Command(historyProgram, verb, "--group", group, mountPath, recordFile)
}

// Verify audits the files and checks the history of a stopped recording.
func (r *Recording) Verify(t *testing.T) history.Report {
	for _, group := range r.groups {
		output, err := r.newCommand("audit", group, r.mountPath, group+"-audit").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	check := StartProcess(t, exec.Command(historyProgram, append([]string{"check"}, r.recordFiles...)...))
	<-check.Exited
	t.Logf("history: %s", &check.stdout)
	require.NoError(t, check.Err, "%s", &check.stderr)

	var report history.Report
	require.NoError(t, json.Unmarshal(check.stdout.Bytes(), &report))
	require.LessOrEqual(t, report.LongestCall, CallTimeLimit)
	return report
}
