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

// These tests block one flush, and check which calls proceed and which wait.

const (
	progressTimeout    = time.Minute
	moreThanTokenCount = 520 // of a volume's mutations
	// replyCheckTime is how long a test waits for a reply that must not come.
	replyCheckTime = 100 * time.Millisecond
)

// startCall sends a numbered request, and returns the channel of its reply.
func startCall(t *testing.T, client *machine.Client, request *protocol.Request) <-chan *protocol.Reply {
	result := make(chan *protocol.Reply, 1)
	go func() {
		reply, err := client.Send(*request)
		assert.NoError(t, err)
		result <- reply
	}()
	return result
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func requireNoReply(t *testing.T, results ...<-chan *protocol.Reply) {
	time.Sleep(replyCheckTime)
	for index, result := range results {
		require.Empty(t, result, "call %d was answered before the flush", index)
	}
}

// The appends outnumber the volume's admission tokens, and follow readers of the same file.
func TestDeferredAppendsRunWhileEarlierCallsWaitForTheFlush(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Initialize()
	var gates stepGates
	var executedCount atomic.Int64
	m.InterceptSteps(func(step machine.Step) error {
		if step.Name == "executed" {
			executedCount.Add(1)
		}
		return gates.intercept(step)
	})
	require.NoError(t, m.Start())
	appenders := openSharedLog(m, 2+moreThanTokenCount)[1:]
	readers := []*machine.Client{m.NewClient("lookup"), m.NewClient("rmdir"), m.NewClient("read")}
	log := openExisting(readers[2], "log")
	readers[2].MustCall(&protocol.Request{Op: protocol.OpRelease, Holds: []protocol.Hold{{File: log.Node.ID, Kind: protocol.HoldRead, Count: 1}}})
	reads := []*protocol.Request{machine.NewRequest(protocol.OpLookup, "log"), machine.NewRequest(protocol.OpRemoveDirectory, "log"), log.NewRequest(protocol.OpRead)}
	reads[2].Length = appendSize

	executedCount.Store(0)
	isFlushing, continueFlush := gates.addGate("sync log")
	results := []<-chan *protocol.Reply{startCall(t, appenders[0].Client, appenders[0].request)}
	<-isFlushing
	for index, reader := range readers {
		results = append(results, startCall(t, reader, reader.Number(reads[index], 0)))
	}
	time.Sleep(replyCheckTime) // the readers have locked the file
	for _, a := range appenders[1:] {
		results = append(results, startCall(t, a.Client, a.request))
	}
	assert.Eventually(t, func() bool { return executedCount.Load() == int64(len(appenders)) }, progressTimeout, time.Millisecond)
	func() {
		defer continueFlush(nil)
		requireNoReply(t, results...)
	}()
	errnoCounts := map[unix.Errno]int{}
	for _, result := range results {
		errnoCounts[(<-result).Errno]++
	}
	require.Equal(t, map[unix.Errno]int{0: len(results) - 1, unix.ENOTDIR: 1}, errnoCounts)
}

func TestStandbyFlushesOverlappingBatchesBeforeTheirReplies(t *testing.T) {
	t.Parallel()
	var standbyGates stepGates
	p := startInSyncPair(t, "ext4", func(p *pair) {
		for _, m := range []*machine.Machine{p.Primary, p.Standby} {
			m.Options.Clock = func() time.Duration { return time.Hour } // the standby is not dropped
		}
		p.Standby.InterceptSteps(standbyGates.intercept)
	})
	clients := []*machine.Client{p.Primary.NewClient("first"), p.Primary.NewClient("second")}
	files := []machine.File{clients[0].Open("first", 0), clients[1].Open("second", 0)}
	lockFile := func(index int) <-chan *protocol.Reply {
		return startCall(t, clients[index], clients[index].Number(newLockRequest(files[index], protocol.OpLock, protocol.WriteLock), 0))
	}

	isFlushingFirst, continueFirst := standbyGates.addGate("sync log")
	first := lockFile(0)
	<-isFlushingFirst
	second := lockFile(1)
	requireNoReply(t, first, second) // the primary has begun to send the second batch
	isFlushingSecond, continueSecond := standbyGates.addGate("sync log")
	continueFirst(nil)
	require.Zero(t, (<-first).Errno)
	func() {
		defer continueSecond(nil)
		require.Eventually(t, func() bool { return len(second) > 0 || isClosed(isFlushingSecond) }, progressTimeout, time.Millisecond)
		requireNoReply(t, second)
	}()
	require.Zero(t, (<-second).Errno)
}

func TestMutationsThatWaitForTheStandbyLeaveTheirTokens(t *testing.T) {
	t.Parallel()
	var gates stepGates
	p := startInSyncPair(t, "ext4", func(p *pair) { p.Standby.InterceptSteps(gates.intercept) })
	clients := make([]*machine.Client, 1+moreThanTokenCount)
	for index := range clients {
		clients[index] = p.Primary.NewClient(fmt.Sprint(index))
	}
	isFlushing, continueFlush := gates.addGate("sync log")
	var results []<-chan *protocol.Reply
	for index, client := range clients[1:] {
		create := machine.NewRequest(protocol.OpCreate, fmt.Sprint(index))
		create.OpenFlags = unix.O_WRONLY | unix.O_CREAT
		results = append(results, startCall(t, client, client.Number(create, 0)))
	}
	<-isFlushing
	func() {
		defer continueFlush(nil)
		requireNoReply(t, results...)
		require.Equal(t, unix.ENOENT, clients[0].Call(machine.NewRequest(protocol.OpUnlink, "absent")).Errno)
	}()
	for _, result := range results {
		require.Zero(t, (<-result).Errno)
	}
}
