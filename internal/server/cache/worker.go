package cache

import (
	"errors"
	"net"
	"runtime"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/cache/permission"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// A connection's turn in a batch ends after this many frames or bytes, so that each gets an equal share.
const maxTurnFrameCount, maxTurnSize = 32, 512 << 10

// endpoint is a mount's connection or a link. One worker at a time reads it.
type endpoint interface {
	getStream() *rpc.Conn
	// receiveFrame reads and handles one frame, and returns its size.
	receiveFrame(w *worker) (size int, err error)
	closeWithError(cause error)
}

// worker handles batches of frames, for an event loop or for the reader of one stream.
type worker struct {
	replier
	server  *Server
	checker *permission.Checker

	computed      []*call // in this batch, and not yet queued for their validation
	hasStartedJob bool    // in this batch

	// These spare allocations.
	directories []*permission.Class
	request     cachewire.Request
	response    cachewire.Response
	validated   []*call
	changes     []cachewire.Key
	jobs        []*replyJob
}

func (s *Server) newWorker(kernel *identity.Checker) *worker {
	return &worker{server: s, checker: s.permissions.NewChecker(kernel)}
}

// Close implements eventloop.Processor.
func (w *worker) Close() { w.checker.Close() }

// ProcessBatch implements eventloop.Processor.
func (w *worker) ProcessBatch(poller *eventloop.Poller, sockets []*eventloop.Socket) (job eventloop.Job, expectsInput bool) {
	for _, socket := range sockets {
		if e, _ := socket.Owner.(endpoint); w.receiveTurn(e) {
			poller.Requeue(socket)
		}
	}
	w.finishBatch()
	return nil, false
}

// receiveTurn reads an attached endpoint.
func (w *worker) receiveTurn(e endpoint) (mayHaveMore bool) {
	e.getStream().BeginReading()
	for frameCount, totalSize := 0, 0; frameCount < maxTurnFrameCount && totalSize < maxTurnSize; frameCount++ {
		size, err := e.receiveFrame(w)
		if err != nil {
			if !rpc.IsWouldBlock(err) {
				e.closeWithError(err)
			}
			return false
		}
		totalSize += size
	}
	return true
}

func (w *worker) finishBatch() {
	w.queueComputedCalls()
	w.flushStreams()
	if w.hasStartedJob { // it waits for this P unless another is idle
		w.hasStartedJob = false
		runtime.Gosched()
	}
}

// startReading gives e to an event loop or, if its stream is not directly over TCP, to a goroutine. The caller counts in s.goroutines.
func (s *Server) startReading(e endpoint) {
	w, stream := s.newWorker(new(identity.Checker)), e.getStream()
	if !stream.CanAttach() {
		s.goroutines.Go(func() { e.closeWithError(w.receiveStream(e)) })
		return
	}
	socket, err := stream.Attach(s.loops.AddSocket, e)
	if _, isMount := e.(*mountConnection); isMount && err == nil {
		lowerPriority(socket)
	}
	for mayHaveMore := err == nil; mayHaveMore; w.finishBatch() { // a loop learns only of what the kernel has buffered
		mayHaveMore = w.receiveTurn(e)
	}
	if err == nil {
		err = socket.Resume()
	}
	if err != nil {
		if !errors.Is(err, net.ErrClosed) {
			s.options.Logger.Error("cannot serve a cache's connection", "error", err, "remedy", "raise the server's LimitNOFILE, or free memory")
		}
		e.closeWithError(err)
	}
}

// lowerPriority lets the server's own volumes and the cache's validations overtake replies in a queueing discipline with bands, such as fq.
func lowerPriority(socket *eventloop.Socket) {
	const bulkPriority = 2                        // TC_PRIO_BULK
	_ = socket.Control(func(descriptor uintptr) { // both fail only after Close
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, bulkPriority)
	})
}

// receiveStream reads an endpoint whose stream blocks, until it fails.
func (w *worker) receiveStream(e endpoint) (err error) {
	for ; err == nil; w.finishBatch() {
		_, err = e.receiveFrame(w)
	}
	return err
}
