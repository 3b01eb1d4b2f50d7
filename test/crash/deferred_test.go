package crash

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// scriptedChange is one call through a descriptor.
type scriptedChange struct {
	request    protocol.Request
	isDeferred bool // it extends the file
}

func writeAt(offset uint64, size int) scriptedChange {
	return scriptedChange{request: protocol.Request{Op: protocol.OpWrite, Offset: offset, Data: makeData(byte(offset)+byte(size), size)}}
}

func setAttributes(change protocol.AttributeChange) scriptedChange {
	return scriptedChange{request: protocol.Request{Op: protocol.OpSetAttributes, Change: &change}}
}

func setSize(size uint64) scriptedChange {
	return setAttributes(protocol.AttributeChange{Mask: protocol.ChangeSize, Size: size})
}

func setMode(mode uint32) scriptedChange {
	return setAttributes(protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: mode})
}

func setXattr(name string, flags uint32, value []byte) scriptedChange {
	return scriptedChange{request: protocol.Request{Op: protocol.OpSetXattr, Name: name, Mode: flags, Data: value}}
}

func removeXattr(name string) scriptedChange {
	return scriptedChange{request: protocol.Request{Op: protocol.OpRemoveXattr, Name: name}}
}

func extendAt(offset uint64, size int) scriptedChange {
	return scriptedChange{writeAt(offset, size).request, true}
}

func hasUnloggedPayload(change scriptedChange) bool {
	return change.isDeferred && len(change.request.Data) >= largeSize
}

// changeScript is the calls between an open and its close.
type changeScript struct {
	name, file string
	openFlags  uint32
	setUp      func(*fixture) error
	changes    []scriptedChange
}

var oldTimes = protocol.AttributeChange{Mask: protocol.ChangeTimes, ModifyTime: protocol.Timestamp{Seconds: 5}}

var changeScripts = []changeScript{
	{name: "assembler", file: "new", changes: []scriptedChange{
		extendAt(200_000, 10), writeAt(64, 9000), writeAt(100_000, 5000), writeAt(0, 5000), setSize(3000), extendAt(9000, 100), setSize(50_000), writeAt(2000, 20_000),
	}},
	{name: "archiver", file: "empty/new", setUp: setDefaultACL, changes: []scriptedChange{
		extendAt(0, 5000), setAttributes(oldTimes), setXattr("user.new", unix.XATTR_CREATE, []byte("new")), setXattr(accessACL, 0, makeACL(5)),
		setXattr("user.new", unix.XATTR_REPLACE, []byte("newer")), setMode(0o444), removeXattr(accessACL), setAttributes(newOwner),
	}},
	{name: "truncating open", file: "file", openFlags: unix.O_TRUNC, changes: []scriptedChange{
		extendAt(0, 10), removeXattr("user.old"), writeAt(8000, 3000), writeAt(0, 9000), setSize(0), extendAt(20_000, 1),
	}},
	{name: "existing data", file: "file", changes: []scriptedChange{
		writeAt(10_000, 9000), writeAt(10_000, 100), extendAt(19_000, 100), setSize(10_050), setMode(0o600), writeAt(9999, 10),
		writeAt(10_010, 9000), setSize(5000), extendAt(7000, 100), writeAt(5000, 2050),
	}},
	{name: "unlogged payload", file: "new", changes: []scriptedChange{
		extendAt(0, 8), extendAt(8, largeSize), extendAt(8+largeSize, 5000), writeAt(4, 4), writeAt(7, 2), writeAt(8+largeSize, 10), writeAt(0, 3),
	}},
	{name: "unlogged payload after a truncation", file: "new", changes: []scriptedChange{
		extendAt(0, 5000), setSize(1500), extendAt(1500, largeSize), writeAt(1800, 10), setSize(2000 + largeSize),
		extendAt(3000+largeSize, largeSize), writeAt(1900, 10),
	}},
	{name: "setuid", file: "new", changes: []scriptedChange{
		extendAt(0, 10), setMode(0o4755), writeAt(0, 5), writeAt(10, 5), setMode(0o700),
	}},
}

// scriptRun is a changeScript on one fixture, with the test as its client.
type scriptRun struct {
	*fixture
	injector *injector
	file     machine.File
	replays  []*protocol.Request // by change; nil for one that was flushed
}

func startScript(t *testing.T, m *machine.Machine, script changeScript, mode crashMode, random *rand.Rand) *scriptRun {
	open := scenario{makeRequest: create(script.file, script.openFlags), setUp: script.setUp, logSize: 1 << 20}
	f, injector := (&runner{t: t, machine: m, scenario: open, random: random}).startFixture(mode)
	// The observer answers no recall.
	f.observer.MustCall(&protocol.Request{Op: protocol.OpRelease, Holds: []protocol.Hold{{File: f.observedFile.Node.ID, Kind: protocol.HoldRead, Count: 1}}})
	f.call.request.Flags = protocol.FlagDeferrable
	return &scriptRun{fixture: f, injector: injector, file: machine.GetFile(f.client.MustCall(f.call.request))}
}

