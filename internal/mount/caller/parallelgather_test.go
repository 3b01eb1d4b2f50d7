package caller

import (
	"bytes"
	"crypto/rand"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGatherBufferEndsAtTheFirstUnreadablePage(t *testing.T) {
	const size, firstRegionSize = maxGatherPartCount * minGatherPartSize, minGatherPartSize + 123
	pageSize := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, size+pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	_, _ = rand.Read(memory) // never fails
	expected, address := slices.Clone(memory), uintptr(unsafe.Pointer(&memory[0]))
	buffer := Buffer{Size: size, Regions: []unix.RemoteIovec{{Base: address, Len: firstRegionSize}, {Base: address + firstRegionSize, Len: size - firstRegionSize}}}
	for _, readableSize := range []int{size, size - pageSize, 2 * minGatherPartSize, minGatherPartSize + pageSize, pageSize, 0} {
		unreadable := memory[readableSize : readableSize+pageSize]
		require.NoError(t, unix.Mprotect(unreadable, unix.PROT_NONE))
		actual := NewThread(uint32(os.Getpid())).GatherBuffer(make([]byte, size), buffer)
		require.True(t, bytes.Equal(expected[:readableSize], actual), "got %d bytes, expected the first %d", len(actual), readableSize)
		require.NoError(t, unix.Mprotect(unreadable, unix.PROT_READ))
	}
}
