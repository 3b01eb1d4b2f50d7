package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestRenameLoopAfterRemoteMove(t *testing.T) {
	dirpair.Run(t, checkRenameBelowItselfAfterExchange, checkRenameBelowItselfAfterMove, checkRenameOntoAncestorAfterMove)
}

// createWatchedDirectory makes /private/work, with two files below it, a working directory on B. Its user then loses
// the search permission for /private, so B cannot move the dentry before the next lookup.
func createWatchedDirectory(t *testing.T, p pair) {
	for _, directory := range []string{"/private", "/private/other", "/private/work", "/private/work/inner"} {
		makeDirectory(t, p.A+directory, 0o755)
	}
	writeFile(t, p.A+"/private/work/file", "", 0o644)
	writeFile(t, p.A+"/private/work/inner/file", "", 0o644)
	dirpair.StartProcess(t, alice).Run(func() { require.NoError(t, unix.Chdir(p.B+"/private/work")) })
	require.NoError(t, unix.Chmod(p.A+"/private", 0o700))
}

func checkRenameBelowItselfAfterExchange(t *testing.T, p pair) {
	createWatchedDirectory(t, p)
	writeFile(t, p.B+"/private/new", "", 0o644)
	require.NoError(t, rename(p.A+"/private/new", p.A+"/private/work", unix.RENAME_EXCHANGE))
	require.Equal(t, unix.EINVAL, rename(p.B+"/private/new", p.B+"/private/new/file", 0))
	requireFile(t, p.B+"/private/new/file", "")
}

func checkRenameBelowItselfAfterMove(t *testing.T, p pair) {
	createWatchedDirectory(t, p)
	require.NoError(t, rename(p.A+"/private/work", p.A+"/private/other/new", 0))
	require.Equal(t, unix.EINVAL, rename(p.B+"/private/other/new", p.B+"/private/other/new/inner/file", 0))
	requireFile(t, p.B+"/private/other/new/inner/file", "")
}

func checkRenameOntoAncestorAfterMove(t *testing.T, p pair) {
	createWatchedDirectory(t, p)
	require.NoError(t, rename(p.A+"/private/work", p.A+"/private/other/new", 0))
	require.Equal(t, unix.ENOTEMPTY, rename(p.B+"/private/other/new/file", p.B+"/private/other/new", 0))
	requireFile(t, p.B+"/private/other/new/file", "")
}
