package crash

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// A deferred write whose payload stays out of the log is acknowledged while its outcome is pending, and the log passes it.

// retainingClient retains and replays writes as a mount of 06d6d31 does: only the positions in replies and in the Welcome end that.
type retainingClient struct {
	*machine.Client
	t        *testing.T
	retained []retainedWrite
	position uint64 // the highest of this epoch's replies
}

type retainedWrite struct {
	replay   protocol.Request
	position uint64
}

func (c *retainingClient) discardBefore(position uint64) {
	c.retained = slices.DeleteFunc(c.retained, func(write retainedWrite) bool { return write.position < position })
}

// sendRequest returns the error of a crash.
func (c *retainingClient) sendRequest(request protocol.Request) (*protocol.Reply, error) {
	reply, err := c.Send(request)
	if err != nil {
		return nil, err
	}
	require.NoError(c.t, reply.GetError(), "%v", request.Op)
	if deferral := reply.Deferral; deferral != nil {
		request.Replayed = &protocol.ReplayedChange{Op: request.Op, Number: deferral.Number, Time: deferral.Time}
		request.Op, request.Flags, request.Offset = protocol.OpReplay, 0, reply.Offset
		c.retained = append(c.retained, retainedWrite{request, deferral.Position})
	}
	c.position = max(c.position, reply.Position)
	c.discardBefore(c.position)
	return reply, nil
}

// replayWrites resumes the session. It returns the error of a crash.
func (c *retainingClient) replayWrites() error {
	witness := c.GetWitness()
	c.Resume()
	c.discardBefore(c.LostPosition)
	for _, write := range append(slices.Clip(c.retained), retainedWrite{replay: protocol.Request{Op: protocol.OpReplay, Flags: protocol.FlagComplete}}) {
		reply, err := c.Send(write.replay)
		if err != nil {
			c.SetWitness(witness) // a mount adopts the new epoch only after its replay
			return err
		}
		require.NoError(c.t, reply.GetError())
	}
	c.retained, c.position = nil, 0
	return nil
}

// pendingRun is a writer with two files, and another client whose calls flush the log.
type pendingRun struct {
	machine       *machine.Machine
	writer        *retainingClient
	other         *machine.Client
	large, small  machine.File
	otherFile     machine.File
	expectedLarge []byte
}

func startPendingRun(t *testing.T, m *machine.Machine) *pendingRun {
	require.NoError(t, m.Start())
	r := &pendingRun{machine: m, writer: &retainingClient{Client: m.NewClient("writer"), t: t}, other: m.NewClient("other")}
	r.otherFile = r.other.Open("other", 0)
	for name, file := range map[string]*machine.File{"large": &r.large, "small": &r.small} {
		create := machine.NewRequest(protocol.OpCreate, name)
		create.OpenFlags, create.Mode, create.Flags = unix.O_WRONLY|unix.O_CREAT, 0o644, protocol.FlagDeferrable
		*file = machine.GetFile(r.writer.MustCall(create))
	}
	return r
}

func newNumberedAppend(file machine.File, data []byte) *protocol.Request {
	request := newDeferrableAppend(file, string(data))
	request.IsNumbered = true
	return request
}

func newSync(file machine.File) *protocol.Request {
	return &protocol.Request{Op: protocol.OpSync, Target: protocol.Location{Base: file.Node}}
}

// appendLarge returns the request for the next size bytes of the large file.
func (r *pendingRun) appendLarge(size int) *protocol.Request {
	data := makeData(byte(len(r.expectedLarge)%251), size)
	r.expectedLarge = append(r.expectedLarge, data...)
	return newNumberedAppend(r.large, data)
}

func (r *pendingRun) newOtherLock() *protocol.Request {
	return newLockRequest(r.otherFile, protocol.OpLock, protocol.WriteLock)
}

func (r *pendingRun) requireContent(t *testing.T, name string, expected []byte, description string) {
	actual, err := os.ReadFile(r.machine.GetPath(name))
	require.NoError(t, err, description)
	require.Equal(t, describeData(expected), describeData(actual), description)
}

// makeScript returns the writer's requests. nil stands for a flush by the other client.
// The small file's mark ends and starts again while its earlier writes are still retained.
func (r *pendingRun) makeScript() []*protocol.Request {
	truncate := r.small.NewRequest(protocol.OpSetAttributes)
	truncate.Change = &protocol.AttributeChange{Mask: protocol.ChangeSize}
	rename := machine.NewRequest(protocol.OpRename, "large")
	rename.Destination = &protocol.Location{Path: "renamed"}
	return []*protocol.Request{
		r.appendLarge(largeSize), newNumberedAppend(r.small, []byte("old 1")), newNumberedAppend(r.small, []byte("old 2")), truncate,
		newNumberedAppend(r.small, []byte("new")), r.appendLarge(largeSize), r.appendLarge(100), nil,
		newSync(r.large), r.appendLarge(100), r.appendLarge(largeSize), nil, r.appendLarge(largeSize), rename,
	}
}

func TestDeferredPayloadsSurviveACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m, random := machine.New(t, fileSystem), newRandom(t)
			m.Options.LogSize = 1 << 20
			for step := 0; runPendingTrial(t, m, step, random); step++ {
				continue
			}
		})
	}
}

