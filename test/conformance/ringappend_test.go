package conformance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

// TestRingWritesAfterAppend covers writes that follow a completed append of the same ring.
func TestRingWritesAfterAppend(t *testing.T) {
	dirpair.Run(t, checkRingWriteBesideCompletedAppend, checkRingAppendAfterShortAppend)
}

func checkRingWriteBesideCompletedAppend(t *testing.T, p pair) {
	for _, size := range []int{100, 2 * mebibyte} {
		a, b := openBoth(t, p, "")
		r, first, second := newRing(t, 8, 0), makeBuffer(t, size), makeBuffer(t, size)
		appendEntry := makeEntry(ringWrite, 0, a, first, 0)
		appendEntry.TransferFlags = unix.RWF_APPEND
		require.Equal(t, []int{size}, r.run(appendEntry))
		require.Equal(t, []int{size}, r.run(makeEntry(ringWrite, 0, a, second, 0)), "an overwrite")
		require.Equal(t, []int{size}, r.run(makeEntry(ringWrite, 0, a, second, uint64(size))), "a write at the end")
		require.Equal(t, []int{size}, r.run(makeEntry(ringWrite, 0, a, first, uint64(size))), "an overwrite with the append's data")
		require.Equal(t, []int{size}, r.run(appendEntry))
		requireContent(t, b, string(slices.Concat(second, first, first)))
	}
}

func checkRingAppendAfterShortAppend(t *testing.T, p pair) {
	_, b := openBoth(t, p, "")
	a := open(t, p.A+"/file", unix.O_WRONLY|unix.O_APPEND)
	r, data, record := newRing(t, 8, 0), makeAlignedBuffer(t, 4*mebibyte), makeBuffer(t, 7)
	require.NoError(t, unix.Mprotect(data[2*mebibyte:], unix.PROT_NONE))
	count := r.run(makeEntry(ringWrite, 0, a, data, 0))[0]
	require.Positive(t, count)
	require.Equal(t, []int{len(record)}, r.run(makeEntry(ringWrite, 0, a, record, 0)))
	requireContent(t, b, string(data[:count])+string(record))
}
