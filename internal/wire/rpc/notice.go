package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"
)

// A queue notice tells a client that its handshake waits in the queue of a server
// that is making progress. It is one zero byte, with which no TLS record starts,
// before the server's first record. It is not authenticated, so it may only
// postpone a timeout, and only for a bounded time. See journal/overload.md.

const (
	// NoticeProtocol follows the real names in the ALPN list of a client that takes
	// queue notices. It is never selected.
	NoticeProtocol = "nelfs-queue/1"
	// NoticeInterval is the time between two queue notices.
	NoticeInterval = 2 * time.Second
	// MaxQueueTime is how long queue notices can prolong one connection attempt.
	MaxQueueTime = 5 * time.Minute

	firstNoticeDelay = 250 * time.Millisecond
	notice           = "\x00"
)

type (
	progressCheckKey struct{}
	noticeHandlerKey struct{}
	holdCheckKey     struct{}
)

// WithProgressCheck returns the context for a server's handshake. A queue notice
// is sent only if isProgressing, which is called whenever one is due, returns true.
func WithProgressCheck(ctx context.Context, isProgressing func() bool) context.Context {
	return context.WithValue(ctx, progressCheckKey{}, isProgressing)
}

// HoldCheck reports whether a handshake must wait before it enters the queue, and whether the server is making progress meanwhile.
type HoldCheck func() (isHeld, isProgressing bool)

// WithHoldCheck returns the context for a server's handshake. check applies only to a client that takes queue notices.
func WithHoldCheck(ctx context.Context, check HoldCheck) context.Context {
	return context.WithValue(ctx, holdCheckKey{}, check)
}

// sendNoticesWhileHeld returns at once without a HoldCheck.
func (s *socket) sendNoticesWhileHeld(ctx context.Context) error {
	check, _ := ctx.Value(holdCheckKey{}).(HoldCheck)
	for lastNotice := (time.Time{}); check != nil; {
		isHeld, isProgressing := check()
		if !isHeld {
			break
		}
		if time.Since(lastNotice) >= NoticeInterval {
			if lastNotice = time.Now(); s.hasPeerClosed() {
				return errPeerClosed
			} else if isProgressing {
				if _, err := s.Write([]byte(notice)); err != nil {
					return errPeerClosed
				}
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(firstNoticeDelay):
		}
	}
	return nil
}

func takesNotices(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedProtos, NoticeProtocol) && hello.Context().Value(progressCheckKey{}) != nil
}

func (s *socket) sendNoticesUntil(ctx context.Context, admitted <-chan struct{}) error {
	isProgressing := ctx.Value(progressCheckKey{}).(func() bool)
	for delay := firstNoticeDelay; ; delay = NoticeInterval {
		select {
		case <-admitted:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
		if s.hasPeerClosed() {
			return errPeerClosed
		}
		if isProgressing() {
			if _, err := s.Write([]byte(notice)); err != nil {
				return errPeerClosed
			}
		}
	}
}

// WithNoticeHandler returns the context for a dial that takes queue notices. handle must not block.
func WithNoticeHandler(ctx context.Context, handle func()) context.Context {
	return context.WithValue(ctx, noticeHandlerKey{}, handle)
}

// GetNoticeHandler returns the function from WithNoticeHandler, or nil.
func GetNoticeHandler(ctx context.Context) func() {
	handle, _ := ctx.Value(noticeHandlerKey{}).(func())
	return handle
}

// IdleTimeout is a timeout of a connection attempt that each queue notice restarts.
type IdleTimeout struct {
	timer    *time.Timer
	duration time.Duration
	cancel   context.CancelCauseFunc
}

// WithIdleTimeout returns a context whose cause is context.DeadlineExceeded once
// duration passes without a queue notice or a Restart. The caller must call Cancel.
func WithIdleTimeout(parent context.Context, duration time.Duration) (context.Context, *IdleTimeout) {
	ctx, cancel := context.WithCancelCause(parent)
	timeout := &IdleTimeout{time.AfterFunc(duration, func() { cancel(context.DeadlineExceeded) }), duration, cancel}
	if handle, start := GetNoticeHandler(parent), time.Now(); handle != nil {
		ctx = WithNoticeHandler(ctx, func() {
			if time.Since(start) < MaxQueueTime {
				timeout.Restart()
				handle()
			}
		})
	}
	return ctx, timeout
}

// Restart starts the timeout again, unless it has ended.
func (t *IdleTimeout) Restart() {
	if t.timer.Stop() {
		t.timer.Reset(t.duration)
	}
}

// Cancel ends the context.
func (t *IdleTimeout) Cancel() {
	t.timer.Stop()
	t.cancel(nil)
}

// StartTLS completes a client's handshake on connection, and closes that after an
// error. It takes queue notices if ctx has a handler, and then changes config.
func StartTLS(ctx context.Context, connection net.Conn, config *tls.Config) (*tls.Conn, error) {
	connection = WrapSocket(connection)
	if handle := GetNoticeHandler(ctx); handle != nil {
		config.NextProtos = append(slices.Clip(config.NextProtos), NoticeProtocol)
		connection = &noticeFilter{connection, handle}
	}
	secure := tls.Client(connection, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = secure.Close()
		if ctx.Err() != nil {
			return nil, fmt.Errorf("no answer: %w", context.Cause(ctx))
		}
		return nil, err
	}
	return secure, nil
}

// noticeFilter removes the queue notices from the start of a client's input.
type noticeFilter struct {
	net.Conn
	handle func() // nil once the first TLS record has begun
}

// NetConn returns the wrapped connection.
func (f *noticeFilter) NetConn() net.Conn { return f.Conn }

func (f *noticeFilter) Read(buffer []byte) (int, error) {
	for f.handle != nil {
		size, err := f.Conn.Read(buffer)
		records := bytes.TrimLeft(buffer[:size], notice)
		if len(records) < size {
			f.handle()
		}
		if len(records) > 0 {
			f.handle = nil
		}
		if len(records) > 0 || err != nil {
			return copy(buffer, records), err
		}
	}
	return f.Conn.Read(buffer)
}
