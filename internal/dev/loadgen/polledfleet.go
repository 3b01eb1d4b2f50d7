package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// drainTimeout bounds the wait for the calls in flight at the end of a phase.
	drainTimeout = time.Minute
	// maxBurstCount late calls start between two polls.
	maxBurstCount = 8
	// drawnIndexCount file indexes are drawn in advance for each worker, since a Zipf variate costs more than a request.
	drawnIndexCount = 1 << 18
)

// PolledFleet is workstations with one connection and one user each, on one polling thread for each
// CPU. It collects no garbage while it runs, so the latencies are the server's. Any fault ends it.
type PolledFleet struct {
	tree         *Tree
	missingPaths []string // each file's path and missingSuffix
	workers      []*worker
}

// Phase is a period of load.
type Phase struct {
	Mix Mix
	// Rate is the calls per second of a Poisson process. If it is zero, each client keeps Depth calls in flight.
	Rate  float64
	Depth int
	// ClientCount, unless it is zero, limits a closed loop to that many clients.
	ClientCount      int
	WarmUp, Duration time.Duration
}

// PhaseResult describes the measured part of a Phase. Latency counts from each call's scheduled start.
type PhaseResult struct {
	Rate      float64           `json:"calls_per_second"`
	Reads     histogram.Summary `json:"reads"` // all calls that change nothing
	Mutations histogram.Summary `json:"mutations"`
	Lag       histogram.Summary `json:"generator_lag"` // from a call's scheduled start to its request
}

