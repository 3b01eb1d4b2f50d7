package dentry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
)

// A retired node would get no further lookup, so the working directories below it would keep their path for ever.
func TestRenameKeepsADirectoryThatALookupHasFoundUnderItsNewName(t *testing.T) {
	nodes := newTestTracker().nodes
	root, reply := nodes.Get(fusedev.RootID), makeDirectoryReply(1)
	from, to := inode.EntryName{Parent: root, Name: "from"}, inode.EntryName{Parent: root, Name: "to"}
	directory := nodes.Register(from, reply, nodes.GetClock(), false)
	renameClock := nodes.GetClock()
	nodes.Register(to, reply, nodes.GetClock(), false)
	nodes.RecordRename(from, to, directory.Reference.ID, renameClock, false)
	require.Same(t, directory, nodes.FindName(to))
	require.Same(t, directory, nodes.Register(to, reply, nodes.GetClock(), false))
}
