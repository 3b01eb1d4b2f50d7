package client

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

var mappedFile = protocol.Node{ID: protocol.FileID{Inode: 1}}

// pageServer is a scripted server with one file.
type pageServer struct {
	mu           sync.Mutex
	content      map[uint64]byte // the first byte of each page, by page index
	writeOffsets []uint64
	writeTime    time.Duration
	writeErrno   unix.Errno
	session      uint64
	fileSize     uint64 // zero for no limit
	isDown       bool
}

func (s *pageServer) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *pageServer) answerRequest(request *protocol.Request) *protocol.Reply {
	time.Sleep(s.writeTime)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch pageSize := os.Getpagesize(); {
	case request.Op == protocol.OpUnlink:
		return nil // it waits for another client
	case request.Op == protocol.OpRead:
		return &protocol.Reply{Data: []byte{s.content[0]}}
	case request.Op != protocol.OpWrite:
		return new(protocol.Reply)
	case request.Deadline == 0:
		return &protocol.Reply{Status: protocol.StatusLate}
	case request.PageSession != s.session:
		return &protocol.Reply{Errno: unix.EIO}
	case s.writeErrno != 0:
		return &protocol.Reply{Errno: s.writeErrno}
	case s.fileSize != 0:
		return &protocol.Reply{Count: min(uint64(len(request.Data)), s.fileSize-min(s.fileSize, request.Offset))}
	default:
		s.writeOffsets = append(s.writeOffsets, request.Offset)
		for offset := 0; offset < len(request.Data); offset += pageSize {
			s.content[(request.Offset+uint64(offset))/uint64(pageSize)] = request.Data[offset]
		}
		return &protocol.Reply{Count: uint64(len(request.Data))}
	}
}

func (s *pageServer) getClientOptions() Options {
	return Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.isDown {
			return nil, unix.ECONNREFUSED
		}
		near, far := net.Pipe()
		go serveScriptWithWelcome(rpc.NewConn(far), protocol.Welcome{Session: s.session, Lease: time.Minute}, s.answerRequest)
		return near, nil
	}}
}

func (s *pageServer) requireContent(t *testing.T, expected map[uint64]byte) {
	t.Helper()
	s.update(func() { require.Equal(t, expected, s.content) })
}

func startPageServer(t *testing.T, writeTime time.Duration) (*pageServer, *Client) {
	s := &pageServer{content: map[uint64]byte{}, session: 1, writeTime: writeTime}
	c := New(s.getClientOptions())
	t.Cleanup(c.Close)
	synctest.Wait()
	return s, c
}

func (s *pageServer) beginOutage(c *Client) {
	s.update(func() { s.isDown = true })
	resetConnection(c)
	synctest.Wait()
}

func writeBackPage(c *Client, pageIndex uint64, value byte, mayWriteBehind bool) error {
	return c.WriteBack(&protocol.Request{
		Op: protocol.OpWrite, Flags: protocol.FlagPageCache, Target: protocol.Location{Base: mappedFile},
		Offset: pageIndex * uint64(os.Getpagesize()), Data: bytes.Repeat([]byte{value}, os.Getpagesize()),
	}, mayWriteBehind)
}

func TestWritebackOutlastsOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := startPageServer(t, 0)
		s.beginOutage(c)
		start, writer := time.Now(), c.NewWriter()
		require.NoError(t, writeBackPage(c, 0, 'a', false))
		require.NoError(t, writeBackPage(c, 0, 'b', false))
		require.ErrorIs(t, writer.Sync(mappedFile, 0, 0), unix.ETIMEDOUT)
		require.ErrorIs(t, c.FlushPages(mappedFile.ID, 0), unix.ETIMEDOUT)
		require.Less(t, time.Since(start), 30*time.Second)

		time.Sleep(time.Hour)
		s.update(func() { s.isDown = false })
		reply, err := c.Call(&protocol.Request{Op: protocol.OpRead, Target: protocol.Location{Base: mappedFile}})
		require.NoError(t, err)
		require.Equal(t, "b", string(reply.Data), "a read has overtaken the writeback")
		require.NoError(t, writer.Sync(mappedFile, 0, 0))
		require.NoError(t, c.FlushPages(mappedFile.ID, 0))
	})
}

func TestWritebackOfScatteredPagesOutlastsCallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := startPageServer(t, 100*time.Millisecond)
		start, expected := time.Now(), map[uint64]byte{}
		var group sync.WaitGroup
		for index := range uint64(1000) {
			expected[2*index] = 'a'
			group.Go(func() { assert.NoError(t, writeBackPage(c, 2*index, 'a', false)) })
		}
		group.Wait()
		require.Greater(t, time.Since(start), 2*CallTimeout)
		s.requireContent(t, expected)
	})
}

