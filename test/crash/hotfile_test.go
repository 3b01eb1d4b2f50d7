package crash

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// hotFile is a file that several clients have open.
type hotFile struct {
	t          *testing.T
	machine    *machine.Machine
	gates      stepGates
	flushCount atomic.Int64
	clients    []*machine.Client
	files      []machine.File // by client
}

func openHotFile(t *testing.T, clientCount int) *hotFile {
	h := &hotFile{t: t, machine: machine.New(t, "ext4")}
	h.machine.Initialize()
	h.machine.InterceptSteps(func(step machine.Step) error {
		if step.Name == "sync log" {
			h.flushCount.Add(1)
		}
		return h.gates.intercept(step)
	})
	require.NoError(t, h.machine.Start())
	for index := range clientCount {
		client := h.machine.NewClient(fmt.Sprint(index))
		h.clients, h.files = append(h.clients, client), append(h.files, client.Open("hot", 0))
	}
	return h
}

func (h *hotFile) startCall(index int, request *protocol.Request) <-chan *protocol.Reply {
	return startCall(h.t, h.clients[index], h.clients[index].Number(request, 0))
}

func (h *hotFile) startLockCall(index int, op protocol.Op, lockType protocol.LockType) <-chan *protocol.Reply {
	return h.startCall(index, newLockRequest(h.files[index], op, lockType))
}

// runDuringFlush runs action while the flush for the first client's request is blocked, and then waits for that reply.
func (h *hotFile) runDuringFlush(request *protocol.Request, action func()) {
	isFlushing, continueFlush := h.gates.addGate("sync log")
	result := h.startCall(0, request)
	<-isFlushing
	func() {
		defer continueFlush(nil)
		action()
	}()
	require.Zero(h.t, (<-result).Errno)
}

func TestHotFileLockersShareAFlush(t *testing.T) {
	t.Parallel()
	const readerCount = 8
	h := openHotFile(t, readerCount+2)
	var results []<-chan *protocol.Reply
	flushCount := h.flushCount.Load()
	h.runDuringFlush(newLockRequest(h.files[0], protocol.OpLock, protocol.ReadLock), func() {
		for index := 1; index < readerCount; index++ {
			results = append(results, h.startLockCall(index, protocol.OpLock, protocol.ReadLock))
		}
		assert.Eventually(t, func() bool { return h.machine.GetVolume().ReadStatistics().LockCount == readerCount }, progressTimeout, time.Millisecond)
		results = append(results, h.startLockCall(readerCount, protocol.OpTestLock, protocol.WriteLock), h.startLockCall(readerCount+1, protocol.OpLock, protocol.WriteLock))
		requireNoReply(t, results...)
	})
	for _, result := range results[:readerCount] {
		require.Zero(t, (<-result).Errno)
	}
	require.Equal(t, unix.EAGAIN, (<-results[readerCount]).Errno)
	require.EqualValues(t, 2, h.flushCount.Load()-flushCount)
}

// A handover shares a flush only if it comes within the successor's timeout, so the test makes many.
func TestHotFileUnlockSharesAFlushWithTheNextGrant(t *testing.T) {
	t.Parallel()
	h := openHotFile(t, 3)
	changeLock := func(index int, lockType protocol.LockType) {
		require.Zero(t, (<-h.startLockCall(index, protocol.OpLock, lockType)).Errno)
	}
	for start, isShared := time.Now(), false; !isShared; {
		require.Less(t, time.Since(start), progressTimeout, "no unlock has shared its flush")
		changeLock(0, protocol.WriteLock)
		var waits []<-chan *protocol.Reply
		for index := 1; index <= 2; index++ {
			waits = append(waits, h.startLockCall(index, protocol.OpWaitLock, protocol.WriteLock))
			require.Eventually(t, func() bool { return h.machine.GetVolume().ReadStatistics().LockWaitCount == index }, progressTimeout, time.Millisecond)
		}
		changeLock(0, protocol.Unlock)
		<-waits[0]
		changeLock(1, protocol.WriteLock)
		<-waits[1]
		parked := h.startLockCall(2, protocol.OpLock, protocol.WriteLock)
		time.Sleep(5 * time.Millisecond)
		flushCount := h.flushCount.Load()
		changeLock(1, protocol.Unlock)
		isShared = (<-parked).Errno == 0 && h.flushCount.Load() == flushCount+1
		changeLock(2, protocol.Unlock)
	}
}

func TestHotFileFailsAnExclusiveCreateWithoutItsLock(t *testing.T) {
	t.Parallel()
	h := openHotFile(t, 2)
	chmod, create := h.files[0].NewRequest(protocol.OpSetAttributes), machine.NewRequest(protocol.OpCreate, "hot")
	chmod.Handle, chmod.Change = nil, &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o600}
	create.OpenFlags = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL
	h.runDuringFlush(chmod, func() { require.Equal(t, unix.EEXIST, h.clients[1].Call(create).Errno) })
}

func TestHotDirectoryIsListedDuringAFlush(t *testing.T) {
	t.Parallel()
	h := openHotFile(t, 2)
	directory := openExisting(h.clients[1], "")
	list := directory.NewRequest(protocol.OpReadDirectory)
	list.Length = 4096
	listNames := func() (names []string) {
		for _, entry := range h.clients[1].MustCall(list).Listing {
			names = append(names, entry.Name)
		}
		return names
	}
	h.runDuringFlush(machine.NewRequest(protocol.OpUnlink, "hot"), func() { require.ElementsMatch(t, []string{".", "..", "hot"}, listNames()) })

	var result <-chan *protocol.Reply
	h.runDuringFlush(newMkdir("early"), func() { // it is executed before its flush
		result = h.startCall(1, list)
		requireNoReply(t, result)
	})
	require.Len(t, (<-result).Listing, 3)
}
