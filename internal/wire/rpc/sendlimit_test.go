package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSendBuffersConvergeOnTheTargetDelay(t *testing.T) {
	const minRoundTrip, bytesPerSecond = time.Millisecond, 1e9
	for _, initialSize := range []int{16 << 10, maxSendBufferSize} {
		size, roundTrip := initialSize, minRoundTrip
		for range 30 { // eight connections share one queue
			roundTrip = max(minRoundTrip, time.Duration(8*2*float64(size)/bytesPerSecond*float64(time.Second)))
			size = computeSendBufferSize(size, roundTrip, minRoundTrip, true)
		}
		require.InEpsilon(t, minRoundTrip+targetQueueDelay, roundTrip, 0.01)
	}
	require.Equal(t, 1000, computeSendBufferSize(1000, minRoundTrip, minRoundTrip, false), "a buffer that limits nothing has grown")
}

func TestRunningLimitersShareTheMinimumBuffer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var conns []*Conn
	for count := 1; count <= 2; count++ {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		conn, size := NewConn(WrapSocket(socket)), 0
		conns = append(conns, conn)
		NewSendLimiter(conn).NoteOutput()
		conn.controlSocket(func(descriptor int) { size, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF) })
		require.LessOrEqual(t, size, 2*minTotalBufferSize)
		require.GreaterOrEqual(t, size, 2*minTotalBufferSize/count)
	}
	for _, conn := range conns {
		conn.Close()
	}
	require.Eventually(t, func() bool { return runningLimiterCount.Load() == 0 }, time.Minute, time.Millisecond)
}
