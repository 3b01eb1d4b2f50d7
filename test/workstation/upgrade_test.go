package workstation_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/daemon"
	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/test/testcluster"
)

func (f *fixture) mapFile(file *os.File) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, unix.Munmap(mapping)) })
	return mapping
}

func TestUpgradeKeepsWhatProgramsHold(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	volume := f.mountpoint + "/vol0"
	flocked := f.lockFile(volume, "flocked")
	f.writeFile(volume+"/unlinked", "content")
	unlinked := f.open(volume+"/unlinked", unix.O_RDONLY)
	require.NoError(t, os.Remove(f.other+"/unlinked"))
	temporary := f.open(volume, unix.O_RDWR|unix.O_TMPFILE)
	f.writeFile(volume+"/mapped", "0123")
	mapping := f.mapFile(f.open(volume+"/mapped", unix.O_RDWR))
	mapping[0] = 'a'
	ranged := f.open(volume+"/ranged", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.FcntlFlock(ranged.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: 5, Len: 2}))
	for index := range 50 {
		f.writeFile(fmt.Sprintf("%s/directory/%0200d", volume, index), "")
	}
	stream := f.open(volume+"/directory", unix.O_RDONLY)
	names, err := stream.Readdirnames(1)
	require.NoError(t, err)
	// A running program whose binary and working directory are on the mount.
	f.run("cp", "/bin/sh", volume+"/sh")
	shell := exec.Command(volume+"/sh", "-c", "read -r line; ls | wc -l")
	shell.Dir = volume + "/directory"
	input, _ := shell.StdinPipe()
	output, _ := shell.StdoutPipe()
	require.NoError(t, shell.Start())

	pid := f.getProcess()
	for range 3 {
		f.upgrade()
	}
	require.NotEqual(t, pid, f.getProcess())
	f.run("touch", volume+"/after", f.mountpoint+"/vol1/after")

	require.True(t, f.isLocked("flocked"))
	getRangeLock := func() unix.Flock_t {
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		require.NoError(t, unix.FcntlFlock(f.open(f.other+"/ranged", unix.O_RDWR).Fd(), unix.F_OFD_GETLK, &lock))
		return lock
	}
	require.EqualValues(t, 5, getRangeLock().Start)
	require.NoError(t, flocked.Close())
	require.NoError(t, ranged.Close())
	require.False(t, f.isLocked("flocked"))
	require.EqualValues(t, unix.F_UNLCK, getRangeLock().Type)

	content, err := io.ReadAll(unlinked)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoError(t, unix.Linkat(int(temporary.Fd()), "", unix.AT_FDCWD, volume+"/linked", unix.AT_EMPTY_PATH))
	_, err = f.open(f.other+"/mapped", unix.O_WRONLY).WriteAt([]byte("b"), 1)
	require.NoError(t, err)
	require.Equal(t, "ab23", string(mapping[:4]))
	rest, err := stream.Readdirnames(0)
	require.NoError(t, err)
	require.ElementsMatch(t, strings.Fields(f.run("ls", f.other+"/directory")), append(names, rest...))

	require.ErrorIs(t, os.WriteFile(f.other+"/sh", nil, 0o644), unix.ETXTBSY)
	require.NoError(t, input.Close())
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, shell.Wait())
	require.Equal(t, "50\n", line)
}

// startLockWait returns a process that is blocked in flock(2).
func (f *fixture) startLockWait(path string) *exec.Cmd {
	waiter := exec.Command("flock", path, "true")
	require.NoError(f.t, waiter.Start())
	f.waitUntil("the process waits for the lock", func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", waiter.Process.Pid))
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_FLOCK, " "))
	})
	return waiter
}

func TestLockWaitsOutlastUpgrades(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/vol0")
	holder := f.lockFile(f.other, "file")
	granted, interrupted := f.startLockWait(f.mountpoint+"/file"), f.startLockWait(f.mountpoint+"/file")
	f.upgrade()
	require.Error(t, f.upgradeToFaultySuccessor("exit"))
	f.upgrade()
	require.NoError(t, interrupted.Process.Signal(unix.SIGTERM))
	require.EqualError(t, interrupted.Wait(), "signal: terminated")
	require.Contains(t, f.readFile(fmt.Sprintf("/proc/%d/syscall", granted.Process.Pid)), fmt.Sprint(unix.SYS_FLOCK, " "))
	require.NoError(t, holder.Close())
	require.NoError(t, granted.Wait())
}

