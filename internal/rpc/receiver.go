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

	pollerMu    sync.Mutex
	pollerCount int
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
	isPolling := false
	spin.Until(timeout, func() bool {
		if !isPolling {
			isPolling = true
			r.changePollerCount(1)
		}
		r.poll()
		return isDone()
	})
	if isPolling {
		r.changePollerCount(-1)
	}
}

// poll receives all that has arrived, since Run would not learn of what is left in a buffer.
func (r *Receiver) poll() {
	if r.mu.TryLock() {
		defer r.mu.Unlock()
		for r.receiveLocked() {
		}
	}
}

func (r *Receiver) changePollerCount(change int) {
	r.pollerMu.Lock()
	defer r.pollerMu.Unlock()
	if r.pollerCount += change; r.pollerCount == 0 || r.pollerCount == change {
		r.conn.socket.suppressWakeUps(r.pollerCount > 0)
	}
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
