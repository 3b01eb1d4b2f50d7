package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferIsReusedOnlyAfterItsLastRelease(t *testing.T) {
	for size, expectedCapacity := range map[int]int{0: 4096, 4096: 4096, 4097: 8192, 1 << 20: 1 << 20} {
		shared := Get(size)
		require.Equal(t, expectedCapacity, cap(shared.Data))
		shared.Data = append(shared.Data, 1)
		shared.Retain()
		shared.Release()
		require.NotSame(t, shared, Get(size))
		require.Len(t, shared.Data, 1)
		shared.Release()
		require.Empty(t, Get(size).Data)
	}
}
