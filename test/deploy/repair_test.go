package deploy

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

const repairDelay = 5 * time.Second

// startRepairedCluster has "projects" on store2 and store3, which are coordinators like store1. store4 is spare.
func startRepairedCluster(t *testing.T) (store1, store2, store3, store4 *host) {
	store1, store2, store3 = startThreeServers(t)
	store1.run("volume", "add", "--allow-unsafe-file-system", "projects", store2.createTree("projects"), store3.createTree("projects"))
	store4 = store1.enroll(pki.RoleServer, "store4")
	store4.restartWith("", "")
	store1.run("volume", "set", "projects", "--repair-after", repairDelay.String())
	store1.run("volume", "wait-sync")
	return store1, store2, store3, store4
}

func (h *host) offerDisk(server *host) {
	h.run("disk", "add", "--allow-unsafe-file-system", server.createTree("spare"))
}

// waitForOutput repeats a command, whose exit status does not matter, until its output matches pattern.
func (h *host) waitForOutput(pattern string, arguments ...string) {
	h.t.Helper()
	waitUntil(h.t, func() error {
		if output, _ := h.try(arguments...); !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("expected %q in:\n%s", pattern, output)
		}
		return nil
	})
}

func TestRepairSurvivesTheLossOfBothOriginalServers(t *testing.T) {
	t.Parallel()
	store1, store2, store3, store4 := startRepairedCluster(t)
	store1.offerDisk(store4)
	formerReplica := store4.getPath("disk/spare/projects/file")
	store4.createTree("spare/projects")
	require.NoError(t, os.WriteFile(formerReplica, []byte("kept"), 0o644))
	finish := startAppender(t, store1)

	store2.killServer()
	store1.waitForOutput(`store3:\S+ store4:\S+/spare/projects\.2 `, "volume", "list")
	store1.run("volume", "wait-sync", "projects")
	store1.run("volume", "compare", "projects")
	store1.waitForOutput(`store4 .* (voter|leader)\n`, "status")

	// The lost server returns with its former copy, and must leave it alone.
	lines := store2.readFile("disk/projects/lines")
	store2.startServer()
	store1.waitForOutput(`projects +/projects +ok`, "status")
	store3.killServer()
	store1.waitForOutput(`store4: primary`, "status")
	store1.waitForOutput(`the replica of projects on store3 is not replaced: no other server offers a disk`, "status")
	finish()
	require.Equal(t, lines, store2.readFile("disk/projects/lines"))
	require.Equal(t, "kept", store4.readFile("disk/spare/projects/file"))
}

func TestRepairWaitsForASafeMoment(t *testing.T) {
	t.Parallel()
	store1, store2, store3, store4 := startRepairedCluster(t)
	store1.offerDisk(store4)
	volumes := store1.run("volume", "list")
	requireNoChange := func(expectedFinding string) {
		store1.waitForOutput(expectedFinding, "status")
		time.Sleep(repairDelay + 3*time.Second)
		require.Equal(t, volumes, store1.run("volume", "list"))
	}

	require.NoError(t, os.Rename(store4.getPath("disk/spare"), store4.getPath("disk/unmounted")))
	store4.createTree("spare")
	store3.killServer()
	store1.waitForOutput("the offered disk is not mounted at store4:", "status")
	store1.requireFailure("the offered disk is not mounted at store4:", "disk", "list")

	store2.killServer()
	store1.waitForOutput("several servers are missing or have failed: store2, store3", "status")
	require.NoError(t, os.Rename(store4.getPath("disk/unmounted/.nelfs-disk"), store4.getPath("disk/spare/.nelfs-disk")))
	requireNoChange("several servers are missing")

	store3.startServer() // It is stale, so the only current copy is the one that is away.
	requireNoChange("the replica of projects on store2 is not replaced, since no other is known to have every call")
	store2.startServer()
	store1.run("volume", "wait-sync")
	require.Equal(t, volumes, store1.run("volume", "list"))
}

func TestDiskCommands(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.addVolume("projects", store1)
	clusterMap := store1.readFile("server/map.toml")
	for location, expected := range map[string]string{
		"store1":                             "expected SERVER:/DIRECTORY",
		"store9:/srv":                        `no server is named "store9"`,
		"store1:" + store1.getPath("absent"): "mount its disk or create it",
		"store1:/proc":                       "is on procfs; use ext4 or XFS",
		"store1:" + store1.getPath("disk/projects"): "which belongs to a volume",
	} {
		store1.requireFailure(expected, "disk", "add", "--allow-unsafe-file-system", location)
	}
	store1.requireFailure(`server "store1" offers [], not "/srv"`, "disk", "remove", "store1:/srv")
	require.Equal(t, clusterMap, store1.readFile("server/map.toml"))

	store1.offerDisk(store1)
	store1.offerDisk(store1)
	require.Contains(t, store1.readFile("server/map.toml"), "\n#+ disks = ", "earlier mounts refuse a map with an unknown key")
	admin, err := control.LoadAdmin(store1.getPath("admin.toml"), discardLogger)
	require.NoError(t, err)
	require.NoError(t, admin.ChangeMap(t.Context(), func(clusterMap *config.ClusterMap) error {
		server := clusterMap.Servers["store1"]
		server.Disks = nil // as an earlier command sends it
		clusterMap.Servers["store1"] = server
		return nil
	}))
	require.Regexp(t, `^DISK .*\nstore1:\S+/spare .*$`, store1.run("disk", "list"))
	store1.run("disk", "remove", store1.createTree("spare"))
	require.Equal(t, "[]", store1.run("disk", "list", "--json"))
}
