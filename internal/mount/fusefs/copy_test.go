package fusefs

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCopyKeepsStoresBesideItsRange(t *testing.T) {
	const headerSize, size = 64, 2 << 20
	first, second := startMounts(t)
	content := strings.Repeat("c", size)
	writeFile(t, first+"/source", content)
	writeFile(t, first+"/target", string(make([]byte, headerSize)))
	source, target := openFile(t, first+"/source", unix.O_RDONLY), openFile(t, first+"/target", unix.O_RDWR)
	mapping := mapFile(t, target, headerSize, unix.PROT_READ|unix.PROT_WRITE)
	var isStopped atomic.Bool
	var counter sync.WaitGroup
	var expected byte
	counter.Go(func() {
		for ; !isStopped.Load(); time.Sleep(200 * time.Microsecond) {
			mapping[0]++
			expected++
		}
	})
	count, err := unix.CopyFileRange(source, new(int64), target, new(int64(headerSize)), size, 0)
	isStopped.Store(true)
	counter.Wait()
	require.NoError(t, err)
	require.Equal(t, size, count)
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	actual := readFile(t, second+"/target")
	require.Equal(t, expected, actual[0])
	require.True(t, actual[headerSize:] == content, "the copy differs from the source")
}
