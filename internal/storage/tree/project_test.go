package tree_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/test/crash/machine"
)

// A kernel without quota formats mounts ext4 with projects only read-only, so debugfs sets them.
func TestReadProjectIDOfSpecialFilesOnExt4(t *testing.T) {
	t.Parallel()
	disk := machine.New(t, "ext4")
	require.NoError(t, errors.Join(os.Mkdir(disk.Options.ExportDirectory, 0o700),
		unix.Mkfifo(disk.GetPath("fifo"), 0o600), os.Symlink("target", disk.GetPath("link")), os.Symlink("target", disk.GetPath("unassigned"))))
	readProjectID := func(name string) (uint32, error) {
		opened, err := tree.Open(disk.Options.ExportDirectory)
		require.NoError(t, err)
		defer opened.Close()
		root, err := opened.OpenFile(opened.Root, unix.O_PATH)
		require.NoError(t, err)
		defer root.Close()
		file, err := opened.OpenChild(root, name)
		require.NoError(t, err)
		defer file.Close()
		return opened.ReadProjectID(file)
	}
	_, err := readProjectID("fifo")
	require.ErrorIs(t, err, errors.ErrUnsupported)

	require.NoError(t, disk.Image.Unmount())
	command := exec.Command("debugfs", "-w", "-f", "-", disk.Image.Path)
	command.Stdin = strings.NewReader("feature project\nset_inode_field /export/fifo projid 7\nset_inode_field /export/link projid 4000000000\n")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, disk.Image.Mount("ro"))
	for name, expected := range map[string]uint32{"fifo": 7, "link": 4000000000, "unassigned": 0} {
		actual, err := readProjectID(name)
		require.NoError(t, err)
		require.Equal(t, expected, actual, name)
	}
}
