package crash

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// makeRunScript returns two runs of large extensions with a truncation between them, and the content after each number of changes.
func makeRunScript() (changes []protocol.Request, contents [][]byte) {
	var content []byte
	contents = append(contents, content)
	for index := range byte(15) {
		change := protocol.Request{Op: protocol.OpWrite, Offset: uint64(len(content)), Data: makeData(index, protocol.MaxDataSize)}
		if index == 7 {
			change, content = setSize(5000).request, content[:5000:5000]
		}
		content = append(content, change.Data...)
		changes, contents = append(changes, change), append(contents, content)
	}
	return changes, contents
}

// Both replicas crash at a step of the standby, which then serves. Its file has a
// prefix of whole changes with their mtime, and every change that was synced.
func TestFailoverDuringShippedPayloads(t *testing.T) { runPayloadTrials(t, false) }

// Beside another bulk write of its user, a file's first payload is shipped too, right after its creation or truncation.
func TestFailoverDuringShippedFirstPayloads(t *testing.T) { runPayloadTrials(t, true) }

func runPayloadTrials(t *testing.T, hasOtherWriter bool) {
	t.Parallel()
	changes, contents := makeRunScript()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			p, random := newPair(t, fileSystem), newRandom(t)
			for range 1 + 10**depth {
				for _, crashStep := range []string{"payload-written", "payloads-synced", "sync log", "followed", "none"} {
					payloadCounts := []int64{pick[int64](random, 1, 4), pick[int64](random, 2, 3, 5, 6)} // the first of a run, and a later one
					if hasOtherWriter {
						payloadCounts = []int64{pick[int64](random, 1, 8)}
					}
					for _, payloadCount := range payloadCounts {
						runPayloadTrial(t, p, random, payloadTrial{changes, contents, crashStep, payloadCount, pick(random, crashModes...), hasOtherWriter})
					}
				}
			}
		})
	}
}

// payloadTrial crashes at the first crashStep after payloadCount payloads.
type payloadTrial struct {
	changes      []protocol.Request
	contents     [][]byte
	crashStep    string
	payloadCount int64
	mode         crashMode
	// hasOtherWriter: an unlogged write of the same user is running throughout.
	hasOtherWriter bool
}

// heldWrite is an unlogged write that stops after its intent.
type heldWrite struct {
	isArmed          atomic.Bool
	held, isReleased chan struct{}
	call             sync.WaitGroup
}

func (w *heldWrite) interceptStep(step machine.Step) error {
	if step.Name == "intent-logged" && w.isArmed.Swap(false) {
		close(w.held)
		<-w.isReleased
	}
	return nil
}

// start returns once the write is held.
func (w *heldWrite) start(client *machine.Client) {
	const loggedCount = 4
	file := createDeferrable(client, "other")
	for index := range uint64(loggedCount + 1) {
		write := file.NewRequest(protocol.OpWrite)
		write.Offset, write.Data, write.Flags = index*protocol.MaxDataSize, makeData(0, protocol.MaxDataSize), protocol.FlagDeferrable
		if index < loggedCount {
			client.MustCall(write)
			continue
		}
		w.isArmed.Store(true)
		w.call.Go(func() { _, _ = client.Send(*client.Number(write, 0)) }) // only the first file is checked
	}
	<-w.held
}

func createDeferrable(client *machine.Client, path string) machine.File {
	creation := machine.NewRequest(protocol.OpCreate, path)
	creation.OpenFlags, creation.Mode, creation.Flags = unix.O_CREAT|unix.O_WRONLY, 0o644, protocol.FlagDeferrable
	return machine.GetFile(client.MustCall(creation))
}

func runPayloadTrial(t *testing.T, p *pair, random *rand.Rand, trial payloadTrial) {
	description := fmt.Sprintf("%s at %q after %d payloads, -seed %d", trial.mode, trial.crashStep, trial.payloadCount, *seed)
	p.Primary.Options.LogSize, p.Standby.Options.LogSize = 20<<20, 20<<20
	other := &heldWrite{held: make(chan struct{}), isReleased: make(chan struct{})}
	releaseOther := sync.OnceFunc(func() { close(other.isReleased) })
	defer releaseOther()
	p.Primary.InterceptSteps(other.interceptStep)
	p.Primary.Initialize()
	p.EraseStandby()
	standby := newInjector(t, p.Standby, trial.mode, rand.New(rand.NewPCG(random.Uint64(), 0)))
	require.NoError(t, p.StartPrimary())
	require.NoError(t, p.OpenStandby())
	p.Follow()
	p.WaitForSync(t.Failed)
	expectedPayloadCount := 6 // each run logs only its first 4 MiB
	if trial.hasOtherWriter {
		expectedPayloadCount = 14
		other.start(p.Primary.NewClient("other"))
	}
	var payloadCount atomic.Int64
	standby.setTrigger(func(step machine.Step) bool {
		if step.Name == "payload-written" {
			payloadCount.Add(1)
		}
		if step.Name == trial.crashStep && payloadCount.Load() >= trial.payloadCount {
			standby.crash(step)
			p.DropStandby()
		}
		return false
	})

	client := p.Primary.NewClient("writer")
	file := createDeferrable(client, "file")
	syncedCount, modifyTimes := 0, map[int]protocol.Timestamp{}
	for index := 0; index < len(trial.changes) && !standby.isCrashed.Load(); index++ {
		change := trial.changes[index]
		change.Caller, change.Target.Base, change.Handle, change.Flags, change.IsNumbered = machine.User, file.Node, file.Handle, protocol.FlagDeferrable, true
		if deferral := client.MustCall(&change).Deferral; deferral != nil {
			modifyTimes[index+1] = deferral.Time
		}
		if random.IntN(4) == 0 || change.Offset>>20 == 4 || index == len(trial.changes)-1 {
			client.MustCall(&protocol.Request{Op: protocol.OpSync, Target: change.Target})
			if !standby.isCrashed.Load() {
				syncedCount = index + 1
			}
		}
	}
	if !standby.isCrashed.Load() {
		require.EqualValues(t, expectedPayloadCount, payloadCount.Load())
	}
	standby.crash(machine.Step{})
	p.StopStandby()
	standby.finishCrash()
	releaseOther()
	p.StopPrimary()
	other.call.Wait()
	p.SwapDisks()
	require.NoError(t, p.StartPrimary(), description)
	defer p.StopPrimary()

	actual, err := os.ReadFile(p.Primary.GetPath("file"))
	require.NoError(t, err)
	count := slices.IndexFunc(trial.contents, func(content []byte) bool { return bytes.Equal(content, actual) })
	require.GreaterOrEqual(t, count, syncedCount, "the changes in %d bytes; %s", len(actual), description)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(p.Primary.GetPath("file"), &status))
	if expected, isKnown := modifyTimes[count]; isKnown {
		require.Equal(t, expected, protocol.Timestamp{Seconds: status.Mtim.Sec, Nanoseconds: uint32(status.Mtim.Nsec)}, description)
	}
}
