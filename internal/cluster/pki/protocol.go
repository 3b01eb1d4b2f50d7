package pki

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"syscall"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/locate"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// The application protocols (ALPN) that share a server's port. A connection
// without one carries a client's calls.
const (
	ProtocolPrimary    = "nelfs-primary/1"     // package locate's exchange, then a client's calls
	ProtocolCache      = "nelfs-cache/1"       // a mount's calls to a cache server
	ProtocolRelay      = "nelfs-relay/1"       // package relay's exchange, then a client's TLS with another server
	ProtocolReplica    = "nelfs-replica/1"     // package locate's exchange, then a standby's stream
	ProtocolCacheLink  = "nelfs-cache-link/1"  // package cachewire's messages, from a cache to a primary
	ProtocolEtcdClient = "nelfs-etcd-client/1" // etcd's gRPC API
	ProtocolEtcdPeer   = "nelfs-etcd-peer/1"   // etcd's Raft transport
	ProtocolEtcdState  = "nelfs-etcd-state/1"  // what coordinators know of each other's disks
)

var protocolRoles = map[string][]Role{
	ProtocolPrimary:    {RoleClient},
	ProtocolCache:      {RoleClient},
	ProtocolRelay:      {RoleClient},
	ProtocolReplica:    {RoleServer},
	ProtocolCacheLink:  {RoleServer},
	ProtocolEtcdClient: {RoleServer, RoleAdmin},
	ProtocolEtcdPeer:   {RoleServer},
	ProtocolEtcdState:  {RoleServer},
}

// These connections are idle for long periods, and must not outlast their peer's
// machine. The kernel of a paused or overloaded process still answers the probes.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}

// etcdTimeout replaces a connection before TCP's retransmission backoff can
// prolong a partition.
const etcdTimeout = 3 * time.Second

// NewListenerConfig returns the configuration of a server's port. It admits the
// roles of the protocol that the peer asks for.
func (c *Credentials) NewListenerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if len(hello.SupportedProtos) == 0 || hello.SupportedProtos[0] == rpc.NoticeProtocol {
				return c.NewServerConfig().GetConfigForClient(hello)
			}
			protocol := hello.SupportedProtos[0]
			if protocolRoles[protocol] == nil {
				return nil, fmt.Errorf("unknown application protocol %q; upgrade this server", protocol)
			}
			tlsConfig, err := c.NewServerConfig(protocolRoles[protocol]...).GetConfigForClient(hello)
			if err == nil {
				tlsConfig.NextProtos = []string{protocol}
			}
			return tlsConfig, err
		},
	}
}

// DialProtocol is Dial for one of the application protocols.
func (c *Credentials) DialProtocol(ctx context.Context, server config.Endpoint, delay time.Duration, protocol string) (net.Conn, error) {
	connection, err := c.Dial(ctx, server, delay, protocol)
	if err != nil {
		return nil, err
	}
	if err := configureSocket(connection, protocol == ProtocolEtcdClient || protocol == ProtocolEtcdPeer); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

func configureSocket(connection net.Conn, isEtcd bool) error {
	for {
		switch layer := connection.(type) {
		case interface {
			syscall.Conn
			SetKeepAliveConfig(net.KeepAliveConfig) error
		}:
			if raw, err := layer.SyscallConn(); err == nil && isEtcd {
				_ = setUserTimeout(raw, etcdTimeout) // Both options fail only on a closed socket.
			}
			return layer.SetKeepAliveConfig(keepAlive)
		case interface{ NetConn() net.Conn }:
			connection = layer.NetConn()
		default:
			return fmt.Errorf("connection of type %T has no TCP socket", connection)
		}
	}
}

// DialFunc connects to a server, and completes the handshake.
type DialFunc = func(context.Context, config.Endpoint) (net.Conn, error)

// NewDialer returns a function that connects to the server of route. If
// there are two, the connection goes to the primary and ends when that changes.
func (c *Credentials) NewDialer(route config.Route, delay time.Duration) func(context.Context) (net.Conn, error) {
	return c.NewWrappedDialer(route, delay, func(dial DialFunc) DialFunc { return dial })
}

// NewWrappedDialer is NewDialer, and connects to each server with the result of wrap.
func (c *Credentials) NewWrappedDialer(route config.Route, delay time.Duration, wrap func(DialFunc) DialFunc) func(context.Context) (net.Conn, error) {
	isSnapshot := config.IsSnapshotName(route.Name) // the search makes its server open it
	if len(route.Endpoints) == 1 && !isSnapshot {
		dial := wrap(func(ctx context.Context, server config.Endpoint) (net.Conn, error) { return c.Dial(ctx, server, delay) })
		return func(ctx context.Context) (net.Conn, error) { return dial(ctx, route.Endpoints[0]) }
	}
	search := locate.Search{Volume: route.Name, Servers: route.Endpoints, Dial: wrap(func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
		return c.DialProtocol(ctx, server, delay, ProtocolPrimary)
	})}
	if isSnapshot {
		return search.NewCopyDialer()
	}
	return search.NewDialer()
}
