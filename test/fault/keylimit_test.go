package fault_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

const keyLimit = 1 << 20

// renewingSession is a session with a low limit for its TLS keys, and with the pages of the file "mapped".
type renewingSession struct {
	*client.Client
	t                                 *testing.T
	cluster                           *testcluster.Cluster
	mainDialCount, secondaryDialCount atomic.Int32
	dropCount                         atomic.Int32
	afterMainDial                     atomic.Pointer[func()]
}

func (*renewingSession) EvictFiles([]protocol.FileID)  {}
func (*renewingSession) DrainReleases()                {}
func (s *renewingSession) DropPages([]protocol.FileID) { s.dropCount.Add(1) }

func startRenewingSession(t *testing.T, maxSecondaryCount int) *renewingSession {
	s := &renewingSession{t: t, cluster: testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1})}
	dial := s.cluster.NewDialer("renewing", 0)
	s.Client = client.New(client.Options{
		Volume: "vol0", MountName: "test", Logger: slog.New(slog.DiscardHandler), MaxTrafficSize: keyLimit, MaxSecondaryCount: maxSecondaryCount,
		Dial: func(ctx context.Context) (net.Conn, error) {
			socket, err := dial(ctx)
			if rpc.IsSecondaryDial(ctx) {
				s.secondaryDialCount.Add(1)
				return socket, err
			}
			if action := s.afterMainDial.Swap(nil); action != nil {
				(*action)()
			}
			s.mainDialCount.Add(1)
			return socket, err
		},
	})
	t.Cleanup(s.Close)
	s.SetKernel(s)
	read := s.createFile("mapped", make([]byte, keyLimit/16))
	read.Op, read.Flags, read.Mode, read.Length = protocol.OpRead, protocol.FlagPageCache, protocol.ReadPart, 1
	require.NotZero(t, workload.MustGet(s.Call(&read)).Granted&protocol.HoldPages)
	return s
}

func (s *renewingSession) getPath(name string) string {
	return s.cluster.GetMountPath(0, 0) + "/" + name
}

// createFile returns a request that names the open file.
func (s *renewingSession) createFile(name string, content []byte) protocol.Request {
	require.NoError(s.t, os.WriteFile(s.getPath(name), content, 0o644))
	reply := workload.MustGet(s.Call(&protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: name}, OpenFlags: unix.O_RDWR}))
	require.Zero(s.t, reply.Errno)
	return protocol.Request{Target: protocol.Location{Base: reply.GetLastEntry().Node}, Handle: reply.Handle}
}

// transferUntil runs threadCount threads that only read or only append, and requires that each append has landed once.
func (s *renewingSession) transferUntil(op protocol.Op, threadCount int, isDone func() bool) {
	const recordSize = 64 << 10
	var threads sync.WaitGroup
	deadline := time.Now().Add(time.Minute)
	for index := range threadCount {
		name, expected := fmt.Sprint("transferred", index), bytes.Repeat([]byte("."), recordSize)
		request := s.createFile(name, expected)
		request.Op, request.Length = op, recordSize
		threads.Go(func() {
			for count := 0; !isDone() && assert.True(s.t, time.Now().Before(deadline), "no connection was replaced"); count++ {
				if op == protocol.OpWrite {
					request.Length, request.Flags, request.Data = 0, protocol.FlagAppend, bytes.Repeat([]byte{byte(count)}, recordSize)
					expected = append(expected, request.Data...)
				}
				reply, err := s.Call(&request)
				if !assert.NoError(s.t, err) || !assert.Zero(s.t, reply.Errno) {
					return
				}
				time.Sleep(20 * time.Millisecond)
			}
			assert.True(s.t, bytes.Equal(expected, workload.MustGet(os.ReadFile(s.getPath(name)))), "%s differs from what was written", name)
		})
	}
	threads.Wait()
}

func TestConnectionIsReplacedAtItsKeyLimit(t *testing.T) {
	for _, op := range []protocol.Op{protocol.OpRead, protocol.OpWrite} {
		t.Run("main/"+op.String(), func(t *testing.T) {
			t.Parallel()
			s := startRenewingSession(t, 0)
			sessionID := s.GetSession()
			s.transferUntil(op, 4, func() bool { return s.mainDialCount.Load() > 4 })
			require.Equal(t, sessionID, s.GetSession())
			require.Zero(t, s.dropCount.Load(), "a replacement has dropped the pages")
			require.NoError(t, os.WriteFile(s.getPath("mapped"), []byte("new"), 0o644))
			require.Positive(t, s.dropCount.Load(), "the server has forgotten the pages")
		})
		t.Run("secondary/"+op.String(), func(t *testing.T) {
			t.Parallel()
			s := startRenewingSession(t, 1)
			// Each new main connection opens a secondary one too.
			s.transferUntil(op, 1, func() bool { return s.secondaryDialCount.Load() > s.mainDialCount.Load()+2 })
		})
	}
}

func TestPagesAreDroppedIfReplacementStalls(t *testing.T) {
	t.Parallel()
	s := startRenewingSession(t, 0)
	s.afterMainDial.Store(new(func() { s.cluster.PauseNode(server) }))
	read := s.createFile("large", make([]byte, keyLimit))
	read.Op, read.Length = protocol.OpRead, keyLimit
	require.Len(t, workload.MustGet(s.Call(&read)).Data, keyLimit)
	workload.WaitUntil(t, workload.CallTimeLimit, "the replacement has begun", func() bool { return s.mainDialCount.Load() > 1 })
	workload.WaitUntil(t, 2*protocol.PageLease, "the pages are dropped", func() bool { return s.dropCount.Load() > 0 })
	s.cluster.ResumeNode(server)
}
