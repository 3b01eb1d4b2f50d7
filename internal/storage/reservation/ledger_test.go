package reservation

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const mebibyte = 1 << 20

var lastDevice atomic.Uint64

// disk is a file system whose owners have stored to none of their reserved pages.
type disk struct {
	device        uint64
	availableSize uint64
	silentInode   uint64

	mu             sync.Mutex
	recalledInodes []uint64
}

func newDisk() *disk {
	return &disk{device: lastDevice.Add(1), availableSize: 10 * mebibyte}
}

func (d *disk) addVolume() (account *Account) {
	account = NewAccount(d.device, func() uint64 { return d.availableSize }, func(file protocol.FileID, _ time.Time) bool {
		d.mu.Lock()
		d.recalledInodes = append(d.recalledInodes, file.Inode)
		d.mu.Unlock()
		return account.ReleaseIf(file, func() bool { return file.Inode != d.silentInode })
	})
	return account
}

func reserve(account *Account, inode, size uint64) bool {
	return account.Reserve(protocol.FileID{Inode: inode}, []tree.Extent{{End: size}}, 0, false)
}

func getDeadline() time.Time { return time.Now().Add(time.Minute) }

func TestVolumesOnOneDiskShareItsSpace(t *testing.T) {
	d := newDisk()
	first, second := d.addVolume(), d.addVolume()
	require.True(t, reserve(first, 1, 6*mebibyte))
	require.True(t, reserve(first, 1, 6*mebibyte), "a page counts once")
	require.False(t, reserve(second, 1, 6*mebibyte))
	require.True(t, reserve(newDisk().addVolume(), 1, 6*mebibyte))

	first.Consume(protocol.FileID{Inode: 1}, tree.Extent{End: 3 * mebibyte})
	require.True(t, reserve(second, 1, 6*mebibyte))
	first.Close()
	second.Close()
	require.Zero(t, first.ledger.reservedSize.Load())
}

func TestPendingAllocationPrecedesLaterReservations(t *testing.T) {
	account := newDisk().addVolume()
	account.BeginAllocation(1 << 63)
	require.False(t, account.IsShort(0), "without reservations, the kernel decides")
	require.False(t, reserve(account, 1, mebibyte))
	account.EndAllocation(1 << 63)
	require.True(t, reserve(account, 1, mebibyte))
}

func TestReclaimRecallsTheLargestReservationsUntilTheAllocationFits(t *testing.T) {
	d := newDisk()
	first, second := d.addVolume(), d.addVolume()
	require.True(t, reserve(first, 1, mebibyte) && reserve(second, 2, 5*mebibyte) && reserve(first, 3, 2*mebibyte))
	first.BeginAllocation(5 * mebibyte)
	require.True(t, first.IsShort(0))
	require.True(t, first.Reclaim(getDeadline()))
	require.Equal(t, []uint64{2}, d.recalledInodes)
	require.False(t, first.IsShort(0))
}

func TestSilentOwnerKeepsItsSpace(t *testing.T) {
	d := newDisk()
	account := d.addVolume()
	d.silentInode = 1
	require.True(t, reserve(account, 1, 5*mebibyte) && reserve(account, 2, 4*mebibyte))
	require.True(t, account.MakeRoom(3*mebibyte, getDeadline), "the other owner's space suffices")
	require.False(t, account.MakeRoom(3*mebibyte, getDeadline))
	account.BeginAllocation(3 * mebibyte)
	require.False(t, account.Reclaim(getDeadline()))
}

func TestSilentOwnersOfInheritedReservationsLeaveAQuarterOfTheDisk(t *testing.T) {
	d := newDisk()
	d.silentInode = 3
	var account *Account
	for range 3 {
		account = d.addVolume()
		account.Inherit(map[protocol.FileID]uint64{{Inode: 1}: 1 << 40, {Inode: 2}: mebibyte, {Inode: 3}: 1 << 62})
	}
	require.True(t, account.Reclaim(getDeadline()))
	require.False(t, account.IsShort(2*mebibyte))
	require.True(t, account.IsShort(3*mebibyte))
}

func TestAllocationRecallsEachInheritedReservation(t *testing.T) {
	d := newDisk()
	account := d.addVolume()
	account.Inherit(map[protocol.FileID]uint64{{Inode: 1}: d.availableSize, {Inode: 2}: 2 * d.availableSize})
	account.BeginAllocation(mebibyte)
	require.True(t, account.IsShort(0))
	require.True(t, account.Reclaim(getDeadline()))
	require.ElementsMatch(t, []uint64{1, 2}, d.recalledInodes)
}

func TestPageSetMatchesAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set pageSet
		model := map[uint64]bool{}
		for range 20 {
			bounds := rapid.SliceOfN(rapid.Uint64Range(1, 100*PageSize), 4, 4).Draw(t, "gaps")
			extents := []tree.Extent{{Start: bounds[0], End: bounds[0] + bounds[1]}}
			extents = append(extents, tree.Extent{Start: extents[0].End + bounds[2], End: extents[0].End + bounds[2] + bounds[3]})
			isAdded, priorCount := rapid.Bool().Draw(t, "isAdded"), len(model)
			if !isAdded {
				extents = extents[:1]
			}
			for _, extent := range extents {
				for page := extent.Start / PageSize; page*PageSize < extent.End; page++ {
					if model[page] = true; !isAdded {
						delete(model, page)
					}
				}
			}
			if isAdded {
				require.EqualValues(t, (len(model)-priorCount)*PageSize, set.getAbsentSize(extents))
				set.add(extents)
			} else {
				require.EqualValues(t, (priorCount-len(model))*PageSize, set.remove(extents[0]))
			}
			require.EqualValues(t, len(model)*PageSize, set.size)
		}
	})
}
