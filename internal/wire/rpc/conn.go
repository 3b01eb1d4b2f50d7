// Package rpc carries messages over a stream. A frame is a 32-bit big-endian
// length followed by that many bytes of one encoded message.
package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/sys/prefetch"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	headerSize       = 4
	defaultInputSize = 4 << 10
	maxRecordSize    = 16 << 10 // of TLS
	maxWriteCount    = 4        // of one Flush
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

// minPayloadSize is the size from which a message's data is encrypted where it is.
const minPayloadSize = 64 << 10

// payload is a reply whose Data belongs at offset in the output.
type payload struct {
	offset int
	reply  *protocol.Reply
}

// Conn is a framed connection. One goroutine may Read while any number send.
// Frames are written in Enqueue order, and frames that are enqueued during a
// write share the next one.
type Conn struct {
	// Prefetched is loaded by BeginReading. The reader may add its own state for the connection.
	Prefetched prefetch.List

	stream        net.Conn
	socket        *socket // nil unless stream comes from WrapSocket
	input         *bufio.Reader
	frame         []byte                 // the part of a frame that has been read
	requestBuffer protocol.RequestBuffer // has frame, if that is a request's

	mu            sync.Mutex // never held during I/O
	hasSpace      sync.Cond
	encoder       codec.Codec
	output        *[]byte   // frames not yet handed to stream; nil if there are none
	payloads      []payload // belong into output
	payloadSize   int
	lastWriteSize int // predicts the size of the next output
	isWriting     bool
	isClosed      bool
}

// NewConn takes ownership of stream.
func NewConn(stream net.Conn) *Conn { return NewConnSize(stream, defaultInputSize) }

// NewConnSize is NewConn with an input buffer of inputSize bytes, which limits ReadSmallFrame.
func NewConnSize(stream net.Conn, inputSize int) *Conn {
	c := &Conn{stream: stream, socket: findSocket(stream), input: bufio.NewReaderSize(stream, inputSize)}
	c.hasSpace.L = &c.mu
	return c
}

// Read decodes the next frame into message, which owns the frame's memory. After
// errWouldBlock, the next call continues, and must have the same message if that is a Reply.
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
		switch message := message.(type) {
		case *protocol.Reply:
			c.frame = message.Allocate(int(headerSize + size))[:0]
		case *protocol.Request:
			start, err := c.input.Peek(headerSize + min(int(size), protocol.MaxPrefixSize))
			if errors.Is(err, io.EOF) {
				return io.ErrUnexpectedEOF
			} else if err != nil {
				return err
			}
			c.frame = c.requestBuffer.Allocate(int(headerSize+size), start[headerSize:])[:0]
		default:
			c.frame = make([]byte, 0, headerSize+size)
		}
	}
	size, err := io.ReadFull(c.input, c.frame[len(c.frame):cap(c.frame)])
	if c.frame = c.frame[:len(c.frame)+size]; err != nil {
		return err
	}
	frame := c.frame
	c.frame = nil
	if request, ok := message.(*protocol.Request); ok {
		c.requestBuffer.MoveTo(request)
	}
	return codec.Decode(frame[headerSize:], message)
}

// Enqueue encodes message for the next Flush. It never blocks.
func (c *Conn) Enqueue(message codec.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isClosed {
		c.appendFrameLocked(message, 0)
	}
}

