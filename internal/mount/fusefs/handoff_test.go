package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/asyncio"
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testring"
)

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
	u.GetSystemCall()
	u.SyncState()
	u.threadState.walk.Restore(pathwalk.Snapshot{DeferredFailures: []pathwalk.DeferredFailure{{Status: failure}}}, inode.Finder{})
	exported := exportThread(header.Pid, u.Thread, u.threadState)
	u.End()
	for index := range results {
		successor, _ := newFileSystem(o, "/", Options{Logger: slog.Default()})
		successor.importTables(&TableState{Threads: []ThreadState{exported}}, nil)
		u = successor.beginUpcall(header)
		results[index] = u.GetDeferredFailure(protocol.Node{})
		u.End()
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

func TestSplitRingAppendKeepsOtherData(t *testing.T) {
	m, otherData := startObservedMount(t), []byte("not in the kernel's size")
	for step := range 2 { // with 0, the first request cannot be told from a later one
		for _, mode := range []struct{ openFlags, writeFlags uint32 }{{0, unix.RWF_APPEND}, {unix.O_APPEND, 0}} {
			name := fmt.Sprintf("step=%d,openFlags=%#o", step, mode.openFlags)
			t.Run(name, func(t *testing.T) {
				descriptor, buffer := openFile(t, m.path+"/"+name, unix.O_WRONLY|unix.O_CREAT|unix.O_SYNC|int(mode.openFlags)), testring.MakeSplitBuffer(t, step)
				require.NoError(t, os.WriteFile(m.export+"/"+name, otherData, 0))
				require.EqualValues(t, len(buffer), testring.RunEntry(t, uring.Entry{
					Opcode: testring.WriteOpcode, FD: int32(descriptor), Address: testring.GetAddress(buffer), Length: uint32(len(buffer)), TransferFlags: mode.writeFlags,
				}))
				content, err := os.ReadFile(m.export + "/" + name)
				require.NoError(t, err)
				require.Equal(t, len(otherData)+len(buffer), len(content))
				require.True(t, bytes.HasPrefix(content, otherData) && bytes.HasSuffix(content, buffer), "the file differs from otherData and buffer")
			})
		}
	}
}

func TestAdoptRefusesStateOfUnsupportedVersion(t *testing.T) {
	for expected, volume := range map[string]VolumeState{
		"upgrade to 06d6d31 first": {},
		"volume unnumbered has unfinished writes": {
			Tables: TableState{HasSplitReads: true}, Client: client.SessionState{Volume: "unnumbered", RetainedWrites: []client.CallState{{Request: protocol.Request{Op: protocol.OpReplay}}}},
		},
		"volume unbounded has unfinished writes": {
			Tables: TableState{HasSplitReads: true, Threads: []ThreadState{{SplitWrite: asyncio.SplitWriteState{Remaining: math.MaxUint64}}}}, Client: client.SessionState{Volume: "unbounded"},
		},
	} {
		_, _, err := Adopt(Options{}, &State{Volumes: []VolumeState{volume}}, -1, nil)
		require.ErrorContains(t, err, expected)
	}
}
