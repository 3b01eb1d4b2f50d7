package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/artifact"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == superviseCommand {
		main()
	}
	m.Run()
}

// runRunner uses a ledger of its own, because the calling test holds a claim in the machine's.
func runRunner(ctx context.Context, t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	t.Setenv("TMPDIR", createTemporaryDirectory(t))
	err := run(ctx, append([]string{"-ledger", t.TempDir()}, arguments...), &output)
	t.Log(output.String(), err)
	return output.String(), err
}

func createTemporaryDirectory(t *testing.T) string {
	directory, err := createPublicDirectory("r")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// findNames returns the sorted first groups of pattern, which must match at the start of a line.
func findNames(output, pattern string) (names []string) {
	for _, match := range regexp.MustCompile("(?m)^"+pattern).FindAllStringSubmatch(output, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return names
}

func TestEveryJobRunsOnceInItsOwnNamespace(t *testing.T) {
	output, err := runRunner(t.Context(), t, "./testdata/sample", "./testdata/other/sample")
	require.ErrorContains(t, err, "TestFails")
	require.Equal(t, []string{"TestPassesFirst", "TestPassesInOtherPackage", "TestPassesSecond"}, findNames(output, `ok +\S+ (\S+)`))
	require.Equal(t, []string{"Example_wrongOutput", "FuzzSeedFails", "TestExitsEarly", "TestFails"}, findNames(output, `--- FAIL: (\S+)`))
	for _, expected := range []string{"message of the failure", "message of the seed", "line of a node's log", "pressure: "} {
		require.Contains(t, output, expected)
	}
	logs, err := filepath.Glob(os.TempDir() + "/nelfs-*/*")
	require.NoError(t, err)
	require.Len(t, logs, 4, "only the failures' logs remain")
}

func TestPatternSelectsTestsAndSubtests(t *testing.T) {
	output, err := runRunner(t.Context(), t, "-run", "TestFails|First/passing", "-count", "2", "./testdata/sample", "--", "-sample-flag")
	require.NoError(t, err)
	require.Equal(t, []string{"TestFails", "TestFails", "TestPassesFirst", "TestPassesFirst"}, findNames(output, `ok +\S+ (\S+)`))
	costs, err := parseCosts(findNames(output, `ok +(.*)`)[0])
	require.NoError(t, err, "a line of the report must be a line of costs.txt")
	require.Contains(t, costs, costKey{"test/runner/testdata/sample", "TestFails"})

	_, err = runRunner(t.Context(), t, "-run", "TestMisspelled", "./testdata/sample")
	require.ErrorContains(t, err, "no test or script has run")
}

func TestBuildErrorFailsTheRun(t *testing.T) {
	output, err := runRunner(t.Context(), t, "./testdata/broken")
	require.Error(t, err)
	require.Equal(t, []string{"build"}, findNames(output, `--- FAIL: (\S+)`))
	require.Contains(t, output, "undefinedName")
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	for arguments, expected := range map[string]string{"": "name a package", "./... -race": "must precede", "-count 0 ./...": "must be positive"} {
		_, err := runRunner(t.Context(), t, strings.Fields(arguments)...)
		require.ErrorContains(t, err, expected)
	}
}

func TestTimeoutFailsTheJob(t *testing.T) {
	j := &job{name: "sleep", command: command{Arguments: []string{"sh", "-c", "trap 'exit 0' QUIT; sleep 1000"}, Timeout: time.Second}, classify: classifyTest}
	r := j.execute(t.Context(), os.Stdin, filepath.Join(t.TempDir(), "logs"), func(int) {})
	require.Equal(t, verdictFailed, r.verdict)
	require.Equal(t, "timeout after 1s", r.reason)
}

// An interruption ends a job as its timeout does, but at a moment that the test chooses.
func TestHungTestIsDumpedAndLeavesNothing(t *testing.T) {
	readyPath := filepath.Join(t.TempDir(), "ready")
	t.Setenv("HANG_READY_PATH", readyPath)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	jobDirectories := make(chan string, 1)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if directory, _ := os.ReadFile(readyPath); len(directory) > 0 {
				jobDirectories <- string(directory)
				cancel()
			}
		}
	}()
	output, err := runRunner(ctx, t, fmt.Sprint("-race=", artifact.HasRaceDetector()), "./testdata/hang") // as this test, for the build cache
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, []string{"TestHangs"}, findNames(output, `interrupted \S+ (\S+)`))

	logDirectory := findNames(output, ` +logs: (.*)`)[0]
	require.Contains(t, readMatchingFiles(t, logDirectory+"/output"), "hang.TestHangs(")
	require.Contains(t, readMatchingFiles(t, logDirectory+"/*/server0/log"), "SIGQUIT")
	jobDirectory := <-jobDirectories
	require.NoDirExists(t, jobDirectory)
	require.NoDirExists(t, jobDirectory+"m")
	for _, pattern := range []string{"/proc/self/mounts", "/proc/[0-9]*/cmdline"} {
		require.False(t, strings.Contains(readMatchingFiles(t, pattern), jobDirectory), "%s mentions %s", pattern, jobDirectory)
	}
	// The kernel releases a device asynchronously.
	require.Eventually(t, func() bool {
		return !strings.Contains(readMatchingFiles(t, "/sys/block/loop*/loop/backing_file"), filepath.Base(jobDirectory))
	}, time.Minute, 10*time.Millisecond, "a loop device is left")
}

func readMatchingFiles(t *testing.T, pattern string) string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	var texts []byte
	for _, path := range paths {
		text, _ := os.ReadFile(path) // unrelated ones vanish
		texts = append(texts, text...)
	}
	return string(texts)
}

func TestSkippedTestIsNotReportedAsPassed(t *testing.T) {
	require.Equal(t, verdictSkipped, classifyTest(0, "=== RUN   TestQuota\n--- SKIP: TestQuota (0.00s)\nPASS\n"))
	require.Equal(t, verdictSkipped, classifyTest(0, "--- PASS: TestQuota (0.00s)\n    --- SKIP: TestQuota/xfs (0.00s)\nPASS\n"))
	require.Equal(t, verdictPassed, classifyTest(0, "--- PASS: TestQuota (0.00s)\nPASS\n"))
}
