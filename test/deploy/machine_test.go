// Package deploy tests installation, enrollment and the procedures of docs/guide/deployment.md.
package deploy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitTimeout only keeps a broken test from hanging.
const waitTimeout = time.Minute

var checkout, _ = filepath.Abs("../..")

// machine is a host with its own root, processes, network and host name.
type machine struct {
	t    *testing.T
	name string
	pid  string // of its process 1
}

// bootMachine starts a machine that has the directory shared at /shared. The
// machine ends with the test process, and takes its mounts and loop devices along.
func bootMachine(t *testing.T, name, shared string) *machine {
	boot := exec.Command("unshare", "--mount", "--net", "--uts", "--pid", "--fork", "testdata/boot", name, t.TempDir(), shared, checkout)
	boot.Stderr = os.Stderr
	input, err := boot.StdinPipe()
	require.NoError(t, err)
	output, err := boot.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, boot.Start())
	t.Cleanup(func() {
		assert.NoError(t, input.Close())
		_, _ = io.Copy(io.Discard, output)
		assert.NoError(t, boot.Wait())
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err, "a test host needs root, namespaces and overlayfs")
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", boot.Process.Pid))
	require.NoError(t, err)
	m := &machine{t, name, strings.TrimSpace(string(children))}
	t.Cleanup(func() {
		// A process that writes to a frozen file system cannot be killed.
		logs, _ := m.try("fsfreeze --unfreeze /srv/disk1 2>/dev/null || true; tail -n 25 /var/log/nelfs-*")
		if t.Failed() {
			t.Logf("logs of %s:\n%s", name, logs)
		}
	})
	return m
}

// bootNetwork starts machines on one bridge, which know each other by name.
func bootNetwork(t *testing.T, shared string, names ...string) map[string]*machine {
	machines, hosts := map[string]*machine{}, "127.0.0.1 localhost\n"
	for index, name := range names {
		hosts += fmt.Sprintf("10.0.0.%d %s\n", index+1, name)
	}
	bridge := bootMachine(t, "bridge", shared)
	bridge.run("ip link add bridge0 up type bridge")
	for index, name := range names {
		m := bootMachine(t, name, shared)
		runCommand(t, "nsenter", "--target", bridge.pid, "--net", "ip", "link", "add", name, "up", "master", "bridge0", "type", "veth", "peer", "eth0", "netns", m.pid)
		m.run(fmt.Sprintf("ip address add 10.0.0.%d/24 dev eth0 && ip link set eth0 up && printf %s >/etc/hosts", index+1, strconv.Quote(hosts)))
		machines[name] = m
	}
	return machines
}

// try runs a shell script as root, and returns its output.
func (m *machine) try(script string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "nsenter", "--target", m.pid, "--mount", "--net", "--uts", "--pid", "bash", "-euo", "pipefail", "-c", script)
	command.Env = []string{"HOME=/root", "PATH=/usr/local/bin:/usr/bin:/usr/sbin:/bin:/sbin"}
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s# %s: %w\n%s", m.name, script, err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (m *machine) run(script string) string {
	m.t.Helper()
	output, err := m.try(script)
	require.NoError(m.t, err)
	return output
}

// waitUntil repeats script until it succeeds.
func (m *machine) waitUntil(script string) string {
	m.t.Helper()
	var output string
	waitUntil(m.t, func() (err error) {
		output, err = m.try(script)
		return err
	})
	return output
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		require.True(t, time.Now().Before(deadline), "%v", err)
		time.Sleep(50 * time.Millisecond)
	}
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q:\n%s", name, arguments, output)
}
