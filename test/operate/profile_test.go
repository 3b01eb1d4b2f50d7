package operate_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/profile"
	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/internal/sys/launch"
	"nelmark.example/nelfs/test/artifact"
	"nelmark.example/nelfs/test/testcluster"
)

type jobProfile struct {
	launch.Result
	profile.Report
	Warning string
}

// startProfiledCluster puts the library beside the cluster's copy of nelfs.
func startProfiledCluster(t *testing.T, options testcluster.Options) cluster {
	c := startCluster(t, options)
	library, err := artifact.Get("preload.so", func(outputPath string) error {
		return exec.Command("make", "-C", "../../preload", "OUTPUT="+outputPath).Run()
	})
	require.NoError(t, err)
	runShell(t, `install -m 755 "$1" "$2"`, library, c.GetDirectory()+"/"+launch.LibraryName)
	return c
}

// newProfile returns a command whose script has the first mount's volume in $1. Its summary is on standard error.
func (c cluster) newProfile(script string, flags ...string) *exec.Cmd {
	return c.newCommand(slices.Concat([]string{"run", "--profile"}, flags, []string{"--", "bash", "-ec", script, "bash", c.GetMountPath(0, 0)})...)
}

func runProfile(t *testing.T, command *exec.Cmd) (job jobProfile) {
	t.Helper()
	actual := runCommand(t, command)
	require.NoError(t, json.Unmarshal([]byte(actual.errorOutput), &job))
	require.Equal(t, job.ExitStatus, actual.exitCode)
	return job
}

func findUsage(usages []profile.Usage, name string) profile.Usage {
	for _, usage := range usages {
		if usage.Name == name {
			return usage
		}
	}
	return profile.Usage{}
}

func TestProfileHasExactlyTheJobsCalls(t *testing.T) {
	c := startProfiledCluster(t, testcluster.Options{})
	root := c.GetMountPath(0, 0)
	startProcess(t, asNobody(newShell(t, `echo ready; while :; do test -e "$1/other-job" || :; done`, root)), "ready")
	// The last part is an orphan, on another mount.
	script := `cd "$1"; mkdir include; head -c 3M /dev/zero | dd of=large bs=3M iflag=fullblock status=none; dd if=large of=/dev/null bs=3M status=none
		for count in {1..30}; do test ! -e "include/$NAME"; done; test ! -e include/other
		(for count in {1..20}; do test ! -e "$OTHER/orphan"; done &) | cat; exit 7`
	command := asNobody(c.newProfile(script, "--json"))
	command.Env = append(os.Environ(), "NAME="+hostileName, "OTHER="+c.GetMountPath(1, 0))
	job := runProfile(t, command)

	require.Equal(t, 7, job.ExitStatus)
	require.NotContains(t, fmt.Sprint(job), "other-job")
	require.Equal(t, profile.Usage{Name: root + "/include/" + escapedName, Count: 30, FailureCount: 30, Time: job.MissingPaths[0].Time}, job.MissingPaths[0])
	require.Equal(t, job.MissingPaths[0], job.FrequentPaths[0])
	require.Equal(t, uint64(20), findUsage(job.MissingPaths, c.GetMountPath(1, 0)+"/orphan").Count)
	require.Equal(t, uint64(31), findUsage(job.MissingDirectories, root+"/include").Count)
	require.Equal(t, uint64(1), findUsage(job.Kinds, "mkdir").Count)
	require.Equal(t, uint64(3<<20), findUsage(job.Kinds, "write").Size)
	require.Equal(t, uint64(3<<20), findUsage(job.Kinds, "read").Size)
}

