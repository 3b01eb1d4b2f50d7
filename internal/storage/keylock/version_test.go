package keylock

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyExclusiveLocksOutdateVersions(t *testing.T) {
	table, key := new(Table), Key{Inode: 1, Name: "name"}
	before := table.GetVersion(key)
	for _, mode := range []Mode{Read, Parent, List} {
		table.Lock(Request{key, mode})
		require.True(t, before.IsCurrent(), mode)
		table.Unlock(Request{key, mode})
	}
	table.Lock(Request{key, Exclusive})
	during := table.GetVersion(key)
	require.False(t, before.IsCurrent())
	require.False(t, during.IsCurrent())
	table.Unlock(Request{key, Exclusive})
	require.False(t, before.IsCurrent())
	require.False(t, during.IsCurrent())
	require.True(t, table.GetVersion(key).IsCurrent())
}

func TestWaiterOutdatesVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, key := new(Table), Key{Inode: 1}
		table.Lock(Request{key, Read})
		before := table.GetVersion(key)
		go table.Lock(Request{key, Exclusive})
		synctest.Wait()
		require.False(t, before.IsCurrent())
		table.Unlock(Request{key, Read})
		require.False(t, table.GetVersion(key).IsCurrent())
		table.Unlock(Request{key, Exclusive})
		require.True(t, table.GetVersion(key).IsCurrent())
	})
}
