package netdelay

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectPair returns a delayed loopback connection and its plain peer.
func connectPair(t testing.TB, delay time.Duration) (delayed, peer net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	peer, err = listener.Accept()
	require.NoError(t, err)
	delayed = Wrap(socket, delay)
	t.Cleanup(func() {
		delayed.Close()
		peer.Close()
	})
	return delayed, peer
}

func TestEachDirectionTakesHalfOfTheDelay(t *testing.T) {
	const delay = time.Millisecond
	sender, receiver := connectPair(t, delay)
	for range 200 {
		start := time.Now()
		_, err := sender.Write([]byte{1})
		require.NoError(t, err)
		_, err = receiver.Read(make([]byte, 1))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), delay/2)
		sender, receiver = receiver, sender
	}
}

func TestReadHonorsItsDeadlineAndEndsAfterTheData(t *testing.T) {
	delayed, peer := connectPair(t, 100*time.Millisecond)
	require.NoError(t, delayed.SetReadDeadline(time.Now()))
	_, err := delayed.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, delayed.SetDeadline(time.Time{}))
	_, err = io.WriteString(peer, "reply")
	require.NoError(t, err)
	require.NoError(t, peer.Close())
	received, err := io.ReadAll(delayed)
	require.NoError(t, err)
	require.Equal(t, "reply", string(received))
}

// If each write waited for its predecessor, this test would take half an hour.
func TestWritesArePipelinedAndDeliveredBeforeClose(t *testing.T) {
	delayed, peer := connectPair(t, time.Second)
	expected := make([]byte, 4000*16)
	rand.Read(expected)
	for chunk := range slices.Chunk(expected, 16) {
		_, err := delayed.Write(chunk)
		require.NoError(t, err)
	}
	require.NoError(t, delayed.Close())
	received, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.Equal(t, expected, received)
	_, err = delayed.Write(expected)
	require.ErrorIs(t, err, net.ErrClosed)
}

var benchmarkDelays = []time.Duration{0, 200 * time.Microsecond, time.Millisecond, 10 * time.Millisecond}

func BenchmarkRoundTrip(b *testing.B) {
	for _, delay := range benchmarkDelays {
		b.Run(delay.String(), func(b *testing.B) {
			delayed, peer := connectPair(b, delay)
			go func() { _, _ = io.Copy(peer, struct{ io.Reader }{peer}) }()
			var durations []time.Duration
			for buffer := make([]byte, 1); b.Loop(); {
				start := time.Now()
				_, err := delayed.Write(buffer)
				require.NoError(b, err)
				_, err = delayed.Read(buffer)
				require.NoError(b, err)
				durations = append(durations, time.Since(start))
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func BenchmarkThroughput(b *testing.B) {
	for _, delay := range benchmarkDelays {
		b.Run(delay.String(), func(b *testing.B) {
			delayed, peer := connectPair(b, delay)
			go func() { _, _ = io.Copy(io.Discard, peer) }()
			record := make([]byte, 16<<10)
			b.SetBytes(int64(len(record)))
			for b.Loop() {
				_, err := delayed.Write(record)
				require.NoError(b, err)
			}
		})
	}
}
