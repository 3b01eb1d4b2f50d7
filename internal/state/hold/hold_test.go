package hold

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

var testFile = protocol.FileID{Inode: 1<<56 - 1, Generation: 1}

type releaseCounter struct{ count int }

func (c *releaseCounter) OnRelease(protocol.FileID) { c.count++ }
func (c *releaseCounter) OnBulkRelease()            {}

func ignoreRecall(*protocol.Recall) {}

func addClient(table *Table, session uint64, sendRecall func(*protocol.Recall)) *Account {
	table.AddSession(session, false)
	return table.OpenAccount(session, sendRecall)
}

func TestReleaseThatCrossesGrantKeepsFile(t *testing.T) {
	releases := new(releaseCounter)
	table := NewTable(releases)
	account := addClient(table, 1, ignoreRecall)
	account.Grant(testFile, protocol.HoldReference|protocol.HoldWrite)
	account.Grant(testFile, protocol.HoldReference)
	release := protocol.Hold{File: testFile, Kind: protocol.HoldReference, Count: 1}
	account.Release(release)
	require.Len(t, table.FindAccounts(testFile, protocol.HoldReference), 1)
	require.Zero(t, releases.count)
	account.Release(release)
	require.Empty(t, table.FindAccounts(testFile, protocol.HoldReference))
	require.Equal(t, 1, releases.count)
	require.Len(t, table.FindAccounts(testFile, protocol.HoldWrite), 1)
}

func TestReplacedAccountCannotChangeReassertedHold(t *testing.T) {
	table := NewTable(new(releaseCounter))
	old := addClient(table, 1, ignoreRecall)
	old.Grant(testFile, protocol.HoldReference)
	current := table.OpenAccount(1, ignoreRecall)
	current.Grant(testFile, protocol.HoldReference)
	release := protocol.Hold{File: testFile, Kind: protocol.HoldReference, Count: 1}
	old.Release(release)
	old.Grant(testFile, protocol.HoldReference)
	require.Equal(t, []*Account{current}, table.FindAccounts(testFile, protocol.HoldReference))
	current.Release(release)
	require.Empty(t, table.FindAccounts(testFile, protocol.HoldReference))
}

func TestSweepFreesOnlyVoidEntries(t *testing.T) {
	table := NewTable(new(releaseCounter))
	for session := range uint64(3) {
		account := addClient(table, session, ignoreRecall)
		account.Grant(testFile, protocol.HoldReference)
		account.Grant(protocol.FileID{Inode: session}, protocol.HoldReference)
	}
	table.RemoveSession(0)
	table.OpenAccount(1, ignoreRecall).CompleteReassertion()
	table.Sweep()
	entryCount := 0
	for p := range table.listPartitions {
		for index := range p {
			entryCount += len(p[index].entries)
		}
	}
	require.Equal(t, 2, entryCount)
	require.Equal(t, []*Account{table.GetAccount(2)}, table.FindAccounts(testFile, protocol.HoldReference))
}

func TestSearchCoversAllPartitions(t *testing.T) {
	table := NewTable(new(releaseCounter))
	var expected []uint64
	for session := range uint64(3 * partitionCount) {
		addClient(table, session, ignoreRecall).Grant(testFile, protocol.HoldRead)
		if session%3 == 0 {
			table.GetAccount(session).Release(protocol.Hold{File: testFile, Kind: protocol.HoldRead, Count: 1})
		} else {
			expected = append(expected, session)
		}
		require.Equal(t, session%3 != 0, table.Holds(session, testFile, protocol.HoldRead))
	}
	require.ElementsMatch(t, expected, table.FindSessions(testFile, protocol.HoldRead))
	for count := range len(expected) + 2 {
		require.Equal(t, len(expected) > count, table.HasMoreHolders(testFile, protocol.HoldRead, count), "count=%d", count)
	}
}

func TestTryGrantKeepsHoldOfEarlierConnection(t *testing.T) {
	const kinds = protocol.HoldReference | protocol.HoldRead
	table := NewTable(new(releaseCounter))
	addClient(table, 1, ignoreRecall).Grant(testFile, protocol.HoldRead)
	current := table.OpenAccount(1, ignoreRecall)
	require.False(t, current.TryGrant(testFile, kinds))
	require.True(t, table.Holds(1, testFile, protocol.HoldRead))
	require.False(t, table.Holds(1, testFile, protocol.HoldReference))

	current.Grant(testFile, protocol.HoldRead)
	require.True(t, current.TryGrant(testFile, kinds))
	require.True(t, table.Holds(1, testFile, protocol.HoldReference))
	current.UndoGrant(testFile, kinds)
	require.True(t, table.Holds(1, testFile, protocol.HoldRead))
	require.EqualValues(t, 1, current.GetCount())
}

func TestRepeatedGrantsEqualPlainOnes(t *testing.T) {
	table, random := NewTable(new(releaseCounter)), rand.New(rand.NewPCG(1, 2))
	account, expectedCounts := addClient(table, 1, ignoreRecall), map[protocol.Hold]uint32{}
	kinds := []protocol.HoldSet{protocol.HoldReference, protocol.HoldRead}
	for range 20_000 {
		file := protocol.FileID{Inode: uint64(random.IntN(5) / 4)}
		granted := []protocol.HoldSet{0, kinds[0], kinds[0] | kinds[1], kinds[0] | kinds[1]}[random.IntN(4)]
		if hold := (protocol.Hold{File: file, Kind: kinds[random.IntN(2)]}); random.IntN(2) == 0 && expectedCounts[hold] > 0 {
			count := 1 + random.Uint32N(expectedCounts[hold])
			account.Release(protocol.Hold{File: file, Kind: hold.Kind, Count: count})
			expectedCounts[hold], granted = expectedCounts[hold]-count, 0
		} else if random.IntN(4) == 0 {
			account.Grant(file, granted)
		} else {
			account.GrantRepeatedly(file, granted)
		}
		for _, kind := range kinds {
			hold := protocol.Hold{File: file, Kind: kind}
			if granted&kind != 0 {
				expectedCounts[hold]++
			}
			require.Equal(t, expectedCounts[hold] > 0, table.Holds(1, file, kind))
		}
	}
}

// BenchmarkHotFile grants and releases one file that 2,500 other sessions hold.
func BenchmarkHotFile(b *testing.B) {
	table := NewTable(new(releaseCounter))
	var lastSession atomic.Uint64
	for range 2500 {
		addClient(table, lastSession.Add(1), ignoreRecall).Grant(testFile, protocol.HoldRead)
	}
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		var accounts [97]*Account
		for index := range accounts {
			accounts[index] = addClient(table, lastSession.Add(1), ignoreRecall)
		}
		for index := 0; pb.Next(); index++ {
			account := accounts[index%len(accounts)]
			account.Grant(testFile, protocol.HoldRead)
			account.Release(protocol.Hold{File: testFile, Kind: protocol.HoldRead, Count: 1})
		}
	})
}
