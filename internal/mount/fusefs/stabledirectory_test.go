package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func makeDirectoryReply(inode uint64) *protocol.Reply {
	return &protocol.Reply{Entries: []protocol.Entry{{Node: protocol.Node{ID: protocol.FileID{Inode: inode}}, Attributes: protocol.Attributes{Mode: unix.S_IFDIR}}}}
}

func TestEveryChangeEndsStability(t *testing.T) {
	var nodes *nodeTable
	var name, otherName entryName
	var directory *node
	var u dentryUpcall
	reply, otherReply := makeDirectoryReply(1), makeDirectoryReply(2)
	for description, change := range map[string]func(){
		"absence":            func() { u.recordAbsence(name) },
		"removal":            func() { nodes.recordRemoval(name) },
		"rename":             func() { nodes.recordRename(name, otherName, nodes.getClock(), false) },
		"replacement":        func() { nodes.recordRename(otherName, name, nodes.getClock(), false) },
		"exchange":           func() { nodes.recordRename(otherName, name, nodes.getClock(), true) },
		"remote rename":      func() { nodes.register(otherName, reply, nodes.getClock(), false).lookupCount-- },
		"remote replacement": func() { nodes.register(name, otherReply, nodes.getClock(), false) },
		"overtaken reply":    func() { nodes.register(name, otherReply, 0, false) },
		"pending move":       func() { directory.isMovePending.Store(true) },
		"idle count":         func() { nodes.collectUnused() },
	} {
		tracker := newTestTracker()
		nodes = tracker.nodes
		root := nodes.get(fusedev.RootID)
		name, otherName = entryName{root, "name"}, entryName{root, "other"}
		nodes.register(otherName, otherReply, nodes.getClock(), false)
		directory = nodes.register(name, reply, nodes.getClock(), false)
		u = beginStat(tracker)
		require.Same(t, directory, u.confirmStableDirectory(name, reply))
		require.Nil(t, u.confirmStableDirectory(name, otherReply))

		change()
		require.Nil(t, u.confirmStableDirectory(name, reply), description)
		require.Nil(t, nodes.forget(directory.id, 1), description)
		require.Same(t, directory, nodes.forget(directory.id, 1), description)
	}
}
