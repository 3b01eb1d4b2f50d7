package fault_test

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

// load is jobs and a recording on one volume, for faults that no call may notice.
type load struct {
	directories []string // the jobs' directory on each mount
	jobs        []*process
	recording   *recording
}

func getJobName(index int) string { return fmt.Sprint("job", index) }

// startJobs creates one directory, which directories show on different mounts,
// and returns when each of the jobs in it has an output.
func startJobs(t *testing.T, directories []string, jobCount int) (jobs []*process) {
	require.NoError(t, os.Mkdir(directories[0], 0o755))
	createFile(filepath.Join(directories[0], counterName), "0")
	createFile(filepath.Join(directories[0], logName), "")
	for index := range jobCount {
		command := exec.Command(os.Args[0], directories[index%len(directories)], directories[(index+1)%len(directories)])
		command.Env = append(os.Environ(), jobVariable+"="+getJobName(index))
		jobs = append(jobs, startProcess(t, command))
	}
	for index, job := range jobs {
		waitUntil(t, time.Minute, "every job has an output", func() bool {
			job.requireRunning(t)
			return unix.Access(filepath.Join(directories[0], getJobName(index), "0"), unix.F_OK) == nil
		})
	}
	return jobs
}

func startLoad(t *testing.T, mountPaths []string) *load {
	l := &load{recording: startRecording(t, mountPaths, loadGroupCount)}
	for _, path := range mountPaths {
		l.directories = append(l.directories, filepath.Join(path, jobsDirectory))
	}
	l.jobs = startJobs(t, l.directories, jobsPerMount*len(mountPaths))
	return l
}

func (l *load) requireRunning(t *testing.T) {
	for _, p := range slices.Concat(l.jobs, l.recording.processes) {
		p.requireRunning(t)
	}
}

func (l *load) stop(t *testing.T) {
	stopProcesses(t, slices.Concat(l.jobs, l.recording.processes))
}

// verify requires that the files of a stopped load are exactly what its
// acknowledged calls produce, both through a mount and in exportPath.
func (l *load) verify(t *testing.T, exportPath string) {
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
		require.Len(t, mustGet(os.ReadDir(directory)), len(results)+2, "no lock or temporary file remains")
		require.Equal(t, strconv.Itoa(total.Increments), readFile(filepath.Join(directory, counterName)))
		verifyLog(t, filepath.Join(directory, logName), results)
		for name, result := range results {
			verifyOutputs(t, filepath.Join(directory, name), result.Iterations)
		}
	}
	verifyVersions(t, l.directories[0], results)
	require.Zero(t, l.recording.verify(t).UnknownOutcomes, "no call may fail")
}

// verifyLog requires every job's records whole, once and in order.
func verifyLog(t *testing.T, path string, results map[string]jobResult) {
	recordCounts := map[string]int{}
	for line := range bytes.Lines(mustGet(os.ReadFile(path))) {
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
	require.Len(t, mustGet(os.ReadDir(directory)), iterationCount)
	for iteration := range iterationCount {
		name := strconv.Itoa(iteration)
		require.Equal(t, name, readFile(filepath.Join(directory, name)), directory)
	}
}