// The delays are simulated, so they are lower bounds on any machine.
func TestProfileShowsWhereTheTimeGoes(t *testing.T) {
	const delay, flushTime, lockTime, callCount = 5 * time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond, 10
	c := startProfiledCluster(t, testcluster.Options{Delay: delay, WriteCache: true})
	c.SetDiskLatency("server0", 0, flushTime)
	job := runProfile(t, c.newProfile(fmt.Sprintf(`for count in {1..%d}; do mkdir "$1/$count"; done`, callCount), "--json"))
	require.GreaterOrEqual(t, job.Times.Network, callCount*delay)
	require.GreaterOrEqual(t, job.Times.Disk, callCount*flushTime/2)
	require.Positive(t, min(job.Times.Client, job.Times.Server))
	require.Zero(t, job.Times.Unknown)

	holder := startProcess(t, newShell(t, `exec 3>"$1/lock"; flock 3; echo locked; read -r _`, c.GetMountPath(1, 0)), "locked")
	waiter := c.newProfile(`flock "$1/lock" true`, "--json")
	finished := make(chan jobProfile)
	go func() {
		var waited jobProfile
		output, _ := waiter.CombinedOutput() // a failure leaves the times zero
		_ = json.Unmarshal(output, &waited)
		finished <- waited
	}()
	waitUntil(t, func(t *assert.CollectT) { require.Contains(t, c.runAdmin(0, "locks").output, "waiting") })
	time.Sleep(lockTime)
	_, err := holder.input.Write([]byte("\n"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, (<-finished).Times.OtherClients, lockTime)
}

func TestProfileHasTheTimesOfCaches(t *testing.T) {
	c := startProfiledCluster(t, testcluster.Options{UsesCaches: true})
	runShell(t, `echo data >"$1/file"`, c.GetMountPath(0, 0))
	countHits := func() (count uint64) {
		for _, cache := range queryAdmin[admin.Status](c, 0, "status").Volumes[0].Caches {
			count += cache.HitCount
		}
		return count
	}
	waitUntil(t, func(collect *assert.CollectT) {
		priorCount := countHits()
		job := runProfile(t, asNobody(c.newProfile(`for count in {1..100}; do read -r _ <"$1/file"; done`, "--json")))
		require.Greater(collect, countHits(), priorCount)
		assert.Zero(t, job.Times.Unknown)
	})
}

func TestProfileGuide(t *testing.T) {
	c := startProfiledCluster(t, testcluster.Options{Clients: 1})
	page, err := os.ReadFile("../../docs/guide/profiling.md")
	require.NoError(t, err)
	commands := regexp.MustCompile(`(?m)^nelfs (run .*)$`).FindAllStringSubmatch(string(page), -1)
	require.Len(t, commands, 2)
	runShell(t, `printf 'all: \n\ttest ! -e absent; echo built\n' >"$1/Makefile"`, c.GetMountPath(0, 0))
	runInVolume := func(index int) result {
		return runCommand(t, newShell(t, `unset MAKELEVEL MAKEFLAGS; cd "$1"; "$2"/nelfs `+commands[index][1], c.GetMountPath(0, 0), c.GetDirectory()))
	}
	actual := runInVolume(0)
	require.True(t, actual.exitCode == 0 && strings.HasSuffix(actual.output, "built\n"))
	require.Regexp(t, `(?s)The job took .*\nclient +\d.*\nnetwork .*\nserver .*\ndisk .*\nopen +\d.*MOST FREQUENT PATHS.*MOST OFTEN MISSING.*/vol0/absent\n`, actual.errorOutput)
	require.Empty(t, runInVolume(1).errorOutput)
	runShell(t, `grep -q '"missing_paths":\[{"name":"/' "$1/profile.json"`, c.GetMountPath(0, 0))

	require.Contains(t, runCommand(t, c.newCommand("run", "--json", "--", "true")).errorOutput, "need --profile")
	refused := runCommand(t, c.newProfile("echo ran", "--output", "/absent/profile"))
	require.True(t, refused.exitCode == 1 && refused.output == "" && strings.Contains(refused.errorOutput, "--output: open /absent/profile"))

	const readIgnored = `trap '' USR1 TERM PIPE; "$1"/nelfs run $2 -- grep SigIgn /proc/self/status`
	require.Equal(t, runCommand(t, newShell(t, readIgnored, c.GetDirectory())).output, runCommand(t, newShell(t, readIgnored, c.GetDirectory(), "--profile")).output)
	unwritten := runCommand(t, c.newProfile("true", "--output", "/dev/full"))
	require.True(t, unwritten.exitCode == 0 && strings.Contains(unwritten.errorOutput, "cannot write the profile"))

	sleeper := startProcess(t, c.newProfile("echo ready; exec sleep 600"), "ready")
	require.NoError(t, sleeper.Process.Signal(syscall.SIGTERM))
	sleeper.readUntil("The job took")
	require.Error(t, sleeper.Wait())
	require.Equal(t, 128+int(syscall.SIGTERM), sleeper.ProcessState.ExitCode())
}
