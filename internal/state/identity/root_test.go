package identity

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestRunAsRootReturnsToTheUser(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original := readThreadStatus(t)
	require.NoError(t, RunAs(protocol.Credentials{UID: 1, GID: 2}, func() error {
		user := readThreadStatus(t)
		RunAsRoot(func() {
			status := readThreadStatus(t)
			require.Equal(t, original["Uid:"], status["Uid:"])
			require.Equal(t, original["CapEff:"], status["CapEff:"])
		})
		require.Equal(t, user, readThreadStatus(t))
		return nil
	}))
}

func TestResolveReadsFilesThatTheThreadsUserCannot(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o700))
	passwdFile, groupFile := filepath.Join(directory, "passwd"), filepath.Join(directory, "group")
	writeFile(t, passwdFile, "anna:x:1001:1001::/:/bin/sh\n")
	writeFile(t, groupFile, "")
	resolver, err := NewServerResolver(passwdFile, groupFile)
	require.NoError(t, err)
	user := protocol.Credentials{UID: 1001, GID: 1001}
	resolveUser := func() error {
		_, err := resolver.Resolve(user)
		return err
	}
	writeFile(t, groupFile, "staff:x:2001:anna\n")
	require.NoError(t, RunAs(user, resolveUser))
	writeFile(t, passwdFile, "")
	require.ErrorIs(t, RunAs(user, resolveUser), unix.EACCES)
}