// ConnectPolledFleet connects clientCount users of FormatUsers to volume. dial returns a client's connection,
// which runs over rpc.WrapSocket. tree has its output directories. Each of cpus gets a thread.
func ConnectPolledFleet(ctx context.Context, tree *Tree, volume string, clientCount int, cpus []int, dial func(context.Context) (net.Conn, error)) (*PolledFleet, error) {
	f, instance := &PolledFleet{tree: tree}, rand.Uint64()
	for index := range tree.FileCount {
		f.missingPaths = append(f.missingPaths, tree.GetPath(index)+missingSuffix)
	}
	for _, cpu := range cpus[:min(len(cpus), clientCount)] {
		poller, err := eventloop.NewPoller()
		if err != nil {
			f.Close()
			return nil, err
		}
		f.workers = append(f.workers, newWorker(f, cpu, poller))
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for index := range clientCount {
		w := f.workers[index%len(f.workers)]
		c := &polledClient{worker: w, user: makeUser(index), mutator: newMutator(nil, fmt.Sprintf("%s/%x-%d", tree.getOutputPath(index), instance, index))}
		w.clients = append(w.clients, c)
		hello := &protocol.Hello{Version: protocol.Version, Volume: volume, MountName: fmt.Sprintf("polled-%x-%d", instance, index), Instance: instance, Attempt: 1}
		group.Go(func() error { return c.connect(groupContext, hello, dial) })
	}
	if err := group.Wait(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (c *polledClient) connect(ctx context.Context, hello *protocol.Hello, dial func(context.Context) (net.Conn, error)) error {
	connection, err := dial(ctx)
	if err != nil {
		return err
	}
	const maxHeaderSize = 4 << 10
	c.stream = rpc.NewConnSize(connection, c.worker.fleet.tree.DataSize+maxHeaderSize)
	defer context.AfterFunc(ctx, c.stream.Close)()
	c.stream.Send(hello)
	var welcome protocol.Welcome
	switch err := c.stream.Read(&welcome); {
	case err != nil:
		return fmt.Errorf("read the Welcome: %w", err)
	case welcome.Refusal != "":
		return errors.New(welcome.Refusal)
	case !c.stream.CanAttach():
		return errors.New("the connection has a simulated delay, or is not TCP")
	}
	c.serverClock = welcome.Clock
	socket, err := c.stream.Attach(c.worker.poller.AddSocket, c)
	if err != nil {
		return err
	}
	return socket.Resume()
}

// Close ends the connections. Their sessions expire.
func (f *PolledFleet) Close() {
	for _, w := range f.workers {
		for _, c := range w.clients {
			if c.stream != nil {
				c.stream.Close()
			}
		}
		w.poller.Close()
	}
}

// RunPhase calls onBoundary at the start and at the end of the measured part. After an error the fleet is unusable.
func (f *PolledFleet) RunPhase(ctx context.Context, phase Phase, onBoundary func()) (PhaseResult, error) {
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	start := metrics.ReadClock() + phase.WarmUp
	group, ctx := errgroup.WithContext(ctx)
	for index, w := range f.workers {
		w.phase, w.start, w.end, w.measurements = phase, start, start+phase.Duration, new(measurements)
		clients := w.clients
		if phase.ClientCount > 0 {
			clients = clients[:min(len(clients), (phase.ClientCount+len(f.workers)-1-index)/len(f.workers))]
		}
		group.Go(func() error { return w.runPhase(ctx, clients) })
	}
	for _, boundary := range []time.Duration{start, start + phase.Duration} {
		select {
		case <-time.After(boundary - metrics.ReadClock()):
			onBoundary()
		case <-ctx.Done():
		}
	}
	err := group.Wait()
	var total measurements
	for _, w := range f.workers {
		total.completedCount += w.completedCount
		total.reads.Merge(&w.reads)
		total.mutations.Merge(&w.mutations)
		total.lags.Merge(&w.lags)
	}
	return PhaseResult{float64(total.completedCount) / phase.Duration.Seconds(), total.reads.Summarize(), total.mutations.Summarize(), total.lags.Summarize()}, err
}

type measurements struct {
	completedCount         int
	reads, mutations, lags histogram.Histogram
}

// worker is one thread, and its clients. Its times are from metrics.ReadClock.
type worker struct {
	fleet       *PolledFleet
	cpu         int
	poller      *eventloop.Poller
	clients     []*polledClient
	fileIndexes []int32
	drawCount   int

	phase         Phase
	start, end    time.Duration // of the measured part
	inFlightCount int
	*measurements

	decoder codec.Codec
	request protocol.Request
	reply   protocol.Reply
	handle  protocol.Handle
}

func newWorker(fleet *PolledFleet, cpu int, poller *eventloop.Poller) *worker {
	w, popularity := &worker{fleet: fleet, cpu: cpu, poller: poller}, fleet.tree.newPopularity()
	for range drawnIndexCount {
		w.fileIndexes = append(w.fileIndexes, int32(popularity.Uint64()))
	}
	return w
}

func (w *worker) drawFileIndex() int {
	w.drawCount++
	return int(w.fileIndexes[w.drawCount%drawnIndexCount])
}

// runPhase never sleeps, since the server's send would pay for each wake-up, which a remote client does not cause.
func (w *worker) runPhase(ctx context.Context, clients []*polledClient) error {
	if len(clients) == 0 {
		return nil
	}
	runtime.LockOSThread() // the thread ends with the goroutine, and its affinity with it
	var cpus unix.CPUSet
	cpus.Set(w.cpu)
	if err := unix.SchedSetaffinity(0, &cpus); err != nil {
		return fmt.Errorf("move a thread to CPU %d: %w", w.cpu, err)
	}
	next, meanInterval := metrics.ReadClock(), float64(len(w.fleet.workers))/w.phase.Rate*float64(time.Second)
	if w.phase.Rate == 0 {
		for _, c := range clients {
			for range w.phase.Depth {
				c.startCall(metrics.ReadClock())
			}
			c.stream.StartFlush()
		}
		next = w.end
	}
	for now := metrics.ReadClock(); now < w.end || w.inFlightCount > 0; now = metrics.ReadClock() {
		if now > w.end+drainTimeout {
			return fmt.Errorf("%d calls are unanswered %v after the end of the load", w.inFlightCount, drainTimeout)
		}
		for count := 0; next <= now && next < w.end && count < maxBurstCount; count++ {
			if next >= w.start {
				w.lags.Record(now - next)
			}
			c := clients[rand.N(len(clients))]
			c.startCall(next)
			c.stream.StartFlush()
			next += time.Duration(rand.ExpFloat64() * meanInterval)
		}
		if err := w.receiveReplies(); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

func (w *worker) receiveReplies() error {
	for _, socket := range w.poller.Poll(0) {
		c, _ := socket.Owner.(*polledClient)
		c.stream.BeginReading()
		frame, err := c.stream.ReadSmallFrame()
		for ; err == nil; frame, err = c.stream.ReadSmallFrame() {
			w.handle = protocol.Handle{Opener: protocol.Credentials{Groups: w.handle.Opener.Groups[:0]}}
			w.reply = protocol.Reply{Entries: w.reply.Entries[:0], Handle: &w.handle}
			if err := w.decoder.DecodeBorrowed(frame, &w.reply); err != nil {
				return err
			}
			if err := c.handleReply(&w.reply); err != nil {
				return err
			}
		}
		if !rpc.IsWouldBlock(err) {
			return fmt.Errorf("read a reply: %w", err)
		}
		c.stream.StartFlush()
	}
	return nil
}

func (w *worker) completeCall(c *polledClient, call pendingCall) {
	now := metrics.ReadClock()
	w.inFlightCount--
	if w.start <= now && now < w.end {
		w.completedCount++
	}
	switch {
	case call.scheduled < w.start:
	case call.operation == operationMutation:
		w.mutations.Record(now - call.scheduled)
	default:
		w.reads.Record(now - call.scheduled)
	}
	if w.phase.Rate == 0 && now < w.end {
		c.startCall(now)
	}
}
