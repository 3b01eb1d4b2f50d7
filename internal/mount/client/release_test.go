package client

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/holdcount"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// releaseFixture is a client whose server grants the holds in each request's Mode, and records the releases.
type releaseFixture struct {
	*Client
	t        *testing.T
	stream   *rpc.Conn
	releases chan *protocol.Request // those with OpRelease
	carriers chan *protocol.Request // any other with Holds
	features protocol.Features
}

func runWithReleases(t *testing.T, test func(*releaseFixture)) { runWithFeatures(t, 0, test) }

func runWithFeatures(t *testing.T, features protocol.Features, test func(*releaseFixture)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		f := &releaseFixture{t: t, stream: rpc.NewConn(far), releases: make(chan *protocol.Request, 1000), carriers: make(chan *protocol.Request, 1000), features: features}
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
		reply := &protocol.Reply{Tag: request.Tag, Granted: protocol.HoldSet(request.Mode), GrantedFile: request.Target.Base.ID}
		switch {
		case request.Op == protocol.OpReassert:
			reply.Granted, reply.Count = 0, uint64(f.features)
		case request.Op == protocol.OpRelease:
			f.releases <- request
		case len(request.Holds) > 0:
			f.carriers <- request
		}
		if request.Op == protocol.OpUnlink { // it takes the time in Offset, and is late if Length is above its sequence number
			if request.Length > request.Sequence {
				reply.Status = protocol.StatusLate
			}
			time.AfterFunc(time.Duration(request.Offset), func() { f.stream.Send(reply) })
		} else {
			f.stream.Send(reply)
		}
	}
}

func (f *releaseFixture) startSlowCall(latency time.Duration) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, err := f.Call(&protocol.Request{Op: protocol.OpUnlink, Offset: uint64(latency)})
		assert.NoError(f.t, err)
	}()
	synctest.Wait()
	return done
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
	time.Sleep(holdcount.PromptReleaseDelay)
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
		time.Sleep(holdcount.LazyReleaseTickCount * monitorInterval)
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

func TestNextCallCarriesReleasesOnlyIfTheServerTakesThem(t *testing.T) {
	for features, carrierCount := range map[protocol.Features]int{0: 0, protocol.FeatureReleases: 1} {
		runWithFeatures(t, features, func(f *releaseFixture) {
			f.acquire(1, protocol.HoldReference|protocol.HoldWrite)()
			f.acquire(2, 0)
			time.Sleep(time.Minute)
			require.Len(f.t, f.carriers, carrierCount)
			require.Len(f.t, f.releases, 1-carrierCount)
		})
	}
}

func TestResentCallDoesNotReleaseAgain(t *testing.T) {
	runWithFeatures(t, protocol.FeatureReleases, func(f *releaseFixture) {
		f.acquire(1, protocol.HoldWrite)()
		_, err := f.Call(&protocol.Request{Op: protocol.OpUnlink, Offset: 1, Length: 10})
		require.NoError(f.t, err)
		require.Len(f.t, f.carriers, 1)
	})
}

func TestWriteHoldWaitsForTheSuccessorOfARunningCall(t *testing.T) {
	runWithFeatures(t, protocol.FeatureReleases, func(f *releaseFixture) {
		release, done := f.acquire(1, protocol.HoldWrite), f.startSlowCall(300*time.Millisecond)
		release()
		<-done
		require.Empty(f.t, f.releases)
		f.requirePromptRelease(1) // it has no successor

		release, done = f.acquire(1, protocol.HoldWrite), f.startSlowCall(10*time.Second)
		release()
		time.Sleep(2 * monitorInterval)
		require.Equal(f.t, protocol.OpPing, (<-f.carriers).Op)
		<-done
		require.Empty(f.t, f.releases)
	})
}

func TestUnlinkedFileWaitsForNoRunningCall(t *testing.T) {
	runWithFeatures(t, protocol.FeatureReleases, func(f *releaseFixture) {
		release, done := f.acquire(1, protocol.HoldReference), f.startSlowCall(300*time.Millisecond)
		f.recall(0, protocol.HoldReference, 1)
		release()
		f.requirePromptRelease(1)
		<-done
	})
}
