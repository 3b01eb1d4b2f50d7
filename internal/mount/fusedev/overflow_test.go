package fusedev

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlockedHandlersOwnNoLargeBuffers(t *testing.T) {
	const callerCount = 16 * maxBufferCount
	fs := mountTestFileSystem(t, nil)
	file, err := unix.Open(fs.path+"/file", os.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(file)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer close(fs.unblocked)
	for index := range callerCount {
		callers.Go(func() { assert.NoError(t, unix.Access(fmt.Sprint(fs.path, "/block", index), unix.F_OK)) })
	}
	require.Eventually(t, func() bool { return fs.blockedCount.Load() == callerCount }, waitTimeout, waitInterval)

	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // a sync.Pool keeps its content for two collections
	runtime.ReadMemStats(&memory)
	require.Less(t, memory.HeapAlloc, uint64(2*maxBufferCount*MaxDataSize))

	written, read := bytes.Repeat([]byte("data"), 1<<16), make([]byte, 4<<16)
	_, err = unix.Pwrite(file, written, 0)
	require.NoError(t, err)
	_, err = unix.Pread(file, read, 0)
	require.NoError(t, err)
	require.Equal(t, written, read)
}
