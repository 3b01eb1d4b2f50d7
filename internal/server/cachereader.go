package server

import (
	"bytes"
	"errors"
	"fmt"

	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// An event loop reads a cache's first link, ahead of the connections that wait for their turn. A goroutine in Go's poller
// would wait 10 ms or more for a CPU on a busy primary, and so would every call to that cache. As for a
// connection, a goroutine takes over until the input is empty whenever the loop would have to wait.

const (
	// maxLinkTurnSize requests of a link are handled before the loop's other sockets get a turn.
	maxLinkTurnSize = 16
	// maxPostponedCount turns outlast another loop's read of the fanotify queue.
	maxPostponedCount = 32
)

// serveLink is the turn of l on the loop.
func (p *processor) serveLink(poller *eventloop.Poller, l *cacheLink) {
	if !l.readerMu.TryLock() { // it has ended
		return
	}
	defer l.readerMu.Unlock()
	defer l.stream.StartFlush()
	l.stream.BeginReading()
	for range maxLinkTurnSize {
		err := l.readRequest()
		if rpc.IsWouldBlock(err) {
			return
		}
		if err == nil && l.tryHandleRequest(p.executor) {
			if l.hasStartedJob {
				p.waitingJobCount, p.load.JobCount, l.hasStartedJob = p.waitingJobCount+1, p.load.JobCount+1, false
			}
			continue
		}
		if l.postponedCount++; err != nil {
			l.end(err)
			return
		} else if l.postponedCount > maxPostponedCount {
			l.socket.Suspend()
			l.jobs.Go(l.receiveUntilEmpty)
			p.waitingJobCount++
			return
		}
		break
	}
	poller.Requeue(l.socket)
}

// receiveUntilEmpty is the reader of a suspended link, and for ever of one that no loop has.
func (l *cacheLink) receiveUntilEmpty() {
	if l.socket != nil {
		l.stream.BeginReading()
	}
	err := l.readRequest()
	for ; err == nil; err = l.readRequest() {
		if l.stream.WaitForSpace(); !l.tryHandleRequest(nil) {
			if err = l.executeValidation(); err != nil {
				break
			}
		}
		l.stream.Flush()
	}
	if rpc.IsWouldBlock(err) {
		err = l.socket.Resume()
	}
	if err != nil {
		l.end(err)
	}
}

// readRequest sets l.request, unless that has yet to be handled. It is l.validation for most validations, and otherwise owns its memory.
func (l *cacheLink) readRequest() error {
	if l.request != nil {
		return nil
	}
	request := &l.validation
	frame, err := l.stream.ReadSmallFrame()
	switch {
	case errors.Is(err, rpc.ErrLargeFrame):
		request = new(cachewire.Request)
		err = l.stream.Read(request)
	case err != nil:
	case len(frame) > 0 && cachewire.Kind(frame[0]) == cachewire.KindValidate:
		request.Validation.Checks = request.Validation.Checks[:0]
		err = l.decoder.DecodeBorrowed(frame, request)
	default:
		request = new(cachewire.Request)
		err = codec.Decode(bytes.Clone(frame), request)
	}
	if err != nil {
		return err
	} else if request.Kind == 0 || request.Kind > cachewire.KindReport {
		return fmt.Errorf("%w: a request has the unknown kind %d", codec.ErrMalformed, request.Kind)
	}
	l.request, l.postponedCount = request, 0
	l.lastHeard.Store(int64(metrics.ReadClock()))
	l.hub.server.tuner.AddRequest()
	return nil
}

// tryHandleRequest handles l.request, and leaves its response to a flush. It returns false instead of waiting. e is that of the
// loop. Without one, the caller has waited for space, and the result is false only for a validation.
func (l *cacheLink) tryHandleRequest(e *executor) bool {
	if e != nil && !l.stream.HasSpace() {
		return false
	}
	switch request := l.request; request.Kind {
	case cachewire.KindValidate:
		if e == nil || !l.tryValidation() {
			return false
		}
	case cachewire.KindAttach:
		l.attachClient(request)
	case cachewire.KindDetach:
		l.removeClient(request.Client)
	case cachewire.KindForward:
		l.startForward(request, e)
	case cachewire.KindFill:
		l.startFill(request)
	case cachewire.KindReport:
		l.hub.recordReport(l.cachePeer, request.Report)
	}
	l.request = nil
	return true
}

// OnSocketClose ends the link. The revocation of a server closes its sockets below TLS.
func (l *cacheLink) OnSocketClose() { l.end(nil) }
