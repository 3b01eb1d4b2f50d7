package operate_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/test/testcluster"
)

func TestCallsFollowChangesMadeOnTheServer(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			c := startCluster(t, testcluster.Options{Clients: 1, FileSystem: fileSystem})
			runShell(t, `set -x; cd "$1"
				for round in {1..20}; do
					mkdir -p "$2/shot/take"; echo old >"$2/shot/take/frame"; cat "$2/shot/take/frame"
					mv shot shot.old; mkdir -p shot/take
					test ! -e "$2/shot/take/frame"
					echo new >"$2/shot/take/frame"
					test "$(cat shot/take/frame shot.old/take/frame)" = $'new\nold'
					mv shot target; ln -s target shot
					test "$(cd -P "$2/shot/take" && /bin/pwd)" = "$2/target/take"
					rm -r shot shot.old target
				done
				mkdir large; touch large/file{1..20000}
				test "$(ls -U "$2/large" | wc -l)" = 20000
				rm large/file{1..3}; touch large/new
				test "$(ls -U "$2/large" | wc -l)" = 19998`, c.GetExportPath(0), c.GetMountPath(0, 0))
		})
	}
}

func TestStatusReportsForeignWriter(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 3, Replicas: 2, Clients: 1})
	runShell(t, `mkdir "$1/shot"; echo 1 >"$1/shot/frame"; touch "$2/../outside"`, c.GetMountPath(0, 0), c.GetExportPath(0))
	require.NoError(t, c.VerifyReplicas(0))
	require.Empty(t, queryAdmin[admin.Status](c, 0, "status").Problems)

	for index, server := range []int{c.GetPrimary(0), c.GetStandby(0)} {
		require.NoError(t, os.WriteFile(c.GetReplicaPath(server, 0)+"/shot/frame", []byte("2"), 0o644))
		var status admin.Status
		require.Eventually(t, func() bool {
			output, _ := c.newCommand("status", "--json", "--config", c.GetAdminPath()).Output() // the exit status follows the problems
			return json.Unmarshal(output, &status) == nil && len(status.Problems) == index+1
		}, waitTimeout, 50*time.Millisecond)
		for _, problem := range status.Problems {
			require.Contains(t, problem.Detail, fmt.Sprintf(`process %d "operate.test" changed "shot"`, os.Getpid()))
			require.Contains(t, problem.Remedy, "nelfs volume compare vol0")
		}
	}
}
