// Package flushcount counts the log flushes that real programs cause through a mount.
package flushcount

import (
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	return mountpoint, flushCount
}

func TestProgramsFlushOnlyNamesAndCloses(t *testing.T) {
	mountpoint, flushCount := startMount(t)
	inputDirectory, localDirectory := t.TempDir(), t.TempDir()
	runScript := func(script, outputDirectory string) string {
		command := exec.Command("sh", "-ec", script)
		command.Dir, command.Env = inputDirectory, append(os.Environ(), "OUT="+outputDirectory)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", script, output)
		return string(output)
	}
	runScript(`printf '.globl _start\n_start: nop\n.data\n.quad _start\n' >start.s; tar cf start.tar start.s; ls $OUT`, mountpoint)

	for _, program := range []struct {
		script             string
		expectedFlushCount int64
	}{
		{"as -o $OUT/start.o start.s", 2},
		{"ld -o $OUT/start $OUT/start.o", 3}, // it calls chmod on the path after the close
		{"tar xf start.tar -C $OUT", 2},
		{"cp -a start.s $OUT/copy.s", 2},
		{"truncate -s 5000 $OUT/sparse", 2},
		{"mkdir $OUT/directory", 1},
		{"ln -s start $OUT/symlink", 1},
		// No close covers a call on a path, or through a descriptor that is read-only or has O_SYNC.
		{"exec 3>$OUT/open; chmod 600 $OUT/open; chmod 640 $OUT/open; chown 1 $OUT/open", 4},
		{"dd if=start.s of=$OUT/synchronous bs=10 count=3 oflag=sync", 4},
	} {
		flushCount.Store(0)
		runScript(program.script, mountpoint)
		assert.Equal(t, program.expectedFlushCount, flushCount.Load(), program.script)
		runScript(program.script, localDirectory)
	}
	const describeFiles = `cd $OUT; stat -c '%n %A %u' *; find . -type f | sort | xargs sha256sum`
	require.Equal(t, runScript(describeFiles, localDirectory), runScript(describeFiles, mountpoint))
}
