package profile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	_ "nelmark.example/nelfs/internal/sys/stoptimer"
)

func TestFullTableKeepsTheFrequentPaths(t *testing.T) {
	var table usageTable
	const pathCount, interval = 2 * maxPathMemory / pathEntrySize, 100
	for index := range pathCount {
		if table.add(fmt.Sprint("/rare/", index), Usage{Count: 1}); index%interval == 0 {
			table.add("/frequent", Usage{Count: 1})
		}
	}
	require.True(t, table.hasDropped)
	require.LessOrEqual(t, len(table.byName), maxPathMemory/pathEntrySize)
	require.Equal(t, []Usage{{Name: "/frequent", Count: (pathCount + interval - 1) / interval}}, table.listFirst(1, compareCounts))
}
