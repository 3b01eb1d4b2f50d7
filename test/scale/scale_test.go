// Package scale_test runs one real server against thousands of generated
// clients. The tests assert correctness only and log their figures. They run at
// a small size unless -full is given; docs/reference/performance.md has the results.
package scale_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/test/testcluster"
)

var (
	isFullSize          = flag.Bool("full", false, "run at full size: 4,000 clients and 8 million handles")
	fullSizeRate        = flag.Float64("rate", 4200, "background calls/s at full size; the default is 250,000 over 60 servers")
	fullSizeFileCount   = flag.Int("files", 100_000, "files in the working set at full size")
	fullSizeClientCount = flag.Int("clients", 4000, "clients at full size")
	pprofAddress        = flag.String("server-pprof", "", "loopback `address` on which the server serves profiles")
)

const (
	serverNode      = "server0"
	sessionsPerHost = 20
	// completionTimeout bounds every wait for something that must happen.
	completionTimeout = 5 * time.Minute
	timelineInterval  = 100 * time.Millisecond
)

func TestMain(m *testing.M) {
	if flag.Parse(); *isFullSize {
		debug.SetGCPercent(300) // one collection stalls the clients of 4,000 machines at once
	}
	m.Run()
}

func selectSize[T any](small, full T) T {
	if *isFullSize {
		return full
	}
	return small
}

func getClientCount() int { return selectSize(16, *fullSizeClientCount) }

func getBackgroundRate() float64 { return selectSize(100, *fullSizeRate) }

func newWorkingSet() *loadgen.Tree {
	return loadgen.NewWorkingSet(selectSize(200, *fullSizeFileCount))
}

// harness is one server without mounts.
type harness struct {
	*testcluster.Cluster
	t *testing.T
	// sockets holds each session's latest TCP socket, by its index.
	sockets        sync.Map
	sessionCount   int
	dialCount      atomic.Int64
	connectedCount atomic.Int64          // sessions that have completed a handshake
	deadCount      atomic.Int64          // the sessions with a lower index cannot connect
	firstFailure   atomic.Pointer[error] // of any load; it ends every wait
}

// startHarness starts a server whose volume holds trees.
func startHarness(t *testing.T, trees ...*loadgen.Tree) *harness {
	return startHarnessWith(t, testcluster.Options{}, trees...)
}

// startHarnessWith puts trees on every server.
func startHarnessWith(t *testing.T, options testcluster.Options, trees ...*loadgen.Tree) *harness {
	options.Clients = testcluster.NoClients
	h := &harness{Cluster: startCluster(t, options), t: t}
	for server := 1; server < options.Servers; server++ {
		h.StopNode(fmt.Sprint("server", server))
		for _, tree := range trees {
			require.NoError(t, tree.Create(h.GetExportPath(server)))
		}
		h.StartNode(fmt.Sprint("server", server))
	}
	h.StopNode(serverNode)
	for _, tree := range trees {
		require.NoError(t, tree.Create(h.GetExportPath(0)))
	}
	h.useExport(func(descriptor int) { require.NoError(t, unix.Syncfs(descriptor)) })
	if *pprofAddress != "" {
		enableProfiles(t, h.Cluster, serverNode, *pprofAddress)
	}
	h.StartNode(serverNode)
	return h
}

// enableProfiles makes a node that is stopped serve its profiles at address.
func enableProfiles(t *testing.T, cluster *testcluster.Cluster, node, address string) {
	configuration, err := os.ReadFile(cluster.GetConfigPath(node))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cluster.GetConfigPath(node), fmt.Appendf(nil, "pprof_listen = %q\n%s", address, configuration), 0o600))
}

// readCPUTime returns the user and system time of a process.
func (h *harness) readCPUTime(pid int) time.Duration {
	var now unix.Timespec
	require.NoError(h.t, unix.ClockGettime(int32(^pid<<3|2), &now)) // the clock ID of clock_getcpuclockid
	return time.Duration(now.Nano())
}

// useExport does not leave the export open, because that would block CutPower.
func (h *harness) useExport(use func(descriptor int)) {
	export, err := os.Open(h.GetExportPath(0))
	require.NoError(h.t, err)
	defer export.Close()
	use(int(export.Fd()))
}

// connectFleet starts clientCount sessions, each with its own TLS connection.
// If wrap is not nil, it is applied to each connection.
func (h *harness) connectFleet(tree *loadgen.Tree, clientCount int, wrap func(net.Conn) net.Conn) *loadgen.Fleet {
	return h.connectFleetTo(0, tree, clientCount, wrap)
}

