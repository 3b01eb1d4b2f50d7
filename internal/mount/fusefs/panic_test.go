package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A handler that has panicked may have left a lock held, for which every later call would wait without a timeout.
func TestPanicInHandlerEndsTheMount(t *testing.T) {
	m := startObservedMount(t)
	m.expectedExit = "exit status 2"
	t.Cleanup(func() { _ = unix.Unmount(m.path, unix.MNT_DETACH) }) // a mount that has survived unmounts itself
	m.control("panic")
	require.ErrorIs(t, unix.Access(m.path+"/file", unix.R_OK), unix.ECONNABORTED)
	require.ErrorIs(t, unix.Access(m.path+"/file", unix.R_OK), unix.ENOTCONN)
}
