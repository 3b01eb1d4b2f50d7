package hold

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/protocol"
)

func TestLostPageRecallIsRepeatedOnTheNextConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, start := NewTable(new(releaseCounter)), time.Now()
		first := addClient(table, 1, ignoreRecall)
		time.AfterFunc(time.Millisecond, func() {
			var second *Account
			opened := make(chan struct{})
			second = table.OpenAccount(1, func(recall *protocol.Recall) {
				<-opened
				second.Acknowledge(recall.Number)
			})
			close(opened)
		})
		require.True(t, first.RecallPages(testFile))
		require.Equal(t, time.Millisecond, time.Since(start))
	})
}
