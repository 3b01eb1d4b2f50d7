package deploy

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/pki"
)

// startDrainedCluster has "projects" on store2 and store3. A copy of it to store4 takes 8 s.
func startDrainedCluster(t *testing.T) (store1, store2, store3, store4 *host) {
	store1, store2, store3 = startThreeServers(t)
	store2.createTree("projects")
	require.NoError(t, os.WriteFile(store2.getPath("disk/projects/large"), bytes.Repeat([]byte("data"), 4<<20), 0o644))
	store1.run("volume", "add", "--allow-unsafe-file-system", "projects", store2.createTree("projects"), store3.createTree("projects"))
	store4 = store1.enroll(pki.RoleServer, "store4")
	store4.restartWith("catch_up_bytes_per_second = 2_000_000", "")
	store1.run("volume", "wait-sync")
	return store1, store2, store3, store4
}

func TestDrainKeepsTwoCopies(t *testing.T) {
	t.Parallel()
	store1, store2, store3, store4 := startDrainedCluster(t)
	store1.addVolume("scratch", store2)
	store1.requireFailure("offer a disk with `nelfs disk add`", "server", "drain", "store2")
	store1.requireFailure(`no server is named "store9"`, "server", "drain", "store9")
	store1.offerDisk(store2)
	store1.offerDisk(store4)
	finish := startAppender(t, store1)

	output := store1.run("server", "drain", "store2")
	require.Regexp(t, `store4 is catching-up, at \d+ of up to \d+ files and [1-9]\d* of up to \d+ MiB`, output)
	require.Contains(t, output, "store2 is still a coordinator")
	require.NotContains(t, store1.run("volume", "list")+store1.run("disk", "list"), "store2")
	require.Contains(t, store3.readFile("log"), "the successor has replaced the standby")
	require.FileExists(t, store2.getPath("disk/projects/large"))
	require.Contains(t, store1.run("server", "drain", "store2"), "store2 has no replica")

	store1.run("volume", "compare", "projects")
	store3.killServer()
	store1.waitForOutput(`store4: primary`, "status")
	finish()
}

func TestReplacementOutlastsFailuresAndCanBeCanceled(t *testing.T) {
	t.Parallel()
	store1, store2, store3, store4 := startDrainedCluster(t)
	finish := startAppender(t, store1)
	makeArguments := func(directory string) []string {
		return []string{"volume", "replace-replica", "--allow-unsafe-file-system", "projects", "store3", store4.createTree(directory)}
	}
	interruptReplacement := func(directory string) {
		command := store1.newCommand(makeArguments(directory)...)
		require.NoError(t, command.Start())
		store1.waitForOutput(`store4: catching-up`, "status")
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
	}

	interruptReplacement("canceled")
	require.Contains(t, store1.readFile("server/map.toml"), "\n#+ replacement = ", "earlier mounts refuse a map with an unknown key")
	store1.requireFailure("store4 is replacing store3", "volume", "remove-replica", "projects", "store2")
	store1.requireFailure("store4 is replacing store3", makeArguments("other")...)
	store1.run("volume", "remove-replica", "projects", "store4")
	require.NotContains(t, store1.run("volume", "list"), "store4")

	// The outgoing replica is still a standby, and takes over.
	interruptReplacement("projects")
	store1.run("volume", "wait-sync", "projects")
	store2.killServer()
	store1.waitForOutput(`store3: primary`, "status")
	store2.startServer()
	store1.run(makeArguments("projects")...)
	require.Regexp(t, `projects +store2:\S+ store4:\S+/projects `, store1.run("volume", "list"))
	store1.run("volume", "compare", "projects")
	store3.killServer()
	store1.run("volume", "switch", "projects", "store4")
	finish()
}
