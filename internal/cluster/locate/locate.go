// Package locate finds the primary of a mirrored volume among its servers,
// without etcd and without timeouts. The caller asks every server at once, and a
// server answers only when it is the primary:
//
//	request   minimum epoch (8 bytes, big-endian), name length (1 byte), volume name
//	answer    epoch (8 bytes), whenever the server serves the volume in such an epoch
//	accept    1 byte, after which the stream belongs to the caller
//
// A client leaves a request for the next epoch waiting at the standby. So it
// learns of a takeover at once, even while idle, and never gives up a slow primary.
// An answer is only a hint: a deposed primary may give one, but has no lease.
package locate

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	dialTimeout    = 12 * time.Second
	requestTimeout = 30 * time.Second
)

// Search describes where a volume's primary may be.
type Search struct {
	Volume  string
	Servers []config.Endpoint
	Dial    func(context.Context, config.Endpoint) (net.Conn, error)
}

type answer struct {
	index  int // in Search.Servers
	socket net.Conn
	epoch  uint64
	err    error
}

func (s Search) sendRequest(ctx context.Context, server config.Endpoint, minEpoch uint64) (_ net.Conn, epoch uint64, _ error) {
	dialContext, timeout := rpc.WithIdleTimeout(ctx, dialTimeout)
	defer timeout.Cancel()
	socket, err := s.Dial(dialContext, server)
	if err != nil {
		return nil, 0, err
	}
	stop := context.AfterFunc(ctx, func() { closeAtOnce(socket) })
	request := append(binary.BigEndian.AppendUint64(nil, minEpoch), byte(len(s.Volume)))
	if _, err = socket.Write(append(request, s.Volume...)); err == nil {
		err = binary.Read(socket, binary.BigEndian, &epoch)
	}
	if !stop() {
		return nil, 0, ctx.Err()
	} else if err != nil {
		closeAtOnce(socket)
		return nil, 0, err
	}
	return socket, epoch, nil
}

func (a answer) accept() answer {
	if a.err != nil {
		return a
	}
	if _, err := a.socket.Write([]byte{1}); err != nil {
		closeAtOnce(a.socket)
		return answer{err: err}
	}
	return a
}

// Answer is the server's side. waitForPrimary returns the epoch once this server
// is such a primary, or an error when its context ends with the connection. After
// an error, Answer has closed socket.
func Answer(socket net.Conn, waitForPrimary func(ctx context.Context, volume string, minEpoch uint64) (uint64, error)) (err error) {
	defer func() {
		if err != nil {
			closeAtOnce(socket)
		}
	}()
	timeout := time.AfterFunc(requestTimeout, func() { closeAtOnce(socket) })
	var header struct {
		MinEpoch   uint64
		NameLength uint8
	}
	err = binary.Read(socket, binary.BigEndian, &header)
	name := make([]byte, header.NameLength)
	if err == nil {
		_, err = io.ReadFull(socket, name)
	}
	if timeout.Stop(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	accepted := make(chan error, 1)
	go func() {
		_, err := io.ReadFull(socket, make([]byte, 1))
		accepted <- err
		cancel()
	}()
	epoch, err := waitForPrimary(ctx, string(name), header.MinEpoch)
	if err == nil {
		err = binary.Write(socket, binary.BigEndian, epoch)
	}
	if err != nil {
		return err
	}
	return <-accepted
}

// closeAtOnce closes the lowest layer first, because TLS would wait for a peer
// that has stopped reading to accept its closing alert.
func closeAtOnce(socket net.Conn) {
	if layer, ok := socket.(interface{ NetConn() net.Conn }); ok {
		closeAtOnce(layer.NetConn())
	}
	_ = socket.Close()
}

// sleep waits for half of limit to all of it, or until ctx ends.
func sleep(ctx context.Context, limit time.Duration) {
	if limit == 0 { // An expired timer can crash the race detector under synctest (golang/go#78156).
		return
	}
	select {
	case <-time.After(limit/2 + rand.N(limit/2)):
	case <-ctx.Done():
	}
}
