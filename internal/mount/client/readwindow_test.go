package client

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/transfer"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// linkModel is a server that refuses secondary connections, behind a link that carries its frames in order.
type linkModel struct {
	bytesPerSecond    int
	latency, diskTime time.Duration
	// changesDataVersion: each reply has another data version, as if other files were being changed.
	changesDataVersion bool

	readCount, sentSize, dropCount atomic.Int64
}

func makeFileData(offset, length uint64) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte((offset + uint64(index)) % 251)
	}
	return data
}

func (l *linkModel) EvictFiles([]protocol.FileID) {}
func (l *linkModel) DrainReleases()               {}
func (l *linkModel) DropPages([]protocol.FileID)  { l.dropCount.Add(1) }

func (l *linkModel) serve(stream *rpc.Conn) {
	defer stream.Close()
	start, queue := time.Now(), make(chan *protocol.Reply, protocol.MaxCallCount)
	defer close(queue)
	go func() {
		for reply := range queue {
			time.Sleep(reply.Clock + l.latency - time.Since(start))
			time.Sleep(time.Duration(len(reply.Data)) * time.Second / time.Duration(l.bytesPerSecond))
			stream.Send(reply)
		}
	}()
	_ = stream.Read(new(protocol.Hello)) // the next Read fails too
	time.Sleep(l.latency)
	stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute})
	for request := new(protocol.Request); stream.Read(request) == nil; request = new(protocol.Request) {
		reply := &protocol.Reply{Tag: request.Tag}
		if request.Op == protocol.OpRead {
			time.Sleep(l.diskTime)
			reply.Granted, reply.GrantedFile, reply.Offset = protocol.HoldPages, protocol.FileID{Inode: 1}, 1
			reply.Data = makeFileData(request.Offset, request.Length)
			l.sentSize.Add(int64(request.Length))
			if readCount := l.readCount.Add(1); l.changesDataVersion {
				reply.Count = uint64(readCount)
			}
		}
		reply.Clock = time.Since(start)
		queue <- reply
	}
}

// readPages reads windowCount times 1 MiB on each of threadCount goroutines, and returns the bytes needed.
func (l *linkModel) readPages(t *testing.T, threadCount, windowCount int) (neededSize int64) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Options{Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			go l.serve(rpc.NewConn(far))
			return near, nil
		}})
		c.SetKernel(l)
		time.Sleep(time.Second)
		var group sync.WaitGroup
		for range threadCount {
			group.Go(func() {
				for index := range uint64(windowCount) {
					request := &protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache, Offset: index << 20, Length: 1 << 20}
					reply, _, err := c.ReadParts(request, request.Length, make([]byte, request.Length))
					assert.True(t, err == nil && bytes.Equal(makeFileData(request.Offset, request.Length), reply.Data), "window %d: %v", index, err)
				}
			})
		}
		group.Wait()
		assert.Zero(t, l.dropCount.Load(), "the page lease has ended")
		c.Close()
		time.Sleep(time.Minute)
	})
	return int64(threadCount * windowCount << 20)
}

// 4,000 mounts that share 360 MiB/s get 92 KiB/s each.
func TestCongestedLinkKeepsPageLease(t *testing.T) {
	for name, link := range map[string]*linkModel{"quiet volume": {}, "busy volume": {changesDataVersion: true}} {
		t.Run(name, func(t *testing.T) {
			link.bytesPerSecond = 92 << 10
			neededSize := link.readPages(t, 1, 5)
			require.Equal(t, neededSize, link.sentSize.Load())
		})
	}
}

func TestConcurrentReadsShareReadWindow(t *testing.T) {
	link := &linkModel{bytesPerSecond: 256 << 10}
	neededSize := link.readPages(t, 8, 2)
	require.Equal(t, neededSize, link.sentSize.Load())
}

// Smaller parts would only multiply the waits for the distance or the disk.
func TestReadWindowGrowsWithoutCongestion(t *testing.T) {
	const windowCount = 10
	for name, link := range map[string]*linkModel{"fast": {}, "distant": {latency: 600 * time.Millisecond}, "slow disk": {diskTime: 200 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			link.bytesPerSecond = 1 << 30
			link.readPages(t, 1, windowCount)
			require.LessOrEqual(t, link.readCount.Load(), int64(windowCount*transfer.MaxParallelPartCount+1))
		})
	}
}
