// Package cluster_test checks the nelfs command line and the local cluster.
package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

// runNelfs returns the output of a nelfs command, inside the error if it fails.
func runNelfs(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), testcluster.GetBinaryPath(t), arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("nelfs %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return string(output), nil
}

func requireNelfs(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runNelfs(t, arguments...)
	require.NoError(t, err)
	return output
}

func writeFile(t *testing.T, path, text string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

// findLeftovers lists the mounts, loop devices and processes that mention a path below directory.
func findLeftovers(t *testing.T, directory string) (leftovers []string) {
	for _, pattern := range []string{"/proc/self/mounts", "/sys/block/loop*/loop/backing_file", "/proc/[0-9]*/cmdline"} {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, path := range paths {
			text, _ := os.ReadFile(path) // Unrelated ones come and go.
			for line := range strings.Lines(string(text)) {
				// Other packages' tests detach their copies of every mount with umount, in a namespace of their own.
				if strings.Contains(line, directory+"/") && !strings.HasPrefix(line, "umount\x00") {
					leftovers = append(leftovers, path+": "+line)
				}
			}
		}
	}
	return leftovers
}

func TestUpAfterDownRestoresData(t *testing.T) {
	for _, options := range []testcluster.Options{{Disk: "image", FileSystem: "ext4"}, {Disk: "image", FileSystem: "xfs"}, {Disk: "directory"}} {
		t.Run(options.Disk+options.FileSystem, func(t *testing.T) {
			t.Parallel()
			options.Servers = 2
			cluster := testcluster.Start(t, options)
			for volume := range options.Servers {
				writeFile(t, cluster.GetMountPath(0, volume)+"/file", strconv.Itoa(volume))
			}
			require.NotEmpty(t, findLeftovers(t, cluster.GetDirectory()))
			cluster.Down()
			require.Empty(t, findLeftovers(t, cluster.GetDirectory()))
			cluster.Down()
			cluster.Up()
			for volume := range options.Servers {
				require.Equal(t, strconv.Itoa(volume), readFile(t, cluster.GetMountPath(1, volume)+"/file"))
			}
		})
	}
}

func TestDownLeavesNothingAfterKillsAndPauses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 3, Clients: 3})
	for client := range 3 { // A program keeps each mount busy.
		program := exec.Command("sh", "-c", `cd "$MOUNT" && exec 3>>file && echo && exec sleep 600`)
		program.Env = append(os.Environ(), "MOUNT="+cluster.GetMountPath(client, client))
		output, err := program.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, program.Start())
		t.Cleanup(func() {
			require.NoError(t, program.Process.Kill())
			require.Error(t, program.Wait())
		})
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	cluster.KillNode("server0")
	cluster.PauseNode("server1")
	cluster.KillNode("client1")
	cluster.PauseNode("client2")
	cluster.Down()
	require.Empty(t, findLeftovers(t, cluster.GetDirectory()))
	cluster.Up()
	require.FileExists(t, cluster.GetMountPath(0, 2)+"/file")
}

func TestDownIgnoresReusedPID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: testcluster.NoClients})
	oldPID := strconv.Itoa(cluster.GetPID("server0"))
	cluster.KillNode("server0")
	time.Sleep(20 * time.Millisecond) // Start times have a resolution of 10 ms.
	unrelated := exec.Command("sleep", "600")
	require.NoError(t, unrelated.Start())
	for _, name := range []string{"pid", "process"} {
		path := filepath.Join(cluster.GetDirectory(), "server0", name)
		writeFile(t, path, strings.Replace(readFile(t, path), oldPID, strconv.Itoa(unrelated.Process.Pid), 1))
	}
	cluster.Down()
	require.NoError(t, unrelated.Process.Signal(syscall.SIGUSR1))
	require.ErrorContains(t, unrelated.Wait(), syscall.SIGUSR1.String())
}

func TestStartFollowsKillImmediately(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	mountCount := len(findLeftovers(t, cluster.GetDirectory()))
	for round := range 12 {
		node, signal := []string{"server0", "client0"}[round%2], []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[round%3]
		path := fmt.Sprint(cluster.GetMountPath(0, 0), "/", round)
		writeFile(t, path, node)
		require.NoError(t, syscall.Kill(cluster.GetPID(node), signal))
		cluster.StartNode(node)
		require.Equal(t, node, readFile(t, path))
	}
	require.Len(t, findLeftovers(t, cluster.GetDirectory()), mountCount, "a dead mount was covered instead of detached")
	require.ErrorContains(t, cluster.TryStartNode("server0"), "server0 is running")
	require.ErrorContains(t, cluster.TryStartNode("server1"), `unknown node "server1"`)
}

func TestScriptKeepsItsDescriptorsAcrossARestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	const script = `set -e
		exec 7>>"$1/mnt/client0/vol0/file"
		echo before >&7
		kill -9 "$(cat "$1/server0/pid")"
		"$0" cluster start --dir "$1" server0
		echo after >&7
		ls -l "/proc/$(cat "$1/server0/pid")/fd"`
	output, err := exec.Command("sh", "-c", script, testcluster.GetBinaryPath(t), cluster.GetDirectory()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), "client0", "the server inherited a descriptor")
	require.Equal(t, "before\nafter\n", readFile(t, cluster.GetMountPath(0, 0)+"/file"))
}

func TestDownOnACopyLeavesTheOriginalRunning(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: testcluster.NoClients})
	copyDirectory := t.TempDir()
	require.NoError(t, os.Mkdir(copyDirectory+"/server0", 0o755))
	for _, name := range []string{"/cluster.toml", "/server0/pid", "/server0/process"} {
		writeFile(t, copyDirectory+name, readFile(t, cluster.GetDirectory()+name))
	}
	requireNelfs(t, "cluster", "down", "--dir", copyDirectory)
	cluster.KillNode("server0") // It fails for a dead node.
}

