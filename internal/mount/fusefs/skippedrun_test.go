package fusefs

import (
	"bytes"
	"log"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// skippedRunsVariable makes the kernel's every run of an observed mount's BPF program a skipped one.
const skippedRunsVariable = "NELFS_TEST_SKIPPED_RUNS"

func init() {
	if os.Getenv(skippedRunsVariable) == "" {
		return
	}
	if err := caller.SimulateSkippedRuns(); err != nil {
		log.Fatal(err)
	}
}

func TestSkippedRunsKeepNoAnswer(t *testing.T) {
	t.Setenv(skippedRunsVariable, "1")
	t.Run("step", TestIdenticalCallTakesNoStepOfEarlierCall)
	t.Run("mode", TestStickyCheckUsesNoModeOfEarlierCall)
	t.Run("symlink", TestProtectedSymlinks)
	t.Run("rename", TestFailedRenameLeavesNoStepForItsRepetition)
}

func TestSkippedRunsChangeNoTransfer(t *testing.T) {
	t.Setenv(skippedRunsVariable, "1")
	m := startObservedMount(t)
	const splitSize = 3<<20 + 5
	buffer := bytes.Repeat([]byte("x"), splitSize)
	for name, flags := range map[string]int{"write": 0, "append": unix.O_APPEND} {
		descriptor, fileSize := openFile(t, m.path+"/"+name, unix.O_CREAT|unix.O_RDWR|flags), 0
		for _, size := range []int{4096, 100, splitSize, splitSize, 100} {
			count, err := unix.Write(descriptor, buffer[:size])
			require.NoError(t, err)
			require.Equal(t, size, count)
			fileSize += size
			require.EqualValues(t, fileSize, statFile(t, m.remote+"/"+name).Size, "after a %s of %d bytes", name, size)
		}
		content := make([]byte, fileSize+1)
		count, err := unix.Pread(descriptor, content, 0)
		require.NoError(t, err)
		require.Equal(t, fileSize, strings.Count(string(content[:count]), "x"))
	}
}
