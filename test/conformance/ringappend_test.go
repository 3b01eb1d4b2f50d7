package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

// TestRingWritesAfterAppend covers writes that follow a completed append of the same ring.
func TestRingWritesAfterAppend(t *testing.T) {
	dirpair.Run(t, checkRingAppendAfterShortAppend)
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
