package volume

import (
	"math"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func countThreads() int {
	samples := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// requireBoundedThreads starts lookups of "file", which must all wait until endWait has run.
func requireBoundedThreads(t *testing.T, v *testVolume, endWait func()) {
	const callCount = 1000
	connection, err := v.Connect("host", &protocol.Hello{MountName: "reader", Attempt: 1}, silentPeer{})
	require.NoError(t, err)
	user := fscall.User{User: identity.User{Granted: protocol.Credentials{UID: 1000, GID: 1000}}}
	initialCount := countThreads()
	var group sync.WaitGroup
	var endedCount, runningCount atomic.Int32
	var hasWaitEnded, isUnbounded atomic.Bool
	resolveUser := func(*protocol.Request) (fscall.User, error) {
		if hasWaitEnded.Load() {
			isUnbounded.CompareAndSwap(false, runningCount.Add(1) > callCount/2)
			time.Sleep(50 * time.Millisecond)
			runningCount.Add(-1)
		}
		return user, nil
	}
	for range callCount {
		isWaiting := make(chan struct{})
		call := &fscall.Call{
			Connection: connection, Request: &protocol.Request{Op: protocol.OpLookup, Caller: user.Granted, Target: protocol.Location{Path: "file"}, Deadline: math.MaxInt64},
			ResolveUser: resolveUser, BeforeClientWait: sync.OnceFunc(func() { close(isWaiting) }),
		}
		group.Go(func() {
			v.Read(call)
			endedCount.Add(1)
			assert.NoError(t, call.Reply.GetError())
			assert.Len(t, call.Reply.Entries, 1)
		})
		<-isWaiting
	}
	assert.Less(t, countThreads()-initialCount, callCount/2)
	assert.Zero(t, endedCount.Load())
	hasWaitEnded.Store(true)
	endWait()
	group.Wait()
	assert.False(t, isUnbounded.Load(), "most calls ran at once after the wait")
}

func createEmptyFile(t *testing.T, v *testVolume) protocol.FileID {
	reply := v.connect()(protocol.Request{Op: protocol.OpCreate, Target: protocol.Location{Path: "file"}, OpenFlags: unix.O_CREAT | unix.O_RDWR, Mode: 0o644})
	require.NoError(t, reply.GetError())
	return reply.GetLastEntry().Node.ID
}

func TestWaitsForAReplayTakeNoThreads(t *testing.T) {
	v := openTestVolume(t, func(options *Options) { options.ReplayTimeout = time.Hour })
	const writer = 1
	v.state.Marks.ReplayRecord(math.MaxInt64, &record.Record{Mark: &record.Mark{File: createEmptyFile(t, v), Session: writer}})
	v.state.Marks.AwaitReplays()
	requireBoundedThreads(t, v, func() { v.state.Marks.EndReplay(writer) })
}

func TestWaitsForALargeWriteTakeFewThreads(t *testing.T) {
	v := openTestVolume(t)
	file := createEmptyFile(t, v)
	lock := lockorder.MakeInodeLock(file, keylock.Exclusive)
	v.keys.Lock(lock)
	v.keys.Disown(lock)
	v.view.Transfers.Add(file)
	requireBoundedThreads(t, v, func() {
		v.view.Transfers.Remove(file)
		v.keys.Unlock(lock)
	})
}
