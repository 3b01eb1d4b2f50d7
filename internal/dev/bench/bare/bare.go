// Package bare measures what the hardware does without nelfs: TLS exchanges with
// a server that does no work, and flushes of a file. Rooflines are built from these.
package bare

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

const (
	// RequestSize is about that of a call without data. A request starts with the size of its reply.
	RequestSize = 200
	// MaxReplySize limits every replySize of this package.
	MaxReplySize = 1 << 20
)

var zeros [MaxReplySize]byte

// Serve answers the requests on each connection of listener, until that is closed.
func Serve(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go answerRequests(connection)
	}
}

func answerRequests(connection net.Conn) {
	defer connection.Close()
	request := make([]byte, RequestSize)
	for { // The other end reports any error.
		if _, err := io.ReadFull(connection, request); err != nil {
			return
		}
		if _, err := connection.Write(zeros[:min(binary.BigEndian.Uint32(request), MaxReplySize)]); err != nil {
			return
		}
	}
}

// exchange makes one round trip, and calls onData with the size of each part of the reply.
func exchange(connection net.Conn, reply []byte, onData func(size int)) error {
	var request [RequestSize]byte
	binary.BigEndian.PutUint32(request[:], uint32(len(reply)))
	if _, err := connection.Write(request[:]); err != nil {
		return err
	}
	for len(reply) > 0 {
		size, err := connection.Read(reply)
		if err != nil {
			return err
		}
		onData(size)
		reply = reply[size:]
	}
	return nil
}

// MeasureRoundTrip returns the median of count serial exchanges with Serve.
func MeasureRoundTrip(connection net.Conn, replySize, count int) (time.Duration, error) {
	reply := make([]byte, replySize)
	return measureMedian(count, func() error { return exchange(connection, reply, func(int) {}) })
}

// MeasureLoopback is MeasureRoundTrip with a server in this process.
func MeasureLoopback(replySize, count int) (time.Duration, error) {
	config, err := NewTLSConfig([]byte(rand.Text()))
	if err != nil {
		return 0, err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	go Serve(listener)
	connection, err := tls.Dial("tcp", listener.Addr().String(), config)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	return MeasureRoundTrip(connection, replySize, count)
}

// MeasureThroughput keeps one request in flight on each connection, and returns
// the bytes per second of the replies that arrive within duration.
func MeasureThroughput(ctx context.Context, connections []net.Conn, replySize int, duration time.Duration) (float64, error) {
	var byteCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	deadline := time.Now().Add(duration)
	countData := func(size int) {
		if time.Now().Before(deadline) {
			byteCount.Add(int64(size))
		}
	}
	for _, connection := range connections {
		group.Go(func() (err error) {
			for reply := make([]byte, replySize); err == nil && time.Now().Before(deadline); {
				err = errors.Join(exchange(connection, reply, countData), ctx.Err())
			}
			return err
		})
	}
	err := group.Wait()
	return float64(byteCount.Load()) / duration.Seconds(), err
}

// MeasureFlush returns the median time to overwrite and flush one block in directory.
func MeasureFlush(directory string) (time.Duration, error) {
	file, err := os.CreateTemp(directory, "nelfs-bench-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	return measureMedian(50, func() error {
		_, err := file.WriteAt(zeros[:4096], 0)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	})
}

func measureMedian(count int, step func() error) (time.Duration, error) {
	var latencies histogram.Histogram
	for range count {
		start := time.Now()
		if err := step(); err != nil {
			return 0, err
		}
		latencies.Record(time.Since(start))
	}
	return latencies.Summarize().P50, nil
}
