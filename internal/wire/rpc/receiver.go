package rpc

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/sys/spin"
)

// Receiver reads a Conn in the background, and lets a goroutine that expects a
// message read it instead, which saves the wake-ups of both.
type Receiver struct {
	conn    *Conn
	receive func() error

	mu  sync.Mutex // held during receive
	err error      // once it is set, receive is not called again

	pollerMu     sync.Mutex
	pollerCount  int
	isRunning    bool // RunUntil is
	isSuppressed bool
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
func (r *Receiver) Run() error { return r.RunUntil(func() bool { return false }) }

// RunUntil receives until isDone or a failure. It calls isDone whenever all that
// has arrived is received, after a failure too. Calls must not overlap.
func (r *Receiver) RunUntil(isDone func() bool) (err error) {
	s := r.conn.socket
	r.changeUsers(func() { r.isRunning = true })
	defer r.changeUsers(func() { r.isRunning = false })
	isOver := func() bool { // false once the socket is known to be empty
		for {
			r.mu.Lock()
			r.receiveArrivedLocked()
			// A drained socket may still have the end of the stream, and no further wake-up.
			mayHaveMore := s == nil || s.isDrained
			err = r.err
			r.mu.Unlock()
			if isDone() || err != nil {
				return true
			} else if !mayHaveMore {
				return false
			}
		}
	}
	if s == nil {
		isOver()
	} else if waitErr := s.readUntil(isOver); waitErr != nil { // again whenever data arrives
		r.mu.Lock()
		defer r.mu.Unlock()
		r.err = cmp.Or(r.err, waitErr)
		return r.err
	}
	return err
}

// PollUntil receives on the calling goroutine until isDone or timeout, if a CPU is free for that.
func (r *Receiver) PollUntil(timeout time.Duration, isDone func() bool) {
	if r.conn.socket == nil || IsSaturated() {
		return
	}
	isPolling := false
	spin.Until(timeout, func() bool {
		if !isPolling {
			isPolling = true
			r.changeUsers(func() { r.pollerCount++ })
		}
		r.poll()
		return isDone()
	})
	if isPolling {
		r.changeUsers(func() { r.pollerCount-- })
	}
}

// WaitUntil is PollUntil for pollTime. A direct Receiver's caller then sleeps on the socket itself, until
// it has received one message or sleepTime has passed since the call, unless another goroutine is receiving.
func (r *Receiver) WaitUntil(pollTime, sleepTime time.Duration, isDone func() bool) {
	start := time.Now()
	if pollTime > 0 {
		r.PollUntil(pollTime, isDone)
	}
	s := r.conn.socket
	if sleepTime <= 0 || s == nil || s.notifier.Load() == nil || isDone() || !r.mu.TryLock() {
		return
	}
	r.changeUsers(func() { r.pollerCount++ })
	defer r.changeUsers(func() { r.pollerCount-- })
	defer r.mu.Unlock()
	for remaining := sleepTime - time.Since(start); remaining > 0 && r.err == nil && !isDone(); remaining = sleepTime - time.Since(start) {
		if s.waitForInput(remaining); r.receiveArrivedLocked() {
			return
		}
	}
}

// poll receives all that has arrived, since Run would not learn of what is left in a buffer.
func (r *Receiver) poll() {
	if !r.conn.socket.lock.IsInUse() && r.mu.TryLock() {
		defer r.mu.Unlock()
		if s := r.conn.socket; !s.isDirect() || s.isReadable() { // suppressWakeUps hides the others' input
			r.receiveArrivedLocked()
		}
	}
}

// receiveArrivedLocked waits for one message if the stream cannot be polled.
func (r *Receiver) receiveArrivedLocked() (hasReceived bool) {
	if r.conn.socket == nil {
		return r.receiveLocked()
	}
	r.conn.socket.isDrained = false
	for r.receiveLocked() {
		hasReceived = true
	}
	return hasReceived
}

// changeUsers suppresses wake-ups from the first poll until RunUntil needs them.
// Go's poller would otherwise wake for each message, although nobody waits for it.
func (r *Receiver) changeUsers(change func()) {
	r.pollerMu.Lock()
	defer r.pollerMu.Unlock()
	change()
	if isSuppressed := r.pollerCount > 0 || r.isSuppressed && !r.isRunning; isSuppressed != r.isSuppressed {
		r.isSuppressed = isSuppressed
		r.conn.socket.suppressWakeUps(isSuppressed)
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
