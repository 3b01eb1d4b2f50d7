package loadgen_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

type callFunction = func(*protocol.Request) (*protocol.Reply, error)

// faultySession passes each call through intercept, once that is set.
type faultySession struct {
	loadgen.Session
	intercept callFunction
}

func (s *faultySession) Call(request *protocol.Request) (*protocol.Reply, error) {
	if s.intercept == nil {
		return s.Session.Call(request)
	}
	return s.intercept(request)
}

var tree = &loadgen.Tree{Name: "tree", FileCount: 20, DataFileCount: 10, DataSize: 64}

func startSession(t *testing.T) *client.Client {
	cluster := testcluster.Start(t, testcluster.Options{Clients: testcluster.NoClients})
	cluster.StopNode("server0")
	require.NoError(t, tree.Create(cluster.GetExportPath(0)))
	cluster.StartNode("server0")
	session := client.New(client.Options{Volume: "vol0", MountName: "test", Dial: cluster.NewDialer("workstation", 0)})
	t.Cleanup(session.Close)
	return session
}

func newFleet(t *testing.T, session loadgen.Session, intercept callFunction) *loadgen.Fleet {
	faulty := &faultySession{Session: session}
	fleet, err := loadgen.NewFleet(tree, []loadgen.Session{faulty})
	require.NoError(t, err)
	faulty.intercept = intercept
	return fleet
}

func TestWrongAnswersAreDetected(t *testing.T) {
	session := startSession(t)
	// runWithFault applies inject to the first call of op, then runs for
	// furtherCallCount calls, and verifies.
	runWithFault := func(t *testing.T, mix loadgen.Mix, op protocol.Op, furtherCallCount int, inject callFunction) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		isInjected := false
		fleet := newFleet(t, session, func(request *protocol.Request) (*protocol.Reply, error) {
			call := session.Call
			if request.Op == op && !isInjected {
				call, isInjected = inject, true
			}
			if isInjected {
				if furtherCallCount--; furtherCallCount < 0 {
					cancel()
				}
			}
			return call(request)
		})
		if err := fleet.RunClosedLoop(ctx, mix, 1, loadgen.NewTimeline(time.Second)); err != nil {
			return err
		}
		return fleet.Verify()
	}
	executeTwice := func(request *protocol.Request) (*protocol.Reply, error) {
		_, _ = session.Call(request)
		return session.Call(request)
	}
	acknowledgeOnly := func(request *protocol.Request) (*protocol.Reply, error) {
		return &protocol.Reply{Count: uint64(len(request.Data))}, nil
	}
	for _, op := range []protocol.Op{protocol.OpCreate, protocol.OpWrite, protocol.OpRename, protocol.OpMakeNode, protocol.OpUnlink, protocol.OpRemoveDirectory} {
		// With no further calls only Verify can see a lost mutation; with 20, a later step must.
		for _, furtherCallCount := range []int{0, 20} {
			t.Run(fmt.Sprintf("%s then %d calls", op, furtherCallCount), func(t *testing.T) {
				require.NoError(t, runWithFault(t, loadgen.Mix{}, op, furtherCallCount, session.Call))
				require.ErrorIs(t, runWithFault(t, loadgen.Mix{}, op, furtherCallCount, executeTwice), loadgen.ErrWrongAnswer)
				if op != protocol.OpCreate { // whose reply needs a handle that only the server can make
					require.ErrorIs(t, runWithFault(t, loadgen.Mix{}, op, furtherCallCount, acknowledgeOnly), loadgen.ErrWrongAnswer)
				}
			})
		}
	}

	for name, fault := range map[string]struct {
		mix     loadgen.Mix
		op      protocol.Op
		corrupt func(*protocol.Reply)
	}{
		"absent file opens": {loadgen.Mix{FailedOpen: 100}, protocol.OpOpen, func(reply *protocol.Reply) { reply.Errno = 0 }},
		"wrong file opens":  {loadgen.Mix{Open: 100}, protocol.OpOpen, func(reply *protocol.Reply) { reply.GetLastEntry().Attributes.Size++ }},
		"stale size":        {loadgen.Mix{Stat: 100}, protocol.OpLookup, func(reply *protocol.Reply) { reply.GetLastEntry().Attributes.Size-- }},
		"access fails":      {loadgen.Mix{Access: 100}, protocol.OpAccess, func(reply *protocol.Reply) { reply.Errno++ }},
		"corrupted read":    {loadgen.Mix{Read: 100}, protocol.OpRead, func(reply *protocol.Reply) { reply.Data[63] ^= 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runWithFault(t, fault.mix, fault.op, 20, session.Call))
			require.ErrorIs(t, runWithFault(t, fault.mix, fault.op, 0, func(request *protocol.Request) (*protocol.Reply, error) {
				reply, err := session.Call(request)
				if err == nil {
					fault.corrupt(reply)
				}
				return reply, err
			}), loadgen.ErrWrongAnswer)
		})
	}
}

// A generator that waited for replies would never start the second call.
func TestOpenLoopStartsCallsDuringStallAndCountsTheirWait(t *testing.T) {
	const stalledCount, stallDuration = 20, 100 * time.Millisecond
	session := startSession(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var callCount atomic.Int64
	fleet := newFleet(t, session, func(request *protocol.Request) (*protocol.Reply, error) {
		if callCount.Add(1) == stalledCount {
			cancel()
		}
		<-ctx.Done()
		time.Sleep(stallDuration)
		return session.Call(request)
	})
	timeline := loadgen.NewTimeline(time.Second)
	start := time.Now()
	require.NoError(t, fleet.RunOpenLoop(ctx, loadgen.Mix{Stat: 100}, 1000, timeline))

	summary := timeline.Summarize(start, time.Now().Add(time.Second))
	require.Equal(t, callCount.Load(), summary.Count)
	require.GreaterOrEqual(t, summary.Count, int64(stalledCount))
	require.GreaterOrEqual(t, summary.P50, stallDuration)
}
