package hold

import (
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
	for index := range table.shards {
		entryCount += len(table.shards[index].entries)
	}
	require.Equal(t, 2, entryCount)
	require.Equal(t, []*Account{table.GetAccount(2)}, table.FindAccounts(testFile, protocol.HoldReference))
}
