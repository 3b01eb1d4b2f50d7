package cluster_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/test/testcluster"
)

// startDaemon runs `nelfs COMMAND --config FILE` until it is ready. At the end
// of the test, SIGTERM must make it exit with 0.
func startDaemon(t *testing.T, command, configPath string) {
	daemon := exec.Command(testcluster.GetBinaryPath(t), command, "--config", configPath)
	pipe, err := daemon.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, daemon.Start())
	log, output := bufio.NewReader(pipe), ""
	t.Cleanup(func() {
		assert.NoError(t, daemon.Process.Signal(syscall.SIGTERM))
		rest, _ := io.ReadAll(log)
		assert.NoError(t, daemon.Wait(), "%s%s", output, rest)
	})
	for !strings.Contains(output, "msg=ready") {
		line, err := log.ReadString('\n')
		output += line
		require.NoError(t, err, output)
	}
}

// TestManualSetup follows docs/reference/configuration.md.
func TestManualSetup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	image := loopimage.Image{Path: directory + "/disk.img", Mountpoint: directory + "/disk", FileSystem: "ext4"}
	require.NoError(t, image.Format(1<<30))
	require.NoError(t, image.Mount())
	t.Cleanup(func() {
		assert.NoError(t, image.Unmount())
		assert.Empty(t, findLeftovers(t, directory))
	})
	require.NoError(t, os.Mkdir(directory+"/disk/projects", 0o755))
	require.NoError(t, os.Mkdir(directory+"/mnt", 0o755))
	writeFile(t, directory+"/disk/projects/existing", "served in place")

	address := localcluster.Node{ClusterDirectory: directory, Role: pki.RoleServer}.GetEndpoint().Address
	host, _, _ := strings.Cut(address, ":")
	pprofAddress, authority := host+":16060", directory+"/ca"
	serverPath, mountPath := directory+"/server.toml", directory+"/mount.toml"
	requireNelfs(t, "ca", "init", "--dir", authority)
	writeFile(t, serverPath, fmt.Sprintf(`listen = %q
pprof_listen = %q
[volumes.projects]
export_directory = "disk/projects"
state_directory = "disk/state"
`, address, pprofAddress)+requireNelfs(t, "ca", "issue", "--dir", authority, "server", host))
	writeFile(t, directory+"/map.toml", fmt.Sprintf("[servers.%[1]q]\naddress = %[2]q\n[volumes.projects]\npath = \"/studio/projects\"\nservers = [%[1]q]\n", host, address))
	writeFile(t, mountPath, "mountpoint = \"mnt\"\ncluster_map = \"map.toml\"\n"+requireNelfs(t, "ca", "issue", "--dir", authority, "client", "workstation"))

	_, err := runNelfs(t, "server", "--config", serverPath)
	require.ErrorContains(t, err, "volume init")
	_, err = runNelfs(t, "volume", "init", "--config", serverPath, "other")
	require.ErrorContains(t, err, "volumes.other: no such volume")
	requireNelfs(t, "volume", "init", "--config", serverPath, "projects")
	startDaemon(t, "server", serverPath)
	startDaemon(t, "mount", mountPath)
	_, err = runNelfs(t, "mount", "--config", mountPath)
	require.ErrorContains(t, err, "already mounted by a running process")

	volume := directory + "/mnt/studio/projects"
	require.Equal(t, "served in place", readFile(t, volume+"/existing"))
	require.ErrorIs(t, os.Remove(volume+"/existing"), os.ErrPermission, "root is squashed by default")
	response, err := http.Get("http://" + pprofAddress + "/debug/pprof/goroutine")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestStartupErrorsNameFileAndKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	for _, testCase := range []struct{ command, old, replacement, expected string }{
		{"server", "", "", `listen: .*address already in use`},
		{"server", "server/server0.crt", "client/client0.crt", `tls.certificate: .*not a valid server certificate`},
		{"server", "server/server0.key", "client/client0.key", `tls.key: .*does not match`},
		{"server", "ca.crl", "ca.crt", `tls.revocation_list: .*not a PEM revocation list`},
		{"server", "ca.crt", "ca.crl", `tls.ca: .*not a PEM certificate`},
		{"server", "lease", "leese", `leese: unknown key`},
		{"mount", "mnt/client0", "absent", `mountpoint: .*no such file`},
	} {
		node := map[string]string{"server": "server0", "mount": "client0"}[testCase.command]
		path := filepath.Join(t.TempDir(), "edited.toml")
		writeFile(t, path, strings.Replace(readFile(t, cluster.GetConfigPath(node)), testCase.old, testCase.replacement, 1))
		_, err := runNelfs(t, testCase.command, "--config", path)
		require.Error(t, err)
		require.Regexp(t, `nelfs: .*/edited.toml:\d+: `+testCase.expected, err.Error())
	}
}
