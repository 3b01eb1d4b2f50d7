package permission

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

func TestUnusableLineIsReportedAndRefusesNobodyElse(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, ann)
	path := f.createFile(t, "file", 0o040, 0, renderGID)
	passwd, err := os.ReadFile(f.passwdFile)
	require.NoError(t, err)
	require.NoError(t, replaceFile(f.passwdFile, append(passwd, "+::::::\n"...)))
	require.NoError(t, tryOpen(ann, path, unix.O_RDONLY))
	output, err := runWithPrefix(t, nil, testcluster.GetBinaryPath(t), "status", "--config", f.GetAdminPath())
	require.NoError(t, err, output)
	require.Contains(t, output, "server0: "+f.passwdFile+":2: a NIS entry")

	require.NoError(t, os.Remove(f.groupFile))
	output, err = runWithPrefix(t, nil, testcluster.GetBinaryPath(t), "status", "--config", f.GetAdminPath())
	require.Error(t, err)
	require.Contains(t, output, f.groupFile+": no such file")
}
