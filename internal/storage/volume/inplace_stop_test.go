package volume

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// After three ESTALEs a mount stages the write, which needs free space.
func TestLargeWriteDuringAStopIsLate(t *testing.T) {
	v := openTestVolume(t)
	call := v.connect()
	opened := call(protocol.Request{Op: protocol.OpCreate, Target: protocol.Location{Path: "large"}, OpenFlags: unix.O_RDWR | unix.O_CREAT, Mode: 0o644})
	require.Zero(t, opened.Errno)
	v.EndLargeWrites()
	reply := call(protocol.Request{
		Op: protocol.OpWrite, Target: protocol.Location{Base: opened.GetLastEntry().Node}, Handle: opened.Handle,
		Mode: protocol.WriteInPlace, StageID: 1, Length: 2 * protocol.MaxDataSize,
	})
	require.Zero(t, reply.Errno)
	require.Equal(t, protocol.StatusLate, reply.Status)
}
