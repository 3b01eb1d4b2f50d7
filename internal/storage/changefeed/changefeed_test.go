package changefeed

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestReaderGetsEachConcurrentChangeOnceAndInOrder(t *testing.T) {
	const writerCount, changeCount = 4, 3 * cachewire.MaxChangeCount
	var feed Feed
	var writers sync.WaitGroup
	cursor := feed.Subscribe()
	for writer := range writerCount {
		writers.Go(func() {
			for index := range uint64(changeCount) {
				feed.Append(cachewire.Key{Kind: cachewire.KeyName, Inode: index, Name: fmt.Sprint(writer)})
			}
		})
	}
	for counts := map[string]uint64{}; cursor < writerCount*changeCount; {
		changes, nextCursor, _ := feed.ReadChanges(cursor, nil)
		require.Len(t, changes, int(nextCursor-cursor))
		for _, change := range changes {
			require.Equal(t, counts[change.Name], change.Inode)
			counts[change.Name]++
		}
		cursor = nextCursor
	}
	writers.Wait()
}

func TestOnlyLocksOfVisibleStateAreChanges(t *testing.T) {
	var feed Feed
	keys, file, cursor := &keylock.Table{OnChangeLock: feed.ObserveLock}, protocol.FileID{Inode: 7}, feed.Subscribe()
	keys.Unlock(keys.LockAll(
		lockorder.MakeMountLock("host", "mount"), lockorder.MakeRenameLock(file), lockorder.MakeRangesLock(file), lockorder.MakeUseLock(file, 1),
		lockorder.MakeRefreshLock(file), lockorder.MakeEntriesLock(file, keylock.Parent),
		lockorder.MakeNameLock(file, "name", keylock.Read), lockorder.MakeInodeLock(file, keylock.List),
	)...)
	require.Equal(t, cursor, feed.GetPosition())
}

// BenchmarkCreateLocks takes the locks of a create: its name and its directory.
func BenchmarkCreateLocks(b *testing.B) {
	for _, state := range []string{"unobserved", "idle", "subscribed"} {
		b.Run(state, func(b *testing.B) {
			feed, keys := new(Feed), new(keylock.Table)
			if state != "unobserved" {
				keys.OnChangeLock = feed.ObserveLock
			}
			if state == "subscribed" {
				feed.Subscribe()
			}
			for b.Loop() {
				directory := protocol.FileID{Inode: rand.Uint64()}
				keys.Unlock(keys.LockAll(lockorder.MakeNameLock(directory, "frame.0001.exr", keylock.Exclusive), lockorder.MakeInodeLock(directory, keylock.Parent))...)
			}
		})
	}
}