func TestWritebackNeedsNoSlotOfAnOrdinaryCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := startPageServer(t, 0)
		_, err := c.Call(&protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache | protocol.FlagExclusive})
		require.NoError(t, err)
		synctest.Wait()
		for range 2 * protocol.SlotCount {
			go func() { _, _ = c.Call(&protocol.Request{Op: protocol.OpUnlink}) }()
		}
		synctest.Wait()
		start := time.Now()
		require.NoError(t, writeBackPage(c, 0, 'a', false))
		require.Less(t, time.Since(start), time.Second)
		s.requireContent(t, map[uint64]byte{0: 'a'})
	})
}

func TestRecallWaitsForJoinedWriteback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := startPageServer(t, time.Second)
		expected := map[uint64]byte{}
		c.mu.Lock()
		c.holds.Add(mappedFile.ID, protocol.HoldPages)
		c.mu.Unlock()
		for index := range uint64(200) {
			expected[index] = byte(index)
			require.NoError(t, writeBackPage(c, index, byte(index), true))
		}
		c.mu.Lock()
		c.recalls.StartLocked(&protocol.Recall{Kind: protocol.HoldPages, Files: []protocol.FileID{mappedFile.ID}})
		dropped := c.recalls.ListPageDropsLocked()[0]
		c.mu.Unlock()
		<-dropped
		s.requireContent(t, expected)
		s.update(func() { require.LessOrEqual(t, len(s.writeOffsets), 2) })
	})
}

func TestLossOfAcknowledgedPagesIsReported(t *testing.T) {
	for expected, loseWrites := range map[unix.Errno]func(*pageServer){
		unix.EIO:    func(s *pageServer) { s.session++ },
		unix.ENOSPC: func(s *pageServer) { s.writeErrno = unix.ENOSPC },
	} {
		synctest.Test(t, func(t *testing.T) {
			s, c := startPageServer(t, 0)
			writer := c.NewWriter()
			s.beginOutage(c)
			require.NoError(t, writeBackPage(c, 0, 'a', true))
			s.update(func() {
				loseWrites(s)
				s.isDown = false
			})
			require.ErrorIs(t, c.FlushPages(mappedFile.ID, 0), expected)
			require.ErrorIs(t, writer.Sync(mappedFile, 0, 0), expected)
			s.requireContent(t, map[uint64]byte{})

			s.update(func() { s.writeErrno = 0 })
			require.NoError(t, writeBackPage(c, 0, 'b', false))
			require.NoError(t, writer.Sync(mappedFile, 0, 0))
			s.requireContent(t, map[uint64]byte{0: 'b'})
		})
	}
}

func TestSuccessorWritesAcknowledgedPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := startPageServer(t, 0)
		s.beginOutage(c)
		require.NoError(t, writeBackPage(c, 0, 'a', false))
		require.NoError(t, writeBackPage(c, 0, 'b', false))
		require.NoError(t, writeBackPage(c, 2, 'c', false))
		c.Suspend()
		state := c.Export(nil)
		successor, _ := Import(s.getClientOptions(), &state)
		s.update(func() { s.isDown = false })
		successor.Resume()
		successor.Close()
		s.requireContent(t, map[uint64]byte{0: 'b', 2: 'c'})
	})
}

func TestFirstPageIsWrittenLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := startPageServer(t, time.Second)
		require.NoError(t, writeBackPage(c, 1, 'a', true))
		synctest.Wait() // the other pages form one batch
		for index := range uint64(2 * writeback.MaxParallelWritebackCount) {
			require.NoError(t, writeBackPage(c, 2*index, 'a', true))
		}
		require.NoError(t, c.WaitForWriteback(mappedFile.ID, 0))
		s.update(func() { require.Zero(t, s.writeOffsets[2*writeback.MaxParallelWritebackCount]) })
	})
}

func TestWritebackOnSlowLinkHasOneUnansweredWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeTime = expiry.StallTime * 11 / 10
		_, c := startPageServer(t, writeTime)
		for index := range uint64(writeback.MaxWriteBehindSize / 2 / os.Getpagesize()) {
			require.NoError(t, writeBackPage(c, 1+index, 'a', true))
		}
		for c.findWriteEnd(mappedFile.ID) != nil {
			c.mu.Lock()
			unansweredSize := 0
			for _, pending := range c.calls {
				unansweredSize += len(pending.request.Data)
			}
			c.mu.Unlock()
			require.LessOrEqual(t, unansweredSize, protocol.MaxDataSize)
			time.Sleep(writeTime / 2)
		}
	})
}

// The kernel does not suspend writeback during an open with O_TRUNC.
func TestWritebackBeyondEndOfFileSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := startPageServer(t, 0)
		s.update(func() { s.fileSize = 1 })
		require.NoError(t, writeBackPage(c, 0, 'a', false))
		require.NoError(t, writeBackPage(c, 1, 'a', false))
	})
}
