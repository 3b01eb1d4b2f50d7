package coherence

import (
	"testing"
	"testing/synctest"
	"time"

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

func TestOverwriteOfAnotherSessionsFinishedAppendJoinsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const appender, overwriter = 1, 3
		var table resizeTable
		file := protocol.FileID{Inode: 1}
		makeOverwrite := func(offset uint64) *record.Intent {
			return &record.Intent{Op: protocol.OpWrite, File: file, PriorSize: 20, Offset: offset, Length: 10}
		}
		appended := table.beginResize(&record.Intent{Op: protocol.OpWrite, File: file, PriorSize: 10})
		appended.recordFinishedLocked(appender)
		appended.leave()
		require.Nil(t, table.joinResize(makeOverwrite(10), appender))
		require.Nil(t, table.joinResize(makeOverwrite(0), overwriter))
		joined := table.joinResize(makeOverwrite(10), overwriter)
		require.NotNil(t, joined)
		joined.leave()
		time.Sleep(extensionReturnTime)
		require.Nil(t, table.joinResize(makeOverwrite(10), overwriter))
	})
}
