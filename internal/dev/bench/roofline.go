package bench

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/ops/trace"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// callAllowance is what the roofline grants a call beyond its bare round trip.
const callAllowance = 30 * time.Microsecond

// OperationCounts are the waits that a job cannot avoid.
type OperationCounts struct {
	RoundTripCount int `json:"serial_round_trips,omitzero"`
	FlushCount     int `json:"serial_flushes,omitzero"`
}

// Costs are the times of a bare TLS round trip and of a flush.
type Costs struct{ RoundTrip, Flush time.Duration }

func (c Costs) getRoofline(localTime time.Duration, counts OperationCounts) time.Duration {
	return localTime + time.Duration(counts.RoundTripCount)*(c.RoundTrip+callAllowance) + time.Duration(counts.FlushCount)*c.Flush
}

// countOperations sums the calls so far of the mounts that contain paths, and the
// flushes that P1 requires for them. Another file system, or a mount without counters, counts as zero.
func countOperations(ctx context.Context, paths []string) (counts OperationCounts, _ error) {
	for _, path := range paths {
		path, err := filepath.EvalSymlinks(path)
		if err != nil {
			return counts, err
		}
		calls, err := trace.CountCalls(ctx, path)
		if err != nil && !errors.Is(err, trace.ErrNoMount) && !errors.Is(err, trace.ErrOtherVersion) {
			return counts, err
		}
		for op, count := range calls {
			counts.RoundTripCount += count
			switch op {
			case protocol.OpCreate: // and its close
				counts.FlushCount += 2 * count
			case protocol.OpMakeNode, protocol.OpLink, protocol.OpUnlink, protocol.OpRemoveDirectory, protocol.OpRename:
				counts.FlushCount += count
			}
		}
	}
	return counts, nil
}

// measureMissing measures each cost that is zero: over loopback, and in directory.
func (c *Costs) measureMissing(directory string) (err error) {
	if c.RoundTrip == 0 {
		c.RoundTrip, err = measureExchange(requestSize, 2000)
	}
	if c.Flush == 0 && err == nil {
		c.Flush, err = measureFlush(directory)
	}
	return err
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

func measureFlush(directory string) (time.Duration, error) {
	file, err := os.CreateTemp(directory, "nelfs-bench-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	block := make([]byte, 4096)
	return measureMedian(50, func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	})
}

// requestSize is about that of a call without data.
const requestSize = 200

// measureExchange returns the median of count bare TLS exchanges over loopback.
func measureExchange(replySize, count int) (time.Duration, error) {
	public, private, _ := ed25519.GenerateKey(nil) // the default source never fails
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return 0, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return 0, err
	}
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: private}}, RootCAs: x509.NewCertPool(), ServerName: "localhost",
	}
	config.RootCAs.AddCert(certificate)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	go answerRequests(listener, replySize)
	connection, err := tls.Dial("tcp", listener.Addr().String(), config)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	request, reply := make([]byte, requestSize), make([]byte, replySize)
	return measureMedian(count, func() error {
		if _, err := connection.Write(request); err != nil {
			return err
		}
		_, err := io.ReadFull(connection, reply)
		return err
	})
}

func answerRequests(listener net.Listener, replySize int) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer connection.Close()
	for request, reply := make([]byte, requestSize), make([]byte, replySize); err == nil; { // the other end reports any error
		_, err = io.ReadFull(connection, request)
		if err == nil {
			_, err = connection.Write(reply)
		}
	}
}
