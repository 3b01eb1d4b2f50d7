// Package coordinator keeps each mirrored volume's Record in etcd, and runs
// etcd on the servers that the cluster map names as coordinators.
//
// An embedded member is a child process, because etcd exits or panics when its
// disk fails, which must not stop the server's volumes. It has only Unix sockets
// in a private directory. The server relays them through its own port, so etcd
// needs no port or certificate, and revocations and address changes apply to it.
package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// requestTimeout bounds each request that a member makes on its own behalf.
const requestTimeout = 3 * time.Second

// Options configure a Coordinator.
type Options struct {
	Name string // of this server
	// Directory holds the embedded member's state. It is created when needed.
	Directory string
	// WitnessPath, unless it is empty, is a file outside Directory that reveals a rollback of that.
	WitnessPath string
	// Dial connects to another server's port, or to this one's.
	Dial func(ctx context.Context, server config.Endpoint, protocol string) (net.Conn, error)
	// ExternalTLS applies to the https URLs among the map's EtcdEndpoints.
	ExternalTLS *tls.Config
	Logger      *slog.Logger
}

// Coordinator is one server's access to etcd. It is safe for concurrent use.
type Coordinator struct {
	options Options

	mu         sync.Mutex
	clusterMap config.ClusterMap
	pool       *pool
	member     *member // nil unless this server is or was a coordinator
}

// New returns a Coordinator that does nothing until Configure names an etcd.
func New(options Options) *Coordinator { return &Coordinator{options: options, pool: &pool{}} }

// Configure applies a cluster map. Calls must not overlap each other or the last Close.
func (c *Coordinator) Configure(clusterMap config.ClusterMap) {
	c.mu.Lock()
	c.clusterMap = clusterMap
	if endpoints := slices.Concat(clusterMap.Coordinators, clusterMap.EtcdEndpoints); !slices.Equal(endpoints, c.pool.endpoints) {
		defer c.pool.close()
		c.pool = newPool(endpoints, func(endpoint string) (*clientv3.Client, error) {
			if len(clusterMap.Coordinators) == 0 {
				return newClient(endpoint, c.options.ExternalTLS, nil)
			}
			return newClient(endpoint, nil, func(ctx context.Context) (net.Conn, error) { return c.dial(ctx, endpoint, pki.ProtocolEtcdClient) })
		})
		c.pool.isExternal = len(clusterMap.Coordinators) == 0
	}
	// A member that is no longer listed keeps voting until etcd has removed it.
	if len(clusterMap.Coordinators) == 0 && c.member != nil {
		defer c.member.close()
		c.member = nil
	} else if c.member == nil && (slices.Contains(clusterMap.Coordinators, c.options.Name) || len(clusterMap.Coordinators) > 0 && hasData(c.options.Directory)) {
		c.member = startMember(c)
	}
	if c.member != nil && !slices.Contains(clusterMap.Coordinators, c.options.Name) {
		c.member.omissionCount.Add(1)
	}
	c.mu.Unlock()
}

// Close stops the member, which first hands over etcd's leadership. The server's
// port must still be open. It can be repeated.
func (c *Coordinator) Close() {
	if member := c.getMember(); member != nil {
		member.close()
	}
	c.getPool().close()
}

// ServeConnection serves one of etcd's protocols from package pki, and closes socket.
func (c *Coordinator) ServeConnection(socket net.Conn, protocol string) {
	defer socket.Close()
	switch member := c.getMember(); {
	case member == nil:
	case protocol == pki.ProtocolEtcdState:
		_, _ = member.exchangeState(socket) // The peer repeats it.
	case protocol == pki.ProtocolEtcdPeer && member.isServingPeers.Load():
		member.relayInbound(socket, getPeerSocketName(c.options.Name))
	case protocol == pki.ProtocolEtcdClient && member.hasTrustedRecords.Load() && member.isCompared():
		member.relayInbound(socket, clientSocketName)
	}
}

// MemberStatus describes an embedded member of etcd.
type MemberStatus struct {
	IsVoter   bool   `json:"is_voter"`
	IsLeader  bool   `json:"is_leader"`
	HasLeader bool   `json:"has_leader"`
	Error     string `json:"error,omitempty"`
}

// GetStatus returns nil unless this server is a coordinator. It does not block.
func (c *Coordinator) GetStatus() *MemberStatus {
	if member := c.getMember(); member != nil && slices.Contains(c.getMap().Coordinators, c.options.Name) {
		if status := member.status.Load(); member.isCompared() || !status.IsVoter {
			return status
		}
		return &MemberStatus{Error: "it may still belong to a former etcd"}
	}
	return nil
}

// ForceMembership makes this server's member the only one, after a majority was
// lost for good. It deletes the records, which may be stale. The others join anew.
func (c *Coordinator) ForceMembership() error {
	member := c.getMember()
	if member == nil || !hasData(c.options.Directory) {
		return errors.New("this server has no etcd data; choose a coordinator that has kept its disk")
	} else if member.status.Load().HasLeader {
		return errors.New("etcd has a leader, so it replaces lost members by itself")
	}
	member.isForced.Store(true)
	return nil
}

func (c *Coordinator) dial(ctx context.Context, server, protocol string) (net.Conn, error) {
	return c.options.Dial(ctx, c.getMap().GetEndpoint(server), protocol)
}

func (c *Coordinator) getMap() config.ClusterMap {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clusterMap
}

func (c *Coordinator) getPool() *pool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pool
}

func (c *Coordinator) getMember() *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member
}
