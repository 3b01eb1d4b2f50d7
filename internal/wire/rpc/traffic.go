package rpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// minTransferSize bytes between two samples are more than the pings, reports and recalls of a connection.
const minTransferSize = 4 << 10

// TrafficSample is a reading of the TCP counters of a Conn. The zero value is that of a new connection.
type TrafficSample struct {
	receivedSize, acknowledgedSize uint64
	hasBacklog                     bool // the send buffer was not empty
}

// MaxTrafficSize is the bytes in one direction after which a TLS connection is replaced. AES-GCM's limit of 2^24.5 full
// records (RFC 8446, section 5.5) is one of 2^34.5 blocks. Twice this size is less, also in the smallest records.
const MaxTrafficSize = 100 << 30

// GetMaxSize returns the bytes that the busier direction has carried, TLS's own included.
func (s *TrafficSample) GetMaxSize() uint64 { return max(s.receivedSize, s.acknowledgedSize) }

// SampleTraffic replaces previous, and reports whether the connection has transferred data
// since then, even less than a frame. It never blocks, and returns false without TCP.
func (c *Conn) SampleTraffic(previous *TrafficSample) (isTransferring bool) {
	c.controlSocket(func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		// Without a backlog, an acknowledgement shows only that the peer's kernel accepts new requests.
		isTransferring = info.Bytes_received-previous.receivedSize >= minTransferSize ||
			previous.hasBacklog && info.Bytes_acked-previous.acknowledgedSize >= minTransferSize
		*previous = TrafficSample{info.Bytes_received, info.Bytes_acked, info.Unacked > 0 || info.Notsent_bytes > 0}
	})
	return isTransferring
}

// controlSocket calls use with the TCP socket, unless there is none or it is closed.
func (c *Conn) controlSocket(use func(descriptor int)) {
	s := findLayer[*socket](c.stream)
	if s == nil {
		return
	}
	raw, _ := s.SyscallConn()                                          // fails only for a nil connection
	_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // fails only after Close
}

// ReadInputAge returns the time since data last arrived, even if it is unread. It is unknown for a connection that cannot be polled.
func (c *Conn) ReadInputAge() (age time.Duration, isKnown bool) {
	if c.socket == nil {
		return 0, false
	}
	return c.socket.readInputAge(), true
}

// supersedable is a layer of a connection that may learn of a better path to its peer.
type supersedable interface {
	net.Conn
	IsSuperseded() bool
}

// IsSuperseded reports whether a new connection would take a better path.
func (c *Conn) IsSuperseded() bool {
	layer := findLayer[supersedable](c.stream)
	return layer != nil && layer.IsSuperseded()
}
