package rpc

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/eventloop"
)

// An attached connection belongs to an eventloop.Poller instead of Go's. No system call below
// its TLS layer blocks: what the socket has no room for is kept, and the writer waits outside
// crypto/tls. So a Read that sends an alert or a key update never waits for a stalled writer.

// ErrLargeFrame means that the next frame exceeds the input buffer, so that only Read can return it.
var ErrLargeFrame = errors.New("the frame is larger than the input buffer")

// IsWouldBlock reports whether err only means that an attached connection has no further input now.
func IsWouldBlock(err error) bool { return err == errWouldBlock } //nolint:errorlint // No layer wraps it.

// CanAttach reports whether the stream runs directly over TCP and WrapSocket.
func (c *Conn) CanAttach() bool { return c.socket != nil }

// Attach moves the connection to the poller behind addSocket. No Read or Flush may be running.
// The socket starts suspended, since the buffers may have input.
func (c *Conn) Attach(addSocket func(descriptor int, owner any) (*eventloop.Socket, error), owner any) (*eventloop.Socket, error) {
	s := c.socket
	var descriptor int
	var duplicateErr error
	err := s.raw.Control(func(original uintptr) { descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, os.NewSyscallError("fcntl", duplicateErr)); err != nil {
		return nil, err
	}
	attached, err := addSocket(descriptor, owner)
	if err != nil {
		return nil, err
	}
	s.attached.Store(attached)
	s.isPolled = true
	if err := s.Conn.Close(); err != nil { // an earlier Close has missed attached
		attached.Close()
		return nil, err
	}
	c.listPrefetchedMemory(attached)
	return attached, nil
}

// listPrefetchedMemory adds what the reading of a request and the writing of its reply use.
func (c *Conn) listPrefetchedMemory(attached *eventloop.Socket) {
	list := &c.Prefetched
	for _, object := range []any{c, c.socket, attached, c.input} {
		list.Add(object)
	}
	list.Add(c.input, "buf")
	if encrypted := findLayer[*tls.Conn](c.stream); encrypted != nil {
		list.Add(encrypted)
		list.Add(encrypted, "rawInput", "buf")
		for _, direction := range []string{"in", "out"} { // only a Read replaces these
			list.Add(encrypted, direction, "cipher")
			list.Add(encrypted, direction, "cipher", "aead")
		}
	}
}

// movableRawConn follows a socket through Attach and MakeDirect. Package pki forgets a connection
// whose Control fails, and would then not close it when its peer is revoked.
type movableRawConn struct {
	syscall.RawConn
	socket *socket
}

func (m movableRawConn) Control(use func(descriptor uintptr)) error {
	err := m.RawConn.Control(use)
	if attached := m.socket.attached.Load(); err != nil && attached != nil {
		return attached.Control(use)
	}
	if file := m.socket.directFile.Load(); err != nil && file != nil {
		raw, _ := file.SyscallConn() // fails only for a nil file
		return raw.Control(use)
	}
	return err
}

// BeginReading precedes the reads that follow a report of the poller, or a change of the reading goroutine.
func (c *Conn) BeginReading() {
	c.Prefetched.Load()
	c.socket.isDrained = false
}

// ReadSmallFrame returns the next encoded message of an attached connection, which is valid until the next read.
func (c *Conn) ReadSmallFrame() ([]byte, error) {
	if c.frame != nil {
		return nil, ErrLargeFrame
	}
	header, err := c.input.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > uint32(c.input.Size()-headerSize) {
		return nil, ErrLargeFrame
	}
	frame, err := c.input.Peek(headerSize + int(size))
	if err != nil {
		return nil, err
	}
	_, _ = c.input.Discard(len(frame)) // they are buffered
	return frame[headerSize:], nil
}

// HasSpace reports whether WaitForSpace would return at once.
func (c *Conn) HasSpace() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hasSpaceLocked()
}

// maxInlineWriteSize takes about 200 µs to encrypt and send.
const maxInlineWriteSize = 256 << 10

// StartFlush is Flush, and never waits for the peer. It leaves large or blocking writes to a goroutine.
func (c *Conn) StartFlush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isWriting && c.output != nil && c.isAttached() && len(c.payloads) == 0 && len(*c.output) <= maxInlineWriteSize {
		c.writeOutputLocked(c.stream)
		if c.socket.hasUnsent.Load() {
			c.isWriting = true
			go c.finishWrite()
		}
	}
	if !c.isWriting && c.output != nil {
		go c.Flush()
	}
}

// finishWrite is the writer from the end of a StartFlush that has left unsent bytes.
func (c *Conn) finishWrite() {
	if err := c.socket.waitUntilSent(); err != nil {
		c.Close()
	}
	c.mu.Lock()
	c.isWriting = false
	c.mu.Unlock()
	c.Flush()
}

func (c *Conn) isAttached() bool { return c.socket != nil && c.socket.attached.Load() != nil }

// pacedWriter writes to an attached connection, and bounds its unsent bytes.
type pacedWriter struct{ conn *Conn }

func (w pacedWriter) Write(data []byte) (size int, err error) {
	for err == nil && size < len(data) {
		var partSize int
		if partSize, err = w.conn.stream.Write(data[size:min(size+batchSize, len(data))]); err == nil {
			err = w.conn.socket.waitUntilSent()
		}
		size += partSize
	}
	return size, err
}

// sendOrKeepLocked is writeNow for an attached socket.
func (s *socket) sendOrKeepLocked(attached *eventloop.Socket, data []byte) (_ int, err error) {
	sentSize := 0
	if len(s.unsent) == 0 {
		if sentSize, err = attached.Send(data); err != nil {
			return 0, err
		}
	}
	if sentSize < len(data) {
		s.unsent = append(s.unsent, data[sentSize:]...)
		s.hasUnsent.Store(true)
	}
	return len(data), nil
}

// waitUntilSent is for the writer of an attached socket. It holds no lock while it waits.
func (s *socket) waitUntilSent() (err error) {
	if !s.hasUnsent.Load() {
		return nil
	}
	attached := s.attached.Load()
	closeErr := attached.SendUntil(func() bool {
		s.writeMu.Lock()
		defer s.writeMu.Unlock()
		for size := 1; size > 0 && len(s.unsent) > 0; s.unsent = s.unsent[size:] {
			size, err = attached.Send(s.unsent)
		}
		if len(s.unsent) == 0 {
			s.unsent = nil
			s.hasUnsent.Store(false)
		}
		return s.unsent == nil || err != nil
	})
	return cmp.Or(err, closeErr)
}
