package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// batchSize is how much of a large transfer one system call moves. It is a
// fraction of a frame, so that the peer decrypts while this side encrypts.
const batchSize = 128 << 10

// batches is shared, so that an idle connection owns none.
var batches = sync.Pool{New: func() any { return new([batchSize]byte) }}

// errWouldBlock is the error of a polled socket's Read. It is a temporary
// net.Error, after which crypto/tls keeps a partial record and can go on.
var errWouldBlock error = unix.EAGAIN

// socket lies below TLS. It lets a Conn poll through the layers in between, and
// joins the system calls that crypto/tls makes for each 16 KiB record.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn

	// The reader owns these.
	isPolled   bool
	isBehind   bool // the last read filled its buffer
	inputBatch *[batchSize]byte
	input      []byte // the unread part of inputBatch

	writeMu sync.Mutex
	output  []byte // not nil while writes are batched
}

// WrapSocket returns the connection on which to run the TLS of a Conn.
func WrapSocket(connection net.Conn) net.Conn {
	tcp, ok := connection.(*net.TCPConn)
	if !ok {
		return connection
	}
	raw, _ := tcp.SyscallConn() // fails only for a nil connection
	return &socket{TCPConn: tcp, raw: raw}
}

// findSocket returns the socket below connection's layers, or nil.
func findSocket(connection net.Conn) *socket {
	for {
		switch layer := connection.(type) {
		case *socket:
			return layer
		case interface{ NetConn() net.Conn }:
			connection = layer.NetConn()
		default:
			return nil
		}
	}
}

func (s *socket) Read(buffer []byte) (size int, err error) {
	if !s.isPolled {
		return s.TCPConn.Read(buffer)
	}
	if s.inputBatch == nil {
		if !s.isBehind {
			return s.readNow(buffer)
		}
		s.inputBatch = batches.Get().(*[batchSize]byte)
		size, err = s.readNow(s.inputBatch[:])
		s.input, s.isBehind = s.inputBatch[:size], size > len(buffer)
	}
	size = copy(buffer, s.input)
	if s.input = s.input[size:]; len(s.input) == 0 {
		batches.Put(s.inputBatch)
		s.inputBatch = nil
	}
	return size, err
}

func (s *socket) readNow(buffer []byte) (size int, err error) {
	if closeErr := s.raw.Control(func(descriptor uintptr) { size, err = unix.Read(int(descriptor), buffer) }); closeErr != nil {
		return 0, closeErr
	}
	s.isBehind = size == len(buffer)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return 0, errWouldBlock
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case size == 0:
		return 0, io.EOF
	}
	return size, nil
}

// suppressWakeUps keeps small messages from waking a thread that waits for the
// socket. When that ends, the kernel wakes it if there is data; see tcp_set_rcvlowat.
func (s *socket) suppressWakeUps(isSuppressed bool) {
	threshold := 1
	if isSuppressed {
		threshold = maxRecordSize
	}
	_ = s.raw.Control(func(descriptor uintptr) { // both fail only after Close
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, threshold)
	})
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMu.Lock()
	defer s.writeMu.Unlock()
	if len(s.output)+len(data) > batchSize {
		if err := s.flushLocked(); err != nil {
			return 0, err
		}
	}
	if len(data) > cap(s.output) {
		return s.TCPConn.Write(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *socket) flushLocked() (err error) {
	if len(s.output) > 0 {
		_, err = s.TCPConn.Write(s.output)
		s.output = s.output[:0]
	}
	return err
}

// writeBatched writes data to stream, a layer above the socket.
func (s *socket) writeBatched(stream net.Conn, data []byte) error {
	batch := batches.Get().(*[batchSize]byte)
	defer batches.Put(batch)
	s.writeMu.Lock()
	s.output = batch[:0]
	s.writeMu.Unlock()

	_, err := stream.Write(data)

	s.writeMu.Lock()
	defer s.writeMu.Unlock()
	err = errors.Join(err, s.flushLocked())
	s.output = nil
	return err
}
