package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel moves the dentry to the name of the overtaken lookup, and later revalidates it there.
func TestOvertakenLookupLeavesItsDentryKnown(t *testing.T) {
	tracker := newTestTracker()
	table := tracker.nodes
	root := table.get(fusedev.RootID)
	reply := &protocol.Reply{Entries: []protocol.Entry{{Node: protocol.Node{ID: protocol.FileID{Inode: 5}}, Attributes: protocol.Attributes{Mode: unix.S_IFDIR}}}}
	directory := table.register(entryName{root, "first"}, reply, table.getClock(), false)
	clock := table.getClock()
	table.register(entryName{root, "third"}, reply, clock, false)
	table.register(entryName{root, "second"}, reply, clock, false)
	require.Same(t, directory, tracker.beginLookup(entryName{root, "second"}).known)
}
