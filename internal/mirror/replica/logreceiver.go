package replica

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/rpc"
)

var errTrafficLimit = errors.New("the connection has reached its traffic limit")

// logReceiver is the standby's end of the log stream of one attachment. It outlives connections.
type logReceiver struct {
	standby   *volume.Standby
	connector *connector

	batchEnd     atomic.Uint64 // the End of the latest whole batch that the standby has got
	hasUnflushed chan struct{} // wakes runFlusher

	mu       sync.Mutex // never held during I/O
	progress acknowledgment
	socket   *meteredSocket // nil while there is no connection
	conn     *rpc.Conn      // set once the first acknowledgment is enqueued
}

// run passes the log from position on to the standby, and reports its progress, until ctx ends or the standby fails.
func (r *logReceiver) run(ctx context.Context, position wal.Position) error {
	r.progress.receivedPosition, r.hasUnflushed = position, make(chan struct{}, 1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.runFlusher(ctx) })
	group.Go(func() error { return forwardReports(ctx, r.standby.GetAppliedPositions(), r.reportApplied) })
	group.Go(func() error { return r.runConnections(ctx) })
	return group.Wait()
}

func (r *logReceiver) runConnections(ctx context.Context) error {
	for {
		socket, err := r.connector.connect(ctx)
		if err == nil {
			if err := r.receiveParts(ctx, socket); err != nil {
				return err
			}
		}
		if isReplaced := err == nil && r.connector.isReplacementDue(socket); ctx.Err() != nil || !isReplaced && !waitForRedial(ctx) {
			return context.Cause(ctx)
		}
	}
}

// receiveParts closes socket. It returns nil if only the connection has ended.
func (r *logReceiver) receiveParts(ctx context.Context, socket *meteredSocket) (standbyErr error) {
	r.mu.Lock()
	r.socket = socket
	r.mu.Unlock()
	defer r.disconnect()
	defer context.AfterFunc(ctx, socket.abort)()
	if _, err := socket.Write([]byte{logStreamMarker}); err != nil {
		return nil //nolint:nilerr // only the connection has ended
	}
	conn := rpc.NewConn(socket)
	r.mu.Lock()
	r.conn = conn
	conn.Enqueue(&r.progress)
	position := r.progress.receivedPosition
	r.mu.Unlock()
	conn.Flush()

	var payload []byte // of the frames that the next one continues
	hasReceived := false
	receiver := rpc.NewReceiver(conn, func() error {
		var frame logFrame
		if err := conn.Read(&frame); err != nil {
			return err
		}
		if hasReceived = true; frame.isContinued || payload != nil {
			if payload = append(payload, frame.Batch.Payload...); frame.isContinued {
				return nil
			}
			frame.Batch.Payload, payload = payload, nil
		}
		if standbyErr = r.receivePart(ctx, &frame.Part, position); standbyErr != nil {
			return standbyErr
		}
		if position = frame.Batch.End; r.connector.isReplacementDue(socket) {
			return errTrafficLimit
		}
		return nil
	})
	hasFrame := func() bool { return hasReceived }
	for {
		if receiver.PollUntil(pollTime, hasFrame); !hasReceived && receiver.RunUntil(hasFrame) != nil {
			return standbyErr
		}
		hasReceived = false
		runtime.Gosched() // the applier is queued on this P, and would otherwise wait for a thread to wake
	}
}

// receivePart requires that the standby has the log up to position.
func (r *logReceiver) receivePart(ctx context.Context, part *Part, position wal.Position) error {
	if part.Batch.Start < position {
		return fmt.Errorf("the primary has sent position %d of its log after position %d", part.Batch.Start, position)
	}
	// A serial caller's flush needs no wake-up. Batches that overlap share flushes, or a slow disk would fall ever further behind.
	flushesNow := part.IsLast && part.Batch.ConfirmedPosition >= r.batchEnd.Load()
	if err := r.standby.Receive(ctx, &part.Batch, flushesNow); err != nil {
		return err
	}
	r.mu.Lock()
	r.progress.receivedPosition = part.Batch.End
	if r.mu.Unlock(); part.IsLast {
		r.batchEnd.Store(part.Batch.End)
	}
	if flushesNow {
		r.acknowledge(part.Batch.End, 0)
	} else if part.IsLast {
		lifecycle.SendSignal(r.hasUnflushed)
	}
	return nil
}

// runFlusher flushes the batches that receivePart has left to it, until ctx ends or the standby fails.
func (r *logReceiver) runFlusher(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-r.hasUnflushed:
		}
		end := r.batchEnd.Load()
		if err := r.standby.Flush(); err != nil {
			return err
		}
		r.acknowledge(end, 0)
	}
}

// acknowledge raises both positions, and sends them if there is a connection.
func (r *logReceiver) acknowledge(flushedPosition, appliedPosition wal.Position) {
	r.mu.Lock()
	r.progress.flushedPosition = max(r.progress.flushedPosition, flushedPosition)
	r.progress.appliedPosition = max(r.progress.appliedPosition, appliedPosition)
	conn := r.conn
	if conn != nil {
		conn.Enqueue(&r.progress)
	}
	if r.mu.Unlock(); conn != nil {
		conn.Flush()
	}
}

// reportApplied always returns nil, since each new connection repeats the latest position.
func (r *logReceiver) reportApplied(position wal.Position) error {
	r.acknowledge(0, position)
	return nil
}

// disconnect closes the current connection, if there is one.
func (r *logReceiver) disconnect() {
	r.mu.Lock()
	socket := r.socket
	r.socket, r.conn = nil, nil
	if r.mu.Unlock(); socket != nil {
		socket.abort()
	}
}
