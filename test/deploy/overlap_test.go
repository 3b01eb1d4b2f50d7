package deploy

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestVolumesCannotOverlapThroughABindMount(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.createTree("projects/shots")
	store1.createTree("renders")
	export := store1.getPath("export")
	require.NoError(t, os.Mkdir(export, 0o755))
	require.NoError(t, unix.Mount(store1.getPath("disk"), export, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(export, unix.MNT_DETACH)) }()
	store1.addVolume("projects", store1)

	for _, directory := range []string{"/projects", "/projects/shots"} {
		store1.requireFailure("a bind mount", "volume", "add", "--allow-unsafe-file-system", "shots", "store1:"+export+directory, "--state-directory", export+"/state")
	}
	store1.run("volume", "add", "--allow-unsafe-file-system", "renders", "store1:"+export+"/renders")
}
