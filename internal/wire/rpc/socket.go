package rpc

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/eventloop"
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
	net.Conn // tcp, or a layer above it that simulates a delay
	tcp      *net.TCPConn
	raw      syscall.RawConn // nil while there is such a layer
	lock     spin.Lock

	// MakeDirect sets these, replaces raw, and closes Conn.
	directFile     atomic.Pointer[os.File]
	simulatedDelay time.Duration
	notifier       atomic.Pointer[notifier] // NewDirectReceiver sets it

	attached  atomic.Pointer[eventloop.Socket] // Attach sets it, and closes Conn
	hasUnsent atomic.Bool                      // only if it is attached; written under writeMu

	// The reader owns these.
	isPolled   bool
	isBehind   bool // the last read filled its buffer
	isDrained  bool // the last read left nothing, so the next gives errWouldBlock without a system call
	hasInput   bool
	checkInput func(uintptr) // updateHasInput, allocated once
	inputBatch *[batchSize]byte
	input      []byte // the unread part of inputBatch

	writeMu     sync.Mutex
	output      []byte // not nil while writes are batched
	beforeWrite func() // see AdmitHandshake
	isInline    bool   // see SendInline
	unsent      []byte
}

// WrapSocket returns the connection on which to run the TLS of a Conn.
func WrapSocket(connection net.Conn) net.Conn {
	s := &socket{Conn: connection, tcp: findLayer[*net.TCPConn](connection)}
	if s.tcp == nil {
		return connection
	}
	if connection == s.tcp {
		s.raw, _ = s.tcp.SyscallConn() // fails only for a nil connection
	}
	return s
}

// findLayer returns the first of connection's layers that is a T, or nil.
func findLayer[T net.Conn](connection net.Conn) (none T) {
	for {
		switch layer := connection.(type) {
		case T:
			return layer
		case interface{ NetConn() net.Conn }:
			connection = layer.NetConn()
		default:
			return none
		}
	}
}

// findSocket returns the socket below connection's layers if that can be polled, or nil.
func findSocket(connection net.Conn) *socket {
	if s := findLayer[*socket](connection); s != nil && s.raw != nil {
		return s
	}
	return nil
}

// NetConn returns the wrapped connection.
func (s *socket) NetConn() net.Conn { return s.Conn }

// SyscallConn implements syscall.Conn.
func (s *socket) SyscallConn() (syscall.RawConn, error) {
	raw, err := s.tcp.SyscallConn()
	return movableRawConn{raw, s}, err
}

func (s *socket) isDirect() bool { return s.directFile.Load() != nil }

func (s *socket) Close() error {
	err := s.Conn.Close()
	if file := s.directFile.Load(); file != nil {
		if n := s.notifier.Load(); n != nil {
			n.close()
		}
		return closeDirectFile(file)
	}
	if attached := s.attached.Load(); attached != nil {
		attached.Close()
		return nil
	}
	return err
}

func (s *socket) Read(buffer []byte) (size int, err error) {
	if !s.isPolled {
		return s.Conn.Read(buffer)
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
	if attached := s.attached.Load(); attached != nil {
		size, s.isDrained, err = attached.Receive(buffer)
		s.isBehind = size == len(buffer)
		return size, err
	}
	return s.readPolled(buffer)
}

func (s *socket) readPolled(buffer []byte) (size int, err error) {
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
func (s *socket) writeNow(data []byte) (int, error) {
	if attached := s.attached.Load(); attached != nil {
		return s.sendOrKeepLocked(attached, data)
	}
	return s.writeOrWait(data)
}

func (s *socket) writeOrWait(data []byte) (size int, err error) {
	if s.raw == nil {
		return s.Conn.Write(data)
	} else if s.isInline {
		return s.writeOrKeep(data)
	}
	var errno unix.Errno
	if err := s.control(func(descriptor uintptr) { size, errno = transfer(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL) }); err != nil {
		return 0, err
	}
	isOver := func() bool { return size == len(data) || errno != 0 && errno != unix.EAGAIN }
	if !isOver() {
		err = s.raw.Write(func(descriptor uintptr) bool {
			var partSize int
			for errno = 0; errno == 0 && size < len(data); size += partSize {
				partSize, errno = transfer(unix.SYS_SENDTO, descriptor, data[size:], unix.MSG_NOSIGNAL)
			}
			return isOver()
		})
	}
	if err == nil && errno != 0 {
		err = os.NewSyscallError("send", errno)
	}
	return size, err
}

// suppressWakeUps keeps small messages from waking a thread that waits for the
// socket. When that ends, the kernel wakes it if there is data; see tcp_set_rcvlowat.
func (s *socket) suppressWakeUps(isSuppressed bool) {
	if n := s.notifier.Load(); n != nil {
		n.setEnabled(s, !isSuppressed)
	}
	if s.isDirect() {
		return
	}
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
