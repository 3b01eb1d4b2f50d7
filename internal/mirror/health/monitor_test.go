package health

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedMonitorWritesNoProbe(t *testing.T) {
	monitor := NewMonitor(t.TempDir())
	monitor.ReadReport()
	require.Eventually(t, func() bool { return os.Remove(monitor.probePath) == nil }, time.Minute, time.Millisecond)
	monitor.Stop()
	require.NoError(t, os.RemoveAll(monitor.probePath)) // A second probe may have preceded Stop.
	monitor.ReadReport()
	time.Sleep(2 * sampleInterval)
	require.NoFileExists(t, monitor.probePath)
}
