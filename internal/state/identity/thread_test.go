package identity

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// readThreadStatus returns the credential lines of the calling thread's status.
func readThreadStatus(t *testing.T) map[string]string {
	text, err := os.ReadFile("/proc/thread-self/status")
	require.NoError(t, err)
	status := map[string]string{}
	for line := range strings.Lines(string(text)) {
		switch fields := strings.Fields(line); fields[0] {
		case "Uid:", "Gid:", "Groups:", "CapEff:", "Umask:":
			status[fields[0]] = strings.Join(fields[1:], " ")
		}
	}
	return status
}

func listIDs(first uint32, count int) []uint32 {
	ids := make([]uint32, count)
	for index := range ids {
		ids[index] = first + uint32(index)
	}
	return ids
}

func TestRunAsSwitchesAndRestoresThread(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original := readThreadStatus(t)
	original["Groups:"] = "3001 3002" // The groups are not restored.
	user := protocol.Credentials{UID: 1001, GID: 2001, Groups: []uint32{3002, 3001}}
	err := RunAs(user, func() error {
		return RunWithUmask(0o057, func() error {
			expected := map[string]string{
				"Uid:": "0 1001 0 1001", "Gid:": "0 2001 0 2001", "Groups:": "3001 3002", "CapEff:": "0000000000000000", "Umask:": "0057",
			}
			require.Equal(t, expected, readThreadStatus(t))
			require.Equal(t, errNested, RunAs(user, nil))
			require.Equal(t, expected, readThreadStatus(t), "a nested RunAs changed the thread")
			return unix.ENOENT
		})
	})
	require.Equal(t, unix.ENOENT, err)
	require.Equal(t, original, readThreadStatus(t))

	require.NoError(t, RunAs(protocol.Credentials{GID: 2001}, func() error {
		require.Equal(t, "0 2001 0 2001", readThreadStatus(t)["Gid:"])
		require.Equal(t, original["CapEff:"], readThreadStatus(t)["CapEff:"])
		return nil
	}))
	require.Panics(t, func() { _ = RunAs(user, func() error { panic("test") }) })
	require.Equal(t, original, readThreadStatus(t))

	for _, invalid := range []protocol.Credentials{
		{UID: invalidID}, {UID: 1, GID: invalidID}, {UID: 1, Groups: []uint32{invalidID}}, {UID: 1, Groups: listIDs(1, 65537)},
	} {
		require.Error(t, RunAs(invalid, nil))
		require.Equal(t, original, readThreadStatus(t))
	}
}

func TestRunAsReplacesPreviousGroups(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, groups := range [][]uint32{{1, 2, 3}, {1, 2, 3}, {1, 2}, {1, 2, 3}, {1, 2, 4}, {}, {0}, {}, listIDs(1, 65536)} {
		require.NoError(t, RunAs(protocol.Credentials{UID: 1001, Groups: groups}, func() error {
			require.Equal(t, strings.Trim(fmt.Sprint(groups), "[]"), readThreadStatus(t)["Groups:"])
			return nil
		}))
	}
}

func TestConcurrentUsersDoNotShareCredentials(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.Chmod(0o777))
	var workers errgroup.Group
	for id := range uint32(64) {
		workers.Go(func() error {
			for range 100 {
				name := fmt.Sprint(id)
				err := RunAs(protocol.Credentials{UID: id, GID: id, Groups: listIDs(id, 3)}, func() error {
					return RunWithUmask(id, func() error {
						runtime.Gosched()
						return unix.Mknodat(int(directory.Fd()), name, unix.S_IFREG|0o777, 0)
					})
				})
				var stat unix.Stat_t
				path := filepath.Join(directory.Name(), name)
				if err := errors.Join(err, unix.Stat(path, &stat), unix.Unlink(path)); err != nil {
					return err
				}
				if stat.Uid != id || stat.Gid != id || stat.Mode&0o777 != 0o777&^id {
					return fmt.Errorf("user %d created a file with uid %d, gid %d, mode %o", id, stat.Uid, stat.Gid, stat.Mode)
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
}

func BenchmarkRunAs(b *testing.B) {
	for _, groupCount := range []int{3, 64, 1000, 65536} {
		for _, userCount := range []int{1, 2} {
			b.Run(fmt.Sprintf("groups=%d/users=%d", groupCount, userCount), func(b *testing.B) {
				groups := listIDs(1000, groupCount+1)
				for index := 0; b.Loop(); index = (index + 1) % userCount {
					if err := RunAs(protocol.Credentials{UID: 1000, GID: 1000, Groups: groups[index:][:groupCount]}, func() error { return nil }); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
