package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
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
	expireLocks := func() {
		v.readLocks.mu.Lock()
		defer v.readLocks.mu.Unlock()
		for _, lock := range v.readLocks.byKey {
			require.True(t, lock.expiry.Reset(0))
		}
	}
	for size, endLock := range []func(){func() { sendRead(protocol.EndLockedRead) }, expireLocks} {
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

func TestReadSnapshotIsMadeOnAThreadWithUserCredentials(t *testing.T) {
	v := openTestVolume(t)
	v.useThread()
	send := v.connect()
	created := send(protocol.Request{Op: protocol.OpCreate, Target: protocol.Location{Path: "file"}, OpenFlags: unix.O_CREAT | unix.O_RDWR, Mode: 0o644})
	require.Zero(t, created.Errno)
	target := protocol.Location{Base: created.GetLastEntry().Node}
	require.Zero(t, send(protocol.Request{Op: protocol.OpWrite, Target: target, Handle: created.Handle, Data: []byte("data")}).Errno)
	v.thread.Release()
	file, err := v.tree.OpenFile(v.GetBaseID(&target), unix.O_RDONLY)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Stat())
	connection, err := v.Connect("host", &protocol.Hello{MountName: "reader", Attempt: 1}, silentPeer{})
	require.NoError(t, err)

	require.Zero(t, send(protocol.Request{Op: protocol.OpAccess, Target: target, Mode: unix.R_OK}).Errno)
	call := &fscall.Call{Connection: connection, Request: &protocol.Request{Op: protocol.OpRead}, User: new(fscall.User)}
	call.UseThread(v.thread)
	require.Equal(t, 1000, unix.Geteuid())
	lock := &readLock{length: 4, expiry: time.NewTimer(time.Hour), unlock: func() {}}
	require.NoError(t, v.replaceLockWithSnapshot(call, file, lock))
	defer lock.unlock()
	require.NotNil(t, lock.snapshot)
}