func (h *harness) connectFleetTo(server int, tree *loadgen.Tree, clientCount int, wrap func(net.Conn) net.Conn) *loadgen.Fleet {
	var sessions []loadgen.Session
	h.t.Cleanup(func() { loadgen.CloseSessions(sessions) })
	allCreated := make(chan struct{})
	for range clientCount {
		// Issuing a certificate takes several flushes, so sessions share them.
		index, dial := h.sessionCount, h.NewDialer(fmt.Sprint("host", h.sessionCount/sessionsPerHost), server)
		h.sessionCount++
		session := client.New(client.Options{
			Volume: fmt.Sprint("vol", server), MountName: fmt.Sprint("mount", index), Logger: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context) (net.Conn, error) {
				select {
				case <-allCreated:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				if index < int(h.deadCount.Load()) {
					return nil, unix.ENETDOWN
				}
				h.dialCount.Add(1)
				connection, err := dial(ctx)
				if err != nil {
					return nil, err
				}
				if _, hadSocket := h.sockets.Swap(index, findTCPSocket(connection)); !hadSocket {
					h.connectedCount.Add(1)
				}
				if wrap != nil {
					return wrap(connection), nil
				}
				return connection, nil
			},
		})
		sessions = append(sessions, session)
	}
	start, initialDialCount := time.Now(), h.dialCount.Load()
	close(allCreated)
	h.waitUntil("every client has connected", func() bool { return int(h.connectedCount.Load()) == h.sessionCount })
	if clientCount == getClientCount() {
		h.t.Logf("%d new clients connected within %v, after %d dials", clientCount, histogram.Round(time.Since(start)), h.dialCount.Load()-initialDialCount)
	}
	fleet, err := loadgen.NewFleet(tree, sessions)
	require.NoError(h.t, err)
	return fleet
}

// findTCPSocket returns the outermost layer that has the descriptor. The client moves that out of the net.TCPConn.
func findTCPSocket(connection net.Conn) syscall.Conn {
	if socket, hasDescriptor := connection.(syscall.Conn); hasDescriptor {
		return socket
	}
	return findTCPSocket(connection.(interface{ NetConn() net.Conn }).NetConn())
}

// resetConnections sends RST on the connections of the first count sessions. It skips those that a client has closed
// after a silence of the server.
func (h *harness) resetConnections(count int) {
	for index := range count {
		socket, _ := h.sockets.Load(index)
		raw, err := socket.(syscall.Conn).SyscallConn()
		require.NoError(h.t, err)
		_ = raw.Control(func(descriptor uintptr) { // fails only after Close
			address := unix.RawSockaddr{Family: unix.AF_UNSPEC} // see tcp_disconnect in Linux
			_, _, errno := unix.Syscall(unix.SYS_CONNECT, descriptor, uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address))
			require.Zero(h.t, errno)
		})
	}
}

// load is traffic that runs in the background.
type load struct {
	*loadgen.Timeline
	t      *testing.T
	cancel context.CancelFunc // starts no further operations
	result chan error
}

func (h *harness) startLoad(interval time.Duration, run func(context.Context, *loadgen.Timeline) error) *load {
	ctx, cancel := context.WithCancel(h.t.Context())
	started := &load{loadgen.NewTimeline(interval), h.t, cancel, make(chan error, 1)}
	go func() {
		err := run(ctx, started.Timeline)
		if err != nil {
			h.firstFailure.CompareAndSwap(nil, &err)
		}
		started.result <- err
	}()
	return started
}

func (h *harness) startOpenLoop(fleet *loadgen.Fleet, mix loadgen.Mix, rate float64) *load {
	return h.startLoad(timelineInterval, func(ctx context.Context, timeline *loadgen.Timeline) error {
		return fleet.RunOpenLoop(ctx, mix, rate, timeline)
	})
}

func (h *harness) startClosedLoop(fleet *loadgen.Fleet, mix loadgen.Mix, depth int) *load {
	return h.startLoad(timelineInterval, func(ctx context.Context, timeline *loadgen.Timeline) error {
		return fleet.RunClosedLoop(ctx, mix, depth, timeline)
	})
}

// stopLoad waits for the operations in flight, and requires that none ever failed.
func (l *load) stopLoad() {
	l.t.Helper()
	l.cancel()
	require.NoError(l.t, <-l.result)
}

// waitUntil polls condition on the test's goroutine.
func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(20 * time.Millisecond) {
		if failure := h.firstFailure.Load(); failure != nil {
			require.NoError(h.t, *failure, "while waiting until %s", description)
		}
		require.Less(h.t, time.Since(start), completionTimeout, "timeout waiting until %s", description)
	}
}

// usage is the server process's use of resources. Memory is resident, in bytes.
type usage struct{ memory, peakMemory, descriptorCount int }

func (u usage) String() string {
	return fmt.Sprintf("%d MiB resident, peak %d MiB, %d descriptors", u.memory>>20, u.peakMemory>>20, u.descriptorCount)
}

func (h *harness) readUsage() usage {
	directory := fmt.Sprint("/proc/", h.GetPID(serverNode))
	status, err := os.ReadFile(directory + "/status")
	require.NoError(h.t, err)
	parseSize := func(key string) int {
		match := regexp.MustCompile(key + `:\s*(\d+) kB`).FindSubmatch(status)
		require.NotNil(h.t, match, "the server has exited")
		kibibytes, _ := strconv.Atoi(string(match[1]))
		return kibibytes << 10
	}
	descriptors, err := os.ReadDir(directory + "/fd")
	require.NoError(h.t, err)
	return usage{parseSize("VmRSS"), parseSize("VmHWM"), len(descriptors)}
}
