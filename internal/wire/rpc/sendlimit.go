package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// TCP fills any queue on its path, and a host's connections share one. So bulk data would delay that host's small
// messages by seconds. A SendLimiter keeps the queue short by sizing a connection's send buffer, which bounds its
// unacknowledged bytes. All limited connections see the same delay, so together they keep to it. See journal/change-feed.md.
const (
	targetQueueDelay  = 3 * time.Millisecond
	sendLimitInterval = 10 * time.Millisecond
	// The running limiters share minTotalBufferSize, whatever the delay: other connections may be the cause of that.
	minTotalBufferSize, maxSendBufferSize = 1 << 20, 16 << 20 // the kernel doubles these
	minSegmentCount                       = 2                 // with less room, each segment waits for a delayed ACK
)

var runningLimiterCount atomic.Int64

func getMinBufferSize(info *unix.TCPInfo) int {
	return max(minTotalBufferSize/int(max(runningLimiterCount.Load(), 1)), minSegmentCount*int(info.Snd_mss))
}

// SendLimiter bounds the bytes that one Conn has in flight. It does nothing without TCP.
type SendLimiter struct {
	conn *Conn

	mu       sync.Mutex
	timer    *time.Timer // nil while the connection is idle
	size     int
	previous unix.TCPInfo
}

// NewSendLimiter returns the limiter of conn. It ends with conn.
func NewSendLimiter(conn *Conn) *SendLimiter { return &SendLimiter{conn: conn} }

// NoteOutput precedes each bulk message. The limiter then runs until the connection is idle.
func (l *SendLimiter) NoteOutput() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.timer == nil {
		runningLimiterCount.Add(1)
		l.size, l.timer = getMinBufferSize(&l.previous), time.AfterFunc(sendLimitInterval, l.adjustSize)
		l.conn.controlSocket(l.applySizeLocked)
	}
}

func (l *SendLimiter) applySizeLocked(descriptor int) {
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, l.size) != nil { // net.core.wmem_max would bound SO_SNDBUF
		l.size = maxSendBufferSize // without CAP_NET_ADMIN the kernel keeps sizing the buffer
	}
}

// maxIdleTime without output ends a run of the limiter, after which the queue's delay is unknown.
const maxIdleTime = time.Second

func (l *SendLimiter) adjustSize() {
	l.mu.Lock()
	defer l.mu.Unlock()
	timer := l.timer
	l.timer = nil
	l.conn.controlSocket(func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Unacked == 0 && time.Duration(info.Last_data_sent)*time.Millisecond > maxIdleTime {
			return
		}
		roundTrip := time.Duration(info.Rtt) * time.Microsecond
		if info.Bytes_acked != l.previous.Bytes_acked {
			l.size = computeSendBufferSize(l.size, roundTrip, time.Duration(info.Min_rtt)*time.Microsecond, info.Sndbuf_limited != l.previous.Sndbuf_limited)
			l.size = max(l.size, getMinBufferSize(info))
			l.applySizeLocked(descriptor)
		}
		l.previous, l.timer = *info, timer
		timer.Reset(min(max(sendLimitInterval, 2*roundTrip), maxIdleTime)) // the smoothed round trip must show the effect first
	})
	if l.timer == nil {
		runningLimiterCount.Add(-1)
	}
}

// computeSendBufferSize moves size toward that at which the round trip exceeds its minimum by targetQueueDelay. It grows only if it isLimiting.
func computeSendBufferSize(size int, roundTrip, minRoundTrip time.Duration, isLimiting bool) int {
	factor := min(max(float64(minRoundTrip+targetQueueDelay)/float64(max(roundTrip, 1)), 0.5), 1.5)
	if factor > 1 && !isLimiting {
		return size
	}
	return min(int(float64(size)*factor), maxSendBufferSize)
}
