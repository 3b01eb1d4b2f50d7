package workstation_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

func (f *fixture) waitForMounts(expected ...string) {
	f.t.Helper()
	f.waitUntil("the mounts are "+strings.Join(expected, " "), func() bool { return slices.Equal(expected, f.listMounts()) })
}

func TestVolumesFollowTheMap(t *testing.T) {
	f := newFixture(t)
	f.writeFile(f.cluster.GetMountPath(0, 1)+"/file", "content")
	routes := maps.Clone(f.clusterMap.Volumes)
	setVolume := func(name, path string) {
		route := routes[name]
		route.Path = path
		if f.clusterMap.Volumes[name] = route; path == "" {
			delete(f.clusterMap.Volumes, name)
		}
		f.writeMap()
	}
	setVolume("vol0", "")
	setVolume("vol1", "")
	f.mount("nelfs:/")
	setVolume("vol0", "/vol0")
	f.waitForMounts("mnt", "mnt/vol0")
	locked := f.lockFile(f.mountpoint+"/vol0", "locked")
	f.upgrade()
	setVolume("vol1", "/a/b")
	f.waitForMounts("mnt", "mnt/a/b", "mnt/vol0")
	require.Equal(t, "content", f.readFile(f.mountpoint+"/a/b/file"))
	setVolume("vol1", "/c")
	f.waitForMounts("mnt", "mnt/c", "mnt/vol0")
	require.Equal(t, "content", f.readFile(f.mountpoint+"/c/file"))
	require.Equal(t, "c\nvol0\n", f.run("ls", f.mountpoint))

	setVolume("vol0", "")
	f.waitUntil("the busy volume is logged", func() bool { return strings.Contains(f.readLog(), "stays until no program uses it") })
	f.requireFailure(1, "vol0 is mounted, but no longer in the cluster map", f.binary, "upgrade", f.mountpoint)
	require.True(t, f.isLocked("locked"))
	require.NoError(t, locked.Close())
	f.waitForMounts("mnt", "mnt/c")

	setVolume("vol1", "")
	f.waitForMounts("mnt")
	setVolume("vol1", "/vol1")
	f.waitForMounts("mnt", "mnt/vol1")
	setVolume("vol1", "")
	f.waitForMounts("mnt")
	f.run("umount", f.mountpoint)
	f.waitForExit()
}

func TestSessionFollowsAServerToItsNewAddress(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/vol0")
	locked := f.lockFile(f.mountpoint, "locked")
	f.cluster.StopNode("server0")
	oldAddress, path := f.cluster.GetAddress(0), f.cluster.GetConfigPath("server0")
	newAddress := oldAddress[:strings.LastIndex(oldAddress, ":")] + ":7440"
	f.writeFile(path, strings.ReplaceAll(f.readFile(path), oldAddress, newAddress))
	f.cluster.StartNode("server0")
	f.clusterMap.Servers["server0"] = config.MapServer{Address: newAddress}
	f.writeMap()
	_, err := locked.WriteString("content") // gives EIO if the lock is lost
	require.NoError(t, err)
	require.Equal(t, "content", f.readFile(f.mountpoint+"/locked"))
}
