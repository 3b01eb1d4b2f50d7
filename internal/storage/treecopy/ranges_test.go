package treecopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestMergedChangesReadEachBlockOnce(t *testing.T) {
	file := protocol.FileID{Inode: 1}
	var backlog Changes
	for range 3 {
		var round Changes
		round.AddFile(file, Range{8 * blockSize, 9 * blockSize})
		round.AddFile(file, Range{0, 2 * blockSize})
		round.AddFile(file, Range{8*blockSize + 1, 10 * blockSize})
		backlog.Merge(&round)
	}
	require.Equal(t, []Range{{0, 2 * blockSize}, {8 * blockSize, 10 * blockSize}}, backlog.Files[file])
}

func TestSubtractRanges(t *testing.T) {
	require.Equal(t, []Range{{0, 2}, {4, 8}, {25, 30}, {40, 50}},
		subtractRanges([]Range{{0, 10}, {20, 30}, {40, 50}, {60, 70}}, []Range{{2, 4}, {8, 25}, {32, 34}, {60, 70}}))
}
