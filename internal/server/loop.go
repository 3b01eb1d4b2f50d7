package server

import (
	"bytes"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/server/tuning"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// maxTurnFrameCount requests of one connection join a batch. Its others wait for its next turn.
	maxTurnFrameCount = 16
	// maxRoundFrameCount is shared by the turns of all waiting connections. A client gets its reports of progress in its
	// turn, and 4,000 full turns took 12 s on a third of a CPU (journal/bugs/loops-1.md).
	maxRoundFrameCount = 4096
	// minFullBatchSize requests end a batch. A call of a user who has no other waits for about one batch.
	minFullBatchSize = 16
	// maxJobYieldTime of a yield is taken to be the loop's own jobs. If it did not wait for those, they would use up the volume's tokens.
	maxJobYieldTime = 2 * time.Millisecond
	// maxUnawaitedJobCount jobs of a batch are left to the idle Ps of a read-bound server.
	maxUnawaitedJobCount = 2
)

// processor is the server's part of one event loop. It receives a whole batch, and only then executes it,
// so that one check of the user database and of foreign changes follows the arrival of every call.
//
// A connection for which it would have to wait is suspended: a goroutine is its reader until its input is empty.
type processor struct {
	executor        *executor
	ready           fairqueue.Queue[*connection] // those with input that wait for a turn; the poller retains their sockets
	turns           []turn
	frames          [][]byte // parts of input
	input           []byte
	lastJob         eventloop.Job // of this batch; it has not started
	waitingJobCount int           // started or queued since the latest yield
	nextYieldTime   time.Duration
	load            tuning.Load // that the tuner does not have yet
	cpuClaim        tuning.CPUClaim

	// The request in execution borrows its strings from input, and the rest from these.
	decoder codec.Codec
	request protocol.Request
	handle  protocol.Handle
}

// turn is one connection's part of a batch. The processor holds its readerMu.
type turn struct {
	connection *connection
	frames     [][]byte
	err        error // ended the reading; nil if more may be buffered
	// isThrottled: the turn may have left input in the socket, which no event will report.
	isThrottled bool
}

func (s *Server) newProcessor() eventloop.Processor {
	return &processor{executor: newExecutor(s, readpath.NewWorkspace(identity.NewChecker(), false))}
}

// Close implements eventloop.Processor.
func (p *processor) Close() {
	p.executor.workspace.Close()
	p.cpuClaim.Release()
}

// ProcessBatch implements eventloop.Processor.
func (p *processor) ProcessBatch(poller *eventloop.Poller, sockets []*eventloop.Socket) (job eventloop.Job, expectsInput bool) {
	p.receiveBatch(poller, sockets)
	return p.executeBatch(poller)
}

func (p *processor) executeBatch(poller *eventloop.Poller) (job eventloop.Job, expectsInput bool) {
	arrival := metrics.ReadClock()
	p.executor.beginBatch()
	for index := range p.turns {
		c := p.turns[index].connection
		hasMore := p.executeTurn(&p.turns[index], arrival)
		expectsInput = expectsInput || c.cadence.isSerial()
		if c.readerMu.Unlock(); hasMore {
			p.addReady(c)
		} else {
			poller.Release(c.socket)
		}
	}
	isAlone := len(p.turns) == 1
	clear(p.turns)
	tuner, hasBacklog := &p.executor.server.tuner, p.ready.FindWaiting() != nil
	tuner.AddBatch(&p.load, len(p.frames))
	isReadBound := tuner.IsReadBound()
	expectsInput = expectsInput || isReadBound
	isSaturated := (p.lastJob != nil || expectsInput || hasBacklog) && rpc.IsSaturated()
	// A busy loop keeps its goroutine, whose successor might wait for a CPU.
	if isSaturated || isReadBound || !isAlone {
		p.addJob(nil)
	}
	// With a backlog the loop never sleeps, so a job that returns from the disk would wait 10 ms for its preemption.
	if p.waitingJobCount > maxUnawaitedJobCount || p.waitingJobCount > 0 && (isSaturated || !isReadBound) || isSaturated && hasBacklog {
		p.yieldToJobs(hasBacklog)
	} else {
		p.waitingJobCount = 0
	}
	if isReadBound {
		tuner.ShareCPUs(&p.cpuClaim)
	}
	job, p.lastJob = p.lastJob, nil
	return job, expectsInput && !isSaturated
}

