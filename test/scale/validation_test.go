package scale_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
	"nelmark.example/nelfs/test/testcluster"
)

// releaseInterval is that of a mount which uses caches.
const releaseInterval = 200 * time.Millisecond

// simulatedMount is a main connection that only releases the holds of its opens.
type simulatedMount struct {
	stream *rpc.Conn
	attach cachewire.Attach

	mu         sync.Mutex
	openCounts map[protocol.FileID]uint32
}

// simulatedCache sends real validations for calls that no mount has made.
type simulatedCache struct {
	stream  *rpc.Conn
	slot    uint32
	clients []cachewire.ClientID // by the index of their mounts
	cursor  uint64
	lastTag uint64
}

// cacheFarm is the mounts and caches of one primary.
type cacheFarm struct {
	*harness
	mounts         []*simulatedMount
	caches         []*simulatedCache
	accountVersion uint64
	lastTag        uint64 // of all closed caches
}

func startCacheFarm(t *testing.T, trees ...*loadgen.Tree) *cacheFarm {
	f := &cacheFarm{harness: startHarnessWith(t, testcluster.Options{CacheServers: 1, Caches: config.CachesAuto}, trees...)}
	f.StopNode("server1") // the simulated caches have its certificate
	for index := range getClientCount() {
		host := fmt.Sprint("mounts", index/sessionsPerHost)
		socket, err := f.NewDialer(host, 0)(t.Context())
		require.NoError(t, err)
		m := &simulatedMount{stream: rpc.NewConn(socket), openCounts: map[protocol.FileID]uint32{}}
		t.Cleanup(m.stream.Close)
		m.attach = cachewire.Attach{Host: host, MountName: fmt.Sprint(index), Instance: 1, Attempt: 1}
		m.stream.Send(&protocol.Hello{Version: protocol.Version, Volume: "vol0", MountName: m.attach.MountName, Instance: 1, Attempt: 1})
		require.NoError(t, m.stream.Read(new(protocol.Welcome)))
		require.NoError(t, m.makeCall(&protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete, Mode: uint32(protocol.FeatureCaches)}))
		f.mounts = append(f.mounts, m)
	}
	return f
}

func (m *simulatedMount) makeCall(request *protocol.Request) error {
	request.Tag = 1
	m.stream.Send(request)
	for {
		var reply protocol.Reply
		if err := m.stream.Read(&reply); err != nil || reply.Tag != 0 {
			return cmp.Or(err, reply.GetError())
		}
	}
}

func (m *simulatedMount) releaseHolds() error {
	request := protocol.Request{Op: protocol.OpRelease}
	m.mu.Lock()
	for file, count := range m.openCounts {
		request.Holds = append(request.Holds, protocol.Hold{File: file, Kind: protocol.HoldReference, Count: count}, protocol.Hold{File: file, Kind: protocol.HoldRead, Count: count})
	}
	clear(m.openCounts)
	m.mu.Unlock()
	for batch := range slices.Chunk(request.Holds, protocol.MaxHoldsPerCall) {
		if err := m.makeCall(&protocol.Request{Op: protocol.OpRelease, Holds: batch}); err != nil {
			return err
		}
	}
	return nil
}

func (c *simulatedCache) makeRequest(request *cachewire.Request) (*cachewire.Response, error) {
	c.stream.Send(request)
	response := new(cachewire.Response)
	return response, c.stream.Read(response)
}

