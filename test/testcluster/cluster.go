// Package testcluster runs a local cluster of the real nelfs binary for a test.
//
// A method that fails ends the test through t.Fatal, so in a goroutine of your
// own, defer whatever signals its completion. The cluster is removed when the
// test ends. A panic or a data race report in a node's log fails the test.
package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/locate"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/test/artifact"
)

// Options select a cluster. A zero field means the default of `nelfs cluster
// up`, except that an unmirrored cluster has one server.
type Options struct {
	Servers    int
	Replicas   int
	Clients    int // 2 by default; NoClients for none
	Identity   string
	PasswdFile string
	GroupFile  string
	Disk       string
	FileSystem string
	ImageSize  int64 // in bytes
	WriteCache bool  // CutPower also drops and reorders the writes that the disk has not flushed
	Delay      time.Duration
	Lease      time.Duration
	IsHard     bool
	// UsesCaches sends each call at random to the primary or to another server, and adds one if there is none.
	UsesCaches bool
	// CacheServers are further servers without a volume.
	CacheServers int
	Caches       config.CacheSelection
	RootHosts    []string // hosts whose root is not squashed; nil means all
	Proxy        bool     // route each client's connections through a Proxy
	// Relays lets a client with Proxy reach a server through another. Otherwise blocking that Proxy cuts every path.
	Relays bool
	// ServerProxy routes the connections between servers through a Proxy for each Channel.
	ServerProxy bool
	ServerDelay time.Duration // which each such Proxy adds to a round trip
}

// NoClients is the value of Options.Clients for a cluster without mounts.
const NoClients = -1

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	t            testing.TB
	local        *localcluster.Cluster
	launcher     *launcher
	proxies      map[proxyKey]*Proxy
	allowsRelays bool
	usesCaches   bool
}

// Start returns once every mount works.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	serializeGCWithForks()
	binary := GetBinaryPath(t)
	settings, parentDirectory := options.buildSettings(), ""
	environment := options.enableCaches(&settings)
	if settings.Disk == localcluster.DiskImage { // Images in memory keep one test's writes from delaying another's flushes.
		parentDirectory = os.Getenv(artifact.MemoryDirectoryVariable)
	}
	// Other users cannot search t.TempDir.
	directory, err := os.MkdirTemp(parentDirectory, "nelfs-test-") //nolint:usetesting // See above.
	require.NoError(t, err)
	directory, err = filepath.EvalSymlinks(directory)
	require.NoError(t, err)
	c := &Cluster{t: t, allowsRelays: options.Relays, usesCaches: environment != nil, local: &localcluster.Cluster{Directory: directory, Settings: settings}}
	c.proxies, c.local.Settings.Proxies = map[proxyKey]*Proxy{}, map[string]map[string]string{}
	if options.Proxy {
		c.startProxies(c.local.ListClients(), 0)
	}
	if options.ServerProxy {
		c.startProxies(c.local.ListServers(), options.ServerDelay)
	}
	require.NoError(t, config.Write(localcluster.GetSettingsPath(directory), c.local.Settings))
	c.launcher, err = startLauncher(binary, directory, environment)
	require.NoError(t, err)
	t.Cleanup(func() {
		if bytes.Contains(debug.Stack(), []byte("\npanic(")) {
			t.Fail() // package testing does that only after the cleanup
		}
		if t.Failed() {
			c.dumpStacksAfterTimeout()
		}
		assert.NoError(t, c.launcher.run("down", ""))
		c.checkLogs()
		assert.NoError(t, c.launcher.close())
	})
	RunWithStartSlots(t, c.local.Settings.Servers*c.local.Settings.Replicas, c.Up)
	return c
}

