package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/treecopy"
)

func TestProgressNeverExceedsItsTotal(t *testing.T) {
	f := &Follower{progress: new(treecopy.Progress), status: FollowerStatus{TotalFileCount: 10, TotalByteCount: 100}}
	f.progress.FileCount.Store(5)
	f.progress.ByteCount.Store(300)
	require.Equal(t, FollowerStatus{FileCount: 5, ByteCount: 300, TotalFileCount: 10, TotalByteCount: 300}, f.GetStatus())
}
