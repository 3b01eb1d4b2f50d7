package dentry

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func makeDirectoryReply(inode uint64) *protocol.Reply {
	return &protocol.Reply{Entries: []protocol.Entry{{Node: protocol.Node{ID: protocol.FileID{Inode: inode}}, Attributes: protocol.Attributes{Mode: unix.S_IFDIR}}}}
}

func TestEveryChangeEndsStability(t *testing.T) {
	var nodes *inode.Table
	var name, otherName inode.EntryName
	var directory *inode.Node
	var u Upcall
	reply, otherReply := makeDirectoryReply(1), makeDirectoryReply(2)
	for description, change := range map[string]func(){
		"absence":            func() { u.RecordAbsence(name) },
		"removal":            func() { nodes.RecordRemoval(name) },
		"rename":             func() { nodes.RecordRename(name, otherName, protocol.FileID{}, nodes.GetClock(), false) },
		"replacement":        func() { nodes.RecordRename(otherName, name, protocol.FileID{}, nodes.GetClock(), false) },
		"exchange":           func() { nodes.RecordRename(otherName, name, protocol.FileID{}, nodes.GetClock(), true) },
		"remote rename":      func() { nodes.Register(otherName, reply, nodes.GetClock(), false).LookupCount-- },
		"remote replacement": func() { nodes.Register(name, otherReply, nodes.GetClock(), false) },
		"overtaken reply":    func() { nodes.Register(name, otherReply, 0, false) },
		"pending move":       func() { directory.IsMovePending.Store(true) },
		"idle count":         func() { nodes.CollectUnused() },
	} {
		tracker := newTestTracker()
		nodes = tracker.nodes
		root := nodes.Get(fusedev.RootID)
		name, otherName = inode.EntryName{Parent: root, Name: "name"}, inode.EntryName{Parent: root, Name: "other"}
		nodes.Register(otherName, otherReply, nodes.GetClock(), false)
		directory = nodes.Register(name, reply, nodes.GetClock(), false)
		u = beginStat(tracker)
		require.Same(t, directory, u.ConfirmStableDirectory(name, reply))
		require.Nil(t, u.ConfirmStableDirectory(name, otherReply))

		change()
		require.Nil(t, u.ConfirmStableDirectory(name, reply), description)
		require.Nil(t, nodes.Forget(directory.ID, 1), description)
		require.Same(t, directory, nodes.Forget(directory.ID, 1), description)
	}
}
