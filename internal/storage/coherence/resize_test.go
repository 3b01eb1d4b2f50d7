package coherence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestRefreshHasNoSizeBelowThatOfAWriteWhichReliesOnIt(t *testing.T) {
	var table resizeTable
	file := protocol.FileID{Inode: 1}
	earlier := table.beginResize(&record.Intent{Op: protocol.OpWrite, File: file})
	later := table.beginResize(&record.Intent{Op: protocol.OpWrite, File: file, PriorSize: 1})
	later.finishRunning(true)
	earlier.finishRunning(true)
	require.False(t, later.refreshesWriters)
	earlier.publishSize(1)
	require.Zero(t, table.findSize(file))
	later.publishSize(2)
	require.EqualValues(t, 2, table.findSize(file))
}
