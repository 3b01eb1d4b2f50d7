package treecopy

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// newTree returns an empty tree, and the directory that contains its export.
func newTree(t *testing.T, salt uint64) (*Tree, string) {
	directory := t.TempDir()
	for _, name := range []string{"export", "orphans"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
	}
	opened, err := tree.Open(filepath.Join(directory, "export"))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	opened.SetSalt(salt)
	return &Tree{Tree: opened, OrphanPath: filepath.Join(directory, "orphans")}, directory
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
	source, directory := newTree(t, 1<<8)
	replica, _ := newTree(t, 1<<16) // no ID below is also valid here, on the same file system
	replica.AssignRoot(source.Root)
	c := &duplicateInodeCopy{source: source, oldFile: createFile(t, source, directory+"/export/old"), newFile: createFile(t, source, directory+"/new")}
	source.Aliases.Assign(c.oldFile, protocol.FileID{Inode: c.newFile.ID.Inode, Generation: c.newFile.ID.Generation + 1})
	var err error
	c.Copier, err = NewCopier(replica, Options{
		RetryWithoutQuotas: func(action func() error) error { return action() },
		Source:             source, DetachedPath: t.TempDir(), BytesPerSecond: 1 << 30, Progress: new(Progress), OnStep: func(string) error { return nil },
	})
	require.NoError(t, err)
	require.NoError(t, c.RunRound(t.Context(), new(Changes)))
	require.NoError(t, os.Rename(directory+"/new", directory+"/export/new"))
	c.changes.AddName(source.Root, "new")
	require.NoError(t, c.RunRound(t.Context(), &c.changes))
	return c
}

// requireID checks that the copy's file has its ID both by name and when it is opened by that ID.
func (c *Copier) requireID(t *testing.T, name string, expected protocol.FileID) {
	t.Helper()
	var listing Listing
	require.NoError(t, c.tree.List(&ListRequest{Directory: c.tree.Root, Names: []string{name}}, &listing))
	require.Equal(t, expected, listing.Entries[0].ID, name)
	file, err := c.tree.OpenFile(expected, unix.O_PATH)
	require.NoError(t, err, name)
	defer file.Close()
	require.Equal(t, listing.Entries[0].kernelID, file.KernelID, name)
}

func TestCopyOfAFileWithoutItsIDKeepsOtherIDs(t *testing.T) {
	c := startDuplicateInodeCopy(t)
	c.source.Aliases.Assign(c.newFile, protocol.FileID{})
	require.NoError(t, c.RunLastRound(t.Context(), &c.changes))
	require.NoError(t, c.Finish())
	c.requireID(t, "old", c.oldFile.ID)
	c.requireID(t, "new", c.newFile.ID)
}

func TestCopyKeepsTwoIDsWithOneInodeNumber(t *testing.T) {
	c := startDuplicateInodeCopy(t)
	require.NoError(t, c.RunLastRound(t.Context(), new(Changes)))
	require.NoError(t, c.Finish())
	c.requireID(t, "old", c.oldFile.ID)
	c.requireID(t, "new", c.newFile.ID)

	// After a promotion, no new file gets that number while either file has it.
	c.tree.Aliases.Remove(c.oldFile.ID)
	c.requireID(t, "new", c.newFile.ID)
	created := &tree.File{KernelID: protocol.FileID{Inode: c.newFile.ID.Inode, Generation: 1}}
	c.tree.Aliases.Assign(created, protocol.FileID{})
	require.NotEqual(t, c.newFile.ID.Inode, created.ID.Inode)
}

func TestCopyRefusesThreeFilesWithOneInodeNumber(t *testing.T) {
	c := startDuplicateInodeCopy(t)
	third := createFile(t, c.source, filepath.Dir(c.source.OrphanPath)+"/export/third")
	c.source.Aliases.BindCopy(tree.Alias{ID: protocol.FileID{Inode: c.newFile.ID.Inode, Generation: c.newFile.ID.Generation + 2}, KernelID: third.KernelID})
	c.changes.AddName(c.source.Root, "third")
	require.ErrorIs(t, c.RunLastRound(t.Context(), &c.changes), errDuplicateInode)
}

// The first release could lose either key of an alias in a crash.
func TestCopyRepairsAnAliasWithOneKey(t *testing.T) {
	for keptKey := range 2 {
		c := startDuplicateInodeCopy(t)
		var kept []tree.AliasChange
		for _, change := range c.tree.Aliases.GetState().Changes {
			if isKernelKey := codec.Append(nil, &change)[0] == 1; isKernelKey == (keptKey == 1) {
				kept = append(kept, change)
			}
		}
		c.tree.Aliases.Remove(c.oldFile.ID)
		c.tree.Aliases.Remove(c.newFile.ID)
		require.NoError(t, c.tree.Aliases.Restore(tree.AliasState{Changes: kept}, ""))

		copier, err := NewCopier(c.tree, c.Options)
		require.NoError(t, err)
		require.NoError(t, copier.RunLastRound(t.Context(), new(Changes)))
		require.NoError(t, copier.Finish())
		c.requireID(t, "old", c.oldFile.ID)
		c.requireID(t, "new", c.newFile.ID)
	}
}
