package crash

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// A mkdir runs before its intent is durable. What another client has seen of
// the parent meanwhile must hold after a crash, also if it has changed the parent itself.
func TestUnfinishedMkdirIsNotSeenInItsParent(t *testing.T) {
	t.Parallel()
	for name, changesParent := range map[string]bool{"stat": false, "create and stat": true} {
		t.Run(name, func(t *testing.T) {
			m, injector := startEmptyVolume(t, "ext4", keepUnsynced)
			creator, observer := m.NewClient("creator"), m.NewClient("observer")
			var isPaused atomic.Bool
			paused, resumed := make(chan struct{}), make(chan struct{})
			injector.setTrigger(func(step machine.Step) bool {
				if step.Name == "outcome-appended" && !isPaused.Swap(true) {
					close(paused)
					<-resumed
				}
				return false
			})
			mkdir := machine.NewRequest(protocol.OpMakeNode, "directory")
			mkdir.Mode = unix.S_IFDIR | 0o755
			go func() { _, _ = creator.Send(*creator.Number(mkdir, 0)) }()
			<-paused
			if changesParent {
				observer.Open("file", 0)
			}
			seen := observer.LookUp("").Attributes
			injector.crash(machine.Step{})
			close(resumed)
			injector.finishCrash()
			require.DirExists(t, m.GetPath("directory"))

			require.NoError(t, m.Start())
			observer.Resume()
			recovered := observer.LookUp("").Attributes
			require.Equal(t, seen.LinkCount, recovered.LinkCount)
			require.Equal(t, seen.ModifyTime, recovered.ModifyTime)
			require.Equal(t, changesParent, observer.Call(machine.NewRequest(protocol.OpLookup, "directory")).Errno == 0)
		})
	}
}
