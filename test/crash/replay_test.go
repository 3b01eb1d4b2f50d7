package crash

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

func newDeferrableAppend(file machine.File, data string) *protocol.Request {
	request := file.NewAppend([]byte(data))
	request.Flags |= protocol.FlagDeferrable
	return request
}

// sendDeferredAppend requires that the server defers the append, and returns the request that replays it.
func sendDeferredAppend(t *testing.T, writer *machine.Client, file machine.File, data string) *protocol.Request {
	replay := newDeferrableAppend(file, data)
	replay.IsNumbered = true
	reply := writer.MustCall(replay)
	require.NotNil(t, reply.Deferral)
	replay.Op, replay.Flags, replay.Offset = protocol.OpReplay, 0, reply.Offset
	replay.Replayed = &protocol.ReplayedChange{Op: protocol.OpWrite, Number: reply.Deferral.Number, Time: reply.Deferral.Time}
	return replay
}

func TestDeferredWritesOutlastTheTimeoutIfNoCallWaits(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.LogSize, m.Options.ReplayTimeout = 4<<20, time.Second
	m.Initialize()
	require.NoError(t, m.Start())
	writer := m.NewClient("writer")
	file := writer.Open("file", 0)
	writer.MustCall(newDeferrableAppend(file, "durable"))
	replay := sendDeferredAppend(t, writer, file, ", deferred")
	m.CutPower()
	m.Options.KeepsIdleMarks = false
	require.NoError(t, m.Start())

	time.Sleep(3 * m.Options.ReplayTimeout)
	writer.Resume()
	writer.MustCall(replay)
	writer.MustCall(&protocol.Request{Op: protocol.OpReplay, Flags: protocol.FlagComplete})
	require.Equal(t, "durable, deferred", string(writer.ReadFile(file)))
}

func TestReplayInProgressOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	const appendCount = 12
	m := machine.New(t, "ext4")
	m.Options.LogSize, m.Options.ReplayTimeout = 4<<20, time.Second
	m.Initialize()
	var isDiskSlow atomic.Bool
	m.InterceptSteps(func(step machine.Step) error {
		if step.Name == "executed" && isDiskSlow.Load() {
			time.Sleep(250 * time.Millisecond)
		}
		return nil
	})
	require.NoError(t, m.Start())
	writer, reader := m.NewClient("writer"), m.NewClient("reader")
	file := writer.Open("file", 0)
	writer.MustCall(newDeferrableAppend(file, "durable"))
	var replays []*protocol.Request
	for range appendCount {
		replays = append(replays, sendDeferredAppend(t, writer, file, "x"))
	}
	m.CutPower()
	require.NoError(t, m.Start())
	writer.Resume()
	reader.Resume()

	isDiskSlow.Store(true)
	writer.MustCall(replays[0])
	var replayer errgroup.Group
	replayer.Go(func() error {
		for _, replay := range append(replays[1:], &protocol.Request{Op: protocol.OpReplay, Flags: protocol.FlagComplete}) {
			reply, err := writer.Send(*replay)
			if err != nil {
				return err
			}
			if reply.Errno != 0 {
				return reply.Errno
			}
		}
		return nil
	})
	size := reader.LookUp("file").Attributes.Size
	require.NoError(t, replayer.Wait())
	require.EqualValues(t, len("durable")+appendCount, size)
}

func TestDeferredWritesWaitForAnOverdueFlush(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.LogSize, m.Options.FlushDelay = 4<<20, 10*time.Millisecond
	m.Initialize()
	var isDiskHung atomic.Bool
	diskFailure := make(chan struct{})
	m.InterceptSteps(func(step machine.Step) error {
		if step.Name == "sync log" && isDiskHung.Load() {
			<-diskFailure
			return errors.New("the disk has failed")
		}
		return nil
	})
	require.NoError(t, m.Start())
	writer := m.NewClient("writer")
	file := writer.Open("file", 0)
	writer.MustCall(newDeferrableAppend(file, "durable"))
	isDiskHung.Store(true)
	writer.MustCall(newDeferrableAppend(file, "deferred"))

	time.Sleep(11 * m.Options.FlushDelay)
	time.AfterFunc(time.Second, func() { close(diskFailure) })
	_, err := writer.Send(*writer.Number(newDeferrableAppend(file, "overdue"), 0))
	require.Error(t, err, "a write was acknowledged over 100 ms after one that is not durable")
}

func TestWritesAreDurableAfterTheEndOfDeferral(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.LogSize = 4 << 20
	m.Initialize()
	for _, lastData := range []string{"", ", later"} {
		opened, err := volume.Open(m.Options)
		require.NoError(t, err)
		m.Serve(opened)
		writer, name := m.NewClient("writer"+lastData), "file"+lastData
		file := writer.Open(name, 0)
		writer.MustCall(newDeferrableAppend(file, "durable"))
		sendDeferredAppend(t, writer, file, ", deferred")
		require.NoError(t, opened.EndDeferral())
		if lastData != "" {
			writer.MustCall(newDeferrableAppend(file, lastData))
		}
		require.Error(t, opened.Fail(errors.New("handed over")))
		m.Stop()
		_ = opened.Close() // it repeats the failure

		require.NoError(t, m.Start())
		content, err := os.ReadFile(m.GetPath(name))
		require.NoError(t, err)
		require.Equal(t, "durable, deferred"+lastData, string(content))
		m.Stop()
	}
}
