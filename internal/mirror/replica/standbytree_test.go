package replica

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// applierGate blocks a standby's applier after a system call, and is both replicas' clock.
// The clock advances only on request, so no load on the machine drops the standby.
type applierGate struct {
	mu        sync.Mutex // the applier is blocked while the test holds it
	isBlocked atomic.Bool
	elapsed   atomic.Int64
}

func startGatedPair(t *testing.T) (*pair, *applierGate) {
	p, gate := newPair(t, "ext4"), new(applierGate)
	p.stopPrimary()
	for _, disk := range p.disks {
		disk.Options.Clock = func() time.Duration { return time.Hour + time.Duration(gate.elapsed.Load()) }
	}
	p.disks[1].Options.OnStep = func(step string) error {
		if step == "followed" {
			gate.isBlocked.Store(true)
			gate.mu.Lock()
			defer gate.mu.Unlock()
			gate.isBlocked.Store(false)
		}
		return nil
	}
	opened, err := volume.Open(p.disks[0].Options)
	require.NoError(t, err)
	p.serve(opened)
	p.startStandby(0)
	p.waitUntilInSync()
	return p, gate
}

func TestStandbyTreeHasEveryAcknowledgedCall(t *testing.T) {
	t.Parallel()
	p, _ := startGatedPair(t)
	c := newCaller(t, p.volume, "caller")
	file, _ := c.create("old")
	require.FileExists(t, p.disks[1].GetPath("old"))

	var expected []byte
	for _, size := range []int{10, 10, protocol.MaxDataSize, protocol.MaxDataSize, protocol.MaxDataSize, protocol.MaxDataSize, protocol.MaxDataSize} {
		write := file.NewAppend(makeData(size))
		write.Flags, expected = write.Flags|protocol.FlagDeferrable, append(expected, write.Data...)
		require.Zero(t, c.call(write).Errno)
		actual, err := os.ReadFile(p.disks[1].GetPath("old"))
		require.NoError(t, err)
		require.True(t, string(expected) == string(actual), "the standby has %d of %d bytes", len(actual), len(expected))
	}

	rename := machine.NewRequest(protocol.OpRename, "old")
	rename.Destination = &protocol.Location{Path: "new"}
	require.Zero(t, c.call(rename).Errno)
	require.FileExists(t, p.disks[1].GetPath("new"))
}

// A call and its retransmission wait for a hung applier, until the primary drops that standby.
func TestStandbyWithAHungApplierIsDropped(t *testing.T) {
	t.Parallel()
	p, gate := startGatedPair(t)
	original := newCaller(t, p.volume, "caller")
	retransmitter := *original
	gate.mu.Lock()
	defer gate.mu.Unlock()
	results := make(chan bool, 2)
	for _, c := range []*caller{original, &retransmitter} {
		go func() { _, isCreated := c.create("file"); results <- isCreated }()
		p.waitUntil("the applier is blocked", gate.isBlocked.Load)
	}
	require.Never(t, func() bool { return len(results) > 0 }, 200*time.Millisecond, 10*time.Millisecond, "a reply preceded the standby's tree")

	p.waitUntil("the standby is dropped", func() bool {
		gate.elapsed.Add(int64(10 * time.Millisecond))
		return p.membership.standbyID.Load() == 0
	})
	require.True(t, <-results)
	require.True(t, <-results)
}
