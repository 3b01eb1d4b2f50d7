package tree

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func openTestTree(t *testing.T) (tree *Tree, createFile func(name string) (path string, id protocol.FileID)) {
	directory := t.TempDir()
	tree, err := Open(directory)
	require.NoError(t, err)
	t.Cleanup(tree.Close)
	return tree, func(name string) (string, protocol.FileID) {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(name), 0o644))
		file, err := tree.FindByPath(tree.borrowRoot(), name)
		require.NoError(t, err)
		return path, file.ID
	}
}

func TestSharedDescriptorDoesNotKeepRemovedFile(t *testing.T) {
	tree, createFile := openTestTree(t)
	path, id := createFile("file")
	first, err := tree.OpenShared(id, unix.O_RDONLY)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	tree.ForgetFile(id)
	require.NoError(t, first.Stat(), "a running call keeps its descriptor")
	second, _ := tree.OpenShared(id, unix.O_RDONLY) // may succeed, since first keeps the inode
	first.Close()
	second.Close()
	_, err = tree.OpenShared(id, unix.O_RDONLY)
	require.ErrorIs(t, err, unix.ESTALE)
}

func TestSharedDescriptorsAreBounded(t *testing.T) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	tree, createFile := openTestTree(t)
	initialCount := countDescriptors()
	for index := range 4 * len(sharedSlots) {
		name := fmt.Sprint(index)
		_, id := createFile(name)
		for range 2 {
			file, err := tree.OpenShared(id, unix.O_RDONLY)
			require.NoError(t, err)
			content := make([]byte, 8)
			size, err := file.ReadAt(content, 0)
			file.Close()
			require.NoError(t, err)
			require.Equal(t, name, string(content[:size]))
		}
	}
	require.LessOrEqual(t, countDescriptors(), initialCount+len(sharedSlots))
	tree.CloseShared()
	require.Equal(t, initialCount, countDescriptors())
}
