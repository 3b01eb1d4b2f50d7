package crash

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// A primary whose disk hangs in any step of a flush stops, so that its standby takes over.
func TestPrimaryWithHungDiskStops(t *testing.T) {
	t.Parallel()
	changes, _ := makeRunScript()
	for _, hungStep := range []string{"sync log", "payloads-synced"} {
		t.Run(hungStep, func(t *testing.T) {
			t.Parallel()
			p, startTime := newPair(t, "ext4"), time.Now()
			for _, m := range []*machine.Machine{p.Primary, p.Standby} {
				m.Options.LogSize, m.Options.Clock = 20<<20, func() time.Duration { return time.Hour + time.Since(startTime) }
			}
			p.Primary.InterceptSteps(nil)
			p.Primary.Initialize()
			p.EraseStandby()
			primary := newInjector(t, p.Primary, keepUnsynced, rand.New(rand.NewPCG(1, 0)))
			require.NoError(t, p.StartPrimary())
			require.NoError(t, p.OpenStandby())
			p.Follow()
			p.WaitForSync(t.Failed)

			client, creation := p.Primary.NewClient("writer"), machine.NewRequest(protocol.OpCreate, "file")
			creation.OpenFlags, creation.Mode, creation.Flags = unix.O_CREAT|unix.O_WRONLY, 0o644, protocol.FlagDeferrable
			file := machine.GetFile(client.MustCall(creation))
			resumed := make(chan struct{})
			defer close(resumed)
			var isHung atomic.Bool
			for index, change := range changes[:5] {
				change.Caller, change.Target.Base, change.Handle, change.Flags, change.IsNumbered = machine.User, file.Node, file.Handle, protocol.FlagDeferrable, true
				if index < 4 {
					client.MustCall(&change)
					continue
				}
				client.MustCall(&protocol.Request{Op: protocol.OpSync, Target: change.Target})
				primary.setTrigger(func(step machine.Step) bool {
					if step.Name == hungStep {
						isHung.Store(true)
						<-resumed
					}
					return false
				})
				client.MustCall(&change)
				go func() { _, _ = client.Send(protocol.Request{Op: protocol.OpSync, Target: change.Target}) }()
			}
			select {
			case <-p.volume.Done():
			case <-time.After(10 * time.Second):
				t.Errorf("the primary is running after 10 s; isHung=%v, isInSync=%v", isHung.Load(), p.IsInSync())
			}
		})
	}
}
