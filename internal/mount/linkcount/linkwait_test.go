package linkcount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestNodeMayGainLinkForAsLongAsTheCallIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		earlier, source, entry := new(inode.Node), new(inode.Node), &protocol.Entry{Attributes: protocol.Attributes{LinkCount: 1}}
		runChecks := func(duration time.Duration, isInLink bool) {
			for range duration / time.Second {
				time.Sleep(time.Second)
				table.extendLinks(func(uint32) bool { return isInLink })
			}
		}
		table.beginLink(1, 1, earlier)
		table.beginLink(1, 2, source)
		runChecks(10*time.Minute, true)
		require.True(t, source.MayGainLink(entry))
		require.False(t, earlier.MayGainLink(entry), "its call has ended")
		runChecks(linkTime+time.Second, false)
		require.False(t, source.MayGainLink(entry))
		require.Empty(t, table.byThread)
	})
}
