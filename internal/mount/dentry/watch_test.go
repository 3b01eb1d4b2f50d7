package dentry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// buildDirectoryChain returns count nested directories below the root, the outermost first.
func buildDirectoryChain(table *inode.Table, count int) (chain []*inode.Node) {
	parent := table.Get(fusedev.RootID)
	for index := range uint64(count) {
		parent = &inode.Node{ID: fusedev.RootID + 1 + index, IsDirectory: true, Name: inode.EntryName{Parent: parent, Name: "d"}}
		chain = append(chain, parent)
	}
	return chain
}

func TestWatchCoversAncestorsAtAnyDepth(t *testing.T) {
	tracker := newTestTracker()
	chain := buildDirectoryChain(tracker.nodes, 2*protocol.MaxPathSize)
	require.Equal(t, len(chain), len(tracker.setWatcher(chain[len(chain)-1], &protocol.Credentials{})))
	require.True(t, chain[0].IsAncestorLocked(chain[len(chain)-1]))
}

func TestWatchEndsAtLoopInRecordedNames(t *testing.T) {
	for loopStart := range 20 {
		tracker := newTestTracker()
		chain := buildDirectoryChain(tracker.nodes, 20)
		chain[0].Name.Parent = chain[loopStart]
		require.Equal(t, len(chain), len(tracker.setWatcher(chain[len(chain)-1], &protocol.Credentials{})))
		require.False(t, tracker.nodes.Get(fusedev.RootID).IsAncestorLocked(chain[len(chain)-1]))
	}
}
