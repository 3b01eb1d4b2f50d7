// Package simulation runs the real client, server, volume and log in virtual
// time, over a simulated network and log disk, under seeded faults. The tree is
// a real directory on tmpfs, and so survives every crash.
//
// Even seeds mirror the volume. It observes the product only through calls,
// frames, volume.Options and the interfaces of package failover.
package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/history"
)

const (
	hostCount   = 4 // the last only reads
	faultPeriod = 4 * time.Minute
	lease       = volume.DefaultLease
	// callLimit is the time in which every call must return.
	callLimit = 30 * time.Second
	// runLimit turns a wait that never ends into a failure.
	runLimit = 30 * time.Minute
)

// simulation is one run. Its goroutines hold mu except while they block or run
// the product, so that the harness reads as sequential code.
type simulation struct {
	mu        sync.Mutex
	random    *rand.Rand
	startedAt time.Time
	logger    *slog.Logger

	// Drawn once from the seed.
	isMild                      bool // faults are short and never overlap, so no call may fail
	networkLatency, diskLatency time.Duration
	hasPageCaches               bool
	lossPercent                 int
	largeWritePercent           int
	lockFamily                  protocol.LockFamily

	machines     []*serverMachine
	server       *serverMachine // the one that has served last
	store        recordStore
	blockedUntil [nodeCount][nodeCount]time.Duration // by sender and receiver
	peerQueues   []*queue                            // of the latest two connections between the machines, in pairs
	hosts        [hostCount]*host
	lastWriter   *host // of the latest deferred write
	triggers     map[eventKind][]*trigger
	faults       sync.WaitGroup
	workers      sync.WaitGroup
	isStopping   bool // workers finish, and the network no longer duplicates

	records                      []*history.Record
	appends, mkdirs, parentStats []*callRecord
	exchanges, exchangeLookups   []*callRecord
	writtenFiles                 []*writtenFile
	lockHolder                   *lockGrant // the latest grant, until its holder starts to unlock
	appendedSize                 uint64     // the end of the furthest append that has returned
	nodes                        []issuedNode
	isIssued                     map[protocol.FileID]bool

	trace      bytes.Buffer
	counts     map[string]int
	violations []string
}

func isSeedMirrored(seed uint64) bool { return seed%2 == 0 }

// runSimulation must run in a synctest bubble. directory is empty and on tmpfs.
func runSimulation(t *testing.T, seed uint64, directory string) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), startedAt: time.Now(), logger: slog.New(slog.DiscardHandler),
		triggers: map[eventKind][]*trigger{}, isIssued: map[protocol.FileID]bool{}, counts: map[string]int{},
	}
	s.isMild = s.drawPercent(25)
	s.hasPageCaches = s.drawPercent(40)
	s.networkLatency = choose(s, 100*time.Microsecond, 2*time.Millisecond, 30*time.Millisecond)
	s.diskLatency = choose(s, 50*time.Microsecond, 500*time.Microsecond, 3*time.Millisecond)
	s.lossPercent = choose(s, 0, 1, 5)
	s.largeWritePercent = choose(s, 0, 0, 0, 25)
	s.lockFamily = choose(s, protocol.PosixLock, protocol.OpenFileLock, protocol.FlockLock)
	defer time.AfterFunc(runLimit, func() {
		panic(fmt.Sprintf("the run did not end within %v; violations: %q", runLimit, s.violations))
	}).Stop()

	if isSeedMirrored(seed) {
		for _, name := range []string{"first", "second"} { // a file ID must not be valid on the other machine
			disk := filepath.Join(directory, name)
			require.NoError(t, errors.Join(os.Mkdir(disk, 0o755), unix.Mount("tmpfs", disk, "tmpfs", 0, ""), s.addMachine(disk, 4<<20)))
		}
	} else {
		require.NoError(t, s.addMachine(directory, choose[int64](s, 128<<10, 1<<20))) // a small ring makes checkpoints frequent
	}
	s.server = s.machines[0]
	export := s.server.options.ExportDirectory
	require.NoError(t, os.MkdirAll(filepath.Join(export, parentName), 0o755))
	for _, name := range []string{lockFileName, appendFileName, programFileName} {
		require.NoError(t, os.WriteFile(filepath.Join(export, name), nil, 0o755))
	}
	require.NoError(t, createExchangedDirectories(export))
	require.NoError(t, volume.Initialize(s.server.options))

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.machines {
		s.startServer(m)
	}
	for index := range s.hosts {
		s.hosts[index] = &host{name: fmt.Sprint("host", index), node: firstHostNode + node(index)}
		s.startMount(s.hosts[index])
	}
	s.hosts[0].mount.createPartitions()
	for _, h := range s.hosts {
		h.mount.startWorkers()
	}
	s.injectFaults()
	s.isStopping = true
	s.runUnlocked(s.workers.Wait)
	s.sleep(callLimit)
	if s.isMirrored() {
		s.auditReplicas(t)
	}
	s.auditVolume()

	for _, h := range s.hosts {
		s.runUnlocked(h.mount.client.Close)
	}
	for _, m := range s.machines {
		require.NoError(t, s.stopProcess(m.process))
	}
	s.sleep(2 * lease) // synctest then reports any goroutine that has not ended
	return s
}

// runUnlocked runs action, which may block, without mu.
func (s *simulation) runUnlocked(action func()) {
	s.mu.Unlock()
	defer s.mu.Lock()
	action()
}

// startTask runs task on a new goroutine that holds mu.
func (s *simulation) startTask(group *sync.WaitGroup, task func()) {
	group.Go(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		task()
	})
}

func (s *simulation) sleep(duration time.Duration) {
	s.runUnlocked(func() { time.Sleep(duration) })
}

// waitForSignal returns when signal is ready, or after timeout.
func (s *simulation) waitForSignal(signal <-chan struct{}, timeout time.Duration) {
	s.runUnlocked(func() {
		select {
		case <-signal:
		case <-time.After(timeout):
		}
	})
}

func (s *simulation) getTime() time.Duration { return time.Since(s.startedAt) }

// logEvent adds a line to the trace. It must not contain inode numbers or file
// times, which the kernel chooses.
func (s *simulation) logEvent(format string, arguments ...any) {
	fmt.Fprintf(&s.trace, "%13.9f %s\n", s.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	s.logEvent("VIOLATION %s", message)
	s.violations = append(s.violations, fmt.Sprintf("%s (at %v)", message, s.getTime()))
}

func (s *simulation) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

func choose[T any](s *simulation, values ...T) T { return values[s.random.IntN(len(values))] }
