package fusefs

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel discards no reply after an extension to the size that it already has.
func TestOldReplyDoesNotUndoRedundantExtension(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "123456")
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR)
	appender := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND)
	m.control("ignore refreshes")
	require.NoError(t, unix.Ftruncate(appender, 3))
	m.control("apply refreshes")
	m.runDuringCall("", func() {
		_, err := unix.Write(appender, []byte("456"))
		assert.NoError(t, err)
	})
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))

	require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
	kernelSize, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ) // FIONREAD
	require.NoError(t, err)
	require.Equal(t, 6, kernelSize)
}
