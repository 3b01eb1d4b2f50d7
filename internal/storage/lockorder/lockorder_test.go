package lockorder

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestLocksOfOneFileAreDistinctAndInTheDocumentedOrder(t *testing.T) {
	file := protocol.FileID{Inode: 7}
	expected := []keylock.Request{
		MakeMountLock("host", "mount"), MakeMountLock("host", protocol.NewSiblingName("mount", 1)), MakePagesLock(file),
		MakeNameLock(file, "name", keylock.Exclusive), MakeRenameLock(file), MakeInodeLock(file, keylock.Exclusive),
		MakeRangesLock(file), MakeUseLock(file, 1), MakeRefreshLock(file), MakeEntriesLock(file, keylock.List),
	}
	reversed := slices.Clone(expected)
	slices.Reverse(reversed)
	var table keylock.Table
	locked := table.LockAll(reversed...)
	defer table.Unlock(locked...)
	require.Equal(t, expected, locked)
	require.Equal(t, keylock.Key{Inode: file.Inode}, MakeInodeLock(file, keylock.Read).Key, "the reaper's key")
}
