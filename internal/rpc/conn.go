// Package rpc carries messages over a stream. A frame is a 32-bit big-endian
// length followed by that many bytes of one encoded message.
package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
)

const (
	headerSize    = 4
	maxRecordSize = 16 << 10 // of TLS
	// maxBacklogSize is the amount of unwritten output at which WaitForSpace blocks.
	maxBacklogSize = 4 << 20
)

// The output buffers are shared, so that an idle connection owns none. In a
// single pool, one bulk reader would grow every buffer to megabytes in turn.
var smallBuffers, largeBuffers = sync.Pool{New: newBuffer}, sync.Pool{New: newBuffer}

const maxSmallBufferSize = 128 << 10

func newBuffer() any { return new([]byte) }

func selectPool(size int) *sync.Pool {
	if size > maxSmallBufferSize {
		return &largeBuffers
	}
	return &smallBuffers
}

// Conn is a framed connection. One goroutine may Read while any number send.
// Frames are written in Enqueue order, and frames that are enqueued during a
// write share the next one.
type Conn struct {
	stream net.Conn
	socket *socket // nil unless stream comes from WrapSocket
	input  *bufio.Reader
	frame  []byte // the part of a frame that has been read

	mu            sync.Mutex // never held during I/O
	hasSpace      sync.Cond
	output        *[]byte // frames not yet handed to stream; nil if there are none
	lastWriteSize int     // predicts the size of the next output
	isWriting     bool
	isClosed      bool
}

// NewConn takes ownership of stream.
func NewConn(stream net.Conn) *Conn {
	c := &Conn{stream: stream, socket: findSocket(stream), input: bufio.NewReader(stream)}
	c.hasSpace.L = &c.mu
	return c
}

// Read decodes the next frame into message, which owns the frame's memory. After
// errWouldBlock, the next call continues, and must have the same message.
func (c *Conn) Read(message codec.Message) error {
	if c.frame == nil {
		header, err := c.input.Peek(headerSize)
		if err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header)
		if size > protocol.MaxFrameSize {
			return fmt.Errorf("%w: frame size %d exceeds the limit of %d", codec.ErrMalformed, size, protocol.MaxFrameSize)
		}
		if reply, ok := message.(*protocol.Reply); ok {
			c.frame = reply.Allocate(int(headerSize + size))[:0]
		} else {
			c.frame = make([]byte, 0, headerSize+size)
		}
	}
	size, err := io.ReadFull(c.input, c.frame[len(c.frame):cap(c.frame)])
	if c.frame = c.frame[:len(c.frame)+size]; err != nil {
		return err
	}
	frame := c.frame
	c.frame = nil
	return codec.Decode(frame[headerSize:], message)
}

// Enqueue encodes message for the next Flush. It never blocks.
func (c *Conn) Enqueue(message codec.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return
	}
	if c.output == nil {
		c.output, _ = selectPool(c.lastWriteSize).Get().(*[]byte)
	}
	start := len(*c.output)
	*c.output = codec.Append(append(*c.output, 0, 0, 0, 0), message)
	binary.BigEndian.PutUint32((*c.output)[start:], uint32(len(*c.output)-start-headerSize))
}

// Flush writes the enqueued frames, or leaves them to a write that is in
// progress. It blocks for one write at most. A failed write closes the
// connection, which the reader then reports.
func (c *Conn) Flush() {
	c.mu.Lock()
	output := c.output
	if c.isWriting || output == nil {
		c.mu.Unlock()
		return
	}
	c.output, c.isWriting, c.lastWriteSize = nil, true, len(*output)
	c.hasSpace.Broadcast()
	c.mu.Unlock()

	if err := c.write(*output); err != nil {
		c.Close()
	}
	*output = (*output)[:0]
	selectPool(cap(*output)).Put(output)

	c.mu.Lock()
	c.isWriting = false
	if c.output != nil {
		go c.Flush()
	}
	c.mu.Unlock()
}

func (c *Conn) write(frames []byte) error {
	if c.socket != nil && len(frames) > maxRecordSize {
		return c.socket.writeBatched(c.stream, frames)
	}
	_, err := c.stream.Write(frames)
	return err
}

// Send is Enqueue followed by Flush.
func (c *Conn) Send(message codec.Message) {
	c.Enqueue(message)
	c.Flush()
}

// WaitForSpace blocks while the peer is far behind in reading.
func (c *Conn) WaitForSpace() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.output != nil && len(*c.output) >= maxBacklogSize {
		c.hasSpace.Wait()
	}
}

// Close discards unwritten frames and interrupts Read and Flush. It never blocks.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return
	}
	c.output, c.isClosed = nil, true
	c.hasSpace.Broadcast()
	// Closing a TLS stream writes an alert, which a stalled peer delays for seconds.
	go func() { _ = c.stream.Close() }()
}