func TestSuccessorReplaysWritesThatTheServerLost(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/vol0")
	file := f.open(f.mountpoint+"/file", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	for range 5 {
		pid := f.cluster.GetPID("server0")
		for range 20 {
			_, err := file.WriteString("0123456789")
			require.NoError(t, err)
		}
		require.NoError(t, unix.Kill(pid, unix.SIGSTOP)) // nearly always before its next flush
		f.cluster.CutPower("server0")
		// A child's exec would close the file, and so wait for the writes.
		require.NoError(t, daemon.Upgrade(f.binary, []string{f.mountpoint}, 0, io.Discard))
		f.cluster.StartNode("server0")
		require.NoError(t, file.Sync())
		time.Sleep(500 * time.Millisecond) // The next upgrade would wait 25 s for the refresh that follows a connection.
	}
	require.Equal(t, strings.Repeat("0123456789", 100), f.readFile(f.other+"/file"))
}

// The upgrade waits for the call's timeout, and serves the other volume meanwhile.
func TestUpgradeDuringAnOutage(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	file := f.open(f.mountpoint+"/vol0/file", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND|unix.O_SYNC)
	f.cluster.PauseNode("server0")
	threadID, result := make(chan int, 1), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		threadID <- unix.Gettid()
		_, err := file.WriteString("once")
		result <- err
	}()
	path := fmt.Sprintf("/proc/self/task/%d/syscall", <-threadID)
	f.waitUntil("the write is blocked", func() bool {
		return strings.HasPrefix(f.readFile(path), fmt.Sprintf("%d %#x ", unix.SYS_WRITE, file.Fd()))
	})
	stopLoad := f.startLoad(renameFiles(f.mountpoint + "/vol1"))
	f.upgrade()
	stopLoad()
	require.ErrorIs(t, <-result, unix.ETIMEDOUT)
	f.upgrade()
	f.cluster.ResumeNode("server0")
	f.waitUntil("the successor settles the call", func() bool { return strings.Contains(f.readLog(), "timed-out call settled") })
	require.Contains(t, []string{"", "once"}, f.readFile(f.mountpoint+"/vol0/file"))
	_, err := file.WriteString("after a gap")
	require.ErrorIs(t, err, unix.EIO)
}

func TestUpgradesAcrossAFailover(t *testing.T) {
	f := newFixtureWith(t, testcluster.Options{Servers: 3, Replicas: 2})
	f.cluster.WaitForSync()
	f.mount("nelfs:/vol0")
	f.lockFile(f.mountpoint, "locked")
	stopLoad := f.startLoad(renameFiles(f.mountpoint), appendRecords(f.open(f.mountpoint+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND), "0", 2))
	f.upgrade()
	f.cluster.KillNode(fmt.Sprint("server", f.cluster.GetPrimary(0)))
	f.upgrade()
	f.upgrade()
	var expected strings.Builder
	for round := range stopLoad()[1] {
		fmt.Fprintln(&expected, "0", round)
	}
	require.Equal(t, expected.String(), f.readFile(f.other+"/log"))
	require.True(t, f.isLocked("locked"))
}

const faultySuccessorCommand = "faulty-successor"

// runFaultySuccessor fails once it has the state.
func runFaultySuccessor(fault string) {
	parent, _ := daemon.OpenParent()
	var state fusefs.State
	_, _, _ = parent.Decode(&state), parent.Report(nil), parent.Decode(&state) // the test sees any failure
	switch fault {
	case "refuse":
		_ = parent.Report(fmt.Errorf("refused %d volumes", len(state.Volumes)))
	case "hang":
		time.Sleep(time.Hour)
	}
	os.Exit(7)
}

func (f *fixture) upgradeToScript(script string) error {
	path := f.directory + "/successor"
	f.run("sh", "-c", `printf '#!/bin/sh\n%s\n' "$1" >"$0" && chmod +x "$0"`, path, script) // a child of this process could hold it open
	return daemon.Upgrade(path, []string{f.mountpoint}, 0, io.Discard)
}

func (f *fixture) upgradeToFaultySuccessor(fault string) error {
	executable, err := os.Executable()
	require.NoError(f.t, err)
	return f.upgradeToScript(fmt.Sprintf("exec %s %s %s", executable, faultySuccessorCommand, fault))
}

func TestFailedUpgradeLeavesTheOldProcessServing(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	pid := f.getProcess()
	f.lockFile(f.mountpoint+"/vol0", "locked")
	stopLoad := f.startLoad(renameFiles(f.mountpoint+"/vol0"), renameFiles(f.mountpoint+"/vol1"))
	require.ErrorContains(t, daemon.Upgrade("/absent", []string{f.mountpoint}, 0, io.Discard), "no such file")
	require.ErrorContains(t, f.upgradeToScript("exit 3"), fmt.Sprintf("process %d goes on serving, since the upgrade failed: %s/successor ended without a report (exit status 3)", pid, f.directory))
	require.ErrorContains(t, f.upgradeToScript(fmt.Sprintf(`exec %s "$@" --take-over 99`, f.binary)), "hands over in format 99")
	for fault, expected := range map[string]string{"exit": "exit status 7", "refuse": "refused 2 volumes", "hang": "did not answer within 10s"} {
		require.ErrorContains(t, f.upgradeToFaultySuccessor(fault), expected)
	}
	require.Contains(t, f.readLog(), "SIGQUIT", "the stacks of the successor that hung")
	settings := f.readFile(f.configPath)
	f.writeFile(f.configPath, "mistake = 1\n"+settings)
	f.requireFailure(1, "mount.toml:1: mistake", f.binary, "upgrade", f.mountpoint)
	require.Equal(t, pid, f.getProcess())
	f.writeFile(f.configPath, settings)
	f.upgrade()
	stopLoad()
	require.True(t, f.isLocked("locked"))
	f.requireFailure(1, "no running process has the mountpoint", f.binary, "upgrade", f.directory)
}

