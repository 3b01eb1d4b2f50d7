package bench

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newOptions also asserts that the directories are empty when the test ends.
func newOptions(t *testing.T, caseNames ...string) Options {
	directories := []string{t.TempDir(), t.TempDir()}
	t.Cleanup(func() {
		for _, directory := range directories {
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, entries)
		}
	})
	return Options{
		Directories: directories, Cases: caseNames, RunCount: 2, Duration: time.Millisecond,
		FileCount: 8, SequentialMiB: 2, SourceCount: 2, JobCount: 2, WorkerCount: 2, JobSize: 2, Progress: io.Discard,
	}
}

// getLightCaseNames omits the cases that would take every CPU from other tests. TestBusyLoopsEndWithTheirCase runs their code.
func getLightCaseNames() []string {
	return slices.DeleteFunc(GetCaseNames(), func(name string) bool { return strings.HasPrefix(name, "libc-") })
}

func TestBusyLoopsEndWithTheirCase(t *testing.T) {
	options := newOptions(t)
	load := callerLoad{callerCount: 2, busyLoopCount: 1, computeTime: computeTime}
	measurements, err := runInWorkspace(t.Context(), options, systemCalls, options.Directories[0], 1, newLibcCase(load))
	require.NoError(t, err)
	require.GreaterOrEqual(t, int(measurements[0].summarize().Count), load.callerCount)
	_, err = unix.Wait4(-1, nil, unix.WNOHANG, nil)
	require.Equal(t, unix.ECHILD, err)
}

func TestRooflineAddsSerialWaitsToLocalTime(t *testing.T) {
	results := make([]Result, 2)
	results[0].Median.OperationCounts, results[1].Median.Mean = OperationCounts{RoundTripCount: 1000, FlushCount: 10}, time.Second
	options := Options{Costs: Costs{RoundTrip: 70 * time.Microsecond, Flush: time.Millisecond}, Progress: io.Discard}
	require.NoError(t, options.setRooflines(results))
	require.Equal(t, 1110*time.Millisecond, results[0].Roofline)

	var measured Costs
	require.NoError(t, measured.measureMissing(t.TempDir()))
	require.Positive(t, min(measured.RoundTrip, measured.Flush))
}

func TestEveryCasePassesOnLocalDisk(t *testing.T) {
	options := newOptions(t, getLightCaseNames()...)
	var progress strings.Builder
	options.Progress = &progress
	results, err := Run(t.Context(), options)
	require.NoError(t, err)

	var names []string
	for index, result := range results {
		require.Equal(t, options.Directories[index%2], result.Directory)
		require.Len(t, result.Runs, options.RunCount)
		require.Positive(t, result.Median.Rate)
		if index%2 == 0 {
			names = append(names, result.Name)
		}
	}
	require.Equal(t, []string{
		"stat-depth-1", "stat-depth-8", "failed-open", "open-read-close", "libc-stat", "libc-failed-open", "libc-open-close", "libc-open-read-close",
		"create-rename", "append", "unlink", "readdir", "stat-parallel", "sequential-write", "sequential-read",
		"large-file-write-16m", "large-file-read-64k", "large-file-read-16m", "large-file-map", "build-full", "build-no-op",
		"job-build", "job-import", "job-render", "job-git", "job-copy", "job-extract",
	}, names)
	for index, line := range strings.Split(strings.TrimSpace(progress.String()), "\n") {
		require.True(t, strings.HasSuffix(line, options.Directories[index%2]), "the directories must alternate: %s", line)
	}
}

