// Package relay lets a workstation that cannot reach a server reach it through another. On a connection with pki.ProtocolRelay:
//
//	request   name length (1 byte), the target server's name
//	answer    1 byte: statusConnected, once the relay has a TCP connection to the target's address in its own map
//
// Both sides then drop their TLS layer, and the relay copies bytes. The workstation makes its usual TLS handshake with the
// target on that stream, so the relay can neither read nor change a call, and sessions and roles stay as they are.
// Neither side sends anything between the answer and that handshake, so no byte is left in a TLS layer.
package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

const (
	statusConnected byte = iota + 1
	statusUnreachable
	statusRefused // the map has no such server, or the relay is full
)

const (
	requestTimeout = 10 * time.Second
	// maxConnectionCount is the farm's mounts. Each takes a descriptor beyond those that a server counts as connections.
	maxConnectionCount = 4096
	copyBufferSize     = 64 << 10
)

var (
	errUnreachable = errors.New("the relay cannot reach the server either")
	errRefused     = errors.New("the relay is full, or its cluster map lacks the server")
)

// Server relays connections to the servers of the cluster map.
type Server struct {
	GetMap func() config.ClusterMap

	connectionCount atomic.Int32
}

// Serve relays socket until either side or ctx ends, and closes it.
func (s *Server) Serve(ctx context.Context, socket net.Conn) {
	client := unwrapSocket(socket)
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	name, err := readRequest(socket)
	if err != nil {
		return
	}
	address, status := s.GetMap().GetEndpoint(name).Address, statusRefused
	defer s.connectionCount.Add(-1)
	var target net.Conn
	if s.connectionCount.Add(1) <= maxConnectionCount && address != "" {
		status = statusUnreachable
		if target, err = pki.ConnectWatched(ctx, address); err == nil {
			defer target.Close()
			status = statusConnected
		}
	}
	if _, err := socket.Write([]byte{status}); err != nil || status != statusConnected {
		return
	}
	go copyAndClose(client, target)
	copyAndClose(target, client)
}

func readRequest(socket net.Conn) (name string, _ error) {
	timeout := time.AfterFunc(requestTimeout, func() { unwrapSocket(socket).Close() })
	defer timeout.Stop()
	var length [1]byte
	if _, err := io.ReadFull(socket, length[:]); err != nil {
		return "", err
	}
	text := make([]byte, length[0])
	_, err := io.ReadFull(socket, text)
	return string(text), err
}

// copyAndClose hides the sockets' splice, whose pipes would take four more descriptors for each idle connection.
func copyAndClose(destination, source net.Conn) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, copyBufferSize)) // the peers report the end
	destination.Close()
}

// unwrapSocket returns the lowest layer of connection.
func unwrapSocket(connection net.Conn) net.Conn {
	for {
		layer, isLayer := connection.(interface{ NetConn() net.Conn })
		if !isLayer {
			return connection
		}
		connection = layer.NetConn()
	}
}

// requestRelay returns the stream to target that socket becomes, or closes socket.
func requestRelay(ctx context.Context, socket net.Conn, target string) (net.Conn, error) {
	stream := unwrapSocket(socket)
	stop := context.AfterFunc(ctx, func() { stream.Close() })
	var status [1]byte
	_, err := socket.Write(append([]byte{byte(len(target))}, target...))
	if err == nil {
		_, err = io.ReadFull(socket, status[:])
	}
	switch {
	case !stop():
		err = context.Cause(ctx)
	case err != nil:
	case status[0] == statusConnected:
		return stream, nil
	case status[0] == statusUnreachable:
		err = errUnreachable
	default:
		err = errRefused
	}
	stream.Close()
	return nil, err
}