// The predecessor's watchdog has ended when the upgrade returns. A watchdog is ready once it has closed its output.
func TestSuccessorHasAWatchdogWhenTheUpgradeReturns(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	for range 5 {
		var output strings.Builder
		require.NoError(t, daemon.Upgrade(f.binary, []string{f.mountpoint}, 0, &output))
		var pid int
		_, err := fmt.Sscanf(output.String(), f.mountpoint+": process %d", &pid)
		require.NoError(t, err)
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
		require.NoError(t, err)
		var children []string
		for _, path := range paths {
			content, _ := os.ReadFile(path) // the thread may have exited
			children = append(children, strings.Fields(string(content))...)
		}
		require.Len(t, children, 1)
		target, _ := os.Readlink("/proc/" + children[0] + "/fd/1")
		require.NotContains(t, target, "pipe:")
	}
}

// The watchdog drops the pages of the nodes in that file if the successor dies before it has done so.
func TestSuccessorListsInheritedPagesForItsWatchdog(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	f.writeFile(f.mountpoint+"/vol0/file", "content")
	_, err := unix.Sendfile(int(f.open(os.DevNull, unix.O_WRONLY).Fd()), int(f.open(f.mountpoint+"/vol0/file", unix.O_RDONLY).Fd()), nil, 1)
	require.NoError(t, err)
	f.upgrade()
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", f.getProcess()))
	require.NoError(t, err)
	var nodeIDs string
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.Contains(target, "nelfs-paged-nodes") { // another descriptor may have been closed
			nodeIDs += f.readFile(path)
		}
	}
	require.NotEmpty(t, strings.Trim(nodeIDs, "\x00"))
}

// This is the exchange of `systemctl reload` for a unit of Type=notify.
func TestSupervisorLearnsTheNewProcess(t *testing.T) {
	f := newFixture(t)
	socket, err := net.ListenPacket("unixgram", f.directory+"/notify")
	require.NoError(t, err)
	receive := func() string {
		message := make([]byte, 64)
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		size, _, err := socket.ReadFrom(message)
		require.NoError(t, err)
		return string(message[:size])
	}
	first := exec.Command(f.binary, "mount", "--config", f.configPath, f.mountpoint)
	first.Env, first.Stderr = append(os.Environ(), "NOTIFY_SOCKET="+f.directory+"/notify"), f.open(f.logPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	require.NoError(t, first.Start())
	require.Equal(t, "READY=1", receive())
	for range 2 {
		f.run(f.binary, "upgrade", "--pid", strconv.Itoa(f.getProcess()))
		require.Equal(t, fmt.Sprint("MAINPID=", f.getProcess()), receive())
		require.Contains(t, f.readFile(fmt.Sprintf("/proc/%d/status", f.getProcess())), fmt.Sprintf("\nPPid:\t%d\n", os.Getpid()))
		require.ErrorContains(t, f.upgradeToFaultySuccessor("exit"), "ended without a report")
	}
	require.NoError(t, first.Wait())
	f.writeFile(f.mountpoint+"/vol0/file", "")
	require.NoError(t, socket.Close())
	f.requireFailure(1, "supervisor cannot be told", f.binary, "upgrade", f.mountpoint)
}

func TestWorkingDirectoryFollowsRemoteMoveAfterUpgrade(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/vol0")
	f.run("mkdir", "-p", f.other+"/active/shot/work", f.other+"/done")
	job := exec.Command("sleep", "1000")
	job.Dir = f.mountpoint + "/active/shot/work"
	require.NoError(t, job.Start())
	defer func() { require.ErrorAs(t, errors.Join(job.Process.Kill(), job.Wait()), new(*exec.ExitError)) }()
	f.upgrade()
	require.ErrorIs(t, unix.Mkdir(f.mountpoint+"/active/shot", 0o755), unix.EEXIST)
	require.NoError(t, os.Rename(f.other+"/active/shot", f.other+"/done/shot"))
	f.waitUntil("the working directory has its new path", func() bool {
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", job.Process.Pid)) // an error gives an empty path
		return path == f.mountpoint+"/done/shot/work"
	})
}

func TestFileMountSurvivesRemoteRenameAfterUpgrade(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/vol0")
	f.writeFile(f.other+"/old", "shared")
	f.writeFile(f.directory+"/local", "local")
	require.NoError(t, unix.Mount(f.directory+"/local", f.mountpoint+"/old", "", unix.MS_BIND, ""))
	f.upgrade()
	require.NoError(t, os.Rename(f.other+"/old", f.other+"/new"))
	require.ErrorIs(t, os.WriteFile(f.mountpoint+"/new", []byte("overwritten"), 0o644), unix.EBUSY)
	require.Error(t, unix.Stat(f.mountpoint+"/old", new(unix.Stat_t)))
	require.Contains(t, f.listMounts(), "mnt/old")
	require.Equal(t, "shared", f.readFile(f.other+"/new"))
	require.NoError(t, unix.Unmount(f.mountpoint+"/old", 0))
}
