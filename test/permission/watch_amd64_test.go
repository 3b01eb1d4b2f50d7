package permission

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

func TestWatchOf32BitProgramNeedsReadPermission(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, ann, bob)
	program := f.GetDirectory() + "/watch-i386"
	output, err := runWithPrefix(t, nil, "gcc", "-m32", "-nostdlib", "-static", "-fno-pie", "-o", program, "testdata/watch-i386.c")
	require.NoError(t, err, output)
	asBob := []string{"setpriv", fmt.Sprint("--reuid=", bob.UID), fmt.Sprint("--regid=", bob.GID), "--clear-groups"}
	require.Equal(t, []string{"exit status 13", "exit status 13", "<nil>", "exit status 13", "<nil>"}, compareWithLocalDisk(t, f, func(directory string) (results []string) {
		for _, file := range []struct {
			name string
			mode uint32
		}{{"private/", 0o700}, {"searchable/", 0o711}, {"searchable/public/", 0o755}, {"secret", 0o600}, {"readable", 0o644}} {
			createFile(t, directory+"/"+file.name, strings.HasSuffix(file.name, "/"), file.mode, ann.UID, otherGID)
			_, err := runWithPrefix(t, asBob, program, directory+"/"+file.name)
			results = append(results, fmt.Sprint(err))
		}
		return results
	}))
}
