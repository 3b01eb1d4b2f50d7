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
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/config"
)

const (
	minRetryDelay = 8 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// watchRetryDelay is shorter than a takeover.
	watchRetryDelay = time.Second
	dialTimeout     = 12 * time.Second
	requestTimeout  = 30 * time.Second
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

// Connect waits for a primary whose epoch is at least minEpoch. It fails once an
// attempt to reach each of the servers has failed.
func (s Search) Connect(ctx context.Context, minEpoch uint64) (net.Conn, error) {
	found := s.findPrimary(ctx, minEpoch).accept()
	return found.socket, found.err
}

// NewDialer returns a function that connects to the primary. The connection is
// closed when another server begins a later epoch. Clients may share the function.
func (s Search) NewDialer() func(context.Context) (net.Conn, error) {
	var lastEpoch atomic.Uint64
	return func(ctx context.Context) (net.Conn, error) {
		found := s.findPrimary(ctx, lastEpoch.Load()).accept()
		if errors.Is(found.err, context.DeadlineExceeded) {
			lastEpoch.Store(0) // The loss of etcd can restart the epochs.
		}
		if found.err != nil {
			return nil, found.err
		}
		lastEpoch.Store(found.epoch)
		others := s
		others.Servers = slices.Delete(slices.Clone(s.Servers), found.index, found.index+1)
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			if epoch, ok := others.waitForEpoch(ctx, found.epoch+1); ok {
				lastEpoch.Store(epoch)
				closeAtOnce(found.socket)
			}
		}()
		return &watchedConn{found.socket, cancel}, nil
	}
}

// waitForEpoch returns false if ctx ends first.
func (s Search) waitForEpoch(ctx context.Context, minEpoch uint64) (uint64, bool) {
	for ctx.Err() == nil {
		if found := s.findPrimary(ctx, minEpoch); found.err == nil {
			closeAtOnce(found.socket)
			return found.epoch, true
		}
		sleep(ctx, watchRetryDelay)
	}
	return 0, false
}

func (s Search) findPrimary(ctx context.Context, minEpoch uint64) answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	for index := range s.Servers {
		go s.repeatRequest(ctx, index, minEpoch, answers)
	}
	errs := make([]error, len(s.Servers))
	for slices.Contains(errs, nil) {
		select {
		case found := <-answers:
			if found.err == nil {
				return found
			}
			errs[found.index] = fmt.Errorf("%s: %w", s.Servers[found.index].Name, found.err)
		case <-ctx.Done():
			return answer{err: errors.Join(errors.Join(errs...), fmt.Errorf("none of %v is the primary: %w", s.Servers, ctx.Err()))}
		}
	}
	return answer{err: errors.Join(errs...)}
}

func (s Search) repeatRequest(ctx context.Context, index int, minEpoch uint64, answers chan<- answer) {
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		found := answer{index: index}
		found.socket, found.epoch, found.err = s.sendRequest(ctx, s.Servers[index], minEpoch)
		select {
		case answers <- found:
		case <-ctx.Done():
			if found.err == nil {
				closeAtOnce(found.socket)
			}
		}
		if found.err == nil {
			return
		}
		sleep(ctx, delay)
	}
}

func (s Search) sendRequest(ctx context.Context, server config.Endpoint, minEpoch uint64) (_ net.Conn, epoch uint64, _ error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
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

// watchedConn ends its watch on the other servers when it is closed.
type watchedConn struct {
	net.Conn
	endWatch context.CancelFunc
}

func (c *watchedConn) NetConn() net.Conn { return c.Conn }

func (c *watchedConn) Close() error {
	c.endWatch()
	return c.Conn.Close()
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
	select {
	case <-time.After(limit/2 + rand.N(limit/2)):
	case <-ctx.Done():
	}
}
