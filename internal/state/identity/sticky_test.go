package identity

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestThreadHasEachActionsCredentials(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original := readThreadStatus(t)
	requireOriginal := func(keys ...string) {
		status := readThreadStatus(t)
		for _, key := range keys {
			require.Equal(t, original[key], status[key], key)
		}
	}
	var thread Thread
	defer thread.Release()
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		user := protocol.Credentials{UID: random.Uint32N(3), GID: random.Uint32N(2), Groups: listIDs(1, random.IntN(2))}
		checkCredentials := func() error {
			status := readThreadStatus(t)
			require.Equal(t, fmt.Sprintf("0 %d 0 %[1]d", user.UID), status["Uid:"])
			require.Equal(t, fmt.Sprintf("0 %d 0 %[1]d", user.GID), status["Gid:"])
			if user.UID != 0 {
				require.Equal(t, strings.Trim(fmt.Sprint(user.Groups), "[]"), status["Groups:"])
				require.Equal(t, "0000000000000000", status["CapEff:"])
			}
			return nil
		}
		switch random.IntN(8) {
		case 0:
			thread.Release()
			requireOriginal("Uid:", "Gid:", "CapEff:")
		case 1:
			thread.RestoreRootUID()
			requireOriginal("Uid:", "CapEff:")
			require.NoError(t, RunAs(user, checkCredentials))
		case 2:
			RunAsRoot(func() { requireOriginal("Uid:", "CapEff:") })
		case 3:
			require.Error(t, thread.RunAs(protocol.Credentials{UID: 1, Groups: []uint32{invalidID}}, nil))
		default:
			require.NoError(t, thread.RunAs(user, checkCredentials))
		}
	}
}

func TestResolveReadsFilesThatTheThreadsUserCannot(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o700))
	passwdFile, groupFile := filepath.Join(directory, "passwd"), filepath.Join(directory, "group")
	writeFile(t, passwdFile, "anna:x:1001:1001::/:/bin/sh\n")
	writeFile(t, groupFile, "")
	resolver, err := NewServerResolver(passwdFile, groupFile)
	require.NoError(t, err)
	var thread Thread
	defer thread.Release()
	user := protocol.Credentials{UID: 1001, GID: 1001}
	resolveUser := func() error {
		_, err := resolver.Resolve(user)
		return err
	}
	RunAsRoot(func() { writeFile(t, groupFile, "staff:x:2001:anna\n") })
	require.NoError(t, thread.RunAs(user, resolveUser))
	RunAsRoot(func() { writeFile(t, passwdFile, "") })
	require.ErrorIs(t, thread.RunAs(user, resolveUser), unix.EACCES)
}
