package mirror_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/test/workload"
)

var (
	roundCount  = flag.Int("rounds", 0, "clusters that each suffer every fault once; 0 divides the faults among four clusters")
	faultFilter = flag.String("faults", "", "with -rounds, only the faults whose names contain this text")
	checkDelay  = flag.Bool("check-delay", false, "fail if a failover delays a call by more than 5 s; needs an otherwise idle machine")
)

// failoverTarget is the delay that a failover may cause. The report counts the
// misses. They depend on the machine's load, so they fail the test only with -check-delay.
const failoverTarget = 5 * time.Second

// tally describes all injections of one fault.
type tally struct {
	count, primaryChanges, missedTargets int
	latencies                            histogram.Histogram // of the probes, from the fault until the pair is in sync
}

type report struct {
	slowFailoverCount atomic.Int64

	mu      sync.Mutex
	tallies map[string]*tally
}

func (r *report) add(f fault, hasPrimaryChanged bool, latencies *histogram.Histogram) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range []string{f.name, map[bool]string{true: "= failovers", false: "= other faults"}[f.isFailover]} {
		if r.tallies[name] == nil {
			r.tallies[name] = &tally{}
		}
		total := r.tallies[name]
		total.count++
		total.latencies.Merge(latencies)
		if hasPrimaryChanged {
			total.primaryChanges++
		}
		if latencies.Summarize().Max > failoverTarget {
			total.missedTargets++
		}
	}
}

func (r *report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.tallies)) {
		total := r.tallies[name]
		fmt.Fprintf(&text, "\n%-32s %4d times, %4d new primaries, %3d above %v; %v",
			name, total.count, total.primaryChanges, total.missedTargets, failoverTarget, total.latencies.Summarize())
	}
	return text.String()
}

// TestFaultsUnderLoad requires that programs see nothing of any fault but a delay.
func TestFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	r := &report{tallies: map[string]*tally{}}
	t.Cleanup(func() {
		if t.Log(r); *checkDelay {
			require.Zero(t, r.slowFailoverCount.Load(), "failovers that delayed a call by more than %v", failoverTarget)
		}
	})
	all := slices.Concat(failovers, otherFaults)
	rounds := slices.Collect(slices.Chunk(shuffleFaults(all), (len(all)+3)/4))
	if *roundCount > 0 {
		rounds = nil
		for range *roundCount {
			// Failovers get twice the weight.
			rounds = append(rounds, slices.DeleteFunc(shuffleFaults(slices.Concat(all, failovers)), func(f fault) bool { return !strings.Contains(f.name, *faultFilter) }))
		}
	}
	for index, faults := range rounds {
		fileSystem, l := []string{"ext4", "xfs"}[index%2], []layout{embeddedLayout, separateLayout}[index/2%2]
		t.Run(fmt.Sprintf("%d-%s-%d-servers", index, fileSystem, l.serverCount), func(t *testing.T) {
			t.Parallel()
			startPair(t, l, fileSystem, 0).runFaults(faults, r)
		})
	}
}

// The standby and the third server are caches, so each failover also ends one cache, and makes another the primary.
func TestFailoversThroughCaches(t *testing.T) {
	t.Parallel()
	p := startPair(t, layout{serverCount: 3, usesCaches: true}, "ext4", 0)
	p.RequireHitRate(0.1)
	p.runFaults(shuffleFaults(slices.Clone(failovers))[:4], &report{tallies: map[string]*tally{}})
}

func shuffleFaults(faults []fault) []fault {
	rand.Shuffle(len(faults), func(a, b int) { faults[a], faults[b] = faults[b], faults[a] })
	return faults
}

func (p *pair) runFaults(faults []fault, r *report) {
	held := p.acquireState()
	held.verify()
	load := workload.StartLoad(p.t, p.getMountPaths())
	probe := p.startCounterProbe()
	for _, f := range faults {
		time.Sleep(rand.N(300 * time.Millisecond))
		probe.takeLatencies()
		p.waitForSync() // a starved standby may have been dropped meanwhile
		formerPrimary := p.primary
		p.t.Logf("%s %s; the primary is %s", time.Now().Format("15:04:05.000"), f.name, getNodeName(p.primary))
		f.inject(p)
		p.waitForSync()
		latencies := probe.takeLatencies()
		held.verify()
		load.RequireRunning(p.t)
		require.False(p.t, p.t.Failed(), "a probe has failed")
		r.add(f, p.primary != formerPrimary, latencies)
		if summary := latencies.Summarize(); summary.Max > failoverTarget {
			p.t.Logf("slow: %v", summary)
			if f.isFailover {
				r.slowFailoverCount.Add(1)
			}
		}
	}
	probe.stop()
	load.Stop(p.t)
	held.release()
	p.waitForSync()
	// The last acknowledged calls must be on the standby too.
	p.replacePrimary(p.CutPower, func(node string) {
		load.Verify(p.t, p.GetReplicaPath(p.standby, p.volume))
		p.StartNode(node)
	})
	p.requireIdenticalReplicas()
}

// A healthy pair needs no etcd, and uses it again when it is back.
func TestLossOfEtcd(t *testing.T) {
	t.Parallel()
	loseEtcd := fault{name: "etcd lost", inject: func(p *pair) {
		for server := range 3 {
			p.KillNode(getNodeName(server))
		}
		for start := time.Now(); time.Since(start) < 8*time.Second; {
			name := fmt.Sprint("file", time.Now().UnixNano())
			workload.CreateFile(p.getPath(0, name), name)
			require.Equal(t, name, workload.ReadFile(p.getPath(1, name)))
			time.Sleep(100 * time.Millisecond)
		}
		require.True(t, p.isPrimary(p.primary))
		for server := range 3 {
			p.StartNode(getNodeName(server))
		}
	}}
	r := &report{tallies: map[string]*tally{}}
	startPair(t, separateLayout, "ext4", 0).runFaults([]fault{loseEtcd}, r)
	t.Log(r)
}

// Without its standby and etcd, a primary answers nobody. That time must not count against its clients.
func TestOutageLongerThanTheSessionLease(t *testing.T) {
	t.Parallel()
	const lease = 12 * time.Second
	p := startPair(t, embeddedLayout, "ext4", lease)
	held, others := p.acquireState(), []string{getNodeName(3 - p.primary - p.standby), getNodeName(p.standby)}
	for _, node := range others {
		p.PauseNode(node)
	}
	time.Sleep(2*lease + 4*time.Second) // a client gives a silent connection up after 10 s
	for _, node := range others {
		p.ResumeNode(node)
	}
	p.waitForSync()
	for _, path := range p.getMountPaths() {
		workload.WaitUntil(t, stateTimeout, path+" works again", func() bool { return unix.Access(path, unix.F_OK) == nil })
	}
	held.release()
}
