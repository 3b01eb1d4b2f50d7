// Package operate_test runs the operators' commands, and a real Prometheus, against local clusters.
//
// The test process opens no file on a mount: each child would inherit it, and
// its close at exec would wait for nodes that other tests have stopped.
package operate_test

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/test/testcluster"
)

const (
	// hostileName would clear a terminal, forge a log line and break a JSON string.
	hostileName = "a\x1b[2J\nlevel=ERROR \xff\""
	escapedName = `a\x1b[2J\nlevel=ERROR \xff"`
	nobodyID    = 65534
	waitTimeout = 90 * time.Second
)

type cluster struct {
	*testcluster.Cluster
	t *testing.T
}

func startCluster(t *testing.T, options testcluster.Options) cluster {
	t.Helper()
	t.Parallel()
	return cluster{testcluster.Start(t, options), t}
}

// newCommand runs the cluster's copy of nelfs, which every user can execute.
func (c cluster) newCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(c.t.Context(), filepath.Join(c.GetDirectory(), "nelfs"), arguments...)
}

func asNobody(command *exec.Cmd) *exec.Cmd {
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	return command
}

// result is that of a command that has exited.
type result struct {
	output, errorOutput string
	exitCode            int
}

func runCommand(t *testing.T, command *exec.Cmd) result {
	t.Helper()
	var output, errorOutput strings.Builder
	command.Stdout, command.Stderr = &output, &errorOutput
	require.NoError(t, command.Start())
	_ = command.Wait() // ProcessState has the status
	t.Logf("%q\n%s%s", command.Args[1:], &output, &errorOutput)
	require.NotContains(t, output.String()+errorOutput.String(), "\x1b")
	return result{output.String(), errorOutput.String(), command.ProcessState.ExitCode()}
}

// runAdmin runs a command with the administrator file, and requires its exit code.
func (c cluster) runAdmin(exitCode int, arguments ...string) result {
	c.t.Helper()
	actual := runCommand(c.t, c.newCommand(append(arguments, "--config", c.GetAdminPath(), "--timeout", "10s")...))
	require.Equal(c.t, exitCode, actual.exitCode)
	return actual
}

// queryAdmin is runAdmin with --json.
func queryAdmin[Output any](c cluster, exitCode int, arguments ...string) (output Output) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.runAdmin(exitCode, append(arguments, "--json")...).output), &output))
	return output
}

func newShell(t *testing.T, script string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), "bash", append([]string{"-ec", script, "bash"}, arguments...)...)
}

func runShell(t *testing.T, script string, arguments ...string) {
	t.Helper()
	require.Zero(t, runCommand(t, newShell(t, script, arguments...)).exitCode)
}

// process is a running command. Its lines are those of both outputs.
type process struct {
	*exec.Cmd
	t     *testing.T
	input io.WriteCloser
	lines *bufio.Scanner
}

// startProcess returns once the command has printed a line with readyText.
func startProcess(t *testing.T, command *exec.Cmd, readyText string) process {
	t.Helper()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the test's context has killed it
	started := process{command, t, input, bufio.NewScanner(output)}
	started.readUntil(readyText)
	return started
}

// readUntil returns the lines up to the first that contains text.
func (p process) readUntil(text string) (lines string) {
	p.t.Helper()
	defer time.AfterFunc(waitTimeout, func() { _ = p.Process.Kill() }).Stop()
	for p.lines.Scan() {
		if lines += p.lines.Text() + "\n"; strings.Contains(p.lines.Text(), text) {
			return lines
		}
	}
	require.Failf(p.t, "no such line", "%q did not print %q:\n%s", p.Args, text, lines)
	return ""
}

func waitUntil(t *testing.T, condition func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, condition, waitTimeout, 200*time.Millisecond)
}

func (c cluster) getMetricsAddress(node string) string {
	return readMetricsAddress(c.t, c.Cluster, node)
}

func readMetricsAddress(t testing.TB, c *testcluster.Cluster, node string) string {
	var keys map[string]any
	_, err := config.Decode(c.GetConfigPath(node), &keys)
	require.NoError(t, err)
	require.Contains(t, keys, "metrics_listen")
	return keys["metrics_listen"].(string)
}

// fetchPage returns status 0 if there is no answer.
func fetchPage(url string) (status int, body string) {
	response, err := (&http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body) // a short body fails the caller's check
	return response.StatusCode, string(content)
}

// waitForPage waits until a node's metrics port answers path with status and text.
func (c cluster) waitForPage(node, path string, status int, text string) {
	c.t.Helper()
	url := "http://" + c.getMetricsAddress(node) + path
	waitUntil(c.t, func(t *assert.CollectT) {
		actualStatus, body := fetchPage(url)
		require.Equal(t, status, actualStatus, url)
		require.Contains(t, body, text)
	})
}
