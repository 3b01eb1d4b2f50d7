package tree

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A crash between MoveToIndex and the end of its checkpoint leaves the index ahead
// of the previous checkpoint. No log repeats the aliases that a catch-up has made.
func TestRestoreWithALaterIndexKeepsBothDirectionsEqual(t *testing.T) {
	makeAlias := func(inode, kernelInode, generation uint64) Alias {
		return Alias{protocol.FileID{Inode: inode, Generation: generation}, protocol.FileID{Inode: kernelInode, Generation: generation}}
	}
	path, removed := filepath.Join(t.TempDir(), "index"), makeAlias(1, 11, 1)
	later := []Alias{makeAlias(2, 11, 2), makeAlias(1, 12, 2)}
	var aliases, restored Aliases
	require.NoError(t, aliases.CreateIndex(path, -1))
	aliases.Bind(removed)
	aliases.Remove(removed.ID)
	checkpoint := aliases.GetState()
	for _, alias := range later {
		aliases.Bind(alias)
	}
	require.NoError(t, aliases.MoveToIndex(aliases.GetState()))
	aliases.close()

	require.NoError(t, restored.Restore(checkpoint, path))
	defer restored.close()
	for _, alias := range later {
		kernelID, _ := restored.getKernelID(alias.ID)
		require.Equal(t, kernelID == alias.KernelID, restored.getID(alias.KernelID) == alias.ID, "%v has only one direction", alias)
	}
}

// A read beyond the end of a mapped file raises SIGBUS, as one that the disk fails does.
func TestUnreadableIndexGivesAnErrorInsteadOfASignal(t *testing.T) {
	directory := t.TempDir()
	opened, err := Open(directory)
	require.NoError(t, err)
	defer opened.Close()
	aliases, path := &opened.Aliases, filepath.Join(directory, "index")
	var reported []error
	aliases.SetErrorHandler(func(err error) { reported = append(reported, err) })
	require.NoError(t, aliases.CreateIndex(path, -1))
	alias := Alias{protocol.FileID{Inode: 1}, protocol.FileID{Inode: 2}}
	aliases.Bind(alias)
	state := aliases.GetState()
	require.NoError(t, aliases.MoveToIndex(state))
	require.NoError(t, os.Truncate(path, int64(2*os.Getpagesize())))

	for range 2 {
		_, err = opened.OpenFile(alias.ID, unix.O_PATH)
		require.ErrorIs(t, err, unix.EIO)
	}
	require.Equal(t, []error{err}, reported)
	require.ErrorIs(t, aliases.MoveToIndex(state), unix.EIO)
}
