package bufferpool

import (
	"runtime"
	"runtime/debug"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestBufferIsReusedOnlyAfterItsLastRelease(t *testing.T) {
	for size, expectedCapacity := range map[int]int{0: 8192, 8192: 8192, 8193: 12288, 1<<20 + 100: 1<<20 + 4096} {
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

func TestLargeBufferIsReusedUntilACollection(t *testing.T) {
	const size = 4 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	released := make(chan weak.Pointer[Buffer])
	go func() {
		b := Get(size)
		b.Release()
		released <- weak.Make(b)
	}()
	pooled := <-released
	reused := Get(size)
	require.True(t, reused == pooled.Value(), "Get has allocated a second buffer")
	reused.Release()
	runtime.GC()
	require.Nil(t, pooled.Value())
	require.Equal(t, size+headerRoom, cap(Get(size).Data))
}
