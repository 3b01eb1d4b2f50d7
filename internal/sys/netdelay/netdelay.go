// Package netdelay adds a fixed latency to a connection, to simulate a network
// on loopback. Each direction gets half of it, because some races need a reply
// that is out of date when it arrives. Data is queued with a due time, so any
// number of messages can be in flight.
package netdelay

import (
	"bytes"
	"errors"
	"io"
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

// duplexConn delays both directions. Its input passes through a pipe, which provides the read deadline.
type duplexConn struct {
	net.Conn  // socket, with delayed writes
	socket    net.Conn
	input     net.Conn
	delay     time.Duration
	readError error // of socket; set before input reaches its end
}

// Wrap returns a connection whose round trips take roundTripDelay longer. With a
// zero delay it returns socket itself. Nothing else may read from socket.
func Wrap(socket net.Conn, roundTripDelay time.Duration) net.Conn {
	if roundTripDelay == 0 {
		return socket
	}
	readEnd, writeEnd := net.Pipe()
	c := &duplexConn{Conn: delayWrites(socket, roundTripDelay/2), socket: socket, input: readEnd, delay: roundTripDelay}
	go func() {
		delayed := delayWrites(writeEnd, roundTripDelay-roundTripDelay/2)
		_, c.readError = io.Copy(delayed, socket)
		_ = delayed.Close() // Closing a pipe cannot fail.
	}()
	return c
}

// NetConn returns the wrapped connection, for its socket options.
func (c *duplexConn) NetConn() net.Conn { return c.socket }

// GetRoundTripDelay is for a user that takes the socket over, and then adds the delay itself.
func (c *duplexConn) GetRoundTripDelay() time.Duration { return c.delay }

func (c *duplexConn) Read(buffer []byte) (int, error) {
	size, err := c.input.Read(buffer)
	if errors.Is(err, io.EOF) && c.readError != nil {
		return size, c.readError
	}
	return size, err
}

func (c *duplexConn) SetReadDeadline(deadline time.Time) error {
	return c.input.SetReadDeadline(deadline)
}

func (c *duplexConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *duplexConn) Close() error { return errors.Join(c.input.Close(), c.Conn.Close()) }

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

// delayWrites returns a connection whose writes reach the peer delay later.
func delayWrites(connection net.Conn, delay time.Duration) net.Conn {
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
