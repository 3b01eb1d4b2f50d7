package treecopy

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// newTree returns an empty tree, and the directory that contains its export.
func newTree(t *testing.T, salt uint32) (*Tree, string) {
	directory := t.TempDir()
	for _, name := range []string{"export", "orphans"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
	}
	opened, err := tree.Open(filepath.Join(directory, "export"))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	opened.SetSalt(salt)
	return &Tree{opened, filepath.Join(directory, "orphans")}, directory
}

func createFile(t *testing.T, source *Tree, path string) *tree.File {
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	file, err := source.FindByPath(&tree.File{FD: unix.AT_FDCWD}, path)
	require.NoError(t, err)
	return &file
}

// duplicateInodeCopy has copied "old", and then read the name "new", whose file
// has no ID yet. Its kernel inode number is that in the ID of "old".
type duplicateInodeCopy struct {
	*Copier
	source           *Tree
	oldFile, newFile *tree.File
	changes          Changes
}

func startDuplicateInodeCopy(t *testing.T) *duplicateInodeCopy {
	source, directory := newTree(t, 1)
	replica, _ := newTree(t, 2)
	replica.AssignRoot(source.Root)
	c := &duplicateInodeCopy{source: source, oldFile: createFile(t, source, directory+"/export/old"), newFile: createFile(t, source, directory+"/new")}
	source.Aliases.Assign(c.oldFile, protocol.FileID{Inode: c.newFile.ID.Inode, Generation: c.newFile.ID.Generation + 1})
	var err error
	c.Copier, err = NewCopier(replica, Options{
		Source: source, DetachedPath: t.TempDir(), BytesPerSecond: 1 << 30, Progress: new(Progress), OnStep: func(string) error { return nil },
	})
	require.NoError(t, err)
	require.NoError(t, c.RunRound(t.Context(), new(Changes)))
	require.NoError(t, os.Rename(directory+"/new", directory+"/export/new"))
	c.changes.AddName(source.Root, "new")
	require.NoError(t, c.RunRound(t.Context(), &c.changes))
	return c
}

func TestCopyOfAFileWithoutItsIDKeepsOtherIDs(t *testing.T) {
	c := startDuplicateInodeCopy(t)
	c.source.Aliases.Assign(c.newFile, protocol.FileID{})
	require.NoError(t, c.RunLastRound(t.Context(), &c.changes))
	require.NoError(t, c.Finish())
	var listing Listing
	require.NoError(t, c.tree.List(&ListRequest{Directory: c.tree.Root, Names: []string{"old", "new"}}, &listing))
	require.Equal(t, c.oldFile.ID, listing.Entries[0].ID)
	require.Equal(t, c.newFile.ID, listing.Entries[1].ID)
}

func TestCopyRefusesTwoFilesWithOneInodeNumber(t *testing.T) {
	c := startDuplicateInodeCopy(t)
	require.ErrorIs(t, c.RunLastRound(t.Context(), new(Changes)), errDuplicateInode)
}
