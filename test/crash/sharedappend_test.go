package crash

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const appenderCount, appendSize = 6, 3000

// appender is a client with one append to the shared log.
type appender struct {
	*machine.Client
	request *protocol.Request
	reply   *protocol.Reply
}

// openSharedLog leaves the log's mark with the first appender.
func openSharedLog(m *machine.Machine, count int) (appenders []*appender) {
	for index := range count {
		client := m.NewClient(fmt.Sprint("appender", index))
		create := machine.NewRequest(protocol.OpCreate, "log")
		create.OpenFlags, create.Mode, create.Flags = unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND, 0o644, protocol.FlagDeferrable
		log := machine.GetFile(client.MustCall(create))
		// These clients answer no recall.
		client.MustCall(&protocol.Request{Op: protocol.OpRelease, Holds: []protocol.Hold{{File: log.Node.ID, Kind: protocol.HoldWrite, Count: 1}}})
		data := bytes.Repeat([]byte{'a' + byte(index)}, appendSize)
		appenders = append(appenders, &appender{Client: client, request: client.Number(newDeferrableAppend(log, string(data)), 1)})
	}
	return appenders
}

// checkSharedLog restarts the server, retransmits each append, and expects each once, where its first reply said.
func checkSharedLog(t *testing.T, m *machine.Machine, appenders []*appender) {
	require.NoError(t, m.Start())
	for _, a := range appenders {
		a.Resume()
		a.MustCall(&protocol.Request{Op: protocol.OpReplay, Flags: protocol.FlagComplete})
	}
	expected := make([]byte, len(appenders)*appendSize)
	for _, a := range appenders {
		if a.reply == nil { // an acknowledged append must be there without a retransmission
			var err error
			a.reply, err = a.Send(*a.request)
			require.NoError(t, err)
		}
		require.NoError(t, a.reply.GetError())
		require.Less(t, int(a.reply.Offset), len(expected))
		copy(expected[a.reply.Offset:], a.request.Data)
	}
	reader := appenders[0]
	require.Equal(t, describeData(expected), describeData(reader.ReadFile(reader.Open("log", unix.O_RDONLY))))
	m.Stop()
}

func TestDeferredAppendsOfSeveralClientsSurviveCrashes(t *testing.T) {
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m, random := machine.New(t, fileSystem), newRandom(t)
			for _, mode := range crashModes {
				for _, crashIndex := range []int{3, appenderCount, appenderCount + 1} {
					runSharedAppends(t, m, mode, random, crashIndex)
				}
			}
		})
	}
}

// runSharedAppends crashes once crashIndex appends are executed, or else after all replies.
// No flush ends before that many are executed, so it also shows that they share one.
func runSharedAppends(t *testing.T, m *machine.Machine, mode crashMode, random *rand.Rand, crashIndex int) {
	t.Logf("mode %s, crashIndex %d", mode, crashIndex)
	m.Initialize()
	injector := newInjector(t, m, mode, random)
	require.NoError(t, m.Start())
	all := openSharedLog(m, 1+appenderCount)
	all[0].MustCall(&protocol.Request{Op: protocol.OpSync, Target: all[0].request.Target})
	var executedCount atomic.Int32
	var hasTimedOut atomic.Bool
	allExecuted := make(chan struct{})
	injector.setTrigger(func(step machine.Step) bool {
		switch step.Name {
		case "sync log":
			select {
			case <-allExecuted:
			case <-time.After(10 * time.Second):
				hasTimedOut.Store(true)
			}
		case "executed":
			count := int(executedCount.Add(1))
			if count == min(crashIndex, appenderCount) {
				close(allExecuted)
			}
			return count == crashIndex
		}
		return false
	})
	var group sync.WaitGroup
	for _, a := range all[1:] {
		group.Go(func() { a.reply, _ = a.Send(*a.request) })
	}
	group.Wait()
	injector.finishCrash()
	require.False(t, hasTimedOut.Load(), "an append waited for another's flush before its execution")
	checkSharedLog(t, m, all)
}

// The end of a session removes its marks, after which recovery would keep an append that has no record.
func TestDeferredAppendDoesNotRelyOnMarkOfEndingSession(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.SyncInterval = time.Millisecond
	m.Initialize()
	var isArmed atomic.Bool
	endWritten, executed := make(chan struct{}), make(chan struct{})
	m.InterceptSteps(func(step machine.Step) error {
		if step.Name == "executed" && isArmed.Load() {
			close(executed)
		} else if step.Name == "sync log" && isArmed.Load() {
			close(endWritten)
			select {
			case <-executed:
			case <-time.After(time.Second):
			}
			return errors.New("the process is killed")
		}
		return nil
	})
	require.NoError(t, m.Start())
	all := openSharedLog(m, 2)
	time.Sleep(200 * time.Millisecond) // the tree is synced, so that redo no longer restores the log's size
	all[0].Open("flushes the log", 0)
	isArmed.Store(true)
	var group sync.WaitGroup
	group.Go(func() { _, _ = all[0].Send(protocol.Request{Op: protocol.OpGoodbye}) })
	<-endWritten
	all[1].reply, _ = all[1].Send(*all[1].request)
	group.Wait()
	m.Stop()
	m.InterceptSteps(nil)
	checkSharedLog(t, m, all[1:])
}
