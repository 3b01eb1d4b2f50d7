// Package netdelay adds a fixed latency to a connection, to simulate a network
// on loopback. Writes are queued with a due time and return at once, so any
// number of them can be in flight.
package netdelay

import (
	"bytes"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// queueLength writes can be in flight: 64 MiB of full TLS records.
	queueLength = 4096
	// The last spinTime of a wait is spent polling the clock, because nanosleep
	// returns late by the timer slack and a wake-up: 140 to 300 µs in a virtual
	// machine (journal/local-cluster.md).
	spinTime = 250 * time.Microsecond
	// drainTimeout bounds how long Close waits for a peer that does not read.
	drainTimeout = 2 * time.Second
)

type segment struct {
	data []byte
	due  time.Time
}

type delayedConn struct {
	net.Conn
	delay     time.Duration
	queue     chan segment
	closeOnce sync.Once
	closing   chan struct{}
	done      chan struct{} // closed when sendSegments has returned and err is set
	err       error
}

// Wrap returns a connection whose writes reach the peer delay later. With a
// zero delay it returns connection itself.
func Wrap(connection net.Conn, delay time.Duration) net.Conn {
	if delay == 0 {
		return connection
	}
	delayed := &delayedConn{
		Conn:    connection,
		delay:   delay,
		queue:   make(chan segment, queueLength),
		closing: make(chan struct{}),
		done:    make(chan struct{}),
	}
	go func() {
		delayed.err = delayed.sendSegments()
		close(delayed.done)
	}()
	return delayed
}

// NetConn returns the connection from which Read reads directly.
func (c *delayedConn) NetConn() net.Conn { return c.Conn }

func (c *delayedConn) Write(data []byte) (int, error) {
	select {
	case <-c.done:
		return 0, c.err
	default:
	}
	select {
	case <-c.done:
		return 0, c.err
	case c.queue <- segment{due: time.Now().Add(c.delay), data: bytes.Clone(data)}:
		return len(data), nil
	}
}

// Close first delivers what was written, as a socket does.
func (c *delayedConn) Close() error {
	c.closeOnce.Do(func() { close(c.closing) })
	select {
	case <-c.done:
	case <-time.After(c.delay + drainTimeout):
	}
	return c.Conn.Close()
}

func (c *delayedConn) sendSegments() error {
	for {
		select {
		case segment := <-c.queue:
			waitUntil(segment.due)
			if _, err := c.Conn.Write(segment.data); err != nil {
				return err
			}
		case <-c.closing:
			if len(c.queue) == 0 {
				return net.ErrClosed
			}
		}
	}
}

// waitUntil replaces time.Sleep, which rounds up to a millisecond in an idle process.
func waitUntil(due time.Time) {
	for remaining := time.Until(due); remaining > 0; remaining = time.Until(due) {
		if remaining > spinTime {
			duration := unix.NsecToTimespec(int64(remaining - spinTime))
			_ = unix.Nanosleep(&duration, nil) // EINTR repeats the loop.
		}
	}
}
