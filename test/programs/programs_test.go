// Package programs runs unmodified tools on a local disk and across two mounts,
// and compares what they print.
//
// Each script in testdata receives two paths of one empty directory as $A and
// $B. It starts in $A, checks its own results, and prints whatever must be equal
// on both file systems. $SCRATCH is an empty local directory.
package programs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

// scriptTimeout only turns a hang into a failure with output.
const scriptTimeout = 10 * time.Minute

// unmappedOutputs has the output of NAME-unmapped.bash, which replaces a script if the kernel refuses MAP_SHARED.
var unmappedOutputs = map[string]string{
	"go-build":   "no such device\n./main.o\n",
	"sqlite-wal": "refused\nexclusive\nwal\n1\n",
}

func TestPrograms(t *testing.T) {
	scripts, err := filepath.Glob("testdata/*.sh")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	cluster := dirpair.StartCluster(t, testcluster.Options{})
	for _, script := range scripts {
		name := strings.TrimSuffix(filepath.Base(script), ".sh")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if expected, needsMapping := unmappedOutputs[name]; needsMapping && !dirpair.ProbeKernel(t).HasSharedMappings {
				require.Equal(t, expected, runScript(t, "testdata/"+name+"-unmapped.bash", dirpair.NewMounted(t, cluster)))
				return
			}
			expected := runScript(t, script, dirpair.NewLocal(t, cluster))
			require.NotEmpty(t, expected)
			t.Logf("output on the local disk:\n%s", expected)
			require.Equal(t, expected, runScript(t, script, dirpair.NewMounted(t, cluster)))
		})
	}
}

// runScript returns the script's stdout and stderr, with the pair's paths replaced.
func runScript(t *testing.T, script string, pair dirpair.Pair) string {
	script, err := filepath.Abs(script)
	require.NoError(t, err)
	scratch := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", script)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + scratch, "LC_ALL=C", "TZ=UTC",
		"A=" + pair.A, "B=" + pair.B, "SCRATCH=" + scratch, "BASH_ENV=" + filepath.Join(filepath.Dir(script), "prelude.bash"),
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = 5 * time.Second
	output, err := command.CombinedOutput()
	if err != nil && command.Process != nil {
		_ = command.Cancel() // Background jobs of a failed script would keep the mounts busy.
	}
	require.NoError(t, err, "%s in %s:\n%s", script, pair.A, output)
	return strings.NewReplacer(pair.A, "$PAIR", pair.B, "$PAIR", scratch, "$SCRATCH").Replace(string(output))
}
