package rpc

import (
	"errors"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/spin"
)

// Receiver reads a Conn in the background, and lets a goroutine that expects a
// message read it instead, which saves the wake-ups of both.
type Receiver struct {
	conn    *Conn
	receive func() error

	mu  sync.Mutex // held during receive
	err error      // once it is set, receive is not called again
}

// NewReceiver takes over the reading of conn. receive calls conn.Read once, and
// handles the message or returns the error.
func NewReceiver(conn *Conn, receive func() error) *Receiver {
	if conn.socket != nil {
		conn.socket.isPolled = true
	}
	return &Receiver{conn: conn, receive: receive}
}

// Run receives until the connection fails.
func (r *Receiver) Run() error {
	receiveAll := func() (hasFailed bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for r.receiveLocked() {
		}
		return r.err != nil
	}
	var err error
	if r.conn.socket == nil {
		receiveAll()
	} else {
		err = r.conn.socket.raw.Read(func(uintptr) bool { return receiveAll() }) // again whenever data arrives
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = err
	}
	return r.err
}

// PollUntil receives on the calling goroutine until isDone or timeout, if a CPU is free for that.
func (r *Receiver) PollUntil(timeout time.Duration, isDone func() bool) {
	if r.conn.socket == nil {
		return
	}
	spin.Until(timeout, func() bool {
		if r.mu.TryLock() {
			// It must leave nothing in a buffer, of which Run would not learn.
			for r.receiveLocked() {
			}
			r.mu.Unlock()
		}
		return isDone()
	})
}

// receiveLocked reports whether it received a message.
func (r *Receiver) receiveLocked() bool {
	if r.err != nil {
		return false
	}
	err := r.receive()
	if err != nil && !errors.Is(err, errWouldBlock) {
		r.err = err
		r.conn.Close()
	}
	return err == nil
}
