// Package flushcount counts the log flushes that real programs cause through a mount.
package flushcount

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/test/crash/machine"
)

// startMount serves a volume whose log is flushed only on demand.
func startMount(t *testing.T) (mountpoint string, flushCount *atomic.Int64) {
	m := machine.New(t, "ext4")
	mountpoint, flushCount = t.TempDir(), new(atomic.Int64)
	m.Initialize()
	m.InterceptSteps(func(step machine.Step) error {
		if step.Name == "sync log" {
			flushCount.Add(1)
		}
		return nil
	})
	require.NoError(t, m.Start())
	namespace, err := fusefs.Mount(fusefs.Options{
		Mountpoint: mountpoint, Volumes: []fusefs.Volume{{Path: "/", Client: m.NewProductClient("mount", nil)}}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, namespace.Unmount()) })
	// The kernel sends POLL once. If package os caused it, its epoll_ctl would block a stop of the world, and so this mount.
	probe, err := unix.Open(mountpoint+"/probe", unix.O_CREAT|unix.O_RDONLY|unix.O_CLOEXEC, 0o600)
	require.NoError(t, err)
	_, err = unix.Poll([]unix.PollFd{{Fd: int32(probe), Events: unix.POLLIN}}, 0)
	require.NoError(t, errors.Join(err, unix.Close(probe), unix.Unlink(mountpoint+"/probe")))
	return mountpoint, flushCount
}

func TestEveryChangeButAnExtensionIsFlushed(t *testing.T) {
	mountpoint, flushCount := startMount(t)
	inputDirectory, localDirectory := t.TempDir(), t.TempDir()
	runScript := func(script, outputDirectory string) string {
		command := exec.Command("sh", "-ec", script)
		command.Dir, command.Env = inputDirectory, append(os.Environ(), "OUT="+outputDirectory)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", script, output)
		return string(output)
	}
	runScript(`seq 100 >input; ls $OUT`, mountpoint)
	// The create takes one flush. The close takes one more only after an extension.
	callOnNewFile := func(name, calls string) string {
		return `python3 -c "import os; f = os.open('$OUT/` + name + `', os.O_CREAT | os.O_RDWR, 0o644); ` + calls + `"`
	}

	for _, program := range []struct {
		script             string
		expectedFlushCount int64
	}{
		{callOnNewFile("extended", "os.write(f, b'one'); os.write(f, b'two'); os.write(f, b'three')"), 2},
		{callOnNewFile("overwritten", "os.write(f, b'one'); os.pwrite(f, b'1', 0); os.pwrite(f, b'2', 1); os.pwrite(f, b'3', 2)"), 4},
		{callOnNewFile("synced", "os.write(f, b'one'); os.pwrite(f, b'1', 0); os.fsync(f)"), 2},
		{callOnNewFile("truncated", "os.ftruncate(f, 30); os.ftruncate(f, 20); os.ftruncate(f, 10)"), 4},
		{callOnNewFile("changed", "os.fchmod(f, 0o600); os.fchown(f, 1, 1); os.utime(f, (5, 6)); os.setxattr(f, 'user.key', b'1')"), 5},
		{"mkdir $OUT/directory", 1},
		{"ln -s extended $OUT/symlink", 1},
		{"exec 3>$OUT/open; chmod 600 $OUT/open; chmod 640 $OUT/open; chown 1 $OUT/open", 4},
		{"dd if=input of=$OUT/synchronous bs=10 count=3 oflag=sync", 4},
		{"dd if=input of=$OUT/data-synchronous bs=10 count=3 oflag=dsync", 4},
		{callOnNewFile("flagged", "[os.pwritev(f, [b'one'], offset, os.RWF_DSYNC) for offset in (0, 3, 6)]"), 4},
	} {
		flushCount.Store(0)
		runScript(program.script, mountpoint)
		assert.Equal(t, program.expectedFlushCount, flushCount.Load(), program.script)
		runScript(program.script, localDirectory)
	}
	const describeFiles = `cd $OUT; stat -c '%n %A %u' *; find . -type f | sort | xargs sha256sum`
	require.Equal(t, runScript(describeFiles, localDirectory), runScript(describeFiles, mountpoint))
}

// The mount cannot tell whether it has the option sync.
func TestCopyFileRangeFlushesBeforeItReturns(t *testing.T) {
	mountpoint, flushCount := startMount(t)
	require.NoError(t, os.WriteFile(mountpoint+"/source", make([]byte, 500), 0o644))
	source, err := os.Open(mountpoint + "/source")
	require.NoError(t, err)
	defer source.Close()
	target, err := os.Create(mountpoint + "/target")
	require.NoError(t, err)
	defer target.Close()
	flushCount.Store(0)
	count, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, 500, 0)
	require.NoError(t, err)
	require.Equal(t, 500, count)
	require.EqualValues(t, 1, flushCount.Load())
}

// A known issue: the kernel sends a mount no request for syncfs.
func TestSyncfsFlushesNothing(t *testing.T) {
	mountpoint, flushCount := startMount(t)
	file, err := os.Create(mountpoint + "/file")
	require.NoError(t, err)
	defer file.Close()
	flushCount.Store(0)
	_, err = file.WriteString("deferred")
	require.NoError(t, err)
	require.NoError(t, unix.Syncfs(int(file.Fd())))
	require.Zero(t, flushCount.Load())
	require.NoError(t, file.Sync())
	require.EqualValues(t, 1, flushCount.Load())
}
