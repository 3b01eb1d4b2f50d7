package permission

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

// The directories closed, locked and moved, and the files named own, are the caller's. The caller owns unmapped too, but not its group.
const namespaceScript = `cd "$1" || exit; exec 2>/dev/null
for call in 'cat own' 'echo >>own' 'echo >own' 'test -w own' 'test -x own' 'truncate -s 9 own' \
	'python3 -c "import os; os.truncate(\"own\", 1)"' 'python3 -c "import os; os.setxattr(\"own\", \"user.a\", b\"1\"); os.getxattr(\"own\", \"user.a\")"' \
	'python3 -c "import os; os.open(\"locked\", os.O_TMPFILE | os.O_WRONLY)"' \
	'ls closed' 'cat closed/own' 'cat closed/../closed/own' 'cd closed' 'stat closed/foreign' 'cat closed/foreign' 'echo >closed/foreign' 'touch closed/foreign' \
	'echo >closed/new' 'mkdir closed/directory' 'mkdir -p closed/directory/a' 'ln -s a closed/symlink' 'rmdir closed/directory/a' \
	'cp /bin/true closed/program' 'closed/program' 'chmod 010 closed/program' 'closed/program' \
	'echo >locked/new' 'ln own locked/link' 'ln closed/foreign locked/stolen' 'mv locked/new closed/renamed' 'mv locked/link public/link' \
	'mv moved locked/moved' 'mv closed/theirs locked/theirs' 'mv closed/theirs closed/kept' 'rm -f closed/foreign' \
	'echo >public/own' 'echo >public/new' 'rm -f public/own' 'cat private/own' 'cat unmapped' 'echo >unmapped' 'rm -r closed/directory locked'; do
	(eval "$call") >/dev/null && echo "$call: allowed" || echo "$call: denied"
done`

func TestRootInUserNamespaceOverridesOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{Servers: 2, Replicas: 2, Clients: 1}, ann, bob)
	observe := func(prefix ...string) string {
		return compareWithLocalDisk(t, f, func(directory string) string {
			require.NoError(t, os.Chown(directory, int(ann.UID), int(ann.GID)))
			for _, file := range []struct {
				name           string
				mode, uid, gid uint32
			}{
				{"own", 0, ann.UID, ann.GID}, {"unmapped", 0, ann.UID, otherGID}, {"locked/", 0o555, ann.UID, ann.GID}, {"moved/", 0o555, ann.UID, ann.GID},
				{"closed/", 0, ann.UID, ann.GID}, {"closed/own", 0, ann.UID, ann.GID},
				{"closed/foreign", 0o600, bob.UID, ann.GID}, {"closed/theirs/", 0o755, bob.UID, ann.GID},
				{"public/", 0o755, bob.UID, otherGID}, {"public/own", 0, ann.UID, ann.GID},
				{"private/", 0o700, bob.UID, otherGID}, {"private/own", 0o600, ann.UID, ann.GID},
			} {
				createFile(t, directory+"/"+file.name, strings.HasSuffix(file.name, "/"), file.mode, file.uid, file.gid)
			}
			asUser := []string{"setpriv", fmt.Sprint("--reuid=", ann.UID), fmt.Sprint("--regid=", ann.GID), "--clear-groups"}
			output, err := runWithPrefix(t, append(asUser, prefix...), "bash", "-c", namespaceScript, "bash", directory)
			require.NoError(t, err, output)
			return strings.Join(prefix, " ") + "\n" + output
		})
	}
	results := observe("unshare", "--map-root-user")
	for _, expected := range []string{"echo >locked/new: allowed", "cat closed/own: allowed", "echo >closed/foreign: denied", "cat unmapped: denied"} {
		require.Contains(t, results, expected)
	}
	require.Contains(t, observe("unshare", "--map-root-user", "setpriv", "--bounding-set=-all,+dac_read_search"), "echo >own: denied")
	require.Contains(t, observe("unshare", "--map-user=0"), "cat own: denied") // its group is not mapped
	require.NoError(t, f.VerifyReplicas(0), "the standby needs the capabilities too")
}
