package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	handoffFragmentSize = 1 << 20
	handoffHandleID     = 1
	ringReadOpcode      = 22
	ringWriteOpcode     = 23
)

// importIntoNewTables returns an unmounted file system with state, which has one handle.
func importIntoNewTables(state TableState) *fileSystem {
	fs := &fileSystem{device: new(kernel.Device), nodes: newNodeTable("root"), handles: handleTable{byID: map[uint64]*handle{}}, locks: newLockTable()}
	fs.importTables(&state, []*client.Writer{nil})
	return fs
}

// makeFragmentTransfer returns the full request with that index, as if this thread were an io_uring worker. The caller closes its thread.
func makeFragmentTransfer(fs *fileSystem, operation caller.Operation, index uint64) transfer {
	id := uint32(unix.Gettid())
	u := &upcall{fs: fs, header: &fuse.InHeader{Caller: fuse.Caller{Pid: id}}, thread: &thread{Thread: caller.NewThread(id)}, hasState: true}
	return transfer{
		upcall: u, handle: fs.handles.get(handoffHandleID), operation: operation,
		offset: index * handoffFragmentSize, size: handoffFragmentSize, origin: caller.RingWorker,
	}
}

// admitFragment decides on a worker's READ.
func admitFragment(fs *fileSystem, index uint64) fuse.Status {
	t := makeFragmentTransfer(fs, caller.Read, index)
	defer t.thread.Close()
	_, status := t.admitRead(retryKey{thread: t.header.Pid, size: handoffFragmentSize, offset: t.offset})
	return status
}

// SimulateFailureAcrossHandoff defers a failure in a shell's read, and exports that thread. It returns
// the failure that a successor has for that call, and the one for the identical call that follows.
func (o *Observer) SimulateFailureAcrossHandoff(failure fuse.Status, results *[2]fuse.Status) error {
	command := exec.Command("sh", "-c", "while read -r line; do echo; done")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return err
	}
	header := &fuse.InHeader{NodeId: fusedev.RootID, Caller: fuse.Caller{Pid: uint32(command.Process.Pid)}}
	var echoErr error
	startNextRead := func() {
		_, writeErr := input.Write([]byte{'\n'})
		_, readErr := output.Read(make([]byte, 1))
		echoErr = errors.Join(echoErr, writeErr, readErr)
		thread := caller.NewThread(header.Pid)
		defer thread.Close()
		for echoErr == nil {
			if call := thread.ReadSystemCall(); call.Number == unix.SYS_READ && call.StackPointer != 0 {
				return
			}
			time.Sleep(waitInterval)
		}
	}
	startNextRead()
	u := o.fs.beginUpcall(header)
	u.getSystemCall()
	u.getState().deferredFailures = []deferredFailure{{Status: failure}}
	exported := u.getState().export(header.Pid)
	u.end()
	for index := range results {
		successor, _ := newFileSystem(o, "/", Options{Logger: slog.Default()})
		successor.importTables(&TableState{Threads: []ThreadState{exported}}, nil)
		u = successor.beginUpcall(header)
		results[index] = u.getDeferredFailure(protocol.Node{})
		u.end()
		startNextRead()
	}
	return errors.Join(echoErr, input.Close(), command.Wait())
}

func TestDeferredFailureEndsWithItsCallAcrossHandoff(t *testing.T) {
	m := startObservedMount(t)
	var results [2]fuse.Status
	require.NoError(t, m.observer.Call("Observer.SimulateFailureAcrossHandoff", fuse.ENOENT, &results))
	require.Equal(t, [2]fuse.Status{fuse.ENOENT, fuse.OK}, results)
}

// makeSplitBuffer returns the data of three full requests and a partial one. Each byte is step times the index of its request.
func makeSplitBuffer(t *testing.T, step int) []byte {
	buffer := mapBuffer(t, make([]byte, 3*handoffFragmentSize+100))
	for offset := 0; offset < len(buffer); offset += handoffFragmentSize {
		copy(buffer[offset:], bytes.Repeat([]byte{byte(offset / handoffFragmentSize * step)}, handoffFragmentSize))
	}
	return buffer
}

func TestSplitRingAppendKeepsOtherData(t *testing.T) {
	m, otherData := startObservedMount(t), []byte("not in the kernel's size")
	for step := range 2 { // with 0, the first request cannot be told from a later one
		for _, mode := range []struct{ openFlags, writeFlags uint32 }{{0, unix.RWF_APPEND}, {unix.O_APPEND, 0}} {
			name := fmt.Sprintf("step=%d,openFlags=%#o", step, mode.openFlags)
			t.Run(name, func(t *testing.T) {
				descriptor, buffer := openFile(t, m.path+"/"+name, unix.O_WRONLY|unix.O_CREAT|unix.O_SYNC|int(mode.openFlags)), makeSplitBuffer(t, step)
				require.NoError(t, os.WriteFile(m.export+"/"+name, otherData, 0))
				require.EqualValues(t, len(buffer), runRingEntry(t, uring.Entry{
					Opcode: ringWriteOpcode, FD: int32(descriptor), Address: getBufferAddress(buffer), Length: uint32(len(buffer)), TransferFlags: mode.writeFlags,
				}))
				content, err := os.ReadFile(m.export + "/" + name)
				require.NoError(t, err)
				require.Equal(t, len(otherData)+len(buffer), len(content))
				require.True(t, bytes.HasPrefix(content, otherData) && bytes.HasSuffix(content, buffer), "the file differs from otherData and buffer")
			})
		}
	}
}

