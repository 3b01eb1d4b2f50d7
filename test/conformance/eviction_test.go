package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

// The kernel keeps a dentry for each name under which it has seen a file.
func TestDeletedFileIsReleasedUnderEveryName(t *testing.T) {
	cluster := dirpair.StartCluster(t, testcluster.Options{})
	p := dirpair.NewMounted(t, cluster)
	writeFile(t, p.A+"/kept", "", 0o644)
	kept := open(t, p.A+"/kept", unix.O_PATH)
	defer closeFile(t, kept)
	writeFile(t, p.B+"/frame.tmp", "data", 0o644)
	require.NoError(t, errors.Join(tryStat(p.A+"/frame.tmp"), unix.Rename(p.B+"/frame.tmp", p.B+"/frame"), tryStat(p.A+"/frame")))
	file := open(t, p.B+"/frame", unix.O_RDONLY)
	require.NoError(t, unix.Unlink(p.B+"/frame"))
	orphanDirectory := cluster.GetStatePath(0) + "/orphans"
	require.Len(t, listNames(t, orphanDirectory), 1)
	closeFile(t, file)
	require.Eventually(t, func() bool {
		orphans, err := os.ReadDir(orphanDirectory)
		return err == nil && len(orphans) == 0
	}, hangTimeout, 50*time.Millisecond)
	require.Equal(t, p.A+"/kept", readLink(t, getDescriptorPath(kept)))
}

// A session that reaches hold.MaxCount gets ENFILE, so its count must not grow with the files that it has used.
func TestHoldsOfUnusedFilesAreReleased(t *testing.T) {
	t.Parallel()
	const fileCount = 300
	cluster := dirpair.StartCluster(t, testcluster.Options{})
	p := dirpair.NewMounted(t, cluster)
	countHolds := func() (holdCount int64) {
		output, err := cluster.RunAdmin("clients", "--json")
		var states []admin.ClientState
		require.NoError(t, errors.Join(err, json.Unmarshal([]byte(output), &states)))
		for _, state := range states {
			holdCount += state.HoldCount
		}
		return holdCount
	}
	var files []int
	for index := range fileCount {
		a, b := p.Join(fmt.Sprint(index))
		writeFile(t, a, "", 0o644)
		files = append(files, open(t, b, unix.O_PATH))
	}
	require.GreaterOrEqual(t, countHolds(), int64(fileCount))
	for _, file := range files[1:] {
		closeFile(t, file)
	}
	defer closeFile(t, files[0])
	for start := time.Now(); countHolds() != 1; time.Sleep(time.Second) {
		require.Less(t, time.Since(start), hangTimeout, "expected only the hold of the open descriptor, found %d", countHolds())
	}
}
