package conformance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/test/dirpair"
)

func TestRingRename(t *testing.T) { dirpair.Run(t, checkOneOfTwoEqualRingRenamesSucceeds) }

// checkOneOfTwoEqualRingRenamesSucceeds lets the other client's rename land between the two lookups.
func checkOneOfTwoEqualRingRenamesSucceeds(t *testing.T, p pair) {
	const ringRename, workingDirectory = 35, math.MaxUint32 + 1 + unix.AT_FDCWD
	r, paths := newRing(t, 8, 0), [2][]byte{makeBuffer(t, unix.PathMax), makeBuffer(t, unix.PathMax)}
	for index := range 100 {
		source, target := fmt.Sprint("/queued", index), fmt.Sprint("/claimed", index)
		writeFile(t, p.A+source, "", 0o644)
		copy(paths[0], p.A+source+"\x00")
		copy(paths[1], p.A+target+"\x00")
		var otherErr error
		var group sync.WaitGroup
		group.Go(func() { otherErr = unix.Rename(p.B+source, p.B+target) })
		time.Sleep(rand.N(3 * time.Millisecond))
		result := r.run(uring.Entry{Opcode: ringRename, FD: unix.AT_FDCWD, Address: getAddress(paths[0]), Length: workingDirectory, Offset: getAddress(paths[1])})[0]
		group.Wait()
		require.Equal(t, map[error]int{nil: -int(unix.ENOENT), unix.ENOENT: 0}[otherErr], result, "round %d, in which the other rename gave %v", index, otherErr)
	}
}