// connectCaches attaches every mount to each of 16 caches, at full size.
func (f *cacheFarm) connectCaches() {
	for _, m := range f.mounts {
		require.NoError(f.t, m.makeCall(&protocol.Request{Op: protocol.OpPing}))
	}
	for index := range selectSize(2, 16) {
		socket, err := f.NewCacheDialer(1, 0)(f.t.Context())
		require.NoError(f.t, err)
		c, welcome := &simulatedCache{stream: rpc.NewConnSize(socket, 64<<10), slot: uint32(index), lastTag: f.lastTag}, new(cachewire.Welcome)
		c.stream.Send(&cachewire.Hello{Volume: "vol0", Instance: rand.Uint64(), IsFirst: true})
		require.NoError(f.t, c.stream.Read(welcome))
		require.Empty(f.t, welcome.Refusal)
		c.cursor = welcome.Cursor
		for _, m := range f.mounts {
			c.stream.Enqueue(&cachewire.Request{Kind: cachewire.KindAttach, Attach: m.attach})
		}
		go c.stream.Flush()
		for range f.mounts {
			var response cachewire.Response
			require.NoError(f.t, c.stream.Read(&response))
			c.clients = append(c.clients, response.Client.ID)
		}
		response, err := c.makeRequest(&cachewire.Request{Kind: cachewire.KindFill, Fill: cachewire.Fill{Kind: cachewire.FillAccount, UID: validatedUID}})
		require.NoError(f.t, err)
		require.NotZero(f.t, response.Fill.Account.Version, "the user database lacks uid %d", validatedUID)
		f.caches, f.accountVersion = append(f.caches, c), response.Fill.Account.Version
	}
}

func (f *cacheFarm) closeCaches() {
	for _, c := range f.caches {
		c.stream.Close()
		f.lastTag = max(f.lastTag, c.lastTag)
	}
	f.caches = nil
}

// validatedUID is nobody, whom every machine's user database has.
const validatedUID = 65534

// validationMix describes the calls of each cache.
type validationMix struct {
	batchSize, openPercent, fileCount int
	inFlightCount                     int           // validations of each cache; zero selects one
	interval                          time.Duration // the least time from one validation to the next
}

// validationCounts are those of all caches.
type validationCounts struct {
	callCount, changeCount atomic.Int64
	latencies              histogram.Histogram
}

// sentValidation awaits its response.
type sentValidation struct {
	start        time.Time
	checks       []cachewire.Check
	mountIndexes []int
}

func (f *cacheFarm) sendValidation(c *simulatedCache, mix validationMix, sent *sentValidation) {
	sent.checks, sent.mountIndexes = sent.checks[:0], sent.mountIndexes[:0]
	for range mix.batchSize {
		c.lastTag++
		mountIndex := rand.N(len(c.clients))
		check := cachewire.Check{Client: c.clients[mountIndex], Slot: c.slot, Tag: c.lastTag, UID: validatedUID, AccountVersion: f.accountVersion}
		if rand.N(100) < mix.openPercent {
			check.Holds, check.File = protocol.HoldReference|protocol.HoldRead, protocol.FileID{Inode: 1<<40 + uint64(rand.N(mix.fileCount))}
		}
		sent.checks, sent.mountIndexes = append(sent.checks, check), append(sent.mountIndexes, mountIndex)
	}
	sent.start = time.Now()
	c.stream.Send(&cachewire.Request{Kind: cachewire.KindValidate, Validation: cachewire.Validation{Cursor: c.cursor, Checks: sent.checks}})
}

// receiveValidation reads the response to sent, which is the oldest validation in flight.
func (f *cacheFarm) receiveValidation(c *simulatedCache, sent *sentValidation, counts *validationCounts) error {
	var response cachewire.Response
	if err := c.stream.Read(&response); err != nil {
		return err
	}
	counts.latencies.Record(time.Since(sent.start))
	result := &response.Validation
	c.cursor = result.Cursor
	for index, checked := range result.Results {
		if checked.Verdict != cachewire.VerdictValid && len(result.Changes) < cachewire.MaxChangeCount {
			return fmt.Errorf("a check has the verdict %d", checked.Verdict)
		}
		if m := f.mounts[sent.mountIndexes[index]]; sent.checks[index].Holds != 0 {
			m.mu.Lock()
			m.openCounts[sent.checks[index].File]++
			m.mu.Unlock()
		}
	}
	counts.callCount.Add(int64(len(result.Results)))
	counts.changeCount.Add(int64(len(result.Changes)))
	return nil
}

// runCache sends validations until ctx ends, and returns once all have been answered.
func (f *cacheFarm) runCache(ctx context.Context, c *simulatedCache, mix validationMix, counts *validationCounts) (err error) {
	ring, sentCount, receivedCount := make([]sentValidation, max(mix.inFlightCount, 1)), 0, 0
	for next := time.Now(); err == nil && (ctx.Err() == nil || receivedCount < sentCount); {
		if ctx.Err() == nil && sentCount-receivedCount < len(ring) {
			time.Sleep(time.Until(next))
			f.sendValidation(c, mix, &ring[sentCount%len(ring)])
			next, sentCount = next.Add(mix.interval), sentCount+1
		} else if receivedCount < sentCount {
			err = f.receiveValidation(c, &ring[receivedCount%len(ring)], counts)
			receivedCount++
		}
	}
	return err
}

