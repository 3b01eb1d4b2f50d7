package crash

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// A primary ships an outcome before its flush, and the standby's tree is then ahead of both logs.

// startInSyncPair calls intercept once both replicas have their state, and before they start.
func startInSyncPair(t *testing.T, fileSystem string, intercept func(*pair)) *pair {
	p := newPair(t, fileSystem)
	p.Primary.Options.LogSize, p.Standby.Options.LogSize = 4<<20, 4<<20
	p.Primary.Initialize()
	p.EraseStandby()
	intercept(p)
	require.NoError(t, errors.Join(p.StartPrimary(), p.OpenStandby()))
	p.Follow()
	p.WaitForSync(t.Failed)
	return p
}

func newMkdir(path string) *protocol.Request {
	request := machine.NewRequest(protocol.OpMakeNode, path)
	request.Mode = unix.S_IFDIR | 0o755
	return request
}

func TestMirroredChangeFlushesEachLogOnce(t *testing.T) {
	t.Parallel()
	var flushCounts [2]atomic.Int64
	p := startInSyncPair(t, "ext4", func(p *pair) {
		for index, m := range []*machine.Machine{p.Primary, p.Standby} {
			m.InterceptSteps(func(step machine.Step) error {
				if step.Name == "sync log" {
					flushCounts[index].Add(1)
				}
				return nil
			})
		}
	})
	client := p.Primary.NewClient("client")
	requireOneFlush := func(change func()) {
		before := [2]int64{flushCounts[0].Load(), flushCounts[1].Load()}
		change()
		require.Equal(t, [2]int64{1, 1}, [2]int64{flushCounts[0].Load() - before[0], flushCounts[1].Load() - before[1]})
	}
	var file machine.File
	requireOneFlush(func() { file = client.Open("created", 0) })
	require.FileExists(t, p.Standby.GetPath("created"))
	requireOneFlush(func() { client.MustCall(newDeferrableAppend(file, "data")) })
	rename := machine.NewRequest(protocol.OpRename, "created")
	rename.Destination = &protocol.Location{Path: "renamed"}
	requireOneFlush(func() { client.MustCall(rename) })
	require.FileExists(t, p.Standby.GetPath("renamed"))
	requireOneFlush(func() { client.MustCall(newMkdir("directory")) })
	require.DirExists(t, p.Standby.GetPath("directory"))
	requireOneFlush(func() { client.MustCall(machine.NewRequest(protocol.OpUnlink, "renamed")) })
	require.NoFileExists(t, p.Standby.GetPath("renamed"))
}

// stepGates blocks the first goroutine that reaches a step with a gate, until that gate is opened.
type stepGates struct{ gates sync.Map }

// addGate returns a channel that is closed when the step is reached, and the function that lets it return err.
func (g *stepGates) addGate(name string) (isReached <-chan struct{}, open func(err error)) {
	reached, result := make(chan struct{}), make(chan error, 1)
	g.gates.Store(name, func() error {
		close(reached)
		return <-result
	})
	return reached, func(err error) { result <- err }
}

func (g *stepGates) intercept(step machine.Step) error {
	if wait, hasGate := g.gates.LoadAndDelete(step.Name); hasGate {
		return wait.(func() error)()
	}
	return nil
}

// The outcome of an unlink takes along the records of a mkdir, which the primary executes before their flush. The standby
// loses power while it follows or while it is promoted. It must not keep a directory that its log does not describe.
func TestFailoverAfterAnEarlyPartWithAnotherCall(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		for mkdirStep, isPromotionCrash := range map[string]bool{"intent-logged": true, "outcome-appended": false} {
			t.Run(fileSystem+"/"+mkdirStep, func(t *testing.T) {
				t.Parallel()
				var gates stepGates
				var standby *injector
				p := startInSyncPair(t, fileSystem, func(p *pair) {
					p.Primary.InterceptSteps(gates.intercept)
					standby = newInjector(t, p.Standby, keepMetadata, newRandom(t))
				})
				remover, creator := p.Primary.NewClient("remover"), p.Primary.NewClient("creator")
				remover.MustCall(newMkdir("parent"))
				remover.Open("removed", 0)

				var calls sync.WaitGroup
				isUnlinkExecuted, continueUnlink := gates.addGate("executed")
				unlinkDone := make(chan struct{})
				calls.Go(func() {
					defer close(unlinkDone)
					assert.Zero(t, remover.Call(machine.NewRequest(protocol.OpUnlink, "removed")).Errno)
				})
				<-isUnlinkExecuted
				isMkdirLogged, continueMkdir := gates.addGate(mkdirStep)
				mkdir := creator.Number(newMkdir("parent/directory"), 0)
				calls.Go(func() {
					_, err := creator.Send(*mkdir)
					assert.Error(t, err)
				})
				<-isMkdirLogged
				continueUnlink(nil)
				<-unlinkDone
				continueMkdir(errCrashed)
				p.StopPrimary()
				calls.Wait()

				if isPromotionCrash {
					standby.setTrigger(func(step machine.Step) bool { return step.Name == "write log" })
					p.SwapDisks()
					standby.machine = p.Primary
					require.ErrorIs(t, p.Promote(), errCrashed)
					standby.finishCrash()
				} else {
					standby.crash(machine.Step{})
					p.StopStandby()
					standby.finishCrash()
					p.SwapDisks()
				}
				require.NoError(t, p.StartPrimary())
				require.NoFileExists(t, p.Primary.GetPath("removed"))
				creator.Resume()
				reply, err := creator.Send(*mkdir)
				require.NoError(t, errors.Join(err, reply.GetError()))
				require.DirExists(t, p.Primary.GetPath("parent/directory"))
			})
		}
	}
}
