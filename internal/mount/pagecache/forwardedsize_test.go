package pagecache

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestForwardedSizeStaysOutdatedAfterAnotherOldReply(t *testing.T) {
	m := newTestManager()
	m.nodes.SetNameObserver(ignoredNames{})
	reply := &protocol.Reply{Entries: []protocol.Entry{{Attributes: protocol.Attributes{Mode: unix.S_IFREG, Size: 16}}}}
	name := inode.EntryName{Parent: m.nodes.Get(fusedev.RootID), Name: "file"}
	file := m.nodes.Register(name, reply, 0, false)
	forwardClock := m.nodes.GetClock()
	getSize(file).RecordResize(32)
	m.nodes.SetAttributes(file, &reply.Entries[0].Attributes)
	require.True(t, m.nodes.HasNewerState(name, reply.Entries, forwardClock))
}