func (r *scriptRun) bindRequest(request protocol.Request) *protocol.Request {
	request.Target.Base, request.Flags, request.IsNumbered = r.file.Node, protocol.FlagDeferrable, true
	if request.Change == nil || request.Change.Mask != protocol.ChangeOwner {
		request.Caller = machine.User
	}
	if needsHandle(&request) {
		request.Handle = r.file.Handle
	}
	return r.client.Number(&request, 0)
}

// retainChange keeps what the product's client would.
func (r *scriptRun) retainChange(request protocol.Request, deferral *protocol.Deferral) {
	if deferral == nil {
		r.replays = append(r.replays, nil)
		return
	}
	request.Replayed = &protocol.ReplayedChange{Op: request.Op, Number: deferral.Number, Time: deferral.Time}
	request.Op, request.Flags = protocol.OpReplay, 0
	r.replays = append(r.replays, &request)
}

// countFlushed returns the number of changes up to the last one that was not deferred.
func (r *scriptRun) countFlushed() (count int) {
	for index, replay := range r.replays {
		if replay == nil {
			count = index + 1
		}
	}
	return count
}

// replayChanges returns the error of a crash.
func (r *scriptRun) replayChanges() error {
	for _, replay := range append(slices.Clip(r.replays[r.countFlushed():]), &protocol.Request{Op: protocol.OpReplay, Flags: protocol.FlagComplete}) {
		reply, err := r.client.Send(*replay)
		if err != nil {
			return err
		}
		require.NoError(r.t, reply.GetError())
	}
	return nil
}

// flushLog does so once, or until a checkpoint has dropped the file's records.
func (r *scriptRun) flushLog(untilCheckpoint bool) {
	var isDone atomic.Bool
	r.injector.setTrigger(func(step machine.Step) bool {
		isDone.CompareAndSwap(false, !untilCheckpoint || step.Name == "sync checkpoint.0" || step.Name == "sync checkpoint.1")
		return false
	})
	for !isDone.Load() {
		r.observer.MustCall(newLockRequest(r.observerFile, protocol.OpLock, protocol.WriteLock))
	}
}

// restartServer crashes it at a random step of its recovery first.
func (r *scriptRun) restartServer(random *rand.Rand) {
	r.injector.finishCrash()
	r.injector = newInjector(r.t, r.machine, pick(random, crashModes...), random)
	if random.IntN(2) == 0 {
		r.injector.setTrigger(triggerAt(random.IntN(typicalRecoveryStepCount)))
		err := r.machine.Start()
		require.True(r.t, err == nil || r.injector.isCrashed.Load(), "recovery failed: %v", err)
		r.injector.finishCrash()
		r.injector = newInjector(r.t, r.machine, pick(random, crashModes...), random)
	}
	require.NoError(r.t, r.machine.Start())
}

// After a crash in or after each change, the file shows a prefix of whole calls
// that has every flushed one. Its client's replay, which may crash too, restores the rest.
func TestDeferredChangesRollBackToAPrefix(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		for _, script := range changeScripts {
			t.Run(fileSystem+"/"+script.name, func(t *testing.T) {
				t.Parallel()
				m, random := machine.New(t, fileSystem), newRandom(t)
				states := recordScriptStates(startScript(t, m, script, killProcess, random), script)
				for count := 1; count <= len(script.changes); count++ {
					for range 1 + 10**depth {
						runScriptTrial(startScript(t, m, script, pick(random, crashModes...), random), script.changes[:count], states, random)
					}
				}
			})
		}
	}
}

// recordScriptStates returns the tree after each number of changes.
func recordScriptStates(r *scriptRun, script changeScript) [][]string {
	states := [][]string{r.describeTree()}
	for index, change := range script.changes {
		reply := r.client.MustCall(r.bindRequest(change.request))
		require.Equal(r.t, change.isDeferred, reply.Deferral != nil, "whether change %d was deferred", index)
		states = append(states, r.describeTree())
	}
	r.injector.finishCrash()
	return states
}

