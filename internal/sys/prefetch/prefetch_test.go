package prefetch

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	_ "nelmark.example/nelfs/internal/sys/stoptimer"
)

func TestAddFollowsUnexportedFields(t *testing.T) {
	type inner struct{ data [100]byte }
	type outer struct {
		count   int64
		wrapped any
		absent  *inner
	}
	target := new(inner)
	object := &outer{wrapped: target}
	var list List
	list.Add(object)
	list.Add(object, "count")
	list.Add(object, "wrapped", "data")
	expected := []memoryRange{{unsafe.Pointer(object), unsafe.Sizeof(*object)}, {unsafe.Pointer(&object.count), 8}, {unsafe.Pointer(target), 100}}
	require.Equal(t, List{ranges: expected}, list)

	for _, path := range [][]string{{"absent"}, {"absent", "data"}, {"renamed"}, {"count", "data"}} {
		list.Add(object, path...)
	}
	list.Add(nil)
	require.Equal(t, List{ranges: expected, UnresolvedCount: 5}, list)
}

func TestLoadReadsEachCacheLineOnce(t *testing.T) {
	buffer := make([]byte, 4096) // its size class aligns it
	for index := range buffer {
		buffer[index] = 1
	}
	var list List
	list.Add(new(buffer[cacheLineSize-1:]))
	list.Add(new([]byte))
	require.EqualValues(t, bufferPrefixSize/cacheLineSize+1, list.Load())
}
