package fusefs

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/test/testring"
)

const handoffFragmentCount = 4

// SimulatedWrite is the call of testdata/write-i386.c in the thread ThreadID, on the handle that was opened last.
type SimulatedWrite struct {
	ThreadID, OpenFlags uint32
	Step                int
}

func makeFragment(index, step int) []byte {
	return bytes.Repeat([]byte{byte(index * step)}, testring.FragmentSize)
}

// SimulateWriteAcrossHandoffs runs the handler of each request of write, with a handoff between any two.
func (o *Observer) SimulateWriteAcrossHandoffs(write SimulatedWrite, totalCount *uint32) error {
	fs := o.fs
	fs.handles.mu.Lock()
	handleID := fs.handles.lastID
	fs.handles.mu.Unlock()
	for index := range handoffFragmentCount {
		target, data := fs.handles.getOpen(handleID), makeFragment(index, write.Step)
		in := &fuse.WriteIn{
			InHeader: fuse.InHeader{NodeId: target.Node.ID, Caller: fuse.Caller{Pid: write.ThreadID}},
			Fh:       handleID, Offset: uint64(index * testring.FragmentSize), Flags: write.OpenFlags,
		}
		count, status := fs.Write(nil, in, data)
		if !status.Ok() {
			return fmt.Errorf("write fragment %d: %w", index, unix.Errno(status))
		}
		*totalCount += count
		state := exportWriteState(fs, target, write.ThreadID)
		fs, _ = newFileSystem(o, "/", Options{Logger: slog.Default()})
		fs.device.Connection = o.fs.device.Connection
		fs.importTables(state, []*client.Writer{target.Writer})
	}
	return nil
}

// exportWriteState returns the part of the tables that a write needs. Unlike exportTables, it may run beside handlers.
func exportWriteState(fs *fileSystem, target *openHandle, threadID uint32) *TableState {
	thread, threadState := fs.threads.Acquire(threadID)
	defer thread.Release()
	state := &TableState{Handles: []HandleState{target.export()}, Threads: []ThreadState{exportThread(threadID, thread, threadState)}}
	state.Nodes, state.Clock, state.LastNodeID = fs.nodes.Export(pagecache.ExportFileLocked)
	return state
}

// startBlockedWriter returns the ID of a 32-bit process that stays in its write, since the pipe is full.
func startBlockedWriter(t *testing.T, program string) uint32 {
	command := exec.Command(program)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	})
	_, err = pipe.Read(make([]byte, 1))
	require.NoError(t, err)
	return uint32(command.Process.Pid)
}

func TestSplitWriteOf32BitProgramAcrossHandoffs(t *testing.T) {
	m := startObservedMount(t)
	for step := range 2 { // with 0, every fragment equals the start of the buffer
		program := t.TempDir() + "/write"
		output, err := exec.Command("gcc", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector",
			fmt.Sprint("-DFRAGMENT_COUNT=", handoffFragmentCount), fmt.Sprint("-DSTEP=", step), "-o", program, "testdata/write-i386.c").CombinedOutput()
		require.NoError(t, err, "%s", output)
		var expected []byte
		for index := range handoffFragmentCount {
			expected = append(expected, makeFragment(index, step)...)
		}
		for _, flags := range []int{unix.O_WRONLY | unix.O_SYNC, unix.O_WRONLY | unix.O_SYNC | unix.O_APPEND} {
			name := fmt.Sprintf("step=%d,flags=%#o", step, flags)
			t.Run(name, func(t *testing.T) {
				write := SimulatedWrite{startBlockedWriter(t, program), uint32(flags), step}
				openFile(t, m.path+"/"+name, flags|unix.O_CREAT)
				var count uint32
				require.NoError(t, m.observer.Call("Observer.SimulateWriteAcrossHandoffs", write, &count))
				require.EqualValues(t, len(expected), count)
				content, err := os.ReadFile(m.export + "/" + name)
				require.NoError(t, err)
				require.Equal(t, len(expected), len(content))
				require.True(t, bytes.Equal(expected, content), "the file differs from the buffer")
			})
		}
	}
}
