package pagecache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// claimClient begins a drop for recallNumber during the first claim, whose grant follows recall 7.
type claimClient struct {
	remote.Client
	cache        *filePages
	recallNumber uint64
	claimCount   int
}

func (c *claimClient) Call(*protocol.Request) (*protocol.Reply, error) {
	if c.claimCount++; c.claimCount == 1 {
		c.cache.drops.add(c.recallNumber)
	}
	return &protocol.Reply{Count: 7}, nil
}

func TestOnlyRecallBeforeGrantLeavesClaimValid(t *testing.T) {
	for recallNumber, expectedCount := range map[uint64]int{7: 1, 8: 2, 0: 2, unnumberedRecall: 2} {
		client := &claimClient{cache: new(filePages), recallNumber: recallNumber}
		client.cache.mu.Lock()
		request := protocol.Request{Op: protocol.OpRead, Target: protocol.Location{Base: protocol.Node{ID: protocol.FileID{Inode: 1}}}}
		_, status := (&Manager{server: remote.NewVolume(client, &kernel.Device{Connection: new(fusedev.Connection)}, nil, nil, "", func() {})}).sendExclusiveReadLocked(client.cache, request)
		require.True(t, status.Ok())
		require.Equal(t, expectedCount, client.claimCount, "recall %d", recallNumber)
	}
}
