package rpc

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/spin"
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
	raw  syscall.RawConn
	lock spin.Lock

	// The reader owns these.
	isPolled   bool
	isBehind   bool // the last read filled its buffer
	isDrained  bool // the last read left nothing, so the next gives errWouldBlock without a system call
	inputBatch *[batchSize]byte
	input      []byte // the unread part of inputBatch

	writeMu     sync.Mutex
	output      []byte // not nil while writes are batched
	beforeWrite func() // see AdmitHandshake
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
	if s.isDrained {
		return 0, errWouldBlock
	}
	var errno unix.Errno
	if err := s.control(func(descriptor uintptr) { size, errno = transfer(unix.SYS_RECVFROM, descriptor, buffer, 0) }); err != nil {
		return 0, err
	}
	s.isBehind, s.isDrained = size == len(buffer), size > 0 && size < len(buffer)
	switch {
	case errno == unix.EAGAIN:
		return 0, errWouldBlock
	case errno != 0:
		return 0, os.NewSyscallError("recv", errno)
	case size == 0:
		return 0, io.EOF
	}
	return size, nil
}

// control runs a system call that does not block. Of two on one socket, the kernel
// would put the second to sleep, for much longer than the first takes.
func (s *socket) control(call func(descriptor uintptr)) (err error) {
	s.lock.Run(func() { err = s.raw.Control(call) })
	return err
}

// transfer is recv or send on a non-blocking socket. It does not tell the
// scheduler, which would hand the P to another thread during a 20 µs send.
func transfer(number, descriptor uintptr, buffer []byte, flags uintptr) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	return max(int(size), 0), errno
}

// writeNow writes all of data. It blocks only if the socket's buffer is full.
func (s *socket) writeNow(data []byte) (size int, err error) {
	var errno unix.Errno
	if err := s.control(func(descriptor uintptr) { size, errno = transfer(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL) }); err != nil {
		return 0, err
	}
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("send", errno)
	}
	if size == len(data) {
		return size, nil
	}
	remainder, err := s.TCPConn.Write(data[size:])
	return size + remainder, err
}

// suppressWakeUps keeps small messages from waking a thread that waits for the
// socket. When that ends, the kernel wakes it if there is data; see tcp_set_rcvlowat.
func (s *socket) suppressWakeUps(isSuppressed bool) {
	threshold := 1
	if isSuppressed {
		threshold = maxRecordSize
	}
	_ = s.control(func(descriptor uintptr) { // both fail only after Close
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, threshold)
	})
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMu.Lock()
	defer s.writeMu.Unlock()
	if s.beforeWrite != nil {
		s.beforeWrite()
		s.beforeWrite = nil
	}
	if len(s.output)+len(data) > batchSize {
		if err := s.flushLocked(); err != nil {
			return 0, err
		}
	}
	if len(data) > cap(s.output) {
		return s.writeNow(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *socket) flushLocked() (err error) {
	if len(s.output) > 0 {
		_, err = s.writeNow(s.output)
		s.output = s.output[:0]
	}
	return err
}

// startBatching joins the writes of the layers above, until endBatching.
func (s *socket) startBatching() {
	s.writeMu.Lock()
	defer s.writeMu.Unlock()
	s.output = batches.Get().(*[batchSize]byte)[:0]
}

func (s *socket) endBatching() error {
	s.writeMu.Lock()
	defer s.writeMu.Unlock()
	err := s.flushLocked()
	batches.Put((*[batchSize]byte)(s.output[:batchSize]))
	s.output = nil
	return err
}
