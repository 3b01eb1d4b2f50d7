package fault_test

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

func TestMountNeedsPtraceCapability(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1})
	cluster.StopNode("client0")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, command := range []string{"mount", "doctor"} {
		output, err := exec.CommandContext(ctx, "setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace",
			testcluster.GetBinaryPath(t), command, "--config", cluster.GetConfigPath("client0")).CombinedOutput()
		require.Error(t, err, command)
		require.Contains(t, string(output), "lacks CAP_SYS_PTRACE", command)
	}
}
