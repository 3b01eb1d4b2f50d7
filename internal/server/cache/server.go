// Package cache answers, for volumes whose primary is another server, the calls that change nothing.
// Package cachewire has the protocol and its invariants, and docs/design/caches.md the design.
//
// A call passes through these steps, each on whichever worker has received the frame that allows it:
//
//	compute.go   computes the reply from the store, or finds the entry that is missing
//	fill.go      requests that entry once, and computes its calls again
//	validate.go  asks the primary about all computed replies at once
//	reply.go     signs and sends the replies that have passed
//	forward.go   has the primary execute any other call
//	herd.go      forwards only one of many large reads, if that makes the others hits
//
// Invariants:
//   - A call has one owner at a time: a worker, a fill, a herd, a volume's queue, or a connection's bulk queue.
//   - A worker never waits for a peer, since it may be an event loop.
//
// Lock order: Server.mu, volume.mu, then mountConnection.mu or the locks of the store and of rpc.Conn.
package cache

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/server/cache/permission"
	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Dialer connects to the primary of one volume. The connection ends when another server becomes the primary.
// With rpc.WithSecondaryDial, it goes to the same server as the previous one.
type Dialer func(context.Context) (net.Conn, error)

// Options configure a Server.
type Options struct {
	// MayCache reports whether the cluster map lets this server cache volume.
	MayCache  func(volume string) bool
	NewDialer func(volume string) Dialer
	// MemoryLimit bounds the entries, in bytes. Zero selects a quarter of the machine's memory or of the cgroup's limit.
	MemoryLimit int64
	// RefillsContendedKeys makes tests race with the entries of files that change all the time. Otherwise their calls are forwarded.
	RefillsContendedKeys bool
	Logger               *slog.Logger // nil selects slog.Default

	maxTrafficSize     uint64        // zero selects rpc.MaxTrafficSize
	leaderTimeout      time.Duration // zero selects defaultLeaderTimeout
	maxValidationCount int           // in flight for one volume; zero selects defaultMaxValidationCount
}

// Caller is the source of a call.
type Caller struct {
	Volume, Host     string
	ConnectionNumber uint64
}

// Server is the cache of one server process.
type Server struct {
	// Hits counts the calls that the cache answers from its entries. The primary counts the others.
	Hits metrics.Monitor[Caller]

	options         Options
	ctx             context.Context // ends at Close
	cancel          context.CancelFunc
	store           *store.Store
	permissions     *permission.Table
	loops           *eventloop.Group
	bulkTokens      chan struct{} // see waitForBulkTurn
	loopCount       int
	fillingSize     atomic.Int64  // the bytes of the data fills in flight; see admitDataFills
	connectionCount atomic.Uint64 // numbers the mounts' connections

	// mu guards these, and orders each addition to goroutines before Close waits for them.
	mu      sync.Mutex
	volumes map[string]*volume
	// finished has the final counters of the volumes that have ended.
	finished   map[string]VolumeStatistics
	goroutines sync.WaitGroup // all that use the store or the permission table
}

// New returns a Server without volumes. It takes memory and threads only while mounts use it.
func New(options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MemoryLimit = max(cmp.Or(options.MemoryLimit, readDefaultMemoryLimit()), store.MinSize)
	options.maxTrafficSize = cmp.Or(options.maxTrafficSize, rpc.MaxTrafficSize)
	options.maxValidationCount = cmp.Or(options.maxValidationCount, defaultMaxValidationCount)
	options.leaderTimeout = cmp.Or(options.leaderTimeout, defaultLeaderTimeout)
	permissions, err := permission.NewTable(permission.DefaultClassCount)
	if err != nil {
		return nil, fmt.Errorf("create the private tmpfs for permission checks: %w", err)
	}
	entries, err := store.New(options.MemoryLimit)
	if err != nil {
		permissions.Close()
		return nil, fmt.Errorf("reserve %d bytes of address space: %w", options.MemoryLimit, err)
	}
	s := &Server{options: options, store: entries, permissions: permissions, volumes: map[string]*volume{}, finished: map[string]VolumeStatistics{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	// The loops leave a quarter of the CPUs to the server's own volumes.
	s.loopCount = runtime.GOMAXPROCS(0) - runtime.GOMAXPROCS(0)/4
	s.bulkTokens = make(chan struct{}, s.loopCount)
	s.loops = eventloop.NewGroup(s.loopCount, func() eventloop.Processor { return s.newWorker(identity.NewChecker()) })
	s.goroutines.Go(s.manageMemory)
	return s, nil
}

// Close ends all connections, and frees the entries.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.loops.Close()
	s.goroutines.Wait()
	s.store.Close()
	s.permissions.Close()
}

// Reconfigure discards the volumes for which Options.MayCache has become false.
func (s *Server) Reconfigure() {
	for _, v := range s.listVolumes() {
		if !s.options.MayCache(v.name) {
			v.cancel(errNotAllowed)
		}
	}
}

func (s *Server) listVolumes() []*volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.volumes))
}

// findVolume starts to cache the named volume if necessary.
func (s *Server) findVolume(name string) (*volume, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	if !s.options.MayCache(name) {
		return nil, errNotAllowed
	}
	v := s.volumes[name]
	if v == nil || v.hasEnded() {
		s.retireVolumeLocked(v)
		v = newVolume(s, name)
		s.volumes[name] = v
		s.goroutines.Go(v.run)
	}
	return v, nil
}

// retireVolumeLocked takes a volume that has ended, or nil.
func (s *Server) retireVolumeLocked(v *volume) {
	if v != nil && s.volumes[v.name] == v {
		delete(s.volumes, v.name)
		s.finished[v.name] = v.addStatistics(s.finished[v.name])
	}
}

// VolumeStatistics are a cache's counters for one volume since the start of the process.
type VolumeStatistics struct {
	Volume string
	cachewire.Report
	DeclineCount, ValidationCount uint64
	MountCount                    int // attached now
}

// ReadStatistics returns those of each volume that the server has cached, sorted by name.
func (s *Server) ReadStatistics() []VolumeStatistics {
	s.mu.Lock()
	defer s.mu.Unlock()
	totals := maps.Clone(s.finished)
	for name, v := range s.volumes {
		totals[name] = v.addStatistics(totals[name])
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b VolumeStatistics) int { return cmp.Compare(a.Volume, b.Volume) })
}

// sleep returns false if ctx ends before duration has passed.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
