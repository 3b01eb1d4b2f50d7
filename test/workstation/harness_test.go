// Package workstation_test runs mount(8), umount(8) and `nelfs upgrade` as an
// administrator would, in mount and network namespaces of its own.
package workstation_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/test/testcluster"
)

// The tests are not parallel: one's child would share another's descriptors until its exec.

const isolatedVariable = "NELFS_TEST_ISOLATED"

func TestMain(m *testing.M) {
	switch {
	case len(os.Args) == 3 && os.Args[1] == faultySuccessorCommand:
		runFaultySuccessor(os.Args[2])
	case os.Getenv(isolatedVariable) != "":
		m.Run()
	default:
		if err := runIsolated(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
}

// runIsolated runs the tests again, in the new namespaces of this thread.
func runIsolated() error {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create namespaces, which needs root: %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	// Copies of other tests' mounts would keep those from ending.
	table, err := os.ReadFile("/proc/thread-self/mounts")
	for _, line := range slices.Backward(strings.Split(strings.TrimSpace(string(table)), "\n")) {
		fields := strings.Fields(line)
		if strings.HasPrefix(fields[0], "nelfs") || strings.HasPrefix(fields[1], os.TempDir()+"/") {
			_ = unix.Unmount(fields[1], unix.MNT_DETACH) // it may be gone
		}
	}
	// The helpers go into an overlay. Mounts are shared, as under systemd.
	const script = `set -e
		ip link set lo up
		mount -t tmpfs tmpfs /run
		mkdir /run/upper /run/work
		mount -t overlay overlay -o lowerdir=/sbin/,upperdir=/run/upper,workdir=/run/work /sbin/
		mount --make-rshared /
		exec "$@"`
	command := exec.Command("sh", append([]string{"-c", script, "sh"}, os.Args...)...)
	command.Env = append(os.Environ(), isolatedVariable+"=1", "GORACE=atexit_sleep_ms=0", "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return errors.Join(err, command.Run())
}

// fixture is a cluster, by default with two volumes, and the files of one more mount of it.
type fixture struct {
	t                             testing.TB
	cluster                       *testcluster.Cluster
	binary, directory, mountpoint string
	configPath, mapPath, logPath  string
	options                       string // for mount -o
	clusterMap                    config.ClusterMap
	other                         string // vol0 on the cluster's own client
}

var installHelpers sync.Once

func newFixture(t testing.TB) *fixture { return newFixtureWith(t, testcluster.Options{Servers: 2}) }

func newFixtureWith(t testing.TB, options testcluster.Options) *fixture {
	options.Clients, options.Identity = 1, "client"
	cluster := testcluster.Start(t, options)
	directory := cluster.GetDirectory() + "/workstation"
	f := &fixture{
		t: t, cluster: cluster, binary: testcluster.GetBinaryPath(t), directory: directory, mountpoint: directory + "/mnt", other: cluster.GetMountPath(0, 0),
		configPath: directory + "/mount.toml", mapPath: directory + "/map.toml", logPath: directory + "/log",
	}
	f.options = "config=" + f.configPath + ",log=" + f.logPath
	installHelpers.Do(func() {
		f.run("cp", f.binary, "/sbin/nelfs")
		f.run("ln", "-sf", "nelfs", "/sbin/mount.nelfs")
		f.run("ln", "-sf", "nelfs", "/sbin/umount.nelfs")
	})
	require.NoError(t, os.MkdirAll(f.mountpoint, 0o755))
	settings, err := config.LoadMount(cluster.GetConfigPath("client0"))
	require.NoError(t, err)
	f.clusterMap, settings.Mountpoint, settings.ClusterMapFile = settings.ClusterMap, "", f.mapPath
	require.NoError(t, config.Write(f.configPath, settings))
	f.writeMap()
	t.Cleanup(f.cleanUp)
	return f
}

var defectPattern = regexp.MustCompile(`DATA RACE|panic|fatal error|level=ERROR msg="(released|the kernel refused|the session has ended)`)

func (f *fixture) cleanUp() {
	for _, pid := range f.listProcesses() {
		_ = unix.Kill(pid, unix.SIGTERM) // it may have exited
	}
	f.waitForExit()
	assert.Empty(f.t, f.listMounts())
	log := f.readLog()
	if match := defectPattern.FindStringIndex(log); match != nil {
		f.t.Errorf("the mount reported a defect:\n%.6000s", log[match[0]:])
	}
	if f.t.Failed() {
		testcluster.SaveLog(f.t, "mount", []byte(log))
		f.t.Logf("end of the mount's log:\n%s", log[max(0, len(log)-6000):])
	}
}

func (f *fixture) writeMap() {
	require.NoError(f.t, config.Write(f.mapPath+".new", f.clusterMap))
	require.NoError(f.t, os.Rename(f.mapPath+".new", f.mapPath))
}

func (f *fixture) readLog() string {
	log, _ := os.ReadFile(f.logPath) // absent before the first mount
	return string(log)
}

// tryRun returns once the command has exited and its output has ended, as the automounter does.
func tryRun(name string, arguments ...string) (output string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, name, arguments...)
	command.WaitDelay = 10 * time.Second
	text, err := command.CombinedOutput()
	return string(text), err
}

func (f *fixture) run(name string, arguments ...string) string {
	f.t.Helper()
	output, err := tryRun(name, arguments...)
	require.NoError(f.t, err, "%s %q: %s", name, arguments, output)
	return output
}

func (f *fixture) requireFailure(exitCode int, expected, name string, arguments ...string) {
	f.t.Helper()
	output, err := tryRun(name, arguments...)
	require.EqualError(f.t, err, fmt.Sprint("exit status ", exitCode), output)
	require.Contains(f.t, output, expected)
}

func (f *fixture) mount(source string) {
	f.t.Helper()
	require.Empty(f.t, f.run("mount", "-t", "nelfs", "-o", f.options, source, f.mountpoint))
}

func (f *fixture) upgrade() {
	f.t.Helper()
	require.Contains(f.t, f.run(f.binary, "upgrade", f.mountpoint), "took over")
}

// listProcesses returns the mount processes that use the fixture's configuration.
func (f *fixture) listProcesses() (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline") // the pattern is valid
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), "\x00--config\x00"+f.configPath+"\x00") {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}

// getProcess waits until predecessors have exited.
func (f *fixture) getProcess() int {
	f.t.Helper()
	var pids []int
	f.waitUntil("one mount process is left", func() bool { pids = f.listProcesses(); return len(pids) == 1 })
	return pids[0]
}

func (f *fixture) waitForExit() {
	f.t.Helper()
	f.waitUntil("the mount processes have exited", func() bool { return len(f.listProcesses()) == 0 })
}

// listMounts returns the mountpoints in the fixture's directory, relative to it and sorted.
func (f *fixture) listMounts() (paths []string) {
	table, err := mounttable.Read()
	require.NoError(f.t, err)
	for _, mount := range table {
		if path, isWithin := strings.CutPrefix(mount.Path, f.directory+"/"); isWithin {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, time.Minute, 5*time.Millisecond, description)
}

func (f *fixture) writeFile(path, content string) {
	f.t.Helper()
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o755))
}

func (f *fixture) readFile(path string) string {
	f.t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	return string(content)
}

func (f *fixture) open(path string, flags int) *os.File {
	f.t.Helper()
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644) // os.OpenFile would send a POLL
	require.NoError(f.t, err, path)
	file := os.NewFile(uintptr(descriptor), path)
	f.t.Cleanup(func() { file.Close() })
	return file
}

// isLocked asks through another mount whether a flock is held on name in vol0.
func (f *fixture) isLocked(name string) bool {
	f.t.Helper()
	file := f.open(f.other+"/"+name, unix.O_RDWR)
	defer file.Close()
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if !errors.Is(err, unix.EWOULDBLOCK) {
		require.NoError(f.t, err)
	}
	return err != nil
}

// lockFile creates name in vol0 through directory, and takes a flock on it.
func (f *fixture) lockFile(directory, name string) *os.File {
	f.t.Helper()
	file := f.open(directory+"/"+name, unix.O_RDWR|unix.O_CREAT)
	require.NoError(f.t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	return file
}
