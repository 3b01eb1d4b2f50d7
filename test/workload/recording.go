package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/history"
	"nelmark.example/nelfs/test/libc"
)

// CallTimeLimit is promise P5.
const CallTimeLimit = 30 * time.Second

const workersPerGroup = 4

// Recording is a running workload of nelfs-history processes.
type Recording struct {
	mountPath     string
	directory     string // for the record files; `go test -artifacts` keeps it
	groups        []string
	recordFiles   []string
	workloadFlags []string
	recorder      []string // the command that replaces historyProgram for the workers
	Processes     []*Process
	// HasSilentClients makes Verify accept the errors that protect what a paused or dead client may be using.
	HasSilentClients bool
	// HasStableTimes makes Verify check ctimes too. The volume must have had no recovery or failover.
	HasStableTimes bool
	silences       []history.Silence
}

// RecordSilence runs silence, which pauses or cuts off the mount of node. With HasSilentClients,
// Verify then accepts the old sizes that history.RemoveOldSizeResults describes.
func (r *Recording) RecordSilence(node string, silence func()) {
	readClock := func() int64 {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an invalid clock
		return now.Nano()
	}
	start := readClock()
	silence()
	r.silences = append(r.silences, history.Silence{WorkerSuffix: "-" + node, Start: start, End: readClock()})
}

// StartRecording spreads the workers of each group over mountPaths, which show
// one volume. It returns when every worker has made calls.
func StartRecording(t *testing.T, mountPaths []string, groupCount int) *Recording {
	return startRecording(t, mountPaths, groupCount, nil)
}

// StartLibraryRecording is StartRecording with workers that use libnelfs.so, on paths of several components.
func StartLibraryRecording(t *testing.T, mountPaths []string, groupCount int) *Recording {
	outputDirectory := t.TempDir()
	program := filepath.Join(outputDirectory, "nelfs-history")
	output, err := exec.Command("go", "build", "-tags=libc", "-o", program, "../history/nelfs-history").CombinedOutput()
	require.NoError(t, err, "%s", output)
	var deepPaths []string
	for _, path := range mountPaths {
		deepPaths = append(deepPaths, path+"/a/b")
	}
	require.NoError(t, os.MkdirAll(deepPaths[0], 0o755))
	r := startRecording(t, deepPaths, groupCount, []string{"env", MustGet(libc.BuildLibrary(outputDirectory)), program})
	WaitUntil(t, time.Minute, "a worker has the library", func() bool {
		return bytes.Contains(MustGet(os.ReadFile(fmt.Sprintf("/proc/%d/maps", r.Processes[0].command.Process.Pid))), []byte("libnelfs.so"))
	})
	return r
}

func startRecording(t *testing.T, mountPaths []string, groupCount int, recorder []string) *Recording {
	r := &Recording{mountPath: mountPaths[0], directory: t.ArtifactDir(), recorder: recorder}
	for groupIndex := range groupCount {
		group := fmt.Sprint("group", groupIndex)
		r.groups = append(r.groups, group)
		for workerIndex := range workersPerGroup {
			mountIndex := (groupIndex + workerIndex) % len(mountPaths)
			name := fmt.Sprintf("%s-worker%d-mount%d", group, workerIndex, mountIndex)
			r.Processes = append(r.Processes, StartProcess(t, r.newCommand("record", group, mountPaths[mountIndex], name)))
		}
	}
	r.WaitForRecords(t)
	return r
}

// NewSharedFileRecording returns a recording of the shared-file workload that has
// no workers yet. Verify audits it through mountPath.
func NewSharedFileRecording(t *testing.T, mountPath string, groupCount int) *Recording {
	r := &Recording{mountPath: mountPath, directory: t.ArtifactDir(), workloadFlags: []string{"--shared-files"}}
	for groupIndex := range groupCount {
		r.groups = append(r.groups, fmt.Sprint("shared", groupIndex))
	}
	return r
}

// StartWorkers adds one worker on mountPath to each group. The caller stops them.
func (r *Recording) StartWorkers(t *testing.T, mountPath string) (workers []*Process) {
	for _, group := range r.groups {
		name := fmt.Sprintf("%s-worker%d-%s", group, len(r.recordFiles), filepath.Base(filepath.Dir(mountPath)))
		workers = append(workers, StartProcess(t, r.newCommand("record", group, mountPath, name)))
	}
	return workers
}

// WaitForRecords returns when every worker has made calls, and so handles SIGTERM.
func (r *Recording) WaitForRecords(t *testing.T) {
	for _, path := range r.recordFiles {
		WaitUntil(t, time.Minute, path+" has records", func() bool {
			for _, process := range r.Processes {
				process.RequireRunning(t)
			}
			info, err := os.Stat(path)
			return err == nil && info.Size() > 0
		})
	}
}

func (r *Recording) newCommand(verb, group, mountPath, workerName string) *exec.Cmd {
	recordFile := filepath.Join(r.directory, workerName)
	r.recordFiles = append(r.recordFiles, recordFile)
	program := []string{historyProgram}
	if verb == "record" && r.recorder != nil {
		program = r.recorder
	}
	return exec.Command(program[0], slices.Concat(program[1:], []string{verb, "--group", group, mountPath, recordFile}, r.workloadFlags)...)
}

// Verify audits the files and checks the history of a stopped recording.
func (r *Recording) Verify(t *testing.T) history.Report {
	for _, group := range r.groups {
		output, err := r.newCommand("audit", group, r.mountPath, group+"-audit").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	arguments := []string{"check", fmt.Sprint("--silent-clients=", r.HasSilentClients), fmt.Sprint("--old-kernel=", !dirpair.ProbeKernel(t).KeepsDentryAfterError)}
	arguments = append(arguments, fmt.Sprint("--stable-times=", r.HasStableTimes), "--silences="+string(MustGet(json.Marshal(r.silences))))
	check := StartProcess(t, exec.Command(historyProgram, append(arguments, r.recordFiles...)...))
	<-check.Exited
	t.Logf("history: %s", &check.stdout)
	require.NoError(t, check.Err, "%s", &check.stderr)

	var report history.Report
	require.NoError(t, json.Unmarshal(check.stdout.Bytes(), &report))
	require.LessOrEqual(t, report.LongestCall, CallTimeLimit)
	return report
}

// WaitForAllScenarios returns when the shared-file workload has made every kind of call.
func (r *Recording) WaitForAllScenarios(t *testing.T) {
	WaitUntil(t, 3*time.Minute, "each scenario has run", func() bool { return history.HasRunAllScenarios(r.mountPath, r.groups[0]) })
}
