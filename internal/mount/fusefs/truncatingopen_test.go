package fusefs

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel zeroes its size at the end of the open, although the append has followed the truncation.
func TestAppendDuringTruncatingOpenReachesCachedSize(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		m := startObservedMount(t, "plain")
		appender, appended := openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT|unix.O_APPEND), make(chan error, 1)
		reader := openFile(t, m.path+"/file", unix.O_RDONLY)
		m.runDuringCall("", func() {
			_, err := unix.Write(appender, []byte("record"))
			appended <- err
		})
		truncating := openFile(t, m.path+"/file", unix.O_WRONLY|unix.O_TRUNC)
		require.NoError(t, <-appended)
		expected := int(statFile(t, m.export+"/file").Size)
		if isClosed {
			duplicate, err := unix.FcntlInt(uintptr(truncating), unix.F_DUPFD_CLOEXEC, 0)
			require.NoError(t, err)
			require.NoError(t, unix.Close(duplicate))
			require.Equal(t, expected, readCachedSize(t, reader))
		} else {
			waitUntil(t, "the size is refreshed", func() bool { return readCachedSize(t, reader) == expected })
		}
	}
}

// A restarted server recalls nothing from a client whose open it has not answered yet.
func TestRetransmittedOpenGetsCurrentSize(t *testing.T) {
	const record = "record"
	m := startObservedMount(t)
	writeFile(t, m.remote+"/truncated", "old")
	m.control("ignore refreshes")
	m.control("retransmit opens")
	for _, name := range []string{"/created", "/truncated"} {
		go func() {
			defer m.control("resume", strconv.Itoa(m.control("wait")))
			assert.NoError(t, os.WriteFile(m.remote+name, []byte(record), 0o644))
		}()
		descriptor := openFile(t, m.path+name, unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC)
		_, err := unix.Pread(descriptor, make([]byte, 1), 0)
		require.NoError(t, err)
		require.Equal(t, len(record), readCachedSize(t, descriptor), name)
	}
}
