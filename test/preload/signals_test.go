package preload

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

func TestRunKeepsIgnoredAndBlockedSignals(t *testing.T) {
	f := startFixture(t)
	binary := testcluster.GetBinaryPath(t)
	for _, options := range [][]string{{"--default-signal"}, {"--ignore-signal=PIPE,XFSZ", "--block-signal=TERM,USR1"}, {"--ignore-signal", "--block-signal"}} {
		readSignals := func(launcher ...string) string {
			command := exec.Command("env", slices.Concat(options, launcher, []string{"sed", "-n", `/^Sig\(Ign\|Blk\)/p`, "/proc/self/status"})...)
			command.Env = append(os.Environ(), "NELFS_LIBRARY="+f.library)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "SigIgn")
			return string(output)
		}
		expected := readSignals()
		require.Equal(t, expected, readSignals(binary, "run", "--"), options)
		require.Equal(t, expected, readSignals(binary, "run", "--library", f.library, "--"), options)
	}
}
