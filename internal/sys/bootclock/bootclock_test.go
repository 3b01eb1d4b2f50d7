package bootclock

import (
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A time namespace gives the child process the clocks of a machine that was suspended for a day.
func TestNowCountsSuspendedTime(t *testing.T) {
	const childVariable = "NELFS_TEST_TIME_NAMESPACE"
	if os.Getenv(childVariable) != "" {
		start := time.Now()
		require.Greater(t, Now().Sub(start), 23*time.Hour)
		return
	}
	command := exec.CommandContext(t.Context(), "unshare", "--fork", "--time", "--boottime=86400", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestNowFollowsFakeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := Now()
		time.Sleep(time.Hour)
		require.Equal(t, time.Hour, Since(start))
	})
}
