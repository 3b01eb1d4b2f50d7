package permission

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

func TestGroupThat32BitProgramDropsGrantsNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, outsider, member)
	program, path := f.GetDirectory()+"/groups-i386", f.getPath(0, "shared")
	output, err := runWithPrefix(t, nil, "gcc", "-m32", "-nostdlib", "-static", "-fno-pie",
		fmt.Sprint("-DUSER_ID=", member.UID), fmt.Sprint("-DGROUP_ID=", otherGID), "-o", program, "testdata/groups-i386.c")
	require.NoError(t, err, output)
	createFile(t, path, false, 0o640, outsider.UID, otherGID)
	_, err = runWithPrefix(t, nil, program, path)
	require.NoError(t, err)
}
