package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

func makeFragment(id, index uint64, data string) protocol.Request {
	return protocol.Request{Op: protocol.OpFragment, StageID: id, Offset: index, Data: []byte(data)}
}

func (f *fixture) readAppended() []byte {
	content, err := os.ReadFile(filepath.Join(f.export, filePath))
	require.NoError(f.t, err)
	return content[fileSize:]
}

func TestWriteRunsOnlyWithExactlyItsFragments(t *testing.T) {
	f := startSingleLoop(t)
	c, _ := f.connectTLS()
	open := asRoot(makePathRequest(protocol.OpOpen, filePath))
	open.OpenFlags = unix.O_WRONLY
	write := makeFileRequest(protocol.OpWrite, c.requireSuccess(open))
	sendWrite := func(id, count uint64) protocol.Status {
		write.Flags, write.IsFragmented, write.StageID, write.Length = protocol.FlagAppend, true, id, count
		return c.requireSuccess(write).Status
	}
	for _, test := range []struct {
		indexes []uint64
		count   uint64
	}{{nil, 0}, {nil, 1}, {[]uint64{0}, 0}, {[]uint64{0}, 2}, {[]uint64{1}, 1}, {[]uint64{0, 2}, 2}, {[]uint64{0, 1}, 1}, {[]uint64{0, 1, 2, 3}, 5}} {
		for _, index := range test.indexes {
			c.requireSuccess(makeFragment(1, index, "x"))
		}
		require.Equal(t, protocol.StatusLate, sendWrite(1, test.count), "%+v", test)
	}

	for id := range uint64(maxFragmentedWriteCount + 1) {
		c.requireSuccess(makeFragment(id, 1, "second"))
	}
	c.requireSuccess(makeFragment(1, 0, "first "))
	for _, refused := range []protocol.Request{
		makeFragment(1, 0, "again"), makeFragment(1, protocol.MaxFragmentCount, "beyond"), makeFragment(1, 2, string(make([]byte, protocol.MaxDataSize))),
	} {
		require.Equal(t, unix.EINVAL, c.makeCall(refused).Errno)
	}
	require.Equal(t, protocol.StatusExecuted, sendWrite(1, 2))
	require.Equal(t, protocol.StatusLate, sendWrite(1, 2), "the fragments were used twice")
	require.Len(t, c.main.fragments.writes, maxFragmentedWriteCount-1)
	require.Equal(t, "first second", string(f.readAppended()))
}

// The writes go on until enough have had fragments. Every fifth of those loses them, or its connections.
func TestFragmentedAppendsRunOnce(t *testing.T) {
	f := startFixture(t, "tmpfs")
	c := client.New(client.Options{
		Volume: "volume", MountName: "writer", Logger: slog.New(slog.DiscardHandler), MaxSecondaryCount: protocol.MaxFragmentCount, MaxFragmentingRoundTrip: time.Hour,
		Dial: func(context.Context) (net.Conn, error) {
			near, far := connectLoopback(t)
			go f.server.ServeConnection(rpc.WrapSocket(far), "host")
			return rpc.WrapSocket(near), nil
		},
	})
	defer c.Close()
	var fragmentedCount atomic.Int32
	defer f.volume.WatchCalls(func(_ *session.Session, call metrics.Call) {
		if call.Request.Op != protocol.OpFragment || call.Request.Offset != 0 {
			return
		}
		count := fragmentedCount.Add(1)
		f.server.mu.Lock()
		defer f.server.mu.Unlock()
		for _, main := range f.server.volumes["volume"].mainConnections {
			if count%10 == 5 {
				main.fragments.take(call.Request.StageID, 0)
			} else if count%10 == 0 {
				main.cancel()
			}
		}
	})()
	open := asRoot(makePathRequest(protocol.OpOpen, filePath))
	open.OpenFlags = unix.O_WRONLY
	opened, err := c.Call(&open)
	require.NoError(t, err)
	writer, write, buffer := c.NewWriter(), makeFileRequest(protocol.OpWrite, opened), make([]byte, 600<<10)
	const unpacedSize = 64 << 20
	var expected []byte
	for start := time.Now(); fragmentedCount.Load() < 16; {
		require.Less(t, time.Since(start), testTimeout, "%d writes had fragments", fragmentedCount.Load())
		if len(expected) >= unpacedSize { // secondary connections may take long to come
			time.Sleep(100 * time.Millisecond)
		}
		write.Flags, write.Length, write.Data = protocol.FlagAppend|protocol.FlagDeferrable, 0, buffer[:len(buffer)-len(expected)%1000]
		_, _ = rand.Read(write.Data) // it never fails
		reply, err := writer.Write(&write)
		require.NoError(t, err)
		require.Zero(t, reply.Errno)
		expected = append(expected, write.Data...)
	}
	require.True(t, bytes.Equal(expected, f.readAppended()))
}

func TestClientsShareTheSecondaryConnections(t *testing.T) {
	f := startFixture(t, "tmpfs")
	main := f.connectPipe().main
	secondary := &connection{server: f.server, main: main}
	for _, test := range []struct {
		totalCount, ownCount int
		mayDial, mayKeep     bool
	}{
		{0, 60, true, true}, {maxSecondaryCount / 2, fairSecondaryCount - 1, true, true}, {maxSecondaryCount / 2, fairSecondaryCount, false, true},
		{maxSecondaryCount - 1, fairSecondaryCount + 1, false, false}, {maxSecondaryCount, fairSecondaryCount, false, true}, {maxSecondaryCount, 0, false, true},
	} {
		f.server.secondaries.count.Store(int64(test.totalCount))
		main.secondaries.count.Store(int32(test.ownCount))
		require.Equal(t, []bool{test.mayDial, test.mayKeep}, []bool{main.hasSecondaryShare(), secondary.hasSecondaryShare()}, "%+v", test)
	}
}
