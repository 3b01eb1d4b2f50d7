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

// The mount gets no refresh, as when many clients have the file open.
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