// queueSplitEntry puts a transfer of a registered file at offset zero in the queue of a new ring, and returns its buffer.
func queueSplitEntry(t *testing.T, opcode, entryFlags uint8) []byte {
	const fixedFileFlag = 1
	runtime.LockOSThread() // makeFragmentTransfer uses the thread's ID
	t.Cleanup(runtime.UnlockOSThread)
	buffer := makeSplitBuffer(t, 1)
	t.Cleanup(newTestRing(t, uring.Entry{Opcode: opcode, Flags: entryFlags | fixedFileFlag, Address: getBufferAddress(buffer), Length: uint32(len(buffer))}).close)
	return buffer
}

func simulateHandoff(fs *fileSystem) *fileSystem {
	state, _ := fs.exportTables()
	return importIntoNewTables(state)
}

func TestRingReadRetryAcrossHandoff(t *testing.T) {
	const asyncFlag = 16
	queueSplitEntry(t, ringReadOpcode, asyncFlag)
	fs := importIntoNewTables(TableState{Handles: []HandleState{{ID: handoffHandleID, Node: fusedev.RootID}}})
	require.Equal(t, fuse.EAGAIN, admitFragment(fs, 0), "the nonblocking attempt")
	require.Equal(t, fuse.OK, admitFragment(simulateHandoff(fs), 0), "the blocking attempt")
}

func TestSplitRingReadAcrossHandoff(t *testing.T) {
	queueSplitEntry(t, ringReadOpcode, 0)
	fs := importOpenFile()
	require.Equal(t, fuse.OK, admitFragment(fs, 0), "the first part")
	successor := simulateHandoff(fs)
	require.Equal(t, fuse.OK, admitFragment(successor, 1), "the second part")
	require.Equal(t, fuse.EAGAIN, admitFragment(successor, 9), "no read continues at this offset")
}

func TestAdoptRefusesStateOfUnsupportedVersion(t *testing.T) {
	for expected, volume := range map[string]VolumeState{
		"upgrade to 06d6d31 first": {},
		"volume unnumbered has unfinished writes": {
			Tables: TableState{HasSplitReads: true}, Client: client.SessionState{Volume: "unnumbered", RetainedWrites: []client.CallState{{Request: protocol.Request{Op: protocol.OpReplay}}}},
		},
		"volume unbounded has unfinished writes": {
			Tables: TableState{HasSplitReads: true, Threads: []ThreadState{{SplitWrite: SplitWriteState{Remaining: math.MaxUint64}}}}, Client: client.SessionState{Volume: "unbounded"},
		},
	} {
		_, _, err := Adopt(Options{}, &State{Volumes: []VolumeState{volume}}, -1, nil)
		require.ErrorContains(t, err, expected)
	}
}

// admitWriteFragment decides on a worker's WRITE of the request with that index in buffer.
func admitWriteFragment(fs *fileSystem, buffer []byte, index uint64) (transfer, fuse.Status) {
	t := makeFragmentTransfer(fs, caller.Write, index)
	defer t.thread.Close()
	_, status := t.admitWrite(unix.O_WRONLY|unix.O_DIRECT, buffer[t.offset:][:t.size])
	return t, status
}

// importOpenFile returns tables with one handle, on a file for which any offset may be that of an append.
func importOpenFile() *fileSystem {
	return importIntoNewTables(TableState{
		Nodes:   []NodeState{{ID: fusedev.RootID}},
		Handles: []HandleState{{ID: handoffHandleID, Node: fusedev.RootID}},
	})
}

func TestSplitRingWriteAcrossHandoff(t *testing.T) {
	buffer, fs := queueSplitEntry(t, ringWriteOpcode, 0), importOpenFile()
	for index := range uint64(3) {
		admitted, status := admitWriteFragment(fs, buffer, index)
		require.Equal(t, fuse.OK, status, "index %d", index)
		require.False(t, admitted.mustBeAtEnd, "index %d", index)
		if index == 2 {
			admitted.recordFailedWrite(unix.O_DIRECT, true)
		}
		fs = simulateHandoff(fs)
	}
	if kernel.LosesOffset(unix.O_DIRECT) {
		_, status := admitWriteFragment(fs, buffer, 0)
		require.Equal(t, fuse.EIO, status, "the repetition at the first offset")
	}
}