// runPendingTrial reports whether the script has reached the step with the index crashStep.
func runPendingTrial(t *testing.T, m *machine.Machine, crashStep int, random *rand.Rand) (hasCrashed bool) {
	m.Initialize()
	injector := newInjector(t, m, pick(random, crashModes...), random)
	description := fmt.Sprintf("step %d, mode %s, -seed %d", crashStep, injector.mode, *seed)
	r := startPendingRun(t, m)
	injector.setTrigger(triggerAt(crashStep))
	restartAndReplay := func() {
		hasCrashed = true
		for isFirst, err := true, errCrashed; err != nil; isFirst = false {
			injector.finishCrash()
			if isFirst && random.IntN(2) == 0 { // the lost position must outlast the intents
				require.NoError(t, m.Start(), description)
				m.CutPower()
			}
			injector = newInjector(t, m, pick(random, crashModes...), random)
			require.NoError(t, m.Start(), description)
			if isFirst {
				injector.setTrigger(triggerAt(random.IntN(40)))
			}
			err = r.writer.replayWrites()
		}
		injector.setTrigger(func(machine.Step) bool { return false })
		r.other.Resume()
	}
	for _, request := range r.makeScript() {
		send := r.writer.sendRequest
		if request == nil {
			request, send = r.other.Number(r.newOtherLock(), 0), r.other.Send
		} else {
			r.writer.Number(request, 0)
		}
		for _, err := send(*request); err != nil; _, err = send(*request) {
			require.True(t, injector.isCrashed.Load(), "%s: %v", description, err)
			restartAndReplay()
		}
	}
	injector.finishCrash()
	require.NoError(t, m.Start(), description)
	r.requireContent(t, "renamed", r.expectedLarge, description)
	r.requireContent(t, "small", []byte("new"), description)
	return hasCrashed
}

func TestDeferredPayloadDelaysOnlyItsOwnFile(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Initialize()
	var gates stepGates
	m.InterceptSteps(gates.intercept)
	r, reader := startPendingRun(t, m), m.NewClient("reader")
	written := r.writer.MustCall(r.appendLarge(largeSize)).Deferral
	isSyncing, continueSync := gates.addGate("payloads-written-back")
	lookup := startCall(t, reader, machine.NewRequest(protocol.OpLookup, "large"))
	<-isSyncing
	func() {
		defer continueSync(nil)
		r.other.Open("created", 0)
		r.writer.MustCall(newNumberedAppend(r.small, []byte("small")))
		require.LessOrEqual(t, r.writer.MustCall(newSync(r.small)).Position, written.Position, "a reply covers a payload that is not synced")
		requireNoReply(t, lookup)
	}()
	seen := <-lookup
	require.Greater(t, seen.Position, written.Position)
	require.EqualValues(t, largeSize, seen.GetLastEntry().Attributes.Size)
}

// Each of these follows a write that its client no longer replays, or whose mark and reply it stores.
func TestDeferredPayloadIsDurableAfter(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]func(*pendingRun){
		"the end of its session": func(r *pendingRun) { _, _ = r.writer.Send(protocol.Request{Op: protocol.OpGoodbye}) },
		"a planned stop":         func(r *pendingRun) { r.machine.Stop() },
		"a checkpoint": func(r *pendingRun) {
			for range 2 * r.machine.Options.LogSize / 4096 {
				r.other.MustCall(r.newOtherLock())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := machine.New(t, "ext4")
			m.Options.LogSize = 256 << 10
			m.Initialize()
			r := startPendingRun(t, m)
			require.NotNil(t, r.writer.MustCall(r.appendLarge(largeSize)).Deferral)
			finish(r)
			m.CutPower()
			require.NoError(t, m.Start())
			r.requireContent(t, "large", r.expectedLarge, name)
		})
	}
}

// The power fails as soon as a checkpoint is written. The client retransmits a write whose reply it has not got.
func TestDeferredPayloadPrecedesTheCheckpointWithItsReply(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.LogSize = 1 << 20
	m.Initialize()
	injector := newInjector(t, m, keepUnsynced, newRandom(t))
	r := startPendingRun(t, m)
	// A blocked call delays the checkpoint until the write has been executed.
	var gates stepGates
	isBlocked, continueCall := gates.addGate("intent-logged")
	injector.setTrigger(func(step machine.Step) bool {
		return gates.intercept(step) != nil || strings.HasPrefix(step.Name, "sync checkpoint")
	})
	blocker := m.NewClient("blocker")
	go func() { _, _ = blocker.Send(*blocker.Number(machine.NewRequest(protocol.OpUnlink, "small"), 0)) }()
	<-isBlocked
	for m.GetVolume().ReadStatistics().Log.UsedSize <= uint64(m.Options.LogSize/2) {
		r.other.MustCall(r.newOtherLock())
	}
	write := r.appendLarge(largeSize)
	r.writer.MustCall(write)
	continueCall(nil)
	require.Eventually(t, injector.isCrashed.Load, progressTimeout, time.Millisecond)
	injector.finishCrash()
	require.NoError(t, m.Start())
	require.NoError(t, r.writer.replayWrites())
	_, err := r.writer.sendRequest(*write)
	require.NoError(t, err)
	r.requireContent(t, "large", r.expectedLarge, "")
}

// All replays of a session have one request ID. The log is flushed after two of them, and the power fails again.
func TestDeferredPayloadsSurviveACrashDuringTheirReplay(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Initialize()
	r := startPendingRun(t, m)
	for range 2 {
		_, err := r.writer.sendRequest(*r.writer.Number(r.appendLarge(largeSize), 0))
		require.NoError(t, err)
	}
	witness := r.writer.GetWitness()
	m.CutPower()
	require.NoError(t, m.Start())
	r.writer.Resume()
	r.other.Resume()
	require.Len(t, r.writer.retained, 2)
	for _, write := range r.writer.retained {
		r.writer.MustCall(&write.replay)
	}
	r.other.MustCall(r.newOtherLock())
	m.CutPower()
	require.NoError(t, m.Start())
	r.writer.SetWitness(witness)
	require.NoError(t, r.writer.replayWrites())
	r.requireContent(t, "large", r.expectedLarge, "")
}