func TestUpStartsOnlyDeadNodes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 2})
	serverPID, clientPID := cluster.GetPID("server1"), cluster.GetPID("client1")
	cluster.KillNode("server0")
	cluster.KillNode("client0")
	cluster.Up()
	require.Equal(t, serverPID, cluster.GetPID("server1"))
	require.Equal(t, clientPID, cluster.GetPID("client1"))
	writeFile(t, cluster.GetMountPath(0, 0)+"/file", "text")

	up := []string{"cluster", "up", "--dir", cluster.GetDirectory()}
	_, err := runNelfs(t, append(up, "--clients", "3")...)
	require.ErrorContains(t, err, "run `nelfs cluster down` before changing")
	cluster.Down()
	_, err = runNelfs(t, append(up, "--disk", "directory")...)
	require.ErrorContains(t, err, "cannot change")
	requireNelfs(t, append(up, "--clients", "3")...)
	require.Equal(t, "text", readFile(t, cluster.GetDirectory()+"/mnt/client2/vol0/file"))
	require.NoDirExists(t, cluster.GetDirectory()+"/mnt/client2/vol2", "--servers must keep its previous value")
}

func TestPowerLossDiscardsOnlyUnsyncedWrites(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{FileSystem: fileSystem})
			writeFile(t, cluster.GetMountPath(0, 0)+"/file", "acknowledged")
			unsyncedPath := cluster.GetImage(0).Mountpoint + "/unsynced"
			cluster.PauseNode("server0") // It must not sync the next write.
			writeFile(t, unsyncedPath, "volatile")
			cluster.CutPower("server0")
			text, _ := os.ReadFile(unsyncedPath) // A periodic commit may have kept the name.
			require.Empty(t, text)
			cluster.StartNode("server0")
			require.Equal(t, "acknowledged", readFile(t, cluster.GetMountPath(1, 0)+"/file"))
		})
	}
}

func TestPowerLossNeedsAServerImage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Disk: "directory"})
	for node, expected := range map[string]string{"server0": "needs --disk image", "client0": "applies to servers"} {
		_, err := runNelfs(t, "cluster", "power-loss", "--dir", cluster.GetDirectory(), node)
		require.ErrorContains(t, err, expected)
	}
	writeFile(t, cluster.GetMountPath(0, 0)+"/file", "both nodes still run")
}

func TestEmptyDiskIsNotInitializedAgain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.Down()
	require.NoError(t, os.Remove(cluster.GetImage(0).Path))
	_, err := runNelfs(t, "cluster", "up", "--dir", cluster.GetDirectory())
	require.ErrorContains(t, err, "server0 did not start")
	require.Empty(t, findLeftovers(t, cluster.GetDirectory()))
}

func TestAllUsersReachTheMounts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Identity: "client"})
	info, err := os.Stat(cluster.GetMountPath(0, 0))
	require.NoError(t, err)
	require.Equal(t, os.ModeDir|os.ModeSticky|0o777, info.Mode())
	for _, uid := range []uint32{0, 4321} {
		name := fmt.Sprint("/file", uid)
		touch := exec.Command("touch", cluster.GetMountPath(0, 0)+name)
		touch.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		require.NoError(t, touch.Run())
		var stat syscall.Stat_t
		require.NoError(t, syscall.Stat(cluster.GetExportPath(0)+name, &stat))
		require.Equal(t, uid, stat.Uid)
	}
}

func TestDelayAppliesToEachCall(t *testing.T) {
	t.Parallel()
	const delay = 50 * time.Millisecond
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Delay: delay})
	start := time.Now()
	require.DirExists(t, cluster.GetMountPath(0, 0))
	require.GreaterOrEqual(t, time.Since(start), delay)
}

func TestProxyHoldsBackAndResets(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Proxy: true})
	proxy := cluster.GetProxy(0, 0)
	for _, toServer := range []bool{true, false} {
		proxy.SetBlocked(toServer, !toServer)
		result := make(chan error, 1)
		go func() { result <- os.Mkdir(fmt.Sprint(cluster.GetMountPath(0, 0), "/", toServer), 0o755) }()
		require.DirExists(t, cluster.GetMountPath(1, 0), "another client is unaffected")
		require.Never(t, func() bool { return len(result) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
		proxy.ResetConnections()
		proxy.SetBlocked(false, false)
		require.NoError(t, <-result)
	}
	require.Contains(t, cluster.ReadLog("client0"), syscall.ECONNRESET.Error())
}

func TestInvalidOptionsCreateNothing(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	for arguments, expected := range map[string]string{
		"up --replicas 3":          "--replicas: expected 1 or 2, got 3",
		"up --servers 0":           "--servers: expected 1 to",
		"up --clients -1":          "--clients: expected 0 to",
		"up --identity ldap":       "--identity: expected server or client",
		"up --disk tape":           "--disk: expected image or directory",
		"up --file-system btrfs":   "--file-system: expected ext4 or xfs",
		"up --delay 200":           "missing unit",
		"up --delay -1ms":          "--delay: expected a non-negative",
		"up --group-file /absent/": "--group-file: stat /absent/: no such file",
		"start server0":            "holds no cluster",
		"down":                     "holds no cluster",
		"restart":                  `unknown command "restart"`,
	} {
		_, err := runNelfs(t, append([]string{"cluster", "--dir", directory}, strings.Fields(arguments)...)...)
		require.ErrorContains(t, err, expected)
		exitError, _ := errors.AsType[*exec.ExitError](err)
		require.Equal(t, 1, exitError.ExitCode())
		require.NoDirExists(t, directory)
	}
}
