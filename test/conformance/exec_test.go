package conformance

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestExec(t *testing.T) {
	dirpair.Run(t, checkProgramPathFollowsRename,
		checkExecAfterClose, checkExecOfFileOpenForWriting, checkWriteToRunningBinary, checkRunningBinarySurvivesReplacement,
		checkReadOnlyTruncationOfRunningBinary, checkRunningScriptIsWritable, checkExecPermission)
}

// installProgram copies the program name from PATH to path, keeping path's inode.
func installProgram(t *testing.T, name, path string, mode uint32) {
	t.Helper()
	source, err := exec.LookPath(name)
	require.NoError(t, err)
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	writeFile(t, path, string(content), mode)
}

func runProgram(user dirpair.User, path string, arguments ...string) (string, error) {
	command := exec.Command(path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(user.UID), Gid: uint32(user.GID)}}
	output, err := command.Output()
	return string(output), err
}

// startEcho starts a program that copies stdin to stdout. stop checks that it
// still does, and waits for its exit.
func startEcho(t *testing.T, path string) (stop func()) {
	command := exec.CommandContext(t.Context(), path)
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, command.Start()))
	requireEcho := func() {
		require.NoError(t, getError(io.WriteString(input, "line\n")))
		require.NoError(t, getError(bufio.NewReader(output).ReadString('\n')))
	}
	requireEcho()
	return func() {
		requireEcho()
		require.NoError(t, errors.Join(input.Close(), command.Wait()))
	}
}

// close and exit return before the kernel sends RELEASE, so each step is a race.
func checkExecAfterClose(t *testing.T, p pair) {
	a, b := p.Join("program")
	for range 15 {
		installProgram(t, "true", a, 0o755)
		require.NoError(t, getError(runProgram(root, b)))
		installProgram(t, "false", a, 0o755)
		require.EqualError(t, getError(runProgram(root, b)), "exit status 1")
	}
}

func checkExecOfFileOpenForWriting(t *testing.T, p pair) {
	a, b := p.Join("program")
	installProgram(t, "true", a, 0o755)
	writer := open(t, a, unix.O_WRONLY)
	require.ErrorIs(t, getError(runProgram(root, a)), unix.ETXTBSY)
	require.ErrorIs(t, getError(runProgram(root, b)), unix.ETXTBSY)
	closeFile(t, writer)
	require.NoError(t, getError(runProgram(root, b)))
}

func checkWriteToRunningBinary(t *testing.T, p pair) {
	a, b := p.Join("program")
	installProgram(t, "cat", a, 0o755)
	stop := startEcho(t, b)
	for _, path := range []string{a, b} {
		require.Equal(t, unix.ETXTBSY, tryOpen(path, unix.O_WRONLY))
		require.Equal(t, unix.ETXTBSY, tryOpen(path, unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC))
		require.Equal(t, unix.ETXTBSY, unix.Truncate(path, 0))
		require.NoError(t, errors.Join(tryOpen(path, unix.O_RDONLY), unix.Chmod(path, 0o700)))
	}
	stop()
	require.NoError(t, unix.Truncate(a, 0))
}

// The kernel refuses this open only after it has sent it, O_TRUNC included.
func checkReadOnlyTruncationOfRunningBinary(t *testing.T, p pair) {
	a, b := p.Join("program")
	installProgram(t, "cat", a, 0o755)
	defer startEcho(t, b)()
	for _, path := range []string{a, b} {
		require.Equal(t, unix.ETXTBSY, tryOpen(path, unix.O_RDONLY|unix.O_TRUNC))
		require.NotZero(t, lstat(t, path).Size)
	}
}

func checkRunningBinarySurvivesReplacement(t *testing.T, p pair) {
	a, b := p.Join("program")
	installProgram(t, "cat", a, 0o755)
	stop := startEcho(t, b)
	old := open(t, b, unix.O_PATH)
	installProgram(t, "false", a+".new", 0o755)
	require.NoError(t, unix.Rename(a+".new", a))
	require.EqualError(t, getError(runProgram(root, b)), "exit status 1")
	require.NoError(t, tryOpen(getDescriptorPath(old), unix.O_RDONLY)) // An open drops the cached pages.
	closeFile(t, old)
	stop()
}

func checkRunningScriptIsWritable(t *testing.T, p pair) {
	a, b := p.Join("script")
	writeFile(t, a, "#!/bin/sh\ncat\n", 0o755)
	defer startEcho(t, b)()
	require.NoError(t, tryOpen(a, unix.O_WRONLY))
}

func checkExecPermission(t *testing.T, p pair) {
	a, b := p.Join("program")
	installProgram(t, "true", a, 0o711)
	require.NoError(t, getError(runProgram(alice, b)))
	runAs(t, alice, func() { require.Equal(t, unix.EACCES, tryOpen(b, unix.O_RDONLY)) })
	require.NoError(t, unix.Chmod(a, 0o744))
	require.ErrorIs(t, getError(runProgram(alice, b)), unix.EACCES)
	require.NoError(t, getError(runProgram(root, b)))
	require.NoError(t, unix.Chmod(a, 0o644))
	require.ErrorIs(t, getError(runProgram(root, b)), unix.EACCES)
}

func checkProgramPathFollowsRename(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/release", 0o755)
	installProgram(t, "sleep", p.A+"/release/sleep", 0o755)
	command := exec.Command(p.B+"/release/sleep", "1000")
	require.NoError(t, command.Start())
	defer func() {
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
	}()
	link := fmt.Sprintf("/proc/%d/exe", command.Process.Pid)
	for _, names := range [][2]string{{"/release", "/previous"}, {"/previous", "/oldest"}} {
		require.NoError(t, unix.Rename(p.A+names[0], p.A+names[1]))
		requireLink(t, link, p.B+names[1]+"/sleep")
	}
}
