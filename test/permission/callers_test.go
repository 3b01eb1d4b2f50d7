package permission

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

// compareWithLocalDisk returns what observe gives in a directory of client 0, which must equal its result on a local disk.
func compareWithLocalDisk[Result any](t *testing.T, f fixture, observe func(directory string) Result) Result {
	var results []Result
	for _, parent := range []string{dirpair.MakeDirectory(t, os.TempDir()), f.getPath(0, "")} {
		directory, err := os.MkdirTemp(parent, "") //nolint:usetesting // Its file system matters.
		require.NoError(t, err)
		require.NoError(t, os.Chmod(directory, 0o755))
		results = append(results, observe(directory))
	}
	require.Equal(t, results[0], results[1])
	return results[1]
}

func TestWatchNeedsReadPermission(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, ann, bob)
	results := compareWithLocalDisk(t, f, func(directory string) map[string][2]error {
		for _, file := range []struct {
			name string
			mode uint32
		}{
			{"private/", 0o700}, {"public/", 0o755}, {"listable/", 0o744}, {"searchable/", 0o711},
			{"searchable/public/", 0o755}, {"searchable/searchable/", 0o755}, {"secret", 0o600}, {"readable", 0o644},
		} {
			createFile(t, filepath.Join(directory, file.name), strings.HasSuffix(file.name, "/"), file.mode, ann.UID, otherGID)
		}
		names := []string{"private", "private/.", "public", "listable", "searchable", "searchable/", "searchable/public", "searchable/searchable", "secret", "readable", "to-searchable/public"}
		for _, target := range []string{"private", "searchable", "secret", "public"} {
			require.NoError(t, os.Symlink(target, directory+"/to-"+target))
			names = append(names, "to-"+target)
		}
		outside, err := os.MkdirTemp(f.GetDirectory(), "") //nolint:usetesting // Every user must reach it.
		require.NoError(t, errors.Join(err, os.Chmod(outside, 0o755)))
		paths := map[string]string{}
		for index, name := range names {
			paths[name] = directory + "/" + name
			paths["symlink outside to "+name] = fmt.Sprint(outside, "/", index)
			require.NoError(t, os.Symlink(paths[name], paths["symlink outside to "+name]))
		}
		inotify, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		require.NoError(t, err)
		defer unix.Close(inotify)
		fanotify, err := unix.FanotifyInit(unix.FAN_CLOEXEC, unix.O_RDONLY)
		require.NoError(t, err)
		defer unix.Close(fanotify)
		results := map[string][2]error{}
		require.NoError(t, identity.RunAs(bob, func() error {
			for name, path := range paths {
				results[name] = [2]error{
					getError(unix.InotifyAddWatch(inotify, path, unix.IN_MODIFY)),
					unix.FanotifyMark(fanotify, unix.FAN_MARK_ADD, unix.FAN_MODIFY, unix.AT_FDCWD, path),
				}
			}
			return nil
		}))
		return results
	})
	require.Equal(t, [2]error{unix.EACCES, unix.EACCES}, results["private"])
	require.Equal(t, [2]error{}, results["searchable/public"])
}

const rootScript = `cd "$1" || exit; exec 2>/dev/null
for call in 'cat foreign' 'echo >>foreign' 'test -w foreign' 'ls private' 'chmod 600 foreign' 'cat shared' \
	'echo data >new' 'chown 5 new' 'echo >>setuid' 'test -u setuid' 'rm -f sticky/foreign'; do
	(eval "$call") >/dev/null && echo "$call: allowed" || echo "$call: denied"
done`

func TestRootHasOnlyItsCapabilities(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	observe := func(prefix ...string) string {
		return compareWithLocalDisk(t, f, func(directory string) string {
			createFile(t, directory+"/foreign", false, 0o600, ann.UID, otherGID)
			createFile(t, directory+"/shared", false, 0o640, ann.UID, 77)
			createFile(t, directory+"/setuid", false, 0o4777, ann.UID, otherGID)
			createFile(t, directory+"/private", true, 0o700, ann.UID, otherGID)
			createFile(t, directory+"/sticky", true, 0o1777, ann.UID, otherGID)
			createFile(t, directory+"/sticky/foreign", false, 0o600, ann.UID, otherGID)
			output, err := runWithPrefix(t, prefix, "bash", "-c", rootScript, "bash", directory)
			require.NoError(t, err, output)
			return strings.Join(prefix, " ") + "\n" + output
		})
	}
	require.NotContains(t, observe(), "denied")
	require.Contains(t, observe(withoutCapabilities...), "echo >>foreign: denied")
	require.Contains(t, observe(inUserNamespace...), "echo >>foreign: denied")
	require.Contains(t, observe("setpriv", "--groups=77", "--bounding-set=-all"), "cat shared: allowed")
	for _, capability := range []string{"chown", "dac_override", "dac_read_search", "fowner", "fsetid"} {
		observe("setpriv", "--bounding-set=-all,+"+capability)
	}
}

func TestConfinedRootWithMostGroups(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	groups := make([]uint32, protocol.MaxGroupCount)
	for index := range groups {
		groups[index] = 100_000 + uint32(index)
	}
	require.Equal(t, "contentdata\n", compareWithLocalDisk(t, f, func(directory string) string {
		createFile(t, directory+"/shared", false, 0o060, ann.UID, groups[len(groups)-1])
		script := []string{"sh", "-c", `cd "$0" && mkdir new && echo data >>shared && cat shared`, directory}
		output, err := runWithGroups(t, groups, slices.Concat(withoutCapabilities, script)...)
		require.NoError(t, err, output)
		return output
	}))
}

func TestIOURingUsesSubmitterGroups(t *testing.T) {
	dirpair.SkipWithoutAnnotation(t)
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, ann)
	program := t.TempDir() + "/uring-groups"
	output, err := runWithPrefix(t, nil, "gcc", "-o", program, "testdata/uring-groups.c")
	require.NoError(t, err, output)
	observe := func(directory string, arguments ...string) string {
		output, err := runWithPrefix(t, nil, append([]string{program, directory + "/file", "61001", "62000", "62001"}, arguments...)...)
		require.NoError(t, err, output)
		return output
	}
	var directories []string
	require.Equal(t, "allowed denied allowed denied ", compareWithLocalDisk(t, f, func(directory string) string {
		createFile(t, directory+"/file", false, 0o040, 0, renderGID)
		directories = append(directories, directory)
		return observe(directory)
	}))
	require.Equal(t, strings.Repeat("allowed ", 4), observe(directories[0], "personality"))
	require.Equal(t, strings.Repeat("allowed ", 4), observe(directories[1], "personality"))
}