func runScriptTrial(r *scriptRun, changes []scriptedChange, states [][]string, random *rand.Rand) {
	const typicalChangeStepCount = 5
	t, flushedCount, hasCheckpoint, crashStep := r.t, random.IntN(len(changes)+1), random.IntN(4) == 0, random.IntN(2*typicalChangeStepCount)
	trial := fmt.Sprintf("%d changes, flush after %d, checkpoint %t, step %d, mode %s, -seed %d", len(changes), flushedCount, hasCheckpoint, crashStep, r.injector.mode, *seed)
	var unanswered *protocol.Request
	for index, change := range changes {
		if index == flushedCount {
			r.flushLog(hasCheckpoint)
			if slices.ContainsFunc(changes[:index], hasUnloggedPayload) { // for which no flush of the log waits
				r.observer.MustCall(newSync(r.file))
			}
		}
		if index == len(changes)-1 {
			r.injector.setTrigger(triggerAt(crashStep))
		}
		request := r.bindRequest(change.request)
		if reply, err := r.client.Send(*request); err != nil {
			unanswered = request
		} else {
			require.NoError(t, reply.GetError(), trial)
			r.retainChange(*request, reply.Deferral)
		}
	}
	allowed := states[max(flushedCount%len(changes), r.countFlushed()) : len(changes)+1]
	for isFirst, err := true, errCrashed; err != nil; isFirst = false {
		r.restartServer(random)
		require.Contains(t, allowed, r.describeTree(), trial)
		r.client.Resume()
		if isFirst {
			r.injector.setTrigger(triggerAt(random.IntN(2 * typicalChangeStepCount * len(changes))))
		}
		err = r.replayChanges()
	}
	r.injector.setTrigger(func(machine.Step) bool { return false })
	if unanswered != nil {
		reply, err := r.client.Send(*unanswered)
		require.NoError(t, err, trial)
		require.NoError(t, reply.GetError(), trial)
	}
	require.Equal(t, states[len(changes)], r.describeTree(), trial)
	r.injector.finishCrash()
}

// No call sees a write that is not durable, even on the writer's client.
func TestDeferredWriteIsFlushedForEveryReader(t *testing.T) {
	t.Parallel()
	r := startScript(t, machine.New(t, "ext4"), changeScript{file: "new"}, killProcess, newRandom(t))
	for index, reader := range []*machine.Client{r.client, r.observer} {
		write := r.bindRequest(extendAt(uint64(index), 1).request)
		reply, err := r.client.Send(*write)
		require.NoError(t, err)
		seen, err := reader.Send(protocol.Request{Op: protocol.OpLookup, Target: write.Target, Sequence: write.Sequence})
		require.NoError(t, err)
		require.Greater(t, seen.Position, reply.Deferral.Position)
	}
}

// needsHandle reports whether a request for an open file runs as its opener.
func needsHandle(request *protocol.Request) bool {
	return request.Op.TakesHandle() && (request.Change == nil || request.Change.Mask == protocol.ChangeSize)
}

// generateDescriptorRequest is generateRequest with long runs of changes and reads through open files.
func (w *worker) generateDescriptorRequest() (_ *protocol.Request, fileIndex int) {
	random := w.random
	if len(w.actual.files) == 0 || random.IntN(8) == 0 {
		return w.generateRequest()
	}
	name := pick(random, "user.name", "user.other")
	request := pick(random,
		writeAt(random.Uint64N(40_000), 1+random.IntN(10_000)), writeAt(random.Uint64N(5000), 1+random.IntN(100)), setSize(random.Uint64N(40_000)),
		setMode(pick[uint32](random, 0o600, 0o644, 0o755, 0o755, 0o444)),
		setAttributes(protocol.AttributeChange{Mask: protocol.ChangeOwner, UID: machine.User.UID, GID: random.Uint32N(5)}),
		setAttributes(protocol.AttributeChange{Mask: protocol.ChangeTimes, ModifyTime: pick(random, now, protocol.Timestamp{Seconds: random.Int64N(1000)})}),
		pick(random, setXattr(accessACL, 0, makeACL(uint16(random.IntN(8)))), removeXattr(accessACL)),
		pick(random, setXattr(name, pick[uint32](random, 0, 0, unix.XATTR_CREATE), makeData(byte(random.Int()), 1+random.IntN(100))), removeXattr(name)),
		scriptedChange{request: protocol.Request{Op: protocol.OpRead, Length: 50_000}},
	).request
	switch random.IntN(24) { // payloads that stay out of the log, and changes near their ends
	case 0:
		request = writeAt(random.Uint64N(60_000), largeSize).request
	case 1:
		request = writeAt(largeSize+random.Uint64N(100_000), 1+random.IntN(10_000)).request
	case 2:
		request = setSize(largeSize + random.Uint64N(100_000)).request
	}
	if request.Change == nil || request.Change.Mask != protocol.ChangeOwner {
		request.Caller = machine.User
	}
	if request.Op == protocol.OpWrite {
		request.Flags = protocol.FlagDeferrable
	}
	return &request, random.IntN(len(w.actual.files))
}
