package asyncio

import (
	"runtime"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/test/testring"
)

// testFile is an open file of an unmounted volume.
type testFile struct {
	File
	dispatcher *Dispatcher
}

// importOpenFile returns a file for which any offset may be that of an append.
func importOpenFile() *testFile {
	nodes := inode.NewTable("root", pagecache.AllocateNode)
	file, pages := nodes.Get(fusedev.RootID), pagecache.NewManager(nil, nodes, nil, nil, nil, nil)
	pages.ImportFile(file, &inode.NodeState{})
	return &testFile{File{Handle: &inode.Handle{ID: 1, Node: file}}, &Dispatcher{pages: pages, device: new(kernel.Device)}}
}

// simulateHandoff returns file as a successor has it.
func simulateHandoff(file *testFile) *testFile {
	successor := importOpenFile()
	successor.Restore(file.Export())
	return successor
}

// makeFragmentTransfer returns the full request with that index, as if this thread were an io_uring worker. The caller closes its thread.
func makeFragmentTransfer(file *testFile, operation caller.Operation, index uint64) transfer {
	id := uint32(unix.Gettid())
	u := &upcall.Request{Header: &fuse.InHeader{Caller: fuse.Caller{Pid: id}}, Thread: &upcall.Thread{Thread: caller.NewThread(id)}}
	return transfer{
		Request: u, dispatcher: file.dispatcher, file: &file.File, operation: operation,
		offset: index * testring.FragmentSize, size: testring.FragmentSize, origin: caller.RingWorker,
	}
}

// admitFragment decides on a worker's READ.
func admitFragment(file *testFile, index uint64) fuse.Status {
	t := makeFragmentTransfer(file, caller.Read, index)
	defer t.Thread.Close()
	_, status := t.classifyRead(retryKey{thread: t.Header.Pid, size: testring.FragmentSize, offset: t.offset})
	return status
}

// queueSplitEntry puts a transfer of a registered file at offset zero in the queue of a new ring, and returns its buffer.
func queueSplitEntry(t *testing.T, opcode, entryFlags uint8) []byte {
	const fixedFileFlag = 1
	runtime.LockOSThread() // makeFragmentTransfer uses the thread's ID
	t.Cleanup(runtime.UnlockOSThread)
	buffer := testring.MakeSplitBuffer(t, 1)
	t.Cleanup(testring.New(t, uring.Entry{Opcode: opcode, Flags: entryFlags | fixedFileFlag, Address: testring.GetAddress(buffer), Length: uint32(len(buffer))}).Close)
	return buffer
}

func TestRingReadRetryAcrossHandoff(t *testing.T) {
	const asyncFlag = 16
	queueSplitEntry(t, testring.ReadOpcode, asyncFlag)
	file := importOpenFile()
	require.Equal(t, fuse.EAGAIN, admitFragment(file, 0), "the nonblocking attempt")
	require.Equal(t, fuse.OK, admitFragment(simulateHandoff(file), 0), "the blocking attempt")
}

func TestSplitRingReadAcrossHandoff(t *testing.T) {
	queueSplitEntry(t, testring.ReadOpcode, 0)
	file := importOpenFile()
	require.Equal(t, fuse.OK, admitFragment(file, 0), "the first part")
	successor := simulateHandoff(file)
	require.Equal(t, fuse.OK, admitFragment(successor, 1), "the second part")
	require.Equal(t, fuse.EAGAIN, admitFragment(successor, 9), "no read continues at this offset")
}

// admitWriteFragment decides on a worker's WRITE of the request with that index in buffer.
func admitWriteFragment(file *testFile, buffer []byte, index uint64) (transfer, fuse.Status) {
	t := makeFragmentTransfer(file, caller.Write, index)
	defer t.Thread.Close()
	_, status := t.classifyWrite(unix.O_WRONLY|unix.O_DIRECT, buffer[t.offset:][:t.size])
	return t, status
}

func TestSplitRingWriteAcrossHandoff(t *testing.T) {
	buffer, file := queueSplitEntry(t, testring.WriteOpcode, 0), importOpenFile()
	for index := range uint64(3) {
		admitted, status := admitWriteFragment(file, buffer, index)
		require.Equal(t, fuse.OK, status, "index %d", index)
		require.False(t, admitted.mustBeAtEnd, "index %d", index)
		if index == 2 {
			admitted.recordFailedWrite(unix.O_DIRECT, true)
		}
		file = simulateHandoff(file)
	}
	if kernel.LosesOffset(unix.O_DIRECT) {
		_, status := admitWriteFragment(file, buffer, 0)
		require.Equal(t, fuse.EIO, status, "the repetition at the first offset")
	}
}
