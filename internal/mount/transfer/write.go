package transfer

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	maxParallelStageCount = 8
	// The pause between two queries of whether an in-place write waits for parts.
	minQueryDelay, maxQueryDelay = 200 * time.Microsecond, 100 * time.Millisecond
)

// WriteParts sends a write that exceeds one frame in parts, with one mutation, so that it lands
// contiguously or not at all. send makes each request. No further part starts once ctx has ended.
func WriteParts(ctx context.Context, request *protocol.Request, send func(*protocol.Request) (*protocol.Reply, error)) (*protocol.Reply, error) {
	if len(request.Data) > protocol.MaxWriteSize {
		return &protocol.Reply{Errno: unix.EFBIG}, nil
	}
	write := largeWrite{ctx: ctx, send: send, commit: *request, data: request.Data}
	write.commit.Length, write.commit.Data = uint64(len(request.Data)), nil
	reply, err := write.retryWhileStale(write.sendInPlace)
	if err != nil || reply.Errno != unix.EEXIST && reply.Errno != unix.ESTALE {
		return reply, err
	}
	return write.retryWhileStale(write.stageAndCommit)
}

// largeWrite is a write that exceeds one frame.
type largeWrite struct {
	ctx    context.Context
	send   func(*protocol.Request) (*protocol.Reply, error)
	commit protocol.Request
	data   []byte
}

// retryWhileStale repeats an attempt that wrote nothing, because parts came late or went to a former primary.
func (w *largeWrite) retryWhileStale(send func() (*protocol.Reply, error)) (*protocol.Reply, error) {
	for attempt := 1; ; attempt++ {
		w.commit.StageID = rand.Uint64() | 1
		reply, err := send()
		if err != nil || reply.Errno != unix.ESTALE || attempt == maxAttemptCount {
			return reply, err
		}
	}
}

// sendInPlace sends the mutation, and the parts whenever the server waits for
// them: a mutation that is retransmitted starts without any.
func (w *largeWrite) sendInPlace() (*protocol.Reply, error) {
	w.commit.Mode = protocol.WriteInPlace
	// An unreachable server fails this query, while the outcome is still known.
	err := w.sendPart(0, nil)
	if errno, _ := errors.AsType[unix.Errno](err); errno == unix.ETIMEDOUT || errno == unix.EINTR {
		return &protocol.Reply{Errno: errno}, nil
	}
	var reply *protocol.Reply
	done := make(chan struct{})
	go func() {
		defer close(done)
		reply, err = w.send(&w.commit)
	}()
	for delay := minQueryDelay; ; delay = min(delay+delay/2, maxQueryDelay) {
		select {
		case <-done:
			return reply, err
		case <-time.After(delay):
		}
		queryErr := w.sendPart(0, nil)
		if queryErr == nil {
			_ = w.sendParts() // the mutation reports the result
		}
	}
}

func (w *largeWrite) stageAndCommit() (*protocol.Reply, error) {
	w.commit.Mode = 0
	err := w.sendParts()
	if errno, failed := errors.AsType[unix.Errno](err); failed {
		return &protocol.Reply{Errno: errno}, nil // known not to be applied
	}
	return w.send(&w.commit)
}

func (w *largeWrite) sendParts() error {
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(maxParallelStageCount)
	for offset := 0; offset < len(w.data) && ctx.Err() == nil; offset += protocol.MaxDataSize {
		group.Go(func() error { return w.sendPart(offset, w.data[offset:min(offset+protocol.MaxDataSize, len(w.data))]) })
	}
	return group.Wait()
}

func (w *largeWrite) sendPart(offset int, data []byte) error {
	part := w.commit
	part.Op, part.Offset, part.Data = protocol.OpStage, uint64(offset), data
	if part.Mode == protocol.WriteInPlace && data != nil { // the server waits for it with the file's lock, also after a kill
		part.SetWaitingThread(0)
	}
	reply, err := w.send(&part)
	if err != nil {
		return err
	}
	return reply.GetError()
}
