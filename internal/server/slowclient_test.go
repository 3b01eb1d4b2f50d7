package server

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// slowConn carries 2 MiB a second in each direction.
type slowConn struct{ net.Conn }

const slowByteTime = time.Second / (2 << 20)

func (c slowConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(count) * slowByteTime)
	return count, err
}

func (c slowConn) Write(data []byte) (size int, err error) {
	for err == nil && size < len(data) {
		var count int
		count, err = c.Conn.Write(data[size:min(size+64<<10, len(data))])
		time.Sleep(time.Duration(count) * slowByteTime)
		size += count
	}
	return size, err
}

func startSlowMount(t *testing.T, s *Server) *testMount {
	return &testMount{t: t, Client: client.New(client.Options{Volume: "volume", MountName: "slow", Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go s.ServeConnection(far, "host")
		return slowConn{near}, nil
	}})}
}

func (m *testMount) overwriteFile(file *protocol.Reply, data []byte) {
	assert.Zero(m.t, m.callFile(file, protocol.Request{Op: protocol.OpWrite, Data: data}))
}

func (m *testMount) readRange(file *protocol.Reply, offset, length uint64) []byte {
	data := make([]byte, length)
	request := &protocol.Request{Op: protocol.OpRead, Target: protocol.Location{Base: file.GetLastEntry().Node}, Handle: file.Handle, Offset: offset, Length: length}
	reply, tail, err := m.ReadParts(request, length, data[:1])
	if !assert.NoError(m.t, err) || !assert.Zero(m.t, reply.Errno) {
		return nil
	}
	return data[:len(reply.Data)+tail.MoveTo(data[len(reply.Data):])]
}

const (
	slowTransferSize = 32 << 20
	maxLockWaitTime  = 7 * time.Second // the limit on a contended transfer, and the longest gap between parts
)

// runWithFreeSpace serves a file system of its own, in which files can take about freeSize bytes.
func runWithFreeSpace(t *testing.T, freeSize int, test func(*testing.T, *Server)) {
	const stateSize = 20 << 20
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", stateSize+freeSize)), "this test needs root, to mount tmpfs")
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	synctest.Test(t, func(t *testing.T) { runInDirectory(t, directory, nil, test) })
}

func TestSlowReadTakesNoSpaceFromWrites(t *testing.T) {
	const otherSize = 2 * slowTransferSize
	runWithFreeSpace(t, slowTransferSize+otherSize+8<<20, func(t *testing.T, s *Server) {
		slow, fast := startSlowMount(t, s), startMount(t, s, "fast")
		defer slow.Close()
		defer fast.Close()
		file, slowFile := fast.openFile("file"), slow.openFile("file")
		fast.overwriteFile(file, make([]byte, slowTransferSize))
		result := make(chan []byte, 1)
		go func() { result <- slow.readRange(slowFile, 0, slowTransferSize) }()
		time.Sleep(time.Second)
		assert.Zero(t, fast.callFile(file, protocol.Request{Op: protocol.OpAllocate, Offset: slowTransferSize, Length: otherSize}))
		assert.Empty(t, result, "the allocation waited for the whole read")
		require.Len(t, <-result, slowTransferSize)
	})
}

// Less than twice the size of the transfer is free.
func TestSlowReadIsAtomicAndYieldsItsLock(t *testing.T) {
	runWithFreeSpace(t, 2*slowTransferSize+8<<20, func(t *testing.T, s *Server) {
		const offset = 4099
		slow, fast := startSlowMount(t, s), startMount(t, s, "fast")
		defer slow.Close()
		defer fast.Close()
		file, content := fast.openFile("file"), bytes.Repeat([]byte("0123456789a"), slowTransferSize/11)
		fast.overwriteFile(file, content)
		result := make(chan []byte, 1)
		slowFile := slow.openFile("file")
		go func() { result <- slow.readRange(slowFile, offset, slowTransferSize) }()
		time.Sleep(time.Second)
		start := time.Now()
		fast.overwriteFile(file, bytes.Repeat([]byte("x"), slowTransferSize))
		assert.Less(t, time.Since(start), maxLockWaitTime)
		require.True(t, bytes.Equal(content[offset:], <-result), "the read differs from the content at its start")
	})
}

// A known issue: with no room for a copy, only the lock keeps the read atomic.
func TestSlowReadKeepsItsLockWithoutMemory(t *testing.T) {
	defer membuffer.RefuseAllocations()()
	runWithServer(t, func(t *testing.T, s *Server) {
		slow, fast := startSlowMount(t, s), startMount(t, s, "fast")
		defer slow.Close()
		defer fast.Close()
		file, slowFile, content := fast.openFile("file"), slow.openFile("file"), make([]byte, slowTransferSize)
		fast.overwriteFile(file, content)
		result := make(chan []byte, 1)
		go func() { result <- slow.readRange(slowFile, 0, slowTransferSize) }()
		time.Sleep(time.Second)
		start := time.Now()
		fast.overwriteFile(file, []byte("x"))
		assert.Greater(t, time.Since(start), maxLockWaitTime)
		require.True(t, bytes.Equal(content, <-result), "the read differs from the content at its start")
	})
}

func TestSlowWriteIsAtomicAndYieldsItsLock(t *testing.T) {
	checkSlowWrite(t, slowTransferSize+8<<20)
}

func TestSlowWriteUsesAStageWithoutMemory(t *testing.T) {
	defer membuffer.RefuseAllocations()()
	checkSlowWrite(t, 4*slowTransferSize)
}

func checkSlowWrite(t *testing.T, freeSize int) {
	runWithFreeSpace(t, freeSize, func(t *testing.T, s *Server) {
		slow, fast := startSlowMount(t, s), startMount(t, s, "fast")
		defer slow.Close()
		defer fast.Close()
		file, slowFile, content := fast.openFile("file"), slow.openFile("file"), bytes.Repeat([]byte("x"), slowTransferSize)
		fast.overwriteFile(file, []byte("old"))
		var group sync.WaitGroup
		group.Go(func() { slow.overwriteFile(slowFile, content) })
		time.Sleep(time.Second)
		start := time.Now()
		assert.Equal(t, "old", string(fast.readRange(file, 0, 10)))
		assert.Less(t, time.Since(start), maxLockWaitTime)
		group.Wait()
		require.True(t, bytes.Equal(content, fast.readRange(file, 0, slowTransferSize+1)), "the file differs from the written data")
	})
}

// More calls than a client has read tokens wait for the lock of its own write.
func TestCallsBehindLargeWriteDelayNoOtherCall(t *testing.T) {
	onStep := func(name string) error {
		if name == "part-written" {
			time.Sleep(time.Second)
		}
		return nil
	}
	runWithSteps(t, onStep, func(t *testing.T, s *Server) {
		m := startMount(t, s, "mount")
		defer m.Close()
		file, start := m.openFile("file"), time.Now()
		var group sync.WaitGroup
		group.Go(func() { m.overwriteFile(file, make([]byte, 3*protocol.MaxDataSize)) })
		time.Sleep(100 * time.Millisecond)
		for range protocol.MaxCallCount {
			group.Go(func() {
				assert.Zero(t, m.call(protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: "file"}}))
			})
		}
		time.Sleep(time.Millisecond)
		assert.Zero(t, m.call(protocol.Request{Op: protocol.OpLookup}))
		assert.Less(t, time.Since(start), time.Second)
		group.Wait()
	})
}
