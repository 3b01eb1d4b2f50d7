package keylock

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testKey = Key{Inode: 1}

// startLock requests testKey, and returns whether it has been granted so far.
func startLock(table *Table, mode Mode) (isGranted func() bool) {
	var granted atomic.Bool
	go func() {
		table.Lock(Request{testKey, mode})
		granted.Store(true)
	}()
	synctest.Wait()
	return func() bool {
		synctest.Wait()
		return granted.Load()
	}
}

func TestModeCompatibility(t *testing.T) {
	isCompatible := [modeCount][modeCount]bool{
		Read:   {Read: true, Parent: true, List: true},
		Parent: {Read: true, Parent: true},
		List:   {Read: true, List: true},
	}
	synctest.Test(t, func(t *testing.T) {
		for held := range modeCount {
			for requested := range modeCount {
				table := new(Table)
				table.Lock(Request{testKey, held})
				isGranted := startLock(table, requested)
				require.Equal(t, isCompatible[held][requested], isGranted(), "held %d, requested %d", held, requested)
				table.Unlock(Request{testKey, held})
				require.True(t, isGranted())
			}
		}
	})
}

func TestReadersDoNotOvertakeWaitingWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.Lock(Request{testKey, Read})
		writer, firstReader, secondReader := startLock(table, Exclusive), startLock(table, Read), startLock(table, Read)
		table.Unlock(Request{testKey, Read})
		require.Equal(t, []bool{true, false, false}, []bool{writer(), firstReader(), secondReader()})
		table.Unlock(Request{testKey, Exclusive})
		require.True(t, firstReader() && secondReader())
	})
}

func TestWaitingReadersEnterTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.Lock(Request{testKey, Exclusive})
		firstReader, writer, secondReader := startLock(table, Read), startLock(table, Exclusive), startLock(table, Read)
		table.Unlock(Request{testKey, Exclusive})
		lateReader := startLock(table, Read)
		require.Equal(t, []bool{true, false, true, false}, []bool{firstReader(), writer(), secondReader(), lateReader()})
		table.Unlock(Request{testKey, Read}, Request{testKey, Read})
		require.Equal(t, []bool{true, false}, []bool{writer(), lateReader()})
		table.Unlock(Request{testKey, Exclusive})
		require.True(t, lateReader())
	})
}

// synctest fails the test on a deadlock.
func TestLockAllExcludesWithoutDeadlockOrLeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, writerWeight = 4, 1000
		table := new(Table)
		var weights [keyCount]atomic.Int32
		var group sync.WaitGroup
		for seed := range uint64(16) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 200 {
					var requests []Request
					var ownWeights [keyCount]int32
					for range 3 {
						inode, mode, weight := random.Uint64N(keyCount), Mode(random.IntN(int(modeCount))), int32(1)
						if mode == Exclusive {
							weight = writerWeight
						}
						requests, ownWeights[inode] = append(requests, Request{Key{Inode: inode}, mode}), max(ownWeights[inode], weight)
					}
					locked := table.LockAll(requests...)
					for inode, weight := range ownWeights {
						if total := weights[inode].Add(weight); total > writerWeight {
							t.Errorf("inode %d has an exclusive holder and another: weight %d", inode, total)
						}
					}
					time.Sleep(time.Duration(random.IntN(10)))
					for inode, weight := range ownWeights {
						weights[inode].Add(-weight)
					}
					table.Unlock(locked...)
				}
			})
		}
		group.Wait()
		for index := range table.shards {
			require.Empty(t, table.shards[index].states)
		}
	})
}