// EnqueueRequest is Enqueue. If isDataConstant, Data stays unchanged until it is written, and is not copied.
func (c *Conn) EnqueueRequest(request *protocol.Request, isDataConstant bool) {
	if !isDataConstant || len(request.Data) < minPayloadSize {
		c.Enqueue(request)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isClosed {
		header := *request
		header.Data = nil
		c.appendPayloadLocked(&header, &protocol.Reply{Data: request.Data})
	}
}

// EnqueueReply is Enqueue, and takes over the reply's Data, which it recycles.
func (c *Conn) EnqueueReply(reply *protocol.Reply) { c.EnqueueWithData(reply, &reply.Data, reply) }

// EnqueueWithData is Enqueue for a message whose last field is *data. It takes over that, and recycles its owner.
func (c *Conn) EnqueueWithData(message codec.Message, data *[]byte, owner *protocol.Reply) {
	if len(*data) < minPayloadSize {
		c.Enqueue(message)
		owner.Recycle()
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isClosed {
		kept := *owner
		kept.Data, *data = *data, nil
		c.appendPayloadLocked(message, &kept)
	}
}

// appendPayloadLocked appends the frame of header, whose data is that of owner.
func (c *Conn) appendPayloadLocked(header codec.Message, owner *protocol.Reply) {
	c.appendFrameLocked(header, len(owner.Data))
	c.payloads, c.payloadSize = append(c.payloads, payload{len(*c.output), owner}), c.payloadSize+len(owner.Data)
}

// appendFrameLocked announces payloadSize bytes in place of an empty byte string
// at the end of message, unless that is zero.
func (c *Conn) appendFrameLocked(message codec.Message, payloadSize int) {
	if c.output == nil {
		c.output, _ = selectPool(c.lastWriteSize).Get().(*[]byte)
	}
	start := len(*c.output)
	frames := c.encoder.Append(append(*c.output, 0, 0, 0, 0), message)
	if payloadSize > 0 {
		frames = binary.AppendUvarint(frames[:len(frames)-1], uint64(payloadSize))
	}
	binary.BigEndian.PutUint32(frames[start:], uint32(len(frames)-start-headerSize+payloadSize))
	*c.output = frames
}

// Flush writes the enqueued frames, or leaves them to a write that is in
// progress. It blocks for one write and a few small ones at most. A failed
// write closes the connection, which the reader then reports.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Another goroutine would take longer to start than a small write does.
	for writeCount := 0; !c.isWriting && c.output != nil; writeCount++ {
		if writeCount == maxWriteCount || writeCount > 0 && len(*c.output)+c.payloadSize > maxRecordSize {
			go c.Flush()
			return
		}
		if c.isAttached() {
			c.writeOutputLocked(pacedWriter{c})
		} else {
			c.writeOutputLocked(c.stream)
		}
	}
}

// writeOutputLocked releases mu during the write.
func (c *Conn) writeOutputLocked(writer io.Writer) {
	output, payloads := c.output, c.payloads
	c.output, c.isWriting, c.lastWriteSize = nil, true, len(*output)
	c.payloads, c.payloadSize = nil, 0
	c.hasSpace.Broadcast()
	c.mu.Unlock()

	err := c.write(writer, *output, payloads)
	if _, isPaced := writer.(pacedWriter); isPaced && err == nil { // for the end of a batch
		err = c.socket.waitUntilSent()
	}
	if err != nil {
		c.Close()
	}
	*output = (*output)[:0]
	selectPool(cap(*output)).Put(output)

	c.mu.Lock()
	c.isWriting = false
}

func (c *Conn) write(writer io.Writer, frames []byte, payloads []payload) (err error) {
	if c.socket != nil && (len(frames) > maxRecordSize || len(payloads) > 0) {
		c.socket.startBatching()
		defer func() { err = errors.Join(err, c.socket.endBatching()) }()
	}
	offset := 0
	for _, p := range payloads {
		parts := net.Buffers{frames[offset:p.offset], p.reply.Data}
		if _, err := parts.WriteTo(writer); err != nil {
			return err
		}
		p.reply.Recycle()
		offset = p.offset
	}
	if offset < len(frames) {
		_, err = writer.Write(frames[offset:])
	}
	return err
}

// Send is Enqueue followed by Flush.
func (c *Conn) Send(message codec.Message) {
	c.Enqueue(message)
	c.Flush()
}

// WaitUntilWritten follows a Flush and precedes a Close, which would discard the frames that were left to a write in progress.
func (c *Conn) WaitUntilWritten(timeout time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for start := time.Now(); (c.isWriting || c.output != nil) && !c.isClosed && time.Since(start) < timeout; c.mu.Lock() {
		c.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
}

// WaitForSpace blocks while the peer is far behind in reading.
func (c *Conn) WaitForSpace() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !c.hasSpaceLocked() {
		c.hasSpace.Wait()
	}
}

func (c *Conn) hasSpaceLocked() bool {
	return c.output == nil || len(*c.output)+c.payloadSize < maxBacklogSize
}

// Close discards unwritten frames and interrupts Read and Flush. It never blocks.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return
	}
	c.output, c.payloads, c.isClosed = nil, nil, true
	c.hasSpace.Broadcast()
	// Closing a TLS stream writes an alert, which a stalled peer delays for seconds.
	go func() {
		if s := findLayer[*socket](c.stream); s != nil && s.isDirect() { // it has no write deadline
			_ = s.Close()
		}
		_ = c.stream.Close()
	}()
}