func (o Options) buildSettings() localcluster.Settings {
	settings := localcluster.NewSettings()
	if settings.Replicas = cmp.Or(o.Replicas, 1); settings.Replicas == 1 {
		settings.Servers = 1
	}
	settings.Servers = cmp.Or(o.Servers, settings.Servers)
	settings.Clients = max(0, cmp.Or(o.Clients, settings.Clients))
	settings.Identity = cmp.Or(o.Identity, settings.Identity)
	settings.PasswdFile, settings.GroupFile = o.PasswdFile, o.GroupFile
	settings.Disk = cmp.Or(o.Disk, settings.Disk)
	settings.FileSystem = cmp.Or(o.FileSystem, settings.FileSystem)
	settings.ImageSize = cmp.Or(o.ImageSize, settings.ImageSize)
	settings.Delay.Duration, settings.Lease.Duration = o.Delay, o.Lease
	settings.WriteCache, settings.IsHard = o.WriteCache, o.IsHard
	settings.CacheServers, settings.Caches = o.CacheServers, o.Caches
	if o.RootHosts != nil {
		settings.RootHosts = o.RootHosts
	}
	return settings
}

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|panic in `)

func (c *Cluster) checkLogs() {
	const excerptSize = 6000
	logs := map[string][]byte{}
	for _, node := range c.local.ListNodes() {
		log, _ := os.ReadFile(node.GetLogPath()) // A node that never started has none.
		if match := crashPattern.FindIndex(log); match != nil {
			c.t.Errorf("%s reported a panic or a data race:\n%.*s", node.GetName(), excerptSize, log[match[0]:])
		} else {
			logs[node.GetName()], _, _ = bytes.Cut(log, []byte("SIGQUIT: quit"))
		}
	}
	if c.t.Failed() {
		SaveLog(c.t, "cluster", c.readLogs())
		for name, log := range logs {
			c.t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-excerptSize/3):])
		}
	}
}

// dumpStacksAfterTimeout ends the nodes with SIGQUIT if any call has timed out, so that their logs get all goroutines' stacks.
func (c *Cluster) dumpStacksAfterTimeout() {
	if !bytes.Contains(c.readLogs(), []byte("call timed out")) {
		return
	}
	for _, node := range c.local.ListNodes() {
		if node.SendSignal(syscall.SIGQUIT) == nil {
			_ = node.WaitForExit(5 * time.Second) // A paused node prints nothing.
		}
	}
}

func (c *Cluster) readLogs() (logs []byte) {
	for _, node := range c.local.ListNodes() {
		log, _ := os.ReadFile(node.GetLogPath()) // A node that never started has none.
		logs = fmt.Appendf(logs, "log of %s:\n%s", node.GetName(), log)
	}
	return logs
}

// SaveLog keeps the log of a test that has failed in $TMPDIR, from where the runner copies it.
func SaveLog(t testing.TB, name string, log []byte) {
	path := filepath.Join(os.TempDir(), name+"-"+rand.Text()[:8]+".log")
	assert.NoError(t, os.WriteFile(path, log, 0o600))
	t.Logf("saved the whole log as %s", path)
}

func (c *Cluster) findNode(name string) localcluster.Node {
	c.t.Helper()
	node, err := c.local.FindNode(name)
	require.NoError(c.t, err)
	return node
}

// GetDirectory returns the cluster's --dir.
func (c *Cluster) GetDirectory() string { return c.local.Directory }

// GetMountPath returns the directory where a client sees a volume.
func (c *Cluster) GetMountPath(client, volume int) string {
	return filepath.Join(c.local.ListClients()[client].GetMountpoint(), c.local.ListServers()[volume].GetVolumeName())
}

// GetExportPath returns the tree that a server exports.
func (c *Cluster) GetExportPath(server int) string {
	return c.local.ListServers()[server].GetExportPath()
}

// GetStatePath returns the state directory of a server's volume.
func (c *Cluster) GetStatePath(server int) string {
	return c.local.ListServers()[server].GetStatePath()
}

// GetImage returns a server's disk image.
func (c *Cluster) GetImage(server int) loopimage.Image {
	return c.local.GetImage(c.local.ListServers()[server])
}

// GetConfigPath returns a node's configuration file. StartNode uses the file as
// it is, and Up writes it again.
func (c *Cluster) GetConfigPath(node string) string { return c.findNode(node).GetConfigPath() }

// GetAdminPath returns the --config file of administrators' commands.
func (c *Cluster) GetAdminPath() string { return c.local.GetAdminPath() }

// GetAddress returns the address that a server listens on.
func (c *Cluster) GetAddress(server int) string {
	return c.local.ListServers()[server].GetEndpoint().Address
}

// GetAuthority returns the certificate authority, whose revocation list all nodes read.
func (c *Cluster) GetAuthority() pki.Authority { return c.local.GetAuthority() }

// GetPID returns the process ID of a node's latest run.
func (c *Cluster) GetPID(node string) int {
	c.t.Helper()
	pid, err := c.findNode(node).GetPID()
	require.NoError(c.t, err)
	return pid
}

// ReadLog returns the output of all runs of a node.
func (c *Cluster) ReadLog(node string) string {
	c.t.Helper()
	log, err := os.ReadFile(c.findNode(node).GetLogPath())
	require.NoError(c.t, err)
	return string(log)
}

func (c *Cluster) sendSignal(node string, signal syscall.Signal) {
	c.t.Helper()
	require.NoError(c.t, c.findNode(node).SendSignal(signal), "signal %q to %s", signal, node)
}

// KillNode sends SIGKILL to a running node, and returns once it has exited.
func (c *Cluster) KillNode(node string) {
	c.t.Helper()
	c.sendSignal(node, syscall.SIGKILL)
	c.WaitForExit(node)
}

// StopNode sends SIGTERM to a running node, and returns once it has exited.
func (c *Cluster) StopNode(node string) {
	c.t.Helper()
	c.sendSignal(node, syscall.SIGTERM)
	c.WaitForExit(node)
}

// WaitForExit returns once a node is dead.
func (c *Cluster) WaitForExit(node string) {
	c.t.Helper()
	require.NoError(c.t, c.findNode(node).WaitForExit(localcluster.KillTimeout))
}

// PauseNode sends SIGSTOP, and returns once no thread of the node can run user code.
func (c *Cluster) PauseNode(node string) {
	c.t.Helper()
	c.sendSignal(node, syscall.SIGSTOP)
	// One thread receives the signal and then stops the others, except any that waits for its own mount.
	threadPattern := fmt.Sprintf("/proc/%d/task/*/status", c.GetPID(node))
	require.Eventually(c.t, func() bool {
		paths, _ := filepath.Glob(threadPattern) // the pattern is valid
		return slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path) // the thread may have exited
			return strings.Contains(string(status), "State:\tT")
		})
	}, localcluster.KillTimeout, time.Millisecond, "%s did not stop", node)
}

// ResumeNode sends SIGCONT.
func (c *Cluster) ResumeNode(node string) {
	c.t.Helper()
	c.sendSignal(node, syscall.SIGCONT)
}

// StartNode starts a dead node, and returns when it serves. Mirrored volumes
// need not have a primary by then; see WaitForSync.
func (c *Cluster) StartNode(node string) {
	c.t.Helper()
	require.NoError(c.t, c.TryStartNode(node))
}

// TryStartNode is StartNode for a node that may refuse to start. The error
// includes the node's output.
func (c *Cluster) TryStartNode(node string) error { return c.launcher.run("start", "--no-wait "+node) }

// CutPower kills a server and discards its unsynced writes. Afterwards its disk
// is mounted and its process is dead. Hold no file open below GetExportPath or
// GetStatePath across this call.
func (c *Cluster) CutPower(node string) {
	c.t.Helper()
	require.NoError(c.t, c.launcher.run("power-loss", node))
}

// SetDiskLatency runs `nelfs cluster slow-disk`. It requires Options.WriteCache.
func (c *Cluster) SetDiskLatency(node string, readTime, flushTime time.Duration) {
	c.t.Helper()
	require.NoError(c.t, c.launcher.run("slow-disk", fmt.Sprintf("--read=%v --flush=%v %s", readTime, flushTime, node)))
}

// Down runs `nelfs cluster down`.
func (c *Cluster) Down() {
	c.t.Helper()
	require.NoError(c.t, c.launcher.run("down", ""))
}

// Up runs `nelfs cluster up`.
func (c *Cluster) Up() {
	c.t.Helper()
	require.NoError(c.t, c.launcher.run("up", ""))
}

// NewDialer returns a function that connects to a server over TLS, with a
// certificate issued to host. It applies Options.Delay and uses no Proxy.
func (c *Cluster) NewDialer(host string, server int) func(context.Context) (net.Conn, error) {
	c.t.Helper()
	credentials := c.loadCredentials(host)
	return func(ctx context.Context) (net.Conn, error) {
		return credentials.Dial(ctx, c.local.ListServers()[server].GetEndpoint(), c.local.Settings.Delay.Duration)
	}
}

// NewVolumeDialer is NewDialer for whichever server is the volume's primary.
func (c *Cluster) NewVolumeDialer(host string, volume int) func(context.Context) (net.Conn, error) {
	c.t.Helper()
	clusterMap, err := config.LoadClusterMap(c.local.GetMapPath())
	require.NoError(c.t, err)
	return c.loadCredentials(host).NewDialer(clusterMap.Volumes[c.getVolumeName(volume)], c.local.Settings.Delay.Duration)
}

// NewCacheDialer returns a function that opens a link to the volume's primary, as the cache of the server with the index cache would.
func (c *Cluster) NewCacheDialer(cache, volume int) func(context.Context) (net.Conn, error) {
	c.t.Helper()
	clusterMap, err := config.LoadClusterMap(c.local.GetMapPath())
	require.NoError(c.t, err)
	credentials, err := pki.LoadCredentials(config.Source{}, c.GetAuthority().GetFiles(pki.RoleServer, fmt.Sprint("server", cache)), pki.RoleServer)
	require.NoError(c.t, err)
	route := clusterMap.Volumes[c.getVolumeName(volume)]
	return locate.Search{Volume: route.Name, Servers: route.Endpoints, Dial: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
		return credentials.DialProtocol(ctx, server, 0, pki.ProtocolCacheLink)
	}}.NewDialer()
}

// NewMountCacheDialer returns a function that connects to the cache of the named server, as a mount on host would.
func (c *Cluster) NewMountCacheDialer(host string) func(ctx context.Context, server string) (net.Conn, error) {
	c.t.Helper()
	credentials, servers := c.loadCredentials(host), c.local.ListServers()
	return func(ctx context.Context, server string) (net.Conn, error) {
		return credentials.DialProtocol(ctx, servers[slices.Index(localcluster.ListNames(servers), server)].GetEndpoint(), 0, pki.ProtocolCache)
	}
}

func (c *Cluster) getVolumeName(volume int) string {
	return c.local.ListServers()[volume].GetVolumeName()
}

func (c *Cluster) loadCredentials(host string) *pki.Credentials {
	c.t.Helper()
	authority := c.GetAuthority()
	if err := authority.Issue(pki.RoleClient, host); !errors.Is(err, os.ErrExist) {
		require.NoError(c.t, err)
	}
	credentials, err := pki.LoadCredentials(config.Source{}, authority.GetFiles(pki.RoleClient, host), pki.RoleClient)
	require.NoError(c.t, err)
	return credentials
}
