package crash

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// reviewTime exceeds the interval at which the server looks for orphans to free.
const reviewTime = 1200 * time.Millisecond

var holderScenario = scenario{name: "holder of an orphan and a lock", makeRequest: unlock}

func TestOrphanOutlivesRestartsUntilItsLastClose(t *testing.T) {
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m := machine.New(t, fileSystem)
			f, injector := (&runner{t: t, machine: m, scenario: holderScenario}).startFixture(dropUnsynced)
			injector.finishCrash()
			require.NoError(t, m.Start())
			requireOrphanKept := func() {
				time.Sleep(reviewTime)
				f.client.Resume()
				require.Equal(t, "orphan", string(f.client.ReadFile(f.openFiles["orphan"])))
			}

			f.observer.ReleaseHolds()
			requireOrphanKept() // its holder has not reasserted
			f.client.ReassertHolds()
			requireOrphanKept()
			requireOrphansFreed(t, m, f)

			m.CutPower() // which may bring the hidden link back
			require.NoError(t, m.Start())
			requireOrphansFreed(t, m, f)
		})
	}
}

// A session that ends takes its locks and orphans with it, all or nothing.
func TestCrashAtEveryStepOfASessionEnd(t *testing.T) {
	for _, fileSystem := range machine.FileSystems {
		for _, mode := range crashModes {
			t.Run(fmt.Sprint(fileSystem, "/", mode), func(t *testing.T) {
				t.Parallel()
				r := &runner{t: t, machine: machine.New(t, fileSystem), scenario: holderScenario, random: newRandom(t)}
				for step := 0; r.crashSessionEnd(step, mode); {
					step++
				}
			})
		}
	}
}

// crashSessionEnd returns false if the session ended before step.
func (r *runner) crashSessionEnd(step int, mode crashMode) bool {
	t := r.t
	f, injector := r.startFixture(mode)
	before, session := f.describeState(), f.client.Session
	injector.setTrigger(triggerAt(step))
	_, _ = f.client.Send(protocol.Request{Op: protocol.OpGoodbye}) // the server may hang up before its reply
	hasCrashed := injector.isCrashed.Load()
	injector.finishCrash()

	require.NoError(t, r.machine.Start())
	f.observer.Resume()
	require.NoError(t, f.client.Connect())
	if f.client.Session == session {
		require.True(t, hasCrashed, "a session that had ended is back")
		require.Equal(t, before, f.describeState())
	} else {
		require.Nil(t, f.observer.MustCall(newLockRequest(f.observedFile, protocol.OpTestLock, protocol.WriteLock)).Lock)
	}
	requireOrphansFreed(t, r.machine, f)
	return hasCrashed
}
