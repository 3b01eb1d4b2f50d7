package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// stalledKernel answers no recall until isResumed is closed.
type stalledKernel struct{ isResumed chan struct{} }

func (k stalledKernel) EvictFiles([]protocol.FileID)   {}
func (k stalledKernel) DropPages([]protocol.FileID)    { <-k.isResumed }
func (k stalledKernel) DrainReleases()                 { <-k.isResumed }
func (k stalledKernel) RefreshFiles([]protocol.FileID) { <-k.isResumed }
func (k stalledKernel) RefreshAll()                    {}

func (k stalledKernel) NoteRecalledSize(protocol.FileID, uint64) {}

var _ recalls.Refresher = stalledKernel{}

// testMount is a real client whose connection a test can reset.
type testMount struct {
	*client.Client
	t      *testing.T
	socket atomic.Pointer[net.Conn]
}

func startMount(t *testing.T, s *Server, name string) *testMount {
	m := &testMount{t: t}
	m.Client = client.New(client.Options{Volume: "volume", MountName: name, Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		m.socket.Store(&near)
		go s.ServeConnection(far, "host")
		return near, nil
	}})
	return m
}

// callFile makes request on the open file, and returns its errno.
func (m *testMount) callFile(file *protocol.Reply, request protocol.Request) unix.Errno {
	request.Target.Base, request.Handle = file.GetLastEntry().Node, file.Handle
	return m.call(request)
}

func (m *testMount) call(request protocol.Request) unix.Errno {
	reply, err := m.Call(&request)
	if !assert.NoError(m.t, err) {
		return unix.EIO
	}
	return reply.Errno
}

func (m *testMount) openFile(name string) *protocol.Reply {
	reply, err := m.Call(&protocol.Request{Op: protocol.OpCreate, Target: protocol.Location{Path: name}, OpenFlags: unix.O_CREAT | unix.O_RDWR, Mode: 0o644})
	require.NoError(m.t, err)
	require.NoError(m.t, reply.GetError())
	return reply
}

// conflict is a call that waits for a client which has made heldRequest.
type conflict struct {
	heldRequest, waitingRequest protocol.Request
	// The results if the holder answers after a second, and if it never does.
	answeredErrno, unansweredErrno unix.Errno
	expectedSize                   uint64 // if it answers
}

var (
	exclusiveFlock = protocol.Request{Op: protocol.OpLock, Lock: &protocol.Lock{Family: protocol.FlockLock, Type: protocol.WriteLock}}
	exclusiveRead  = protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache | protocol.FlagExclusive}
	directRead     = protocol.Request{Op: protocol.OpRead, Length: 1}
	byteAppend     = protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagAppend, Data: []byte("x")}

	conflicts = map[string]conflict{
		"lock pollers":            {exclusiveFlock, exclusiveFlock, unix.EAGAIN, unix.EAGAIN, 0},
		"reads of owned pages":    {exclusiveRead, directRead, 0, unix.ETIMEDOUT, 0},
		"appends to owned pages":  {exclusiveRead, byteAppend, 0, unix.ETIMEDOUT, 1},
		"appends beside a reader": {directRead, byteAppend, 0, 0, 1},
	}
)

// More calls than a client has slots, read tokens or call tokens wait for another client.
func TestWaitingCallsDelayNoOtherCall(t *testing.T) {
	for name, c := range conflicts {
		for _, event := range []string{"answer", "reset and answer", "no answer"} {
			t.Run(name+"/"+event, func(t *testing.T) {
				runWithServer(t, func(t *testing.T, s *Server) { runConflict(t, s, c, event) })
			})
		}
	}
}

