package deploy

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/test/testcluster"
)

var discardLogger = slog.New(slog.DiscardHandler)

// host is a configuration directory and a loopback address: all that the control
// API needs, and much cheaper than a machine.
type host struct {
	t         *testing.T
	directory string
	config.Endpoint
	server *exec.Cmd
}

func newHost(t *testing.T, name string) *host {
	address := fmt.Sprintf("127.%d.%d.%d:16440", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	return &host{t: t, directory: t.TempDir(), Endpoint: config.Endpoint{Name: name, Address: address}}
}

func (h *host) getPath(name string) string { return filepath.Join(h.directory, name) }

func (h *host) readFile(name string) string {
	text, err := os.ReadFile(h.getPath(name))
	require.NoError(h.t, err)
	return string(text)
}

func (h *host) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(testcluster.GetBinaryPath(h.t), arguments...)
	command.Env = append(os.Environ(), "NELFS_CONFIG_DIR="+h.directory)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// try runs nelfs, and returns its output.
func (h *host) try(arguments ...string) (string, error) {
	output, err := h.newCommand(arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s# nelfs %s: %w\n%s", h.Name, strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (h *host) run(arguments ...string) string {
	h.t.Helper()
	output, err := h.try(arguments...)
	require.NoError(h.t, err)
	return output
}

func (h *host) requireFailure(expected string, arguments ...string) {
	h.t.Helper()
	output, err := h.try(arguments...)
	require.Error(h.t, err, output)
	require.Contains(h.t, output, expected)
}

// buildArguments returns the arguments of an init or join for role.
func (h *host) buildArguments(role pki.Role, arguments ...string) []string {
	arguments = append(arguments, "--name", h.Name, "--metrics=false")
	if role == pki.RoleServer {
		return append(arguments, "--address", h.Address, "--listen", h.Address)
	}
	return append(arguments, "--mountpoint", h.getPath("mnt"))
}

func (h *host) startServer() {
	log, err := os.Create(h.getPath("log"))
	require.NoError(h.t, err)
	defer log.Close()
	h.server = h.newCommand("server")
	h.server.Stderr = log
	require.NoError(h.t, h.server.Start())
	h.t.Cleanup(h.killServer)
	waitUntil(h.t, func() error {
		text := h.readFile("log")
		require.NotContains(h.t, "\n"+text, "\nnelfs: ")
		if !strings.Contains(text, "msg=ready") {
			return fmt.Errorf("%s is not ready:\n%s", h.Name, text)
		}
		return nil
	})
}

func (h *host) killServer() {
	if h.server != nil {
		_, _ = h.server.Process.Kill(), h.server.Wait()
		h.server = nil
		require.NotContains(h.t, h.readFile("log"), "DATA RACE")
	}
}

// startAuthority creates a cluster whose first server is store1.
func startAuthority(t *testing.T, arguments ...string) *host {
	h := newHost(t, "store1")
	h.run(h.buildArguments(pki.RoleServer, append([]string{"init"}, arguments...)...)...)
	h.startServer()
	return h
}

// enroll joins a new host to the cluster that h administers, and starts it if it is a server.
func (h *host) enroll(role pki.Role, name string) *host {
	joined := newHost(h.t, name)
	joined.run(joined.buildArguments(role, "join", h.run("token", "create", "--role", string(role), "--name", name))...)
	if role == pki.RoleServer {
		joined.startServer()
	}
	return joined
}

func (h *host) loadCredentials(role pki.Role) *pki.Credentials {
	base := h.getPath(string(role))
	credentials, err := pki.LoadCredentials(config.Source{}, config.TLS{
		CA: base + "/ca.crt", RevocationList: base + "/ca.crl", Certificate: base + "/host.pem", Key: base + "/host.pem",
	}, role)
	require.NoError(h.t, err)
	return credentials
}

// follow does for h, a client, what its mount would. The channel has each new map's version.
func (h *host) follow() (*control.Follower, *pki.Credentials, <-chan uint64) {
	credentials := h.loadCredentials(pki.RoleClient)
	follower, err := control.NewFollower(h.getPath("client/map.toml"), credentials, discardLogger)
	require.NoError(h.t, err)
	versions, done := make(chan uint64, 100), make(chan struct{})
	known := follower.GetMap().ClusterMap
	go func() {
		defer close(done)
		follower.Follow(h.t.Context(), known, func(clusterMap config.ClusterMap) { versions <- clusterMap.Version })
	}()
	h.t.Cleanup(func() { <-done })
	return follower, credentials, versions
}

// createTree returns SERVER:/DIRECTORY for a new directory of h.
func (h *host) createTree(name string) string {
	require.NoError(h.t, os.MkdirAll(h.getPath("disk/"+name), 0o755))
	return h.Name + ":" + h.getPath("disk/"+name)
}

func (h *host) addVolume(name string, server *host) {
	testcluster.RunWithStartSlots(h.t, 1, func() {
		h.run("volume", "add", "--allow-unsafe-file-system", name, server.createTree(name))
	})
}