// startValidations runs the caches, and the mounts' releases, until stop.
func (f *cacheFarm) startValidations(mix validationMix) (counts *validationCounts, stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group errgroup.Group
	counts = new(validationCounts)
	for _, c := range f.caches {
		group.Go(func() error {
			err := f.runCache(ctx, c, mix, counts)
			if err != nil {
				f.firstFailure.CompareAndSwap(nil, &err)
			}
			return err
		})
	}
	for _, m := range f.mounts {
		group.Go(func() (err error) {
			for delay := rand.N(releaseInterval); err == nil && ctx.Err() == nil; delay = releaseInterval {
				time.Sleep(delay)
				err = m.releaseHolds()
			}
			return err
		})
	}
	return counts, func() {
		cancel()
		require.NoError(f.t, group.Wait())
		for _, m := range f.mounts {
			require.NoError(f.t, cmp.Or(m.releaseHolds(), m.makeCall(&protocol.Request{Op: protocol.OpPing})))
		}
	}
}

// TestValidationRate measures how many calls of caches one primary validates, with the releases of their holds.
// With one validation of each cache in flight, the round trip limits the rate. A real cache has up to four.
func TestValidationRate(t *testing.T) {
	f, duration := startCacheFarm(t), selectSize(100*time.Millisecond, *fullSizeDuration)
	f.connectCaches()
	defer f.closeCaches()
	for _, batch := range []validationMix{{batchSize: 32, inFlightCount: 1}, {batchSize: 32, inFlightCount: 4}, {batchSize: 128, inFlightCount: 1}} {
		for _, mix := range []validationMix{{}, {openPercent: 15, fileCount: 10_000}, {openPercent: 15, fileCount: 1}, {openPercent: 100, fileCount: 1}} {
			mix.batchSize, mix.inFlightCount = batch.batchSize, batch.inFlightCount
			counts, stop := f.startValidations(mix)
			time.Sleep(duration / 4)
			start, cpuTime, initialCount := time.Now(), f.readCPUTime(f.GetPID(serverNode)), counts.callCount.Load()
			time.Sleep(duration)
			f.waitUntil("a call is validated", func() bool { return counts.callCount.Load() > initialCount })
			elapsed, callCount := time.Since(start), counts.callCount.Load()-initialCount
			cpuTime = f.readCPUTime(f.GetPID(serverNode)) - cpuTime
			stop()
			t.Logf("%d batches of %d, %d%% opens of %d files: %.0f calls/s on %.1f CPUs; %v for each call; p99 %v", mix.inFlightCount, mix.batchSize, mix.openPercent, mix.fileCount,
				float64(callCount)/elapsed.Seconds(), cpuTime.Seconds()/elapsed.Seconds(), histogram.Round(cpuTime/time.Duration(callCount)), histogram.Round(counts.latencies.Summarize().P99))
		}
	}
}

// pacedMix is 500,000 calls a second at full size.
var pacedMix = validationMix{batchSize: 32, openPercent: 15, fileCount: 10_000, interval: time.Millisecond}

// TestValidationLatency measures validations while mounts without caches saturate the primary.
func TestValidationLatency(t *testing.T) {
	tree := newWorkingSet()
	f := startCacheFarm(t, tree)
	fleet := f.connectFleet(tree, selectSize(4, min(getClientCount(), 1000)), nil)
	f.connectCaches()
	defer f.closeCaches()
	for _, name := range []string{"stats", "render", "mutations"} {
		direct := f.startClosedLoop(fleet, map[string]loadgen.Mix{"stats": {Stat: 100}, "render": loadgen.Mixes["render"]}[name], 4)
		counts, stop := f.startValidations(pacedMix)
		f.measureLoad(name, fleet, direct)
		f.waitUntil("a call is validated", func() bool { return counts.callCount.Load() > 0 })
		stop()
		t.Log("validations:", counts.latencies.Summarize())
	}
}