// yieldToJobs lets started jobs run, which wait for this P unless another is idle. A yield also lets every other
// goroutine run, so while connections wait, the loop keeps its P for as long as the latest yield has exceeded maxJobYieldTime.
func (p *processor) yieldToJobs(hasBacklog bool) {
	start := metrics.ReadClock()
	if start < p.nextYieldTime && hasBacklog {
		return
	}
	runtime.Gosched()
	end := metrics.ReadClock()
	p.waitingJobCount, p.nextYieldTime = 0, end+(end-start)-maxJobYieldTime
}

// addJob starts the previous one.
func (p *processor) addJob(job eventloop.Job) {
	if p.lastJob != nil {
		go p.lastJob.Run()
		p.waitingJobCount++
	}
	p.lastJob = job
}

// receiveBatch takes sockets in their order while no connection waits for a turn, and otherwise in that of the fair queue.
func (p *processor) receiveBatch(poller *eventloop.Poller, sockets []*eventloop.Socket) {
	p.turns, p.frames, p.input = p.turns[:0], p.frames[:0], p.input[:0]
	poller.RetainBatch()
	for _, socket := range sockets {
		if link, isLink := socket.Owner.(*cacheLink); isLink {
			p.serveLink(poller, link)
			poller.Release(socket)
		} else if c, _ := socket.Owner.(*connection); len(p.frames) < minFullBatchSize && p.ready.FindWaiting() == nil {
			p.receiveTurn(poller, c)
		} else {
			p.addReady(c)
		}
	}
	for len(p.frames) < minFullBatchSize && p.ready.FindWaiting() != nil {
		p.receiveTurn(poller, p.ready.Take().Value)
	}
	// One mount's secondary connections are too few for a long queue.
	if readyCount, _ := p.ready.GetCounts(); readyCount >= eventloop.MaxEventCount && p.executor.server.acceptor.GetSocketCount() > 2*protocol.MaxSecondaryCount {
		rpc.ReportBacklog()
	}
}

// addReady assumes that the connection's next call has the same user as its latest.
func (p *processor) addReady(c *connection) {
	p.ready.Add(&c.readyItem, fairqueue.Owner{UID: c.latestUID, Host: c.hostKey})
}

func (p *processor) receiveTurn(poller *eventloop.Poller, c *connection) {
	if !c.readerMu.TryLock() { // it has ended
		poller.Release(c.socket)
		return
	}
	readyCount, _ := p.ready.GetCounts()
	first, frameCount, err := len(p.frames), min(max(maxRoundFrameCount/(readyCount+1), 1), maxTurnFrameCount), c.ctx.Err()
	isThrottled := c.isThrottled()
	if !isThrottled { // without this, reading ends where the latest receive has emptied the socket
		c.stream.BeginReading()
	}
	for err == nil && len(p.frames)-first < frameCount {
		var frame []byte
		if frame, err = c.stream.ReadSmallFrame(); err == nil {
			p.input = append(p.input, frame...) // if that moves it, earlier frames keep the old array
			p.frames = append(p.frames, p.input[len(p.input)-len(frame):])
		}
	}
	p.turns = append(p.turns, turn{c, p.frames[first:], err, isThrottled})
}

// executeTurn reports whether the connection may have further input for the loop.
func (p *processor) executeTurn(t *turn, arrival time.Duration) (hasMore bool) {
	c, frames := t.connection, t.frames
	if len(frames) > 0 {
		c.noteArrival(arrival)
	}
	for len(frames) > 0 && p.tryHandleFrame(c, frames[0], arrival) {
		frames = frames[1:]
	}
	c.stream.StartFlush()
	switch {
	case len(frames) == 0 && rpc.IsWouldBlock(t.err):
		if t.isThrottled {
			c.socket.Suspend()
			c.activeCalls.Add(1)
			p.addJob((*throttle)(c))
		}
	case len(frames) == 0 && t.err == nil:
		return true
	default: // a goroutine also finds any error again
		suspended := &suspension{connection: c, arrival: arrival}
		for _, frame := range frames {
			suspended.frames = append(suspended.frames, bytes.Clone(frame))
		}
		c.socket.Suspend()
		c.activeCalls.Add(1)
		p.load.JobCount += uint64(max(len(frames), 1))
		p.addJob(suspended)
	}
	return false
}

