package testcluster

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStartSlotsBoundConcurrentReplicas(t *testing.T) {
	machinePath := startSlotsPath
	startSlotsPath = filepath.Join(t.TempDir(), "slots")
	defer func() { startSlotsPath = machinePath }()
	var startingCount atomic.Int64
	var group sync.WaitGroup
	for replicaCount := 1; replicaCount <= startSlotCount+1; replicaCount++ {
		group.Go(func() {
			RunWithStartSlots(t, replicaCount, func() {
				slotCount := int64(min(replicaCount, startSlotCount))
				assert.LessOrEqual(t, startingCount.Add(slotCount), int64(startSlotCount))
				time.Sleep(20 * time.Millisecond)
				startingCount.Add(-slotCount)
			})
		})
	}
	group.Wait()
}
