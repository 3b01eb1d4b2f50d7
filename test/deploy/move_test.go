package deploy

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// startThreeServers returns servers that can mirror a volume.
func startThreeServers(t *testing.T) (store1, store2, store3 *host) {
	store1 = startAuthority(t)
	store2, store3 = store1.enroll(pki.RoleServer, "store2"), store1.enroll(pki.RoleServer, "store3")
	for _, server := range []*host{store1, store2, store3} {
		server.restartWith("", "")
	}
	return store1, store2, store3
}

func TestMoveWaitsForAMountWithAnOldMap(t *testing.T) {
	t.Parallel()
	store1, store2, store3 := startThreeServers(t)
	store1.addVolume("projects", store2)
	ws1 := store1.startWorkstation("ws1", "nelfs:/projects")
	ws1.waitForScript("touch $MOUNT/file")
	require.NoError(t, ws1.mount.Process.Signal(syscall.SIGSTOP))
	resume := func() { _ = ws1.mount.Process.Signal(syscall.SIGCONT) } // It may have exited.
	defer resume()

	move := store1.newCommand("volume", "move", "--allow-unsafe-file-system", "projects", store3.createTree("projects"))
	move.Stderr = t.Output()
	output, err := move.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, move.Start())
	lines := bufio.NewScanner(output)
	for lines.Scan() && !strings.Contains(lines.Text(), "such as ws1") {
		require.NotContains(t, lines.Text(), "is the primary")
	}
	require.Contains(t, lines.Text(), "such as ws1")
	resume()
	_, err = io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.NoError(t, move.Wait())
	require.Equal(t, "file", ws1.waitForScript("ls $MOUNT"))
}

func TestMountThatKeepsDialingAsksForTheMap(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	ws1 := store1.enroll(pki.RoleClient, "ws1")
	follower, err := control.NewFollower(ws1.getPath("client/map.toml"), ws1.loadCredentials(pki.RoleClient), discardLogger)
	require.NoError(t, err)
	store1.addVolume("projects", store1)
	var dials control.DialWatch
	dials.Begin()
	done := make(chan struct{})
	go func() {
		defer close(done)
		follower.RefreshWhileDialing(t.Context(), &dials)
	}()
	t.Cleanup(func() { <-done })
	waitForVolume(t, follower.GetMap, "projects")
}

func waitForVolume(t *testing.T, getMap func() control.SignedMap, name string) {
	t.Helper()
	waitUntil(t, func() error {
		if _, exists := getMap().Volumes[name]; !exists {
			return fmt.Errorf("version %d of the map lacks volume %q", getMap().Version, name)
		}
		return nil
	})
}

func TestWorkstationWithAFullDiskFollowsTheMap(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	ws1 := store1.enroll(pki.RoleClient, "ws1")
	directory, saved := ws1.getPath("client"), t.TempDir()
	runCommand(t, "cp", "-a", directory+"/.", saved)
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	runCommand(t, "cp", "-a", saved+"/.", directory)
	require.ErrorIs(t, os.WriteFile(directory+"/filler", make([]byte, 2<<20), 0o600), unix.ENOSPC)
	follower, _, _ := ws1.follow()

	store1.addVolume("projects", store1)
	waitForVolume(t, follower.GetMap, "projects")
	require.NoError(t, os.Remove(directory+"/filler"))
	waitForVolume(t, func() control.SignedMap {
		stored, err := config.LoadClusterMap(directory + "/map.toml")
		require.NoError(t, err)
		return control.SignedMap{ClusterMap: stored}
	}, "projects")
}

// The manual restores a mirrored volume between the removal and the addition of its standby.
func TestMirroredVolumeIsRestored(t *testing.T) {
	t.Parallel()
	store1, store2, store3 := startThreeServers(t)
	store1.run("volume", "add", "--allow-unsafe-file-system", "assets", store2.createTree("assets"), store3.createTree("assets"))
	store1.run("volume", "wait-sync")
	store1.run("volume", "remove-replica", "assets", "store3")
	store2.killServer()
	require.Contains(t, store2.readFile("log"), "no longer mirrored")
	store2.run("volume", "accept-rollback", "assets")
	store2.startServer()
	store1.run("volume", "add-replica", "--allow-unsafe-file-system", "assets", store3.createTree("assets2"))
	store1.run("volume", "wait-sync")
}
