package dentry

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel moves the dentry to the name of the overtaken lookup, and later revalidates it there.
func TestOvertakenLookupLeavesItsDentryKnown(t *testing.T) {
	tracker := newTestTracker()
	table := tracker.nodes
	root := table.Get(fusedev.RootID)
	reply := &protocol.Reply{Entries: []protocol.Entry{{Node: protocol.Node{ID: protocol.FileID{Inode: 5}}, Attributes: protocol.Attributes{Mode: unix.S_IFDIR}}}}
	directory := table.Register(inode.EntryName{Parent: root, Name: "first"}, reply, table.GetClock(), false)
	clock := table.GetClock()
	table.Register(inode.EntryName{Parent: root, Name: "third"}, reply, clock, false)
	table.Register(inode.EntryName{Parent: root, Name: "second"}, reply, clock, false)
	require.Same(t, directory, tracker.BeginLookup(inode.EntryName{Parent: root, Name: "second"}).known)
}
