package client

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// releaseFixture is a client whose server grants the holds in each request's Mode, and records the releases.
type releaseFixture struct {
	*Client
	t        *testing.T
	stream   *rpc.Conn
	releases chan *protocol.Request
}

func runWithReleases(t *testing.T, test func(*releaseFixture)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		f := &releaseFixture{t: t, stream: rpc.NewConn(far), releases: make(chan *protocol.Request, 1000)}
		go f.serve()
		f.Client = New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) { return near, nil }})
		defer f.Close()
		time.Sleep(monitorInterval / 2)
		test(f)
	})
}

func (f *releaseFixture) serve() {
	defer f.stream.Close()
	_ = f.stream.Read(new(protocol.Hello)) // the next Read fails too
	f.stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute})
	for request := new(protocol.Request); f.stream.Read(request) == nil; request = new(protocol.Request) {
		if request.Op == protocol.OpRelease {
			f.releases <- request
		}
		f.stream.Send(&protocol.Reply{Tag: request.Tag, Granted: protocol.HoldSet(request.Mode), GrantedFile: request.Target.Base.ID})
	}
}

func (f *releaseFixture) acquire(inode uint64, kinds protocol.HoldSet) (release func()) {
	request := &protocol.Request{Op: protocol.OpLookup, Mode: uint32(kinds)}
	request.Target.Base.ID.Inode = inode
	_, err := f.Call(request)
	require.NoError(f.t, err)
	return func() { f.Release(request.Target.Base.ID, kinds) }
}

func (f *releaseFixture) recall(number uint64, kind protocol.HoldSet, inode uint64) {
	f.stream.Send(&protocol.Reply{Recall: &protocol.Recall{Number: number, Kind: kind, Files: []protocol.FileID{{Inode: inode}}}})
	synctest.Wait()
}

func (f *releaseFixture) requirePromptRelease(holdCount int) *protocol.Request {
	time.Sleep(promptReleaseDelay)
	synctest.Wait()
	require.Len(f.t, f.releases, 1)
	request := <-f.releases
	require.Len(f.t, request.Holds, holdCount)
	return request
}

func TestSparseCallsShareReleases(t *testing.T) {
	runWithReleases(t, func(f *releaseFixture) {
		const callCount = 100
		for inode := range uint64(callCount) {
			f.acquire(inode, protocol.HoldReference|protocol.HoldRead)()
			time.Sleep(90 * time.Millisecond)
		}
		time.Sleep(lazyReleaseTickCount * monitorInterval)
		require.LessOrEqual(f.t, len(f.releases), 4)
		holdCount := 0
		for len(f.releases) > 0 {
			holdCount += len((<-f.releases).Holds)
		}
		require.Equal(f.t, 2*callCount, holdCount)
	})
}

func TestHoldsThatRefuseOtherClientsAreReleasedPromptly(t *testing.T) {
	runWithReleases(t, func(f *releaseFixture) {
		f.acquire(1, protocol.HoldWrite)()
		f.requirePromptRelease(1)
		f.acquire(1, protocol.HoldExecute)()
		f.requirePromptRelease(1)
		f.acquire(1, protocol.HoldReference|protocol.HoldPages)()
		f.requirePromptRelease(2)
	})
}

func TestUnlinkedFileIsReleasedPromptly(t *testing.T) {
	runWithReleases(t, func(f *releaseFixture) {
		f.acquire(1, protocol.HoldReference)()
		f.recall(0, protocol.HoldReference, 1) // after the release
		f.requirePromptRelease(1)

		release := f.acquire(2, protocol.HoldReference)
		f.recall(0, protocol.HoldReference, 2) // long before the release
		time.Sleep(time.Minute)
		release()
		f.requirePromptRelease(1)

		f.recall(0, protocol.HoldReference, 3) // before the grant
		f.acquire(3, protocol.HoldReference)()
		f.requirePromptRelease(1)
	})
}

func TestAcknowledgementCarriesQueuedReleases(t *testing.T) {
	runWithReleases(t, func(f *releaseFixture) {
		f.acquire(1, protocol.HoldRead)()
		f.recall(7, protocol.RecallRefresh, 1)
		require.EqualValues(f.t, 7, f.requirePromptRelease(1).Offset)
	})
}
