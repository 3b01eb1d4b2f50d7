package security

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/storage/coherence"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestLengthLimits(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	createFile(t, cluster.GetExportPath(0)+"/file", "content", 0o666, ann)
	p := startSession(t, cluster, "host")
	file := p.openFile(ann, "file", unix.O_RDWR)
	read, stage := buildRead(file), buildWrite(file)
	read.Length = math.MaxUint64
	p.requireErrno(read, unix.E2BIG)
	stage.Op, stage.StageID, stage.Offset = protocol.OpStage, 1, protocol.MaxWriteSize
	p.requireErrno(stage, unix.EINVAL)
	p.requireErrno(protocol.Request{Op: protocol.OpMakeNode, Caller: ann, Target: protocol.Location{Path: strings.Repeat("a", 256)}}, unix.ENAMETOOLONG)
	p.requireErrno(protocol.Request{Op: protocol.OpUnlink, Caller: ann, Slot: protocol.SlotCount, Target: protocol.Location{Path: "file"}}, unix.EINVAL)
	for _, caller := range []protocol.Credentials{{UID: math.MaxUint32}, {UID: 1, GID: math.MaxUint32}, {UID: 1, Groups: []uint32{math.MaxUint32}}} {
		p.requireErrno(protocol.Request{Op: protocol.OpOpen, Caller: caller, Target: file.Target}, unix.EACCES, unix.EINVAL)
	}

	// The client refuses these itself: resending a frame that ends the
	// connection would stall the mount's other calls.
	c := client.New(client.Options{Volume: "vol0", MountName: "mount", Dial: cluster.NewDialer("host", 0)})
	defer c.Close()
	for _, request := range []protocol.Request{
		{Op: protocol.OpLookup, Target: protocol.Location{Path: strings.Repeat("a", protocol.MaxPathSize+1)}},
		{Op: protocol.OpRename, Destination: &protocol.Location{Path: strings.Repeat("a", protocol.MaxPathSize+1)}},
		{Op: protocol.OpGetXattr, Name: strings.Repeat("a", protocol.MaxNameSize+1)},
		{Op: protocol.OpSetXattr, Name: "user.key", Data: make([]byte, protocol.MaxDataSize+1)},
		{Op: protocol.OpLookup, Caller: protocol.Credentials{Groups: make([]uint32, protocol.MaxGroupCount+1)}},
	} {
		reply, err := c.Call(&request)
		require.NoError(t, err)
		require.Contains(t, []unix.Errno{unix.ENAMETOOLONG, unix.ERANGE, unix.E2BIG, unix.EINVAL}, reply.Errno)
	}
	require.NotContains(t, cluster.ReadLog("server0"), "malformed")
}

func TestHoldLimit(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	createFile(t, cluster.GetExportPath(0)+"/file", "content", 0o666, ann)
	p := startSession(t, cluster, "host")
	open := protocol.Request{Op: protocol.OpOpen, Caller: ann, Target: protocol.Location{Path: "file"}}
	holds := make([]protocol.Hold, protocol.MaxHoldsPerCall)
	for first := 0; first < hold.MaxCount; first += len(holds) {
		for index := range holds {
			holds[index] = protocol.Hold{File: protocol.FileID{Inode: uint64(1<<32 + first + index)}, Kind: protocol.HoldReference, Count: 1}
		}
		p.requireSuccess(protocol.Request{Op: protocol.OpReassert, Holds: holds})
	}
	p.requireErrno(open, unix.ENFILE)
	p.requireErrno(protocol.Request{Op: protocol.OpCreate, Caller: ann, Target: protocol.Location{Path: "new"}, OpenFlags: unix.O_CREAT}, unix.ENFILE)
	startSession(t, cluster, "host").requireSuccess(open)
	p.requireSuccess(protocol.Request{Op: protocol.OpRelease, Holds: holds})
	p.requireSuccess(open)
}

func TestLockLimits(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	p, other := startSession(t, cluster, "host"), startSession(t, cluster, "host")
	var files [protocol.SlotCount]protocol.Request
	for slot := range files {
		createFile(t, fmt.Sprint(cluster.GetExportPath(0), "/", slot), "", 0o666, ann)
		files[slot] = p.openFile(ann, fmt.Sprint(slot), unix.O_RDWR)
		files[slot].Slot = uint32(slot)
	}
	buildRange := func(lockType protocol.LockType, index int) protocol.Lock {
		return protocol.Lock{Type: lockType, Start: uint64(4 * index), End: uint64(4*index + 2)}
	}
	const rangeCount = coherence.MaxLockCount / len(files)
	for index := range rangeCount {
		for _, file := range files {
			p.sendRequest(buildLock(file, protocol.OpLock, buildRange(protocol.WriteLock, index)))
		}
		for range files {
			reply, err := p.readReply()
			require.NoError(t, err)
			require.NoError(t, reply.GetError())
		}
	}
	extra := buildLock(files[0], protocol.OpLock, buildRange(protocol.WriteLock, rangeCount))
	p.requireErrno(extra, unix.ENOLCK)
	p.requireErrno(buildLock(files[0], protocol.OpLock, protocol.Lock{Type: protocol.Unlock, Start: 1, End: 1}), unix.ENOLCK)
	other.requireSuccess(buildLock(files[0], protocol.OpLock, buildRange(protocol.WriteLock, rangeCount+1)))
	p.requireSuccess(buildLock(files[0], protocol.OpLock, buildRange(protocol.Unlock, 0)))
	p.requireSuccess(extra)

	wait := buildLock(files[1], protocol.OpWaitLock, buildRange(protocol.WriteLock, 0))
	for range protocol.MaxLockWaitCount {
		other.sendRequest(wait)
	}
	other.requireErrno(wait, unix.ENOLCK)
	other.requireSuccess(buildRead(files[1]))
}

func TestSessionLimit(t *testing.T) {
	t.Parallel()
	const sessionLimit = 8192
	cluster := startServers(t, 1)
	first, dial := startSession(t, cluster, "host"), cluster.NewDialer("host", 0)
	addSession := func() error {
		socket, err := dial(t.Context())
		if err != nil {
			return err
		}
		defer socket.Close() // The session lasts for its lease.
		return newPeer(t, socket).sendHello(newHello(0))
	}
	var group errgroup.Group
	group.SetLimit(32)
	for range sessionLimit - 1 {
		group.Go(addSession)
	}
	require.NoError(t, group.Wait())
	require.ErrorContains(t, addSession(), `host "host" has reached the limit of 8192 sessions`)
	startSession(t, cluster, "other")
	first.requireSuccess(protocol.Request{Op: protocol.OpGoodbye})
	require.NoError(t, addSession())
}