// tryHandleFrame answers a request or admits its task. Otherwise it has no effect.
func (p *processor) tryHandleFrame(c *connection, frame []byte, arrival time.Duration) bool {
	request := &p.request
	p.handle = protocol.Handle{Opener: protocol.Credentials{Groups: p.handle.Opener.Groups[:0]}}
	*request = protocol.Request{Caller: protocol.Credentials{Groups: request.Caller.Groups[:0]}, Handle: &p.handle, Holds: request.Holds[:0]}
	if c.isReplaying || p.decoder.DecodeBorrowed(frame, request) != nil || c.checkRequest(request) != nil {
		return false
	}
	if !request.Op.IsControl() {
		c.latestUID = c.getOwner(request).UID
	}
	if p.executor.tryAnswer(c, request, arrival) {
		c.releaseCarriedHolds(request)
		c.cadence.noteReply(arrival)
		return true
	}
	if !isTask(request.Op) || !c.stream.HasSpace() {
		return false
	}
	if _, errno := c.authenticate(request); errno != 0 {
		return false
	}
	t, isAdmitted := c.tryAdmitTask(request, frame, arrival, p.executor.call.SearchedDirectory)
	if p.load.JobCount++; t != nil {
		p.addJob(t)
	} else if isAdmitted { // the calls that have the tokens may be waiting for this P
		p.waitingJobCount++
	}
	return isAdmitted
}

// suspension is the reader of a suspended connection. It counts in activeCalls.
type suspension struct {
	connection *connection
	frames     [][]byte // that the loop has read
	arrival    time.Duration
}

// Run implements eventloop.Job. It executes the last task itself, once the loop has the connection again.
func (s *suspension) Run() {
	c := s.connection
	defer c.activeCalls.Done()
	c.stream.BeginReading()
	var last *task
	call, err := s.takeCall()
	for ; err == nil; call, err = s.takeCall() {
		if last != nil {
			go last.Run() // dispatch may block
		}
		last = c.dispatch(call)
	}
	if rpc.IsWouldBlock(err) {
		err = c.socket.Resume()
	}
	if err != nil {
		c.closeAfterError(err)
	}
	if last != nil {
		last.Run()
	} else {
		c.stream.StartFlush() // of a progress report
	}
}

func (s *suspension) takeCall() (*volume.Call, error) {
	if len(s.frames) == 0 {
		return s.connection.readCall()
	}
	frame := s.frames[0]
	s.frames = s.frames[1:]
	return s.connection.decodeCall(frame, s.arrival)
}

// attachToLoop makes a loop the reader of a connection that CanAttach.
func (c *connection) attachToLoop() (err error) {
	c.socket, err = c.stream.Attach(c.server.loops.AddSocket, c)
	if err != nil && !errors.Is(err, net.ErrClosed) {
		c.logger.Error("cannot serve a connection", "error", err, "remedy", "raise the server's LimitNOFILE, or free memory")
	}
	return err
}

// OnSocketClose ends the connection. The revocation of a host closes its sockets below TLS.
func (c *connection) OnSocketClose() { c.cancel() }

// cadence recognizes a client whose requests closely follow its replies. Only such
// a client is worth polling for. Its races lose no more than a sample.
type cadence struct {
	lastReply atomic.Int64 // by metrics.ReadClock
	score     atomic.Int32 // recent short gaps, less the long ones
}

const minSerialScore, maxSerialScore = 2, 16

func (c *cadence) noteReply(now time.Duration) { c.lastReply.Store(int64(now)) }

func (c *cadence) noteRequest(now time.Duration) {
	change := int32(-1)
	if now-time.Duration(c.lastReply.Load()) < eventloop.SpinTimeout {
		change = 1
	}
	c.score.Store(min(max(c.score.Load()+change, 0), maxSerialScore))
}

func (c *cadence) isSerial() bool { return c.score.Load() >= minSerialScore }
