package callqueue

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unique"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/server/fairqueue"
)

const simulatedReadTime = 5 * time.Millisecond

// simulatedDisk serves reads in order, several at a time, in the fake time of a synctest bubble.
type simulatedDisk struct {
	queue     Queue
	channels  chan struct{}
	readCount atomic.Int64
	isCached  bool // its reads take as long, and transfer nothing
	callers   sync.WaitGroup
}

func runWithSimulatedDisk(t *testing.T, channelCount int, test func(context.Context, *simulatedDisk)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		d := &simulatedDisk{queue: Queue{Capacity: 256}, channels: make(chan struct{}, channelCount)}
		d.queue.regulator = &depthRegulator{queue: &d.queue, done: ctx.Done(), readSectorCount: func() int64 {
			if d.isCached {
				return 0
			}
			return 8 * d.readCount.Load()
		}}
		defer d.callers.Wait()
		defer cancel()
		test(ctx, d)
	})
}

func (d *simulatedDisk) read(ctx context.Context, owner fairqueue.Owner) {
	if release, hasToken := d.queue.Acquire(ctx, owner); hasToken {
		defer release()
		d.channels <- struct{}{}
		time.Sleep(simulatedReadTime)
		<-d.channels
		d.readCount.Add(1)
	}
}

func (d *simulatedDisk) startFlood(ctx context.Context, hostCount, callerCount int) {
	for index := range callerCount {
		owner := fairqueue.Owner{UID: 1, Host: unique.Make(fmt.Sprint(index % hostCount))}
		d.callers.Go(func() {
			for ctx.Err() == nil {
				d.read(ctx, owner)
			}
		})
	}
}

func TestFloodOfReadsLeavesTheDiskQueueShortAndTheDiskBusy(t *testing.T) {
	for _, test := range []struct {
		channelCount, hostCount int
		otherUID                uint32
	}{{4, 20, 2}, {12, 1, 1}, {12, 20, 1}, {12, 300, 2}, {40, 20, 2}} {
		runWithSimulatedDisk(t, test.channelCount, func(ctx context.Context, d *simulatedDisk) {
			d.startFlood(ctx, test.hostCount, 300)
			time.Sleep(10 * time.Second)
			start, initialCount, count := time.Now(), d.readCount.Load(), 0
			var totalTime time.Duration
			for ; time.Since(start) < 10*time.Second; count++ {
				readStart := time.Now()
				d.read(ctx, fairqueue.Owner{UID: test.otherUID, Host: unique.Make("other")})
				totalTime += time.Since(readStart)
				time.Sleep(37 * time.Millisecond)
			}
			utilization := float64(d.readCount.Load()-initialCount) / float64(test.channelCount) * simulatedReadTime.Seconds() / time.Since(start).Seconds()
			slowdown := float64(totalTime) / float64(count) / float64(simulatedReadTime)
			t.Logf("%+v: the other's reads take %.2f times as long, and the disk is %.0f%% busy", test, slowdown, 100*utilization)
			require.Less(t, slowdown, 2.0, "%+v", test)
			require.Greater(t, utilization, minRateShare, "%+v", test)
		})
	}
}

func TestCallsThatReadNoDiskHaveNoDepthLimit(t *testing.T) {
	runWithSimulatedDisk(t, 4, func(ctx context.Context, d *simulatedDisk) {
		d.isCached = true
		d.startFlood(ctx, 1, 100)
		for range 50 {
			time.Sleep(101 * time.Millisecond)
			waitingCount, _ := d.queue.GetCounts()
			require.Zero(t, waitingCount)
		}
	})
}

func TestBlockedCallsEndTheDepthLimit(t *testing.T) {
	runWithSimulatedDisk(t, 4, func(ctx context.Context, d *simulatedDisk) {
		d.startFlood(ctx, 1, 50)
		time.Sleep(5 * time.Second)
		waitingCount, _ := d.queue.GetCounts()
		require.Positive(t, waitingCount)
		start := time.Now()
		for range 50 {
			_, hasToken := d.queue.Acquire(ctx, fairqueue.Owner{UID: 1, Host: unique.Make("0")})
			require.True(t, hasToken)
		}
		require.Less(t, time.Since(start), 5*maxSampleTime)
	})
}

func TestLightLoadLeavesNoDepthLimitForABurst(t *testing.T) {
	const channelCount = 100
	runWithSimulatedDisk(t, channelCount, func(ctx context.Context, d *simulatedDisk) {
		d.startFlood(ctx, 1, 20)
		time.Sleep(3 * time.Second)
		initialCount := d.readCount.Load()
		d.startFlood(ctx, 1, 130)
		time.Sleep(time.Second)
		require.Greater(t, d.readCount.Load()-initialCount, int64(0.8*channelCount*float64(time.Second/simulatedReadTime)))
	})
}

func TestBurstOfFastCallsDoesNotEndTheSearch(t *testing.T) {
	const channelCount = 12
	for burstTime := 70 * time.Millisecond; burstTime < time.Second; burstTime += 100 * time.Millisecond {
		runWithSimulatedDisk(t, channelCount, func(ctx context.Context, d *simulatedDisk) {
			d.startFlood(ctx, 8, 300)
			time.Sleep(burstTime)
			d.queue.regulator.slowCallCount.Add(minSampleCount)
			time.Sleep(4 * time.Second)
			_, runningCount := d.queue.GetCounts()
			require.LessOrEqual(t, runningCount, 2*channelCount, "burst at %v", burstTime)
		})
	}
}
