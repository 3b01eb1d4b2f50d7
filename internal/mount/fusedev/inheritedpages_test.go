package fusedev

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDropOfInheritedPagesDoesNotWaitForBlockedWrites(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[1])
	defer unix.Close(pipe[0]) // ends the writes
	capacity, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = unix.Write(pipe[1], make([]byte, capacity))
	require.NoError(t, err)
	nodeIDs, err := os.Create(filepath.Join(t.TempDir(), "nodes"))
	require.NoError(t, err)
	defer nodeIDs.Close()
	require.NoError(t, nodeIDs.Truncate(3*nodeIDSize))

	done := make(chan struct{})
	go func() {
		defer close(done)
		dropInheritedPages(pipe[1], nodeIDs, time.Hour)
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("dropInheritedPages waits for its timeout, although every write is blocked")
	}
}
