package preload

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startProcessFixture makes the tree of testdata/process.c.
func startProcessFixture(t *testing.T) *fixture {
	f := startFixture(t)
	f.runRemotely(`mkdir -p a/b/c a/group; printf data >a/b/c/file; echo >a/group/file; chown :77 a/group; chmod 710 a/group
		install -o 1000 -g 1000 /dev/null a/owned`)
	return f
}

// getCaseCommand returns the arguments of env that run a case of testdata/process.c.
func (f *fixture) getCaseCommand(root string, arguments ...string) []string {
	return append([]string{"LD_PRELOAD=" + f.library, f.compileProgram("process"), root}, arguments...)
}

func (f *fixture) makeLocalDirectory(name string) string {
	path := f.cluster.GetDirectory() + "/" + name
	require.NoError(f.t, os.Mkdir(path, 0o755))
	return path
}

func TestLibraryFollowsProcessState(t *testing.T) {
	f := startProcessFixture(t)
	for _, arguments := range [][]string{
		{"credentials"}, {"process_state"}, {"long_path"}, {"own_sandbox"}, {"terminal"}, {"container", f.makeLocalDirectory("container")},
		{"fstat", f.remote}, {"moved_directory", f.remote},
	} {
		t.Run(arguments[0], func(t *testing.T) { runCommand(t, "env", f.getCaseCommand(f.local, arguments...)...) })
	}
}

func TestLibraryFindsWherePathsEnterVolume(t *testing.T) {
	f := startProcessFixture(t)
	local := f.makeLocalDirectory("local")
	require.NoError(t, errors.Join(os.Symlink(f.local+"/a", local+"/absolute"), os.Symlink("../counted", local+"/above"), os.Symlink("absolute/b", local+"/chain")))
	for _, path := range []string{f.local + "/a/b", "../counted/vol0/a/b", local + "/absolute/b", local + "/above/vol0/a/b", "chain"} {
		runCommand(t, "env", f.getCaseCommand(local, "entry", path+"/c/file")...)
	}

	// The overlay is read-only, and exists only in the new mount namespace.
	require.NoError(t, os.WriteFile(local+"/ld.so.preload", []byte(f.library+"\n"), 0o644))
	runCommand(t, "unshare", "--mount", "--propagation", "private", "sh", "-ec", `mount -t overlay -o "lowerdir=$0:/etc" none /etc; env -i "$@"`,
		local, f.compileProgram("process"), "/", "entry", f.local+"/a/b/c/file")
}

func TestProgramCanUnmountAfterItsOpens(t *testing.T) {
	f := startProcessFixture(t)
	bound := f.makeLocalDirectory("bound")
	runCommand(t, "unshare", append([]string{"--mount", "sh", "-ec", `mount --bind "$0" "$3"; exec env "$@"`, f.local}, f.getCaseCommand(bound, "unmount", bound)...)...)
}

func TestUnmountSucceedsDirectlyAfterAnotherProcessOpens(t *testing.T) {
	f := startProcessFixture(t)
	bound := f.makeLocalDirectory("bound")
	t.Cleanup(func() { _ = unix.Unmount(bound, unix.MNT_DETACH) }) // it is mounted only after a failure
	runCommand(t, "env", f.getCaseCommand(f.remote, "unmount_after_child", bound)...)
}

func TestRunUsesLibraryOnlyUnderTolerantSeccompFilter(t *testing.T) {
	f := startProcessFixture(t)
	command := strings.Join([]string{f.cluster.GetDirectory() + "/nelfs", "run", f.compileProgram("process"), f.local, "opens"}, " ")
	assert.Equal(t, "library\n", runCommand(t, f.compileProgram("process"), "/", "refusing_filter", command))
	assert.Equal(t, "kernel\n", runCommand(t, f.compileProgram("process"), "/", "killing_filter", command))
}

func TestRequestToDeadMountGivesError(t *testing.T) {
	f := startProcessFixture(t)
	command := exec.Command("env", f.getCaseCommand(f.remote, "until_error")...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	f.cluster.KillNode("client0")
	require.True(t, lines.Scan())
	assert.Contains(t, []string{"ENOTCONN", "ECONNABORTED"}, lines.Text())
	require.NoError(t, command.Wait())
}

// TestOverlayAboveVolumeGivesIdenticalResults covers a file system that passes getxattr down.
func TestOverlayAboveVolumeGivesIdenticalResults(t *testing.T) {
	f := startProcessFixture(t)
	top, merged := f.makeLocalDirectory("top"), f.makeLocalDirectory("merged")
	require.NoError(t, os.MkdirAll(top+"/a/b/local", 0o755))
	runCommand(t, "mount", "-t", "overlay", "-o", "lowerdir="+f.remote+":"+top, "none", merged)
	defer runCommand(t, "umount", "--lazy", merged)
	pair := f.startPair()
	require.Equal(t, "ok", pair.compareCall("chdir 0 %s/a", merged))
	for range 8 {
		require.Equal(t, "ok", pair.compareCall("describe 0 b/local"))
	}
}
