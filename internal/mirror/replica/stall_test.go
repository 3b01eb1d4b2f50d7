package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
)

// Only a log write shows that the primary's disk hangs, and the standby's does not.
func TestPrimaryWithAHungCallKeepsWritingItsLog(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.stopPrimary()
	var hang sync.Mutex
	var isHung atomic.Bool
	p.disks[0].Options.OnStep = func(step string) error {
		if step == "intent-logged" {
			isHung.Store(true)
			hang.Lock()
			defer hang.Unlock()
		}
		return nil
	}
	var elapsed atomic.Int64
	for _, disk := range p.disks {
		disk.Options.Clock = func() time.Duration { return time.Hour + time.Duration(elapsed.Load()) }
	}
	// The clock stops while the standby or a disk lags, so no load on the machine ends the attachment.
	advanceClock := func() {
		p.primary.mu.Lock()
		defer p.primary.mu.Unlock()
		if a := p.primary.standby; len(a.flushed.waits) == 0 && a.writingEnd == 0 && p.volume.ReadClock()-a.heardAt < silenceTimeout/2 {
			elapsed.Add(int64(20 * time.Millisecond))
		}
	}
	opened, err := volume.Open(p.disks[0].Options)
	require.NoError(t, err)
	p.serve(opened)
	p.startStandby(0)
	p.waitUntilInSync()

	c, result := newCaller(t, p.volume, "caller"), make(chan bool, 1)
	func() {
		hang.Lock()
		defer hang.Unlock()
		go func() { _, isCreated := c.create("file"); result <- isCreated }()
		p.waitUntil("the call hangs", isHung.Load)
		for range 3 {
			position := p.volume.GetWitness().Position
			p.waitUntil("the log is written", func() bool {
				advanceClock()
				return p.volume.GetWitness().Position > position
			})
		}
	}()
	require.True(t, <-result)
}
