package caller

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// observedThreadVariable makes the test binary print that thread's system call ID.
const observedThreadVariable = "NELFS_TEST_OBSERVED_THREAD"

func init() {
	if threadID, err := strconv.Atoi(os.Getenv(observedThreadVariable)); err == nil {
		fmt.Print(NewThread(uint32(threadID)).GetSystemCallID())
		os.Exit(0)
	}
}

func TestProcessesShareOneProgram(t *testing.T) {
	require.NoError(t, TrackSystemCalls())
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := NewThread(uint32(unix.Gettid()))
	var latest SystemCallID
	for range 100 {
		unix.Getppid()
		id := thread.GetSystemCallID()
		require.Greater(t, id, latest)
		latest = id
	}

	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), fmt.Sprint(observedThreadVariable, "=", thread.id))
	output, err := command.Output()
	require.NoError(t, err)
	id, err := strconv.Atoi(string(output))
	require.NoError(t, err)
	require.Greater(t, SystemCallID(id), latest, "a program of its own would count from 1")
}
