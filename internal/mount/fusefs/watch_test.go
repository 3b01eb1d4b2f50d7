package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// buildDirectoryChain returns count nested directories below the root, the outermost first.
func buildDirectoryChain(table *nodeTable, count int) (chain []*node) {
	parent := table.get(fusedev.RootID)
	for index := range uint64(count) {
		parent = &node{id: fusedev.RootID + 1 + index, isDirectory: true, name: entryName{parent, "d"}}
		chain = append(chain, parent)
	}
	return chain
}

func TestWatchCoversAncestorsAtAnyDepth(t *testing.T) {
	tracker := newTestTracker()
	chain := buildDirectoryChain(tracker.nodes, 2*protocol.MaxPathSize)
	require.Equal(t, len(chain), len(tracker.setWatcher(chain[len(chain)-1], &protocol.Credentials{})))
	require.True(t, chain[0].isAncestorLocked(chain[len(chain)-1]))
}

func TestWatchEndsAtLoopInRecordedNames(t *testing.T) {
	for loopStart := range 20 {
		tracker := newTestTracker()
		chain := buildDirectoryChain(tracker.nodes, 20)
		chain[0].name.parent = chain[loopStart]
		require.Equal(t, len(chain), len(tracker.setWatcher(chain[len(chain)-1], &protocol.Credentials{})))
		require.False(t, tracker.nodes.get(fusedev.RootID).isAncestorLocked(chain[len(chain)-1]))
	}
}
