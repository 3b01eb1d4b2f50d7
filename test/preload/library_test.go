package preload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

const deepDirectory = "a/b/c/d/e/f/a"

var readOnlyOpenPattern = regexp.MustCompile(`^(open 0 |opendir |fopen .* r$)`)

func TestRoundTripCounts(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("mkdir -p " + deepDirectory + "; echo >" + deepDirectory + "/file; ln -s b/c a/link")
	// Without path system calls, a right answer can come only from the one upcall.
	ordinary, confined := f.startDriver(true), f.startDriver(true)
	for _, process := range []*driver{ordinary, confined} {
		process.requireResult("ok", "chdir 0 %s/a", f.local)
		process.requireResult("ok", "base 0 %s", f.local)
	}
	confined.requireResult("ok", "forbid 0 -")
	confined.requireResult("EPERM", "stat 0 /usr")
	for _, test := range []struct {
		process      *driver
		line, result string
		callCount    int64
	}{
		{confined, "stat 0 DEEP/file", "ok", 1},
		{confined, "stat 0 DEEP/missing", "ENOENT", 1},
		{confined, "stat 0 b/c/d", "ok", 1},
		{confined, "lstat 0 ../a/link", "ok", 1},
		{confined, "fstatat 0 a/b/c", "ok", 1},
		{confined, "stat 0 link/d/e", "ok", 1},
		{confined, "stat 0 b/c/../c/d", "ok", 2},
		{confined, "faccessat 4 DEEP/file 0", "ok", 1},
		{confined, "readlinkat 99 a/link", "ok", 1},
		{confined, "readlinkat 99 DEEP/file", "EINVAL", 1},
		{confined, "open 0 DEEP/missing", "ENOENT", 1},
		{confined, "fopen 0 DEEP/missing r", "ENOENT", 1},
		{confined, "opendir 0 DEEP/missing", "ENOENT", 1},
		{ordinary, "statx 0 DEEP/file 4095", "ok", 1},
		{ordinary, "realpath 0 DEEP/file", "ok", 1},
		{ordinary, "realpath 0 b/c/missing", "ENOENT", 1},
		{ordinary, "open 0 DEEP/file", "ok", 1},
		{ordinary, "open 0 link/d/e", "ok", 1},
		{ordinary, "fopen 0 DEEP/file r", "ok", 1},
		{ordinary, "opendir 0 DEEP", "ok", 1},
		{ordinary, "fgetc 0 DEEP/file", "ok", 2},
		{ordinary, fmt.Sprint("open ", unix.O_CREAT|unix.O_EXCL, " DEEP/lock"), "ok", 1},
		{ordinary, "fopen 0 DEEP/new w", "ok", 1},
		{ordinary, "mkdir 511 DEEP/child", "ok", 1},
		{ordinary, "rename 0 DEEP/new DEEP/child/renamed", "ok", 1},
		{ordinary, "rename 0 DEEP/child/renamed DEEP/file", "ok", 1},
		{ordinary, "unlink 0 DEEP/file", "ok", 1},
	} {
		countCalls := func() (count int64, duration time.Duration) {
			before, start := f.callCount.Load(), time.Now()
			test.process.requireResult(test.result, "%s", strings.ReplaceAll(test.line, "DEEP", f.local+"/"+deepDirectory))
			return f.callCount.Load() - before, time.Since(start)
		}
		// By design the mount asks again if a read-only open stalls for a second.
		count, duration := countCalls()
		for duration >= time.Second && readOnlyOpenPattern.MatchString(test.line) {
			count, duration = countCalls()
		}
		assert.Equal(t, test.callCount, count, test.line)
	}
}

func TestOpensMakeNoRequestWhileTheySucceed(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("mkdir -p " + deepDirectory + "; echo >" + deepDirectory + "/file")
	process, directory := f.startDriver(true), f.local+"/"+deepDirectory
	for range 64 {
		process.requireResult("ok", "open 0 %s/file", directory)
	}
	process.requireResult("ok", "forbid 0 -") // only a request can now give ENOENT
	process.requireResult("EPERM", "open 0 %s/missing", directory)
	process.requireResult("ENOENT", "open 0 %s/missing", directory)
}

