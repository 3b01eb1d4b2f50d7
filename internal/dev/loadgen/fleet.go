// Package loadgen drives one volume with thousands of simulated workstations
// from one process, and checks every answer. In a Fleet, each workstation is a real
// client session, which survives faults. A PolledFleet only speaks the protocol, and measures speed.
package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxInFlightCount bounds an open loop's memory when the server cannot keep up.
const maxInFlightCount = 1_000_000

// maxSchedulerRate is the operations per second that one goroutine starts. Starting one takes up to 10 µs.
const maxSchedulerRate = 10_000

// Fleet is a set of clients that read one Tree. Its methods may run concurrently, except Verify.
type Fleet struct {
	Clients    []*Client
	tree       *Tree
	popularity *rand.Zipf

	startedCount, completedCount atomic.Int64
}

// NewFleet creates one directory in the volume's root for each session's mutations.
func NewFleet(tree *Tree, sessions []Session) (*Fleet, error) {
	fleet, fleetID := &Fleet{tree: tree, popularity: tree.newPopularity()}, rand.Uint32()
	for index, session := range sessions {
		fleet.Clients = append(fleet.Clients, &Client{session: session, directory: fmt.Sprintf("loadgen-%08x-%d", fleetID, index)})
	}
	return fleet, fleet.RunOnClients(256, func(_ int, client *Client) error {
		return client.callPath(protocol.OpMakeNode, client.directory, unix.S_IFDIR|0o755, 0)
	})
}

// RunOnClients calls run for each client, concurrency at a time, until the first
// error. Going on would add a call timeout for each group of clients.
func (f *Fleet) RunOnClients(concurrency int, run func(index int, client *Client) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	for index, client := range f.Clients {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error { return run(index, client) })
	}
	return group.Wait()
}

// GetCounts returns the numbers of completed and of unfinished operations.
func (f *Fleet) GetCounts() (completedCount, inFlightCount int) {
	completed := f.completedCount.Load()
	return int(completed), int(f.startedCount.Load() - completed)
}

// CountRunningMutations returns how many of the unfinished operations are mutations.
func (f *Fleet) CountRunningMutations() (count int) {
	for _, client := range f.Clients {
		count += int(client.runningMutationCount.Load())
	}
	return count
}

func (f *Fleet) runOperation(client *Client, mix Mix, scheduled time.Time, timeline *Timeline) error {
	f.startedCount.Add(1)
	defer f.completedCount.Add(1)
	err := client.runOperation(mix, f.tree, int(f.popularity.Uint64()))
	timeline.getInterval(scheduled).Record(time.Since(scheduled))
	return err
}

// newPopularity returns a source of file indexes that is safe for concurrent use.
func (t *Tree) newPopularity() *rand.Zipf {
	return rand.NewZipf(rand.New(globalSource{}), 1.01, 1, uint64(t.FileCount-1))
}

// globalSource is a random source that is safe for concurrent use.
type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

// RunOpenLoop starts operations on random clients as a Poisson process of rate
// operations per second, whether or not earlier ones have finished. Latency
// counts from the scheduled start. It returns when ctx has ended or an
// operation has failed, and all operations have finished.
func (f *Fleet) RunOpenLoop(ctx context.Context, mix Mix, rate float64, timeline *Timeline) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxInFlightCount)
	schedulerCount, sleep := math.Ceil(rate/maxSchedulerRate), time.Sleep
	if schedulerCount == 1 { // an idle Go runtime rounds time.Sleep up to 1 ms, which would count as latency
		sleep = func(delay time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) } // the loop handles EINTR
	}
	meanInterval := schedulerCount / rate * float64(time.Second)
	var schedulers sync.WaitGroup
	for range int(schedulerCount) {
		schedulers.Go(func() {
			for next := time.Now(); ctx.Err() == nil; next = next.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
				for delay := time.Until(next); delay > 0; delay = time.Until(next) {
					sleep(delay)
				}
				scheduled, client := next, f.Clients[rand.N(len(f.Clients))]
				group.Go(func() error { return f.runOperation(client, mix, scheduled, timeline) })
			}
		})
	}
	schedulers.Wait()
	return group.Wait()
}

// RunClosedLoop keeps depth operations in flight on every client. It returns as RunOpenLoop does.
func (f *Fleet) RunClosedLoop(ctx context.Context, mix Mix, depth int, timeline *Timeline) error {
	group, ctx := errgroup.WithContext(ctx)
	for range depth {
		for _, client := range f.Clients {
			group.Go(func() (err error) {
				for err == nil && ctx.Err() == nil {
					err = f.runOperation(client, mix, time.Now(), timeline)
				}
				return err
			})
		}
	}
	return group.Wait()
}

// Verify checks that the volume holds the effect of each acknowledged mutation
// exactly once. No loop may be running.
func (f *Fleet) Verify() error {
	return f.RunOnClients(256, func(_ int, client *Client) (err error) {
		for _, idle := range client.idleMutators {
			err = errors.Join(err, idle.verifyState())
		}
		return err
	})
}
