package spin

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func readTimerSlack(t *testing.T, threadID int) string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/timerslack_ns", threadID))
	require.NoError(t, err)
	return strings.TrimSpace(string(text))
}

func TestOnlyTheMonitorKeepsItsSlack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var slack MonitorSlack
	defer func() { setTimerSlack(listThreads()[1], defaultSlack) }()
	setTimerSlack(unix.Gettid(), idleMonitorSlack) // as if the monitor had started this thread
	slack.Update(true)
	require.Equal(t, "50000", readTimerSlack(t, unix.Gettid()))
	require.Equal(t, "100000000", readTimerSlack(t, listThreads()[1]))
	slack.Update(false)
	require.Equal(t, "2000000", readTimerSlack(t, listThreads()[1]))
}