func runConflict(t *testing.T, s *Server, c conflict, event string) {
	const waiterCount = protocol.MaxCallCount + 10
	holder, waiter, kernel := startMount(t, s, "holder"), startMount(t, s, "waiter"), stalledKernel{make(chan struct{})}
	holder.SetKernel(kernel)
	resume := sync.OnceFunc(func() { close(kernel.isResumed) })
	defer holder.Close()
	defer waiter.Close()
	defer resume()
	files := make([]*protocol.Reply, waiterCount)
	for index := range files {
		files[index] = waiter.openFile(fmt.Sprint(index))
		require.Zero(t, holder.callFile(holder.openFile(fmt.Sprint(index)), c.heldRequest))
	}

	start, results := time.Now(), make(chan unix.Errno, waiterCount)
	for _, file := range files {
		go func() { results <- waiter.callFile(file, c.waitingRequest) }()
	}
	synctest.Wait()
	require.Zero(t, waiter.callFile(waiter.openFile("unrelated"), directRead))
	require.Less(t, time.Since(start), time.Second)
	time.Sleep(time.Second - time.Since(start))
	if event == "reset and answer" {
		require.NoError(t, (*waiter.socket.Load()).Close())
		time.Sleep(time.Second)
	}
	require.Empty(t, results, "a call has not waited for its recall")
	require.False(t, waiter.GetTimeouts().TakeStall(), "a wait for another client has counted as a stall of the server")

	expectedErrno := c.unansweredErrno
	if event != "no answer" {
		expectedErrno = c.answeredErrno
		resume()
	}
	for range files {
		require.Equal(t, expectedErrno, <-results)
	}
	require.Less(t, time.Since(start), recall.WritebackTimeout+time.Second)
	resume()
	for _, file := range files {
		reply, err := waiter.Call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: file.GetLastEntry().Node}})
		require.NoError(t, err)
		if size := reply.GetLastEntry().Attributes.Size; expectedErrno == 0 {
			require.Equal(t, c.expectedSize, size)
		} else {
			require.Zero(t, size, "a failed call has taken effect")
		}
	}
}

// An open that waits for a silent client, and then gives ETXTBSY, causes no ETXTBSY itself.
func TestRefusedOpenMakesNoProgramBusy(t *testing.T) {
	execution := protocol.Request{Op: protocol.OpOpen, Flags: protocol.FlagExecute, Target: protocol.Location{Path: "file"}}
	writing := protocol.Request{Op: protocol.OpOpen, OpenFlags: unix.O_WRONLY, Target: protocol.Location{Path: "file"}}
	for _, c := range []struct{ held, refused protocol.Request }{{execution, writing}, {writing, execution}} {
		runWithServer(t, func(t *testing.T, s *Server) {
			silent, refused, healthy := startMount(t, s, "silent"), startMount(t, s, "refused"), startMount(t, s, "healthy")
			defer silent.Close()
			defer refused.Close()
			defer healthy.Close()
			kernel := stalledKernel{make(chan struct{})}
			defer close(kernel.isResumed)
			silent.SetKernel(kernel)
			require.Zero(t, healthy.call(protocol.Request{
				Op: protocol.OpSetAttributes, Target: writing.Target, Change: &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o755},
			}))
			require.Zero(t, silent.call(c.held))
			result := make(chan unix.Errno)
			go func() { result <- refused.call(c.refused) }()
			synctest.Wait()
			require.Zero(t, healthy.call(c.held))
			require.Equal(t, unix.ETXTBSY, <-result)
		})
	}
}

// A kernel writes no page back until its truncation returns.
func TestOwnerTruncatesWhileItsPagesAreRecalled(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *Server) {
		owner, other, kernel := startMount(t, s, "owner"), startMount(t, s, "other"), stalledKernel{make(chan struct{})}
		defer owner.Close()
		defer other.Close()
		owner.SetKernel(kernel)
		ownerFile, otherFile := owner.openFile("file"), other.openFile("file")
		require.Zero(t, owner.callFile(ownerFile, exclusiveRead))
		require.Zero(t, other.callFile(otherFile, protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache}))
		result := make(chan unix.Errno)
		go func() { result <- other.callFile(otherFile, exclusiveRead) }()
		synctest.Wait()
		assert.Zero(t, owner.callFile(ownerFile, protocol.Request{Op: protocol.OpSetAttributes, Change: &protocol.AttributeChange{Mask: protocol.ChangeSize}}))
		close(kernel.isResumed)
		require.Zero(t, <-result)
	})
}
