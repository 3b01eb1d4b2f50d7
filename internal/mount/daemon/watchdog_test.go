package daemon

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const earlySignalVariable = "NELFS_TEST_EARLY_SIGNAL"

// The mount can die after the watchdog's runtime has started, and before RunWatchdog.
func TestWatchdogSeesDeathThatPrecedesIt(t *testing.T) {
	if os.Getenv(earlySignalVariable) != "" {
		require.NoError(t, syscall.Kill(os.Getpid(), parentDeathSignal))
		time.Sleep(100 * time.Millisecond) // an unblocked signal is discarded meanwhile
		require.NoError(t, RunWatchdog("0"))
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), earlySignalVariable+"=1")
	runtime.LockOSThread() // never unlocked, since the thread keeps its mask
	require.NoError(t, startWithBlockedSignal(command))
	require.NoError(t, command.Wait())
}
