package replica

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests use XFS, since ext4 has project IDs only in a kernel with quota formats.

func setProject(t *testing.T, path, project string) {
	output, err := exec.Command("chattr", "+P", "-p", project, path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func readProject(t *testing.T, path string) string {
	output, err := exec.Command("lsattr", "-dp", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.Fields(string(output))[0]
}

// A directory with a project refuses a link or rename of another project's file.
func TestCatchUpMovesFilesIntoAndOutOfProjects(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	setProject(t, p.disks[1].Image.Mountpoint, "1") // the state directory inherits it
	getPath := p.disks[0].GetPath
	require.NoError(t, errors.Join(os.Mkdir(getPath("project"), 0o700), os.WriteFile(getPath("project/removed"), nil, 0o600),
		os.Mkdir(getPath("directory"), 0o700), os.WriteFile(getPath("file"), nil, 0o600)))
	p.catchUp()
	setProject(t, p.disks[1].GetPath("project"), "2")

	require.NoError(t, errors.Join(os.Remove(getPath("project/removed")),
		os.Rename(getPath("directory"), getPath("project/directory")), os.Rename(getPath("file"), getPath("project/file"))))
	p.catchUp()
	for _, name := range []string{"project/directory", "project/file"} {
		require.Equal(t, "2", readProject(t, p.disks[1].GetPath(name)))
	}
}

func TestCatchUpDoesNotCopyProjectIDs(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	require.NoError(t, os.Mkdir(p.disks[0].GetPath("project"), 0o700))
	setProject(t, p.disks[0].GetPath("project"), "2")
	p.catchUp()
	require.Equal(t, "0", readProject(t, p.disks[1].GetPath("project")))
	t.Log("expected failure (journal/bugs/journal-31.md): the standby's directory has no project")
}
