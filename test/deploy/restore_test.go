package deploy

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loopimage"
)

func TestMountsShowARestoredVolumeOrAnError(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.createTree("projects/assets/textures")
	store1.addVolume("projects", store1)
	whole, subdirectory := store1.startWorkstation("ws1", "nelfs:/projects"), store1.startWorkstation("ws2", "nelfs:/projects/assets")
	require.Equal(t, "textures", subdirectory.waitForScript("ls $MOUNT"))
	listWorkingDirectory := whole.startScript("cd $MOUNT/assets", "! ls")

	store1.killServer()
	store1.run("volume", "accept-rollback", "projects")
	store1.startServer()
	require.Equal(t, "textures", subdirectory.waitForScript("ls $MOUNT"))
	require.Contains(t, listWorkingDirectory(), "Input/output error")

	store1.run("volume", "remove", "projects")
	store1.createTree("archive/assets/restored")
	store1.run("volume", "add", "--allow-unsafe-file-system", "projects", store1.createTree("archive"))
	require.Equal(t, "restored", subdirectory.waitForScript("ls $MOUNT"))
}

func TestServerRefusesAnotherVolumesDisk(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	addVolume := func(name, disk string) {
		store1.run("volume", "add", "--allow-unsafe-file-system", name, store1.createTree(disk+"/export"))
	}
	restartWithSwappedDisks := func(first, second string) {
		store1.killServer()
		for _, move := range [][2]string{{first, "spare"}, {second, first}, {"spare", second}} {
			require.NoError(t, os.Rename(store1.getPath("disk/"+move[0]), store1.getPath("disk/"+move[1])))
		}
		store1.startServer()
	}
	addVolume("scratch", "old")
	store1.run("volume", "remove", "scratch")
	addVolume("projects", "1")
	addVolume("scratch", "2")

	restartWithSwappedDisks("1", "2")
	store1.requireFailure(`belongs to volume "scratch", not to "projects"`, "status")
	store1.requireFailure(`belongs to volume "projects", not to "scratch"`, "volume", "accept-rollback", "scratch")
	restartWithSwappedDisks("1", "2")
	store1.run("status")

	restartWithSwappedDisks("old", "2")
	store1.requireFailure(`belongs to another volume "scratch"`, "status")
	store1.killServer()
	store1.run("volume", "accept-rollback", "scratch")
	store1.startServer()
	store1.run("status")
}

func TestMountRefusesAnotherVolumeOfTheSameName(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	addVolume := func(directory, path string, arguments ...string) {
		store1.createTree(directory + "/" + directory + ".exr")
		store1.run(append([]string{"volume", "add", "--allow-unsafe-file-system", "scratch", store1.createTree(directory), "--path", path}, arguments...)...)
	}
	addVolume("alpha", "/shows/alpha")
	alpha, whole := store1.startWorkstation("ws1", "nelfs:/shows/alpha"), store1.startWorkstation("ws2", "nelfs:/")
	require.Equal(t, "alpha.exr", alpha.waitForScript("ls $MOUNT"))
	leaveDirectory := whole.startScript("cd $MOUNT/shows/alpha; ls", "")

	store1.run("volume", "remove", "scratch")
	addVolume("beta", "/shows/beta")
	alpha.waitForLog(`the volume at \"/shows/alpha\" was removed`)
	require.Equal(t, "beta.exr", whole.waitForScript("ls $MOUNT/shows/beta"))

	// The same volume at another path is still the one that was mounted.
	store1.run("volume", "remove", "scratch")
	addVolume("alpha", "/shows/gamma", "--keep-state")
	require.Equal(t, "alpha.exr", alpha.waitForScript("ls $MOUNT"))
	require.Equal(t, "alpha.exr", whole.waitForScript("ls $MOUNT/shows/gamma"))
	leaveDirectory()
}

func TestRestoredVolumeIsMountedBesideABindMount(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.addVolume("projects", store1)
	ws1 := store1.startWorkstation("ws1", "nelfs:/")
	ws1.waitForScript("mkdir -p $HOST/bound; mount --bind $MOUNT/projects $HOST/bound; mount --make-private $HOST/bound")
	t.Cleanup(func() { require.NoError(t, loopimage.DetachMounts(ws1.getPath("bound"))) })
	store1.run("volume", "remove", "projects")
	ws1.waitForScript("test ! -e $MOUNT/projects")

	store1.createTree("archive/restored")
	store1.run("volume", "add", "--allow-unsafe-file-system", "projects", store1.createTree("archive"))
	require.Equal(t, "restored", ws1.waitForScript("ls $MOUNT/projects"))
	require.Equal(t, "restored", ws1.waitForScript("ls $HOST/bound"))
	ws1.waitForScript("umount $HOST/bound")
	require.Equal(t, "restored", ws1.waitForScript("ls $MOUNT/projects"))
}
