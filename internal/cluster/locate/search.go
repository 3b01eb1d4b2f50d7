package locate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	minRetryDelay = 8 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// watchRetryDelay applies while there is a primary. It is shorter than a takeover.
	watchRetryDelay = time.Second
	// redialDelay keeps new handshakes out of a switch, in which the waiting
	// request is answered first (journal/failover.md).
	redialDelay = 400 * time.Millisecond
	// idleTimeout ends the requests of a client that has not dialed again.
	idleTimeout = time.Second
)

// requests are at most one request to each server, repeated until it is answered.
// One goroutine at a time calls its methods.
type requests struct {
	Search
	ctx        context.Context
	cancel     context.CancelFunc
	answers    chan answer
	isSent     []bool // by server
	minEpoch   atomic.Uint64
	isWatching atomic.Bool // the caller has a primary, and waits for the next one
	unused     *answer     // it ended the watch
	// noticeHandler is that of the running findPrimary, or nil. Requests outlive its context.
	noticeHandler atomic.Pointer[func()]
}

// newRequests takes queue notices if ctx does, but does not end with it.
func (s Search) newRequests(ctx context.Context) *requests {
	r := &requests{Search: s, answers: make(chan answer), isSent: make([]bool, len(s.Servers))}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if rpc.GetNoticeHandler(ctx) != nil {
		r.ctx = rpc.WithNoticeHandler(r.ctx, r.forwardNotice)
	}
	return r
}

func (r *requests) forwardNotice() {
	if handle := r.noticeHandler.Load(); handle != nil {
		(*handle)()
	}
}

func (r *requests) close() {
	if r.cancel(); r.unused != nil {
		closeAtOnce(r.unused.socket)
	}
}

// Connect waits for a primary whose epoch is at least minEpoch. It fails once an
// attempt to reach each of the servers has failed.
func (s Search) Connect(ctx context.Context, minEpoch uint64) (net.Conn, error) {
	r := s.newRequests(ctx)
	defer r.close()
	found := r.findPrimary(ctx, minEpoch, 0)
	return found.socket, found.err
}

// NewDialer returns a function that connects to the primary. The connection is
// closed when another server begins a later epoch, and the next one continues the
// request that was waiting there. Clients may share the function. A secondary dial
// goes to the latest primary alone, and watches no other.
func (s Search) NewDialer() func(context.Context) (net.Conn, error) {
	var lastEpoch atomic.Uint64
	var lastIndex atomic.Int64
	idle := make(chan *requests)
	return func(ctx context.Context) (net.Conn, error) {
		if rpc.IsSecondaryDial(ctx) {
			var found answer
			found.socket, _, found.err = s.sendRequest(ctx, s.Servers[lastIndex.Load()], lastEpoch.Load())
			found = found.accept()
			return found.socket, found.err
		}
		var r *requests
		delay := redialDelay
		select {
		case r = <-idle:
		default:
			r, delay = s.newRequests(ctx), 0
		}
		found := r.findPrimary(ctx, lastEpoch.Load(), delay)
		if errors.Is(found.err, context.DeadlineExceeded) {
			lastEpoch.Store(0) // The loss of etcd can restart the epochs.
		}
		if found.err != nil {
			r.close()
			return nil, found.err
		}
		lastEpoch.Store(found.epoch)
		lastIndex.Store(int64(found.index))
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			r.watchOthers(ctx, found)
			select {
			case idle <- r:
			case <-time.After(idleTimeout):
				r.close()
			}
		}()
		return &watchedConn{found.socket, cancel}, nil
	}
}

// findPrimary sends the missing requests after delay, and accepts the first answer.
func (r *requests) findPrimary(ctx context.Context, minEpoch uint64, delay time.Duration) (found answer) {
	r.minEpoch.Store(minEpoch)
	r.isWatching.Store(false)
	if handle := rpc.GetNoticeHandler(ctx); handle != nil {
		r.noticeHandler.Store(&handle)
		defer r.noticeHandler.Store(nil)
	}
	for index := range r.Servers {
		if r.unused == nil || r.unused.index != index {
			r.startRequest(index, delay)
		}
	}
	if r.unused == nil {
		return r.waitForAnswer(ctx).accept()
	}
	found, r.unused = *r.unused, nil
	return found.accept()
}

// watchOthers closes the connection of current once another server has a later epoch, or returns when ctx ends.
func (r *requests) watchOthers(ctx context.Context, current answer) {
	r.minEpoch.Store(current.epoch + 1)
	r.isWatching.Store(true)
	if found := r.waitForAnswer(ctx); found.err == nil {
		r.unused = &found
		closeAtOnce(current.socket)
	}
}

func (r *requests) waitForAnswer(ctx context.Context) answer {
	errs := make([]error, len(r.Servers))
	for r.isWatching.Load() || slices.Contains(errs, nil) {
		select {
		case <-ctx.Done():
			return answer{err: errors.Join(errors.Join(errs...), fmt.Errorf("none of %v is the primary: %w", r.Servers, context.Cause(ctx)))}
		case found := <-r.answers:
			if found.err != nil {
				errs[found.index] = fmt.Errorf("%s: %w", r.Servers[found.index].Name, found.err)
				continue
			}
			r.isSent[found.index] = false
			if isUnmirrored := found.epoch == 0; found.epoch >= r.minEpoch.Load() || isUnmirrored && !r.isWatching.Load() {
				return found
			}
			closeAtOnce(found.socket) // The request is older than minEpoch.
			r.startRequest(found.index, maxRetryDelay)
		}
	}
	return answer{err: errors.Join(errs...)}
}

func (r *requests) startRequest(index int, delay time.Duration) {
	if r.isSent[index] {
		return
	}
	r.isSent[index] = true
	go func() {
		for sleep(r.ctx, delay); r.ctx.Err() == nil; sleep(r.ctx, delay) {
			found := answer{index: index}
			found.socket, found.epoch, found.err = r.sendRequest(r.ctx, r.Servers[index], r.minEpoch.Load())
			select {
			case r.answers <- found:
			case <-r.ctx.Done():
				if found.err == nil {
					closeAtOnce(found.socket)
				}
			}
			if found.err == nil {
				return
			}
			limit := maxRetryDelay
			if r.isWatching.Load() {
				limit = watchRetryDelay
			}
			delay = min(max(2*delay, minRetryDelay), limit)
		}
	}()
}

// watchedConn ends its watch on the other servers when it is closed.
type watchedConn struct {
	net.Conn
	endWatch context.CancelFunc
}

func (c *watchedConn) NetConn() net.Conn { return c.Conn }

func (c *watchedConn) Close() error {
	c.endWatch()
	return c.Conn.Close()
}
