package recall

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

var testFile = protocol.FileID{Inode: 7}

// connectClient returns the recalls that a new connection of session gets.
func connectClient(table *Table, session uint64) *[]*protocol.Recall {
	if table.GetClient(session) == nil {
		table.AddSession(session, false)
	}
	recalls := new([]*protocol.Recall)
	table.GetClient(session).Connect(func(recall *protocol.Recall) { *recalls = append(*recalls, recall) })
	return recalls
}

func requireWait(t *testing.T, batch Batch, expectedDuration time.Duration, expectedUnanswered ...uint64) {
	t.Helper()
	start := time.Now()
	require.Equal(t, expectedUnanswered, batch.Wait(start.Add(time.Hour)))
	require.Equal(t, expectedDuration, time.Since(start))
}

func TestChangesShareOneQueuedRecall(t *testing.T) {
	var table Table
	recalls := connectClient(&table, 1)
	first := table.Start(Attributes, testFile, 1)
	var later Batch
	for range 1000 {
		later = append(later, table.Start(Attributes, testFile, 1)...)
	}
	require.Len(t, *recalls, 1)
	table.GetClient(1).Acknowledge((*recalls)[0].Number)
	require.Empty(t, first.Wait(time.Now()))
	require.Len(t, later.Wait(time.Now()), 1000, "a recall that preceded a change must not answer for it")
	table.GetClient(1).Acknowledge((*recalls)[1].Number)
	require.Empty(t, later.Wait(time.Now()))
	require.EqualValues(t, 2, table.GetClient(1).lastNumber)
}

func TestSilentClientsAreWaitedForOnceAndInParallel(t *testing.T) {
	sessions := []uint64{1, 2, 3}
	for kind, timeout := range map[Kind]time.Duration{Releases: AnswerTimeout, Attributes: AnswerTimeout, CleanPages: PageLeaseTimeout, DirtyPages: OwnerTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var table Table
			for _, session := range sessions {
				connectClient(&table, session)
			}
			unanswered := sessions
			if kind == CleanPages {
				unanswered = nil
			}
			requireWait(t, table.Start(kind, testFile, sessions...), timeout, unanswered...)
			requireWait(t, table.Start(kind, testFile, sessions...), 0, unanswered...)
		})
	}
}

func TestSilenceCoversEveryFileAndEndsWithTheNextFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		connectClient(&table, 1)
		time.Sleep(time.Second)
		requireWait(t, table.Start(Releases, testFile, 1), AnswerTimeout, 1)
		batch := table.Start(Attributes, testFile, 1)
		requireWait(t, batch, 0, 1)
		table.GetClient(1).MarkHeard()
		time.AfterFunc(time.Second, func() { table.GetClient(1).Acknowledge(2) })
		requireWait(t, batch, time.Second)
	})
}

func TestClientThatRenewsItsLeaseKeepsItsPages(t *testing.T) {
	for pingCount, isAnswered := range map[int]bool{5: true, 60: false} {
		synctest.Test(t, func(t *testing.T) {
			var table Table
			connectClient(&table, 1)
			for index := range pingCount {
				defer time.AfterFunc(time.Duration(index+1)*time.Second, table.GetClient(1).MarkHeard).Stop()
			}
			batch := table.Start(CleanPages, testFile, 1)
			if isAnswered {
				requireWait(t, batch, 5*time.Second+PageLeaseTimeout)
			} else {
				requireWait(t, batch, WritebackTimeout, 1)
			}
		})
	}
}

func TestLostRecallIsRepeatedOnTheNextConnection(t *testing.T) {
	for kind := range DirtyPages + 1 {
		var table Table
		lost := connectClient(&table, 1)
		batch := table.Start(kind, testFile, 1)
		repeated := connectClient(&table, 1)
		table.GetClient(1).Acknowledge((*lost)[0].Number)
		require.Len(t, batch.Wait(time.Now()), 1)
		table.GetClient(1).Acknowledge((*repeated)[0].Number)
		require.Empty(t, batch.Wait(time.Now()))
	}
}

func TestEndOfSessionCompletesRecalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.AddSession(1, true)
		time.AfterFunc(time.Second, func() { table.RemoveSession(1) })
		require.True(t, table.MayHaveUnknownPages())
		requireWait(t, table.Start(DirtyPages, testFile, 1, 1), time.Second)
		require.False(t, table.MayHaveUnknownPages())
	})
}

func TestClientIsToldOfEachOverdueRecallOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		notice := &protocol.Recall{Kind: protocol.RecallRefresh | protocol.RecallOverdue, Files: []protocol.FileID{testFile}}
		recalls := connectClient(&table, 1)
		requireWait(t, table.Start(Attributes, testFile, 1), AnswerTimeout, 1)
		for range 10 {
			requireWait(t, table.Start(Attributes, testFile, 1), 0, 1)
		}
		require.Equal(t, []*protocol.Recall{notice}, (*recalls)[1:])
		var repeated []*protocol.Recall
		client := table.GetClient(1)
		client.Connect(func(recall *protocol.Recall) { repeated = append(repeated, recall) })
		client.Acknowledge(repeated[0].Number)
		table.Start(Attributes, testFile, 1)
		client.Acknowledge(repeated[2].Number)
		require.Len(t, repeated, 5, "the recall that was in flight and the queued one have a notice, and the last has none")
		require.Equal(t, []*protocol.Recall{notice, notice}, []*protocol.Recall{repeated[1], repeated[3]})
	})
}

func TestPageOwnerOutlastsLongestOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageTime = 22 * time.Second
		var table Table
		connectClient(&table, 1)
		time.Sleep(time.Second) // since the last ping
		time.AfterFunc(outageTime, table.GetClient(1).MarkHeard)
		time.AfterFunc(outageTime+5*time.Second, func() { table.GetClient(1).Acknowledge(1) })
		requireWait(t, table.Start(DirtyPages, testFile, 1), outageTime+5*time.Second)
	})
}

func TestOwnerThatFallsSilentDuringRecallIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastFrameTime, outageTime, laterCallTime = 13 * time.Second, 20 * time.Second, 15 * time.Second
		var table Table
		connectClient(&table, 1)
		client, start := table.GetClient(1), time.Now()
		time.AfterFunc(lastFrameTime, client.MarkHeard)
		time.AfterFunc(lastFrameTime+outageTime, func() {
			client.MarkHeard()
			client.Acknowledge(1)
			client.Acknowledge(2)
		})
		require.NotEmpty(t, table.Start(DirtyPages, testFile, 1).Wait(start.Add(OwnerTimeout)))
		requireWait(t, table.Start(DirtyPages, testFile, 1), 0, 1)
		require.Empty(t, table.Start(DirtyPages, testFile, 1).Wait(start.Add(laterCallTime+OwnerTimeout)), "a call that began earlier keeps its timeout")
		requireWait(t, table.Start(DirtyPages, testFile, 1), OwnerTimeout, 1)
	})
}