func TestWrongAnswersAreDetected(t *testing.T) {
	for _, fault := range []struct {
		name      string
		caseNames []string
		inject    func(*fileCalls)
	}{
		{"stale size", []string{"stat-depth-1", "stat-depth-8", "stat-parallel", "sequential", "large-file"}, func(calls *fileCalls) {
			calls.stat = func(directory int, path string, attributes *unix.Stat_t, flags int) error {
				defer func() { attributes.Size-- }()
				return unix.Fstatat(directory, path, attributes, flags)
			}
		}},
		{"open of an absent file succeeds", []string{"failed-open", "create-rename", "unlink"}, func(calls *fileCalls) {
			calls.open = func(directory int, path string, flags int, mode uint32) (int, error) {
				return unix.Openat(directory, path, flags|unix.O_CREAT, mode)
			}
		}},
		{"wrong errno", []string{"failed-open"}, func(calls *fileCalls) {
			calls.open = func(directory int, path string, flags int, mode uint32) (int, error) {
				if flags&unix.O_CREAT == 0 {
					return -1, unix.ESTALE
				}
				return unix.Openat(directory, path, flags, mode)
			}
		}},
		{"corrupted read", []string{"open-read-close", "create-rename", "append", "sequential", "large-file"}, func(calls *fileCalls) {
			calls.read = func(descriptor int, buffer []byte) (int, error) {
				defer func() { buffer[appendSize-1] ^= 1 }()
				return unix.Read(descriptor, buffer)
			}
		}},
		{"lost write", []string{"stat-depth-1", "open-read-close", "create-rename", "append", "sequential", "large-file"}, func(calls *fileCalls) {
			calls.write = func(_ int, data []byte) (int, error) { return len(data), nil }
		}},
		{"duplicated write", []string{"open-read-close", "create-rename", "append", "sequential", "large-file"}, func(calls *fileCalls) {
			calls.write = func(descriptor int, data []byte) (int, error) {
				_, _ = unix.Write(descriptor, data)
				return unix.Write(descriptor, data)
			}
		}},
		{"rename keeps the old name", []string{"create-rename"}, func(calls *fileCalls) {
			calls.rename = func(oldDirectory int, oldPath string, newDirectory int, newPath string) error {
				return unix.Linkat(oldDirectory, oldPath, newDirectory, newPath, 0)
			}
		}},
		{"lost unlink", []string{"unlink"}, func(calls *fileCalls) {
			calls.unlink = func(int, string, int) error { return nil }
		}},
		{"empty listing", []string{"readdir"}, func(calls *fileCalls) {
			calls.getdents = func(int, []byte) (int, error) { return 0, nil }
		}},
	} {
		for _, caseName := range fault.caseNames {
			t.Run(fault.name+"/"+caseName, func(t *testing.T) {
				calls := systemCalls
				fault.inject(&calls)
				_, err := runCases(t.Context(), newOptions(t, caseName), calls)
				require.ErrorIs(t, err, errWrongAnswer)
			})
		}
	}
}

func TestWrongAnswersThroughLibcAreDetected(t *testing.T) {
	for operation, suffix := range map[string]string{"stat": "", "failed-open": ".h"} {
		calls := systemCalls
		calls.open = func(directory int, path string, flags int, mode uint32) (int, error) {
			descriptor, err := unix.Openat(directory, path, flags, mode)
			if suffix == "" { // the file gets an extra byte
				_, _ = unix.Write(descriptor, []byte{0})
			} else {
				_ = unix.Linkat(directory, path, directory, path+suffix, 0)
			}
			return descriptor, err
		}
		_, err := runCases(t.Context(), newOptions(t, "libc"), calls)
		require.ErrorContains(t, err, "wrong answer: "+operation)
	}
}

func TestWrongBuildsAreDetected(t *testing.T) {
	realMake, err := exec.LookPath("make")
	require.NoError(t, err)
	for expectedMessage, script := range map[string]string{
		"up to date: false": realMake + " --always-make",
		"printed":           "test -e program || sed -i 's/checksum = 0/checksum = 1/' source/main.c; " + realMake,
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(directory, "make"), []byte("#!/bin/sh\n"+script), 0o755))
			t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
			_, err := Run(t.Context(), newOptions(t, "build"))
			require.ErrorContains(t, err, expectedMessage)
		})
	}
}

func TestCancellationStopsEveryCase(t *testing.T) {
	for _, caseName := range getLightCaseNames() {
		options := newOptions(t, caseName)
		options.Duration, options.RunCount = time.Hour, 1000
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, err := Run(ctx, options)
		cancel()
		require.Error(t, err, caseName)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for expectedMessage, modify := range map[string]func(*Options){
		`unknown case "stats"`:      func(options *Options) { options.Cases = []string{"stats"} },
		"files is 0":                func(options *Options) { options.FileCount = 0 },
		"sequential-mib is 5000":    func(options *Options) { options.SequentialMiB = 5000 },
		"duration is 0s":            func(options *Options) { options.Duration = 0 },
		"no such file or directory": func(options *Options) { options.Directories = []string{filepath.Join(t.TempDir(), "absent")} },
	} {
		options := newOptions(t, "append")
		modify(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestTableShowsMedianRangeAndRatio(t *testing.T) {
	results := []Result{
		{Name: "append", Directory: "remote", Runs: []Sample{{Rate: 300}, {Rate: 0.5}, {Rate: 200}}},
		{Name: "append", Directory: "local\n", Runs: []Sample{{Rate: 5000}, {Rate: 4000}}},
	}
	computeRatios(results)
	var table strings.Builder
	require.NoError(t, WriteTable(&table, results))
	require.Equal(t, `CASE    DIRECTORY  MEAN  P50  P99  OPERATIONS/S  RANGE      TIME RATIO  ROOFLINE RATIO
append  "remote"   0s    0s   0s   200           0.500-300  1.00        -
append  "local\n"  0s    0s   0s   4000          4000-5000  20.0        -
`, table.String())
}
