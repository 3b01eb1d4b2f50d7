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
	const maxWriteCount, tickInterval = 60, 50 * time.Millisecond
	data := makeData(1, protocol.MaxDataSize)
	for _, hungStep := range []string{"sync log", "payloads-synced"} {
		t.Run(hungStep, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, "ext4")
			var elapsed atomic.Int64 // since the hang, without the stalls of this process
			for _, m := range []*machine.Machine{p.Primary, p.Standby} {
				m.Options.LogSize, m.Options.Clock = 20<<20, func() time.Duration { return time.Hour + time.Duration(elapsed.Load()) }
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
			for index := uint64(0); !isHung.Load(); index++ {
				require.Less(t, index, uint64(maxWriteCount), "no write has reached the step")
				write := file.NewRequest(protocol.OpWrite)
				write.Offset, write.Data, write.Flags, write.IsNumbered = index*protocol.MaxDataSize, data, protocol.FlagDeferrable, true
				if index < 4 {
					client.MustCall(write)
					continue
				}
				if index == 4 {
					client.MustCall(&protocol.Request{Op: protocol.OpSync, Target: write.Target})
					primary.setTrigger(func(step machine.Step) bool {
						if step.Name == hungStep {
							isHung.Store(true)
							<-resumed
						}
						return false
					})
				}
				request, result := client.Number(write, 0), make(chan error, 1)
				go func() { _, err := client.Send(*request); result <- err }()
				require.Eventually(t, func() bool { return isHung.Load() || len(result) > 0 }, 2*time.Minute, time.Millisecond)
			}
			for ; p.volume.Err() == nil; elapsed.Add(int64(tickInterval)) {
				require.Less(t, time.Duration(elapsed.Load()), 10*time.Second, "the primary is still running; isInSync=%v", p.IsInSync())
				time.Sleep(tickInterval)
			}
		})
	}
}
