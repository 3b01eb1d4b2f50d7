package fusefs

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRefreshAfterAppendNeedsNoLookup(t *testing.T) {
	const appendCount = 20
	m := startObservedMount(t)
	writer := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	reader := openFile(t, m.path+"/file", unix.O_RDONLY)
	priorCount := m.control("count calls")
	for range 2 {
		for index := range appendCount {
			_, err := unix.Write(writer, []byte("x"))
			require.NoError(t, err)
			require.Equal(t, index+1, readCachedSize(t, reader))
		}
		require.NoError(t, unix.Ftruncate(writer, 0))
		require.Zero(t, readCachedSize(t, reader))
	}
	require.Less(t, m.control("count calls")-priorCount, appendCount)
}

func TestUnconditionalSizeInReplyKeepsRemoteAppend(t *testing.T) {
	m := startObservedMount(t)
	appendRemotely := func() {
		_, err := unix.Write(openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND), []byte("x"))
		assert.NoError(t, err)
	}
	m.runDuringCalls("file", func() {}, appendRemotely) // the lookup, and the create
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT|unix.O_EXCL)
	require.Equal(t, 1, readCachedSize(t, descriptor), "after the create")
	m.runDuringCall("", appendRemotely)
	require.NoError(t, unix.Fchmod(descriptor, 0o600))
	require.Equal(t, 2, readCachedSize(t, descriptor), "after fchmod")
}

// The kernel ignores the error of its readahead, and reads the page again.
func TestPageReadWaitsForAnotherClientOnce(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "data")
	reader, output := openFile(t, m.path+"/file", unix.O_RDONLY), openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT)
	m.control("fail reads late")
	priorCount := m.control("count calls")
	_, err := unix.Sendfile(output, reader, nil, 4)
	require.ErrorIs(t, err, unix.ETIMEDOUT)
	require.Equal(t, 1, m.control("count calls")-priorCount)
}

func readCachedSize(t *testing.T, descriptor int) int {
	size, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ) // FIONREAD
	require.NoError(t, err)
	return size
}

// The mount has not handled its refresh yet.
func TestStatDuringOwnAllocationSeesRemoteWrite(t *testing.T) {
	m := startObservedMount(t)
	m.control("ignore refreshes")
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, os.Truncate(m.remote+"/file", 5000))

	m.control("hold", "")
	allocated := make(chan error)
	go func() { allocated <- unix.Fallocate(descriptor, 0, 0, 100) }()
	hold := strconv.Itoa(m.control("wait"))
	time.AfterFunc(100*time.Millisecond, func() { m.control("resume", hold) })
	var status unix.Stat_t
	assert.NoError(t, unix.Fstat(descriptor, &status))
	assert.EqualValues(t, 5000, status.Size)
	require.NoError(t, <-allocated)
}
