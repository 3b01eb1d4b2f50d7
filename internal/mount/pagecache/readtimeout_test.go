package pagecache

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// Thread 0 never enters another system call.
func TestReadTimeoutOfOutageFailsNoOtherThread(t *testing.T) {
	timeout := newReadTimeout(0, false)
	timeout.end = math.MaxInt64
	require.True(t, timeout.failsRead(0))
	require.False(t, timeout.failsRead(1))
	timeout.waiterEnd = math.MaxInt64
	require.True(t, timeout.failsRead(1))
}
