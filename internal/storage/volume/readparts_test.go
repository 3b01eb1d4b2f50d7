package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestReadLockDelaysWritesUntilItEndsOrExpires(t *testing.T) {
	v := openTestVolume(t)
	reader, writer := v.connect(), v.connect()
	created := writer(protocol.Request{Op: protocol.OpCreate, Target: protocol.Location{Path: "file"}, OpenFlags: unix.O_CREAT | unix.O_RDWR, Mode: 0o644})
	require.Zero(t, created.Errno)
	file := protocol.Location{Base: created.GetLastEntry().Node}
	sendRead := func(mode uint32) *protocol.Reply {
		reply := reader(protocol.Request{Op: protocol.OpRead, Target: file, Handle: created.Handle, Mode: mode, StageID: 1, Length: 10})
		require.Zero(t, reply.Errno)
		return reply
	}
	waitForExpiry := func() {} // the write below returns after visibility.MaxPartGap
	for size, endLock := range []func(){func() { sendRead(protocol.EndLockedRead) }, waitForExpiry} {
		sendRead(protocol.BeginLockedRead)
		sendRead(protocol.BeginLockedRead) // a retransmission
		version, written := sendRead(protocol.ReadPart).Count, make(chan *protocol.Reply, 1)
		go func() {
			written <- writer(protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagAppend, Target: file, Handle: created.Handle, Data: []byte("x")})
		}()
		require.Never(t, func() bool { return len(written) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
		part := sendRead(protocol.ReadPart)
		require.Equal(t, version, part.Count)
		require.Len(t, part.Data, size)

		endLock()
		require.Zero(t, (<-written).Errno)
		require.NotEqual(t, version, sendRead(protocol.ReadPart).Count)
	}
}