func TestChangesByAnotherClientApplyToTheNextCall(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("mkdir -m 777 a a/b other")
	process := f.startDriver(true)
	process.requireResult("ok", "chdir 0 %s", f.local)
	process.requireResult("ok", "user 1000 1000")
	process.requireResult("ok", "write 0 a/b/file")

	f.runRemotely("chmod 700 a")
	for _, line := range []string{"unlink 0 a/b/file", "rename 0 a/b/file a/b/new", "mkdir 511 a/b/new", "write 0 a/b/new", "stat 0 a/b/file", "open 0 a/b/file"} {
		process.requireResult("EACCES", "%s", line)
	}
	f.runRemotely("chmod 777 a; mv a/b old; mkdir -m 777 a/b")
	process.requireResult("ENOENT", "unlink 0 a/b/file")
	process.requireResult("ok", "write 0 a/b/second")
	f.runRemotely("mv a/b/second old; rmdir a/b; ln -s ../other a/b")
	process.requireResult("ok", "mkdir 511 a/b/third")
	f.runRemotely("test -f old/file; test -f old/second; test -d other/third")

	f.runRemotely("mkdir -m 777 a/c")
	process.requireResult("ok", "write 0 a/c/file")
	f.runRemotely("mv a a.real; ln -s a.real a") // a symlink above the parent
	process.requireResult("ok", "mkdir 511 a/c/fourth")
	f.runRemotely("test -d a.real/c/fourth")
}

// The kernel applies a mutation to the inodes that its lookups got, which inotify and /proc show.
func TestMutationsReachTheCurrentInodes(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("mkdir output; touch log")
	process := f.startDriver(true)
	process.requireResult("ok", "chdir 0 %s", f.local)

	process.requireResult("ok", "watch 0 output")
	f.runRemotely("mv output previous; mkdir output")
	process.requireResult("ok", "keep %d output/file", unix.O_CREAT)
	process.requireResult("ok", "list 0 previous")
	assert.Contains(t, process.execute("kept 0 -"), "/output/file =>")
	assert.Equal(t, " => ok", process.execute("events 0 -"))

	var descriptor int
	_, err := fmt.Sscanf(process.execute("keep 0 log"), "fd=%d", &descriptor)
	require.NoError(t, err)
	f.runRemotely("mv log log.1; touch log")
	process.requireResult("ok", "unlink 0 log")
	cached, _, _ := strings.Cut(process.execute("statx %d /proc/self/fd/%d %d", unix.AT_STATX_DONT_SYNC, descriptor, unix.STATX_NLINK), " ")
	encoded, err := hex.DecodeString(cached)
	require.NoError(t, err)
	assert.EqualValues(t, 1, binary.NativeEndian.Uint32(encoded[unsafe.Offsetof(unix.Statx_t{}.Nlink):]), "the kernel's link count of log.1")
}

func TestCreateDoesNotTruncateRunningProgram(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("cp /bin/sleep program")
	running := exec.Command("sh", "-c", "exec "+f.local+"/program 1000")
	require.NoError(t, running.Start())
	defer func() { _, _ = running.Process.Kill(), running.Wait() }()
	require.Eventually(t, func() bool {
		link, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", running.Process.Pid))
		return link == f.local+"/program"
	}, waitTimeout, waitInterval)
	f.runRemotely("mv program renamed")
	f.startDriver(true).requireResult("ETXTBSY", "write 0 %s/renamed", f.local)
	f.runRemotely("cmp /bin/sleep renamed")
}

func TestThreadsSignalsForkAndExec(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("mkdir -p a/b; printf data >a/b/file; mkfifo a/b/fifo")
	program, root := f.compileProgram("concurrency"), f.remote
	runCommand(t, program, root)
	runCommand(t, testcluster.GetBinaryPath(t), "run", "--library", f.library, "--", program, root)
}

