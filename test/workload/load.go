package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	jobsPerMount   = 4
	loadGroupCount = 2
	jobsDirectory  = "jobs"
)

// Load is jobs and a recording on one volume, for faults that no call may notice.
type Load struct {
	directories []string // the jobs' directory on each mount
	jobs        []*Process
	recording   *Recording
}

func getJobName(index int) string { return fmt.Sprint("job", index) }

// StartJobs creates one directory, which directories show on different mounts,
// and returns when each of the jobs in it has an output.
func StartJobs(t *testing.T, directories []string, jobCount int) (jobs []*Process) {
	require.NoError(t, os.Mkdir(directories[0], 0o755))
	CreateFile(filepath.Join(directories[0], counterName), "0")
	CreateFile(filepath.Join(directories[0], logName), "")
	for index := range jobCount {
		command := exec.Command(os.Args[0], directories[index%len(directories)], directories[(index+1)%len(directories)])
		command.Env = append(os.Environ(), jobVariable+"="+getJobName(index))
		jobs = append(jobs, StartProcess(t, command))
	}
	for index, job := range jobs {
		WaitUntil(t, time.Minute, "every job has an output", func() bool {
			job.RequireRunning(t)
			return unix.Access(filepath.Join(directories[0], getJobName(index), "0"), unix.F_OK) == nil
		})
	}
	return jobs
}

// StartLoad spreads its processes over mountPaths, which show one volume.
func StartLoad(t *testing.T, mountPaths []string) *Load {
	l := &Load{recording: StartRecording(t, mountPaths, loadGroupCount)}
	for _, path := range mountPaths {
		l.directories = append(l.directories, filepath.Join(path, jobsDirectory))
	}
	l.jobs = StartJobs(t, l.directories, jobsPerMount*len(mountPaths))
	return l
}

// RequireRunning fails the test if a process has exited.
func (l *Load) RequireRunning(t *testing.T) {
	for _, p := range slices.Concat(l.jobs, l.recording.Processes) {
		p.RequireRunning(t)
	}
}

// Stop requires that every process succeeds.
func (l *Load) Stop(t *testing.T) {
	StopProcesses(t, slices.Concat(l.jobs, l.recording.Processes))
}

// Verify requires that the files of a stopped load are exactly what its
// acknowledged calls produce, both through a mount and in exportPath.
func (l *Load) Verify(t *testing.T, exportPath string) {
	results := map[string]jobResult{}
	var total jobResult
	for index, p := range l.jobs {
		var result jobResult
		require.NoError(t, json.Unmarshal(p.stdout.Bytes(), &result))
		results[getJobName(index)] = result
		total.Iterations += result.Iterations
		total.Increments += result.Increments
	}
	t.Logf("jobs: %d iterations, %d increments", total.Iterations, total.Increments)
	require.Positive(t, total.Increments)
	for _, directory := range []string{l.directories[0], filepath.Join(exportPath, jobsDirectory)} {
		require.Len(t, MustGet(os.ReadDir(directory)), len(results)+2, "no lock or temporary file remains")
		require.Equal(t, strconv.Itoa(total.Increments), ReadFile(filepath.Join(directory, counterName)))
		verifyLog(t, filepath.Join(directory, logName), results)
		for name, result := range results {
			verifyOutputs(t, filepath.Join(directory, name), result.Iterations)
		}
	}
	verifyVersions(t, l.directories[0], results)
	require.Zero(t, l.recording.Verify(t).UnknownOutcomes, "no call may fail")
}

// verifyLog requires every job's records whole, once and in order.
func verifyLog(t *testing.T, path string, results map[string]jobResult) {
	recordCounts := map[string]int{}
	for line := range bytes.Lines(MustGet(os.ReadFile(path))) {
		name, _, _ := bytes.Cut(line, []byte(" "))
		expected := formatLogRecord(string(name), recordCounts[string(name)])
		require.True(t, bytes.Equal(expected, line), "%s: %d bytes %.40q; expected %d bytes %.40q", path, len(line), line, len(expected), expected)
		recordCounts[string(name)]++
	}
	for name, result := range results {
		require.Equal(t, result.Iterations, recordCounts[name], "records of %s in %s", name, path)
	}
}

// verifyVersions requires that each output has the st_ino and mtime that its job
// saw, although recovery may have created it again, and that no two share an st_ino.
func verifyVersions(t *testing.T, directory string, results map[string]jobResult) {
	pathsByInode := map[uint64]string{}
	for name, result := range results {
		for iteration, expected := range result.Outputs {
			path := filepath.Join(directory, name, strconv.Itoa(iteration))
			require.Equal(t, expected, getFileVersion(path), path)
			require.Empty(t, pathsByInode[expected.Inode], "it has the st_ino of %s", path)
			pathsByInode[expected.Inode] = path
		}
	}
}

func verifyOutputs(t *testing.T, directory string, iterationCount int) {
	require.Len(t, MustGet(os.ReadDir(directory)), iterationCount)
	for iteration := range iterationCount {
		name := strconv.Itoa(iteration)
		require.Equal(t, name, ReadFile(filepath.Join(directory, name)), directory)
	}
}
