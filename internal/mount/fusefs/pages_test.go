package fusefs

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWritebackKeepsAnotherClientsWrite(t *testing.T) {
	first, second := startMounts(t)
	writeFile(t, first+"/file", "....")
	mapping := mapFile(t, openFile(t, first+"/file", unix.O_RDWR), 4, unix.PROT_READ|unix.PROT_WRITE)
	writer := openFile(t, second+"/file", unix.O_WRONLY)
	mapping[0] = 'm'
	_, err := unix.Pwrite(writer, []byte("w"), 3)
	require.NoError(t, err)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(t, "m..w", readFile(t, second+"/file"))
	require.Equal(t, "m..w", string(mapping))
}

func TestSharedMappingsOnTwoMountsLoseNoStore(t *testing.T) {
	first, second := startMounts(t)
	const size, pageCount, handoverCount = 16 << 12, 16, 100
	writeFile(t, first+"/file", strings.Repeat("\x00", size))
	var group sync.WaitGroup
	var incrementCount atomic.Uint64
	var mapping []byte
	getCounter := func(mapping []byte, page int) *atomic.Uint64 {
		return (*atomic.Uint64)(unsafe.Pointer(&mapping[page<<12]))
	}
	for index, mount := range []string{first, second, first, second} {
		own := mapFile(t, openFile(t, mount+"/file", unix.O_RDWR), size, unix.PROT_READ|unix.PROT_WRITE)
		mapping = own
		group.Go(func() {
			// Each round waits for the other mount's store, so the pages change owner.
			turn := (*atomic.Uint64)(unsafe.Pointer(&own[8]))
			for page := index; turn.Load() < handoverCount; page = (page + 7) % pageCount {
				getCounter(own, page).Add(1)
				incrementCount.Add(1)
				if current := turn.Load(); int(current%2) == index%2 {
					turn.CompareAndSwap(current, current+1)
				}
			}
			assert.NoError(t, unix.Msync(own, unix.MS_SYNC))
		})
	}
	group.Wait()
	var sum uint64
	for page := range pageCount {
		sum += getCounter(mapping, page).Load()
	}
	require.Equal(t, incrementCount.Load(), sum)
}

func TestPageCacheFollowsRemoteGrowth(t *testing.T) {
	first, second := startMounts(t)
	writeFile(t, first+"/file", "0")
	source := openFile(t, first+"/file", unix.O_RDONLY)
	mapping := mapFile(t, source, 4<<12, unix.PROT_READ)
	require.EqualValues(t, '0', mapping[0])
	writer := openFile(t, second+"/file", unix.O_WRONLY)
	for page := 1; page < 4; page++ { // no read in between renews the hold
		_, err := unix.Pwrite(writer, []byte{'0' + byte(page)}, int64(page<<12))
		require.NoError(t, err)
	}
	copied := openFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY)
	count, err := unix.Sendfile(copied, source, nil, 1<<20)
	require.NoError(t, err)
	require.Equal(t, 3<<12+1, count)
	require.EqualValues(t, '3', mapping[3<<12])
}