func TestRunCommand(t *testing.T) {
	f := startFixture(t)
	// The cluster's directory has a link to the binary, beside the library.
	binary := f.cluster.GetDirectory() + "/nelfs"
	command := exec.Command(binary, "run", "--", binary, "run", "sh", "-c", `echo "$LD_PRELOAD $NELFS_VOLUMES"; exit 7`)
	command.Env = append(os.Environ(), "LD_PRELOAD=libm.so.6")
	output, _ := command.Output()
	assert.Equal(t, 7, command.ProcessState.ExitCode())
	assert.Regexp(t, "^libm.so.6:"+f.library+" .*"+f.local, string(output))

	output, err := exec.Command(testcluster.GetBinaryPath(t), "run", "true").CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "make build")
}

func TestRunStartsBeforeTheServerPackagesInitialize(t *testing.T) {
	f := startFixture(t)
	traceInitialization := func(arguments ...string) string {
		command := exec.Command(testcluster.GetBinaryPath(t), arguments...)
		command.Env = append(os.Environ(), "GODEBUG=inittrace=1", "NELFS_LIBRARY="+f.library)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	assert.Contains(t, traceInitialization("run", "--library", f.library, "true"), "init net/http ")
	assert.NotContains(t, traceInitialization("run", "true"), "init net/http ")
	assert.NotContains(t, traceInitialization("run", "--", "true"), "init net/http ")
}

// TestMalformedUpcallsAreRefused sends what the library never does.
func TestMalformedUpcallsAreRefused(t *testing.T) {
	root := testcluster.Start(t, testcluster.Options{Clients: 1}).GetMountPath(0, 0)
	require.NoError(t, os.WriteFile(root+"/file", nil, 0o644))
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, root, 0, unix.STATX_MNT_ID, &status))
	reply := make([]byte, 4096)
	sendRequest := func(request string, reply []byte) error {
		_, err := unix.Getxattr(root, "system.nelfs.1.v3."+strings.Replace(request, "DEVICE", fmt.Sprintf("%x.%x", status.Dev_minor, status.Mnt_id), 1), reply)
		return err
	}
	for _, request := range []string{"", "4", "4.0.x.DEVICE.file", "fffffffff.0.0.DEVICE.file", "4.0.0.0.0.file"} {
		assert.ErrorIs(t, sendRequest(request, reply), unix.ENOTSUP, request)
	}
	const declined = "\xfe\xff\xff\xff"
	for _, request := range []string{
		"4.0.0.DEVICE.", "4.0.0.DEVICE.../vol0/file", "0.0.0.DEVICE.file", "ff.0.0.DEVICE.file", "a.0.0.DEVICE.file", "6.0.0.DEVICE.",
		"b.1.0.DEVICE.", "b.2.ffff.DEVICE.", "b.2.0.DEVICE.", "c.0.0.DEVICE.file", "d.0.0.DEVICE.file", "e.0.0.DEVICE.file",
	} {
		require.NoError(t, sendRequest(request, reply), request)
		assert.Equal(t, declined, string(reply[4:8]), request)
	}
	assert.ErrorIs(t, sendRequest("4.0.0.DEVICE.file", reply[:20]), unix.ENOTSUP)
}

// TestExactlyOneOfTwoClientsWins races mutations whose lookups both mounts predict.
func TestExactlyOneOfTwoClientsWins(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("mkdir -p a/b")
	processes := []*driver{f.startDriver(true), f.startDriver(true)}
	processes[0].requireResult("ok", "chdir 0 %s", f.local)
	processes[1].requireResult("ok", "chdir 0 %s", f.remote)
	for round := range 50 {
		for _, step := range []struct{ line, failure, name string }{
			{fmt.Sprint("open ", unix.O_CREAT|unix.O_EXCL, " a/b/job"), "EEXIST", "a/b/job"},
			{"rename 0 a/b/job a/claimed", "ENOENT", "a/claimed"},
			{"unlink 0 a/claimed", "ENOENT", "a/b"},
			{fmt.Sprint("mkdir 511 a/b/", round), "EEXIST", "a/b"},
		} {
			results := make([]string, len(processes))
			var group sync.WaitGroup
			for index, process := range processes {
				group.Go(func() { results[index] = getResult(process.execute("%s", step.line)) })
			}
			group.Wait()
			require.ElementsMatch(t, []string{"ok", step.failure}, results, step.line)
			for _, process := range processes {
				process.requireResult("ok", "keep %d %s", unix.O_PATH, step.name)
			}
		}
	}
}
