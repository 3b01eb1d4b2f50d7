package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var (
	directoryID = protocol.FileID{Inode: 1, Generation: 1}
	fileID      = protocol.FileID{Inode: 2, Generation: 1}
	lasting     = Origin{Expiry: math.MaxInt64}
)

func newTestVolume(t *testing.T) *Volume {
	s, err := New(MinSize)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s.NewVolume()
}

func makeDirectory() *cachewire.Inode {
	return &cachewire.Inode{ID: directoryID, Attributes: protocol.Attributes{Mode: unix.S_IFDIR}, HasContents: true}
}

func TestChangeInvalidatesEntriesUpToItsPosition(t *testing.T) {
	const changePosition = 10
	for _, change := range []cachewire.Key{{Kind: cachewire.KeyName, Inode: 1, Name: "name"}, {Kind: cachewire.KeyInode, Inode: 1}, {Kind: cachewire.KeyContents, Inode: 1}} {
		for _, position := range []uint64{changePosition - 1, changePosition, changePosition + 1} {
			for _, isFillFirst := range []bool{true, false} {
				v, origin := newTestVolume(t), Origin{position, time.Second}
				steps := []func(){
					func() {
						v.AddName(origin, directoryID, "name", fileID)
						v.AddInode(origin, makeDirectory(), nil, 0)
					},
					func() { v.ApplyChanges([]cachewire.Key{change}, changePosition+1, nil) },
				}
				if !isFillFirst {
					steps[0], steps[1] = steps[1], steps[0]
				}
				steps[0]()
				steps[1]()
				inode, isNewer := v.FindInode(directoryID, 0), position > changePosition
				description := fmt.Sprintf("change %v, position %d, fill first: %t", change, position, isFillFirst)
				require.Equal(t, isNewer || change.Kind != cachewire.KeyName, v.FindName(directoryID, "name", 0) != nil, description)
				require.Equal(t, isNewer || change.Kind != cachewire.KeyInode, inode != nil, description)
				require.Equal(t, isNewer || change.Kind == cachewire.KeyName, inode != nil && inode.Value.HasCurrentContents(), description)
			}
		}
	}
}

func TestEntryEndsAtExpiryAndWithItsFile(t *testing.T) {
	v := newTestVolume(t)
	v.AddName(Origin{Expiry: time.Second}, directoryID, "name", fileID)
	v.AddInode(Origin{Expiry: time.Second}, makeDirectory(), nil, 0)
	name, reused := v.FindName(directoryID, "name", time.Second-1), protocol.FileID{Inode: directoryID.Inode, Generation: 2}
	require.Equal(t, fileID, name.Value.Child)
	require.Nil(t, v.FindName(directoryID, "name", time.Second))
	require.Nil(t, v.FindName(reused, "name", 0))
	require.Nil(t, v.FindInode(reused, 0))
	require.Nil(t, v.store.NewVolume().FindInode(directoryID, 0))
	v.store.Sweep(time.Second)
	require.False(t, name.IsValid())
	require.Zero(t, v.store.GetSize())
}

func TestEvictionKeepsEntriesInUseAndInvalidatesOthers(t *testing.T) {
	v := newTestVolume(t)
	var entries []*Entry[Name]
	missCount := 0
	for index := range 20000 {
		name := fmt.Sprint(index)
		v.AddName(lasting, directoryID, name, fileID)
		entries = append(entries, v.FindName(directoryID, name, 0))
		if v.FindName(directoryID, "popular", 0) == nil {
			v.AddName(lasting, directoryID, "popular", fileID)
			missCount++
		}
	}
	require.Less(t, missCount, 5)
	require.LessOrEqual(t, v.store.names.size, v.store.names.sizeLimit)
	require.Equal(t, v.store.GetSize(), v.GetSize())
	for index, entry := range entries {
		require.Equal(t, v.FindName(directoryID, fmt.Sprint(index), 0) != nil, entry.IsValid())
	}
}

func TestPinnedBlobsKeepTheirBytesDuringEviction(t *testing.T) {
	v := newTestVolume(t)
	file := &Inode{Inode: cachewire.Inode{ID: fileID, PageVersion: 1}}
	makeData := func(offset uint64) []byte { return bytes.Repeat([]byte{byte(offset), 1, 2}, int(offset)*250) }
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			buffer := make([]byte, 200<<10)
			for range 2000 {
				offset := 1 + rand.Uint64N(200)
				blob := v.PinData(file, offset, 0)
				v.AddData(lasting, fileID, 1, 1+rand.Uint64N(200)+1000, buffer[:50<<10])
				if blob == nil {
					v.AddData(lasting, fileID, 1, offset, makeData(offset))
					continue
				}
				start := rand.IntN(blob.GetSize() + 1)
				if !bytes.Equal(makeData(offset)[start:], buffer[:blob.CopyTo(buffer, start)]) {
					t.Errorf("the blob at offset %d has other bytes from %d on", offset, start)
				}
				blob.Unpin()
			}
		})
	}
	group.Go(func() {
		for range 100 {
			v.store.Sweep(0)
		}
	})
	group.Wait()
	require.LessOrEqual(t, v.store.GetSize(), int64(MinSize))
}

func countResidentPages(t *testing.T, memory []byte) (count int) {
	states := make([]byte, len(memory)/unix.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&states[0])))
	require.Zero(t, errno)
	return len(states) - bytes.Count(states, []byte{0})
}

func TestLowerLimitReturnsMemoryToKernel(t *testing.T) {
	s, err := New(16 * MinSize)
	require.NoError(t, err)
	defer s.Close()
	v := s.NewVolume()
	for offset := range uint64(400) {
		require.True(t, v.AddData(lasting, fileID, 1, offset, make([]byte, 128<<10)))
	}
	require.Greater(t, countResidentPages(t, s.arena.memory)*unix.Getpagesize(), 10*MinSize)
	s.SetSizeLimit(0)
	s.Sweep(0)
	require.LessOrEqual(t, s.GetSize(), int64(MinSize))
	require.Less(t, countResidentPages(t, s.arena.memory)*unix.Getpagesize(), 2*MinSize)
}

func TestAdditionFailsWhileAllPagesArePinned(t *testing.T) {
	v, file := newTestVolume(t), &Inode{Inode: cachewire.Inode{ID: fileID, PageVersion: 1}}
	var pinned []*Blob
	for offset := uint64(0); v.AddData(lasting, fileID, 1, offset, make([]byte, 128<<10)); offset++ {
		pinned = append(pinned, v.PinData(file, offset, 0))
	}
	require.Len(t, pinned, MinSize/(128<<10))
	for _, blob := range pinned {
		blob.Unpin()
	}
	require.True(t, v.AddData(lasting, fileID, 1, 0, make([]byte, 128<<10)))
}
