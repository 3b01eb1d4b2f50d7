//go:build race

package keylock

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockOrderIsAsserted(t *testing.T) {
	ascending := []Key{{Class: -1, Inode: 9, Name: "a"}, {Class: -1, Inode: 9, Name: "b"}, {Inode: 1}, {Inode: 2}, {Class: 1, Inode: 1}}
	for heldIndex, heldKey := range ascending {
		for index, key := range ascending {
			table, held := new(Table), Request{heldKey, Read}
			lockAndUnlock := func() { table.Unlock(table.LockAll(Request{key, Read})...) }
			table.Lock(held)
			if index > heldIndex {
				require.NotPanics(t, lockAndUnlock, "%v after %v", key, heldKey)
			} else {
				require.Panics(t, lockAndUnlock, "%v after %v", key, heldKey)
			}
			table.Unlock(held)
			require.NotPanics(t, lockAndUnlock, "%v after the unlock of %v", key, heldKey)
		}
	}
}

func TestLockOrderAppliesToOneGoroutineAndTable(t *testing.T) {
	table, other := new(Table), new(Table)
	first, second := Request{Key{Inode: 1}, Exclusive}, Request{Key{Inode: 2}, Exclusive}
	table.Lock(second)
	require.NotPanics(t, func() { other.Unlock(other.LockAll(first)...) })
	var group sync.WaitGroup
	group.Go(func() { table.Unlock(table.LockAll(first)...) })
	group.Wait()
	table.Disown(second)
	require.NotPanics(t, func() { table.Unlock(table.LockAll(first)...) })
	table.Unlock(second)
}
