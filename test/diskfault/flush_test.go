package diskfault

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// sendWithFailure restarts the server and sends request, whose step at index
// gives EIO, as do all later ones if isPermanent. It returns the reply or nil,
// and whether the request had that many steps.
func sendWithFailure(t *testing.T, m *machine.Machine, client *machine.Client, request *protocol.Request, index int, isPermanent bool) (*protocol.Reply, bool) {
	var isArmed atomic.Bool
	var stepCount atomic.Int64
	m.InterceptSteps(func(machine.Step) error {
		if isArmed.Load() {
			if current := int(stepCount.Add(1) - 1); current == index || current > index && isPermanent {
				return unix.EIO
			}
		}
		return nil
	})
	restartServer(t, m, client)
	m.InterceptSteps(nil)
	isArmed.Store(true)
	reply, _ := client.Send(*request)
	return reply, int(stepCount.Load()) > index
}

// The failure happens once, so a server that retried would succeed.
func TestFailedFlushIsNeverReportedAsSuccess(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", 0)
		var content []byte
		for step := 0; ; step++ {
			request := client.Number(file.NewAppend(fmt.Append(nil, step, ",")), 0)
			reply, hasFailed := sendWithFailure(t, m, client, request, step, false)
			if !hasFailed {
				require.NotZero(t, step)
				return
			}
			require.Nil(t, reply, "step %d", step)
			require.Error(t, client.Connect(), "a server whose flush failed still serves")

			restartServer(t, m, client)
			reply, err := client.Send(*request)
			require.NoError(t, err)
			require.EqualValues(t, len(content), reply.Offset)
			content = append(content, request.Data...)
			requireContent(t, m, "file", content)
		}
	})
}

// The loop device fails every write to a block that was free, like a thin
// volume whose pool is exhausted. The journal and the log keep working, and the
// kernel marks the unwritten pages clean.
func TestDeviceWriteErrorLosesNoAcknowledgedData(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		m.RemoveWriteCache()
		require.NoError(t, m.Start())
		client := m.NewClient("client")
		file := client.Open("file", 0)
		endErrors := m.FailWritesToFreeBlocks()

		// The call that meets the error is the first without a reply.
		var content []byte
		var request *protocol.Request
		for err := error(nil); err == nil; {
			require.Less(t, len(content), 4*logSize, "no call noticed the write errors")
			request = client.Number(file.NewAppend(makeData(protocol.MaxDataSize)), 0)
			content = append(content, request.Data...)
			_, err = client.Send(*request)
		}
		endErrors()

		restartServer(t, m, client) // with the same page cache
		reply, err := client.Send(*request)
		require.NoError(t, err)
		require.NoError(t, reply.GetError())
		m.CutPower()
		restartServer(t, m, client)
		requireContent(t, m, "file", content)
	})
}

// One call hangs after its intent, others fill the log behind it and wait for
// room, and then it fails. They must all end.
func TestHungCallThatFailsStopsTheVolume(t *testing.T) {
	m := startMachine(t, "ext4")
	var shouldHang atomic.Bool
	isHung, failure := make(chan struct{}), make(chan error)
	m.InterceptSteps(func(step machine.Step) error {
		if !strings.HasSuffix(step.Name, " log") && shouldHang.CompareAndSwap(true, false) {
			close(isHung)
			return <-failure
		}
		return nil
	})
	restartServer(t, m)
	hungClient, client := m.NewClient("hung"), m.NewClient("client")
	file := client.Open("file", 0)
	var group sync.WaitGroup
	shouldHang.Store(true)
	group.Go(func() { _, _ = hungClient.Send(*hungClient.Number(newMakeNode("directory", unix.S_IFDIR, ""), 0)) })
	<-isHung
	replies := make(chan struct{}, 2*logSize/protocol.MaxDataSize)
	group.Go(func() {
		for range cap(replies) {
			if _, err := client.Send(*client.Number(file.NewAppend(makeData(protocol.MaxDataSize)), 0)); err == nil {
				replies <- struct{}{}
			}
		}
	})
	for previousCount := -1; previousCount < len(replies); time.Sleep(time.Second) {
		previousCount = len(replies)
	}
	require.Less(t, len(replies), cap(replies), "the log was truncated above an unfinished intent")
	failure <- unix.EIO
	group.Wait()
	hang := time.AfterFunc(time.Minute, func() {
		_ = loopimage.DetachMounts(filepath.Dir(m.Image.Path)) // the cleanup would hang too
		panic("--- FAIL: the server does not stop")
	})
	defer hang.Stop()
	m.Stop()
}
