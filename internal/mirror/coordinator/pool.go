package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

const (
	// hedgeDelay is how long a request runs before a duplicate goes to the next
	// member. etcd's own client would wait out its timeout on a paused member, or
	// on a proposal that was forwarded to a dead leader.
	hedgeDelay        = 150 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
)

var errNoEtcd = errors.New("the cluster map has neither coordinators nor etcd_endpoints")

// pool has one client for each member of etcd.
type pool struct {
	endpoints  []string
	isExternal bool // nelfs does not run the members
	clients    []*clientv3.Client
	preferred  atomic.Int64 // the index of the client that answered last
	err        error        // why there are no clients
}

// newClient connects in the background. With a nil dial, endpoint is a URL.
func newClient(endpoint string, tlsConfig *tls.Config, dial func(context.Context) (net.Conn, error)) (*clientv3.Client, error) {
	options := []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: maxReconnectDelay},
		MinConnectTimeout: requestTimeout,
	})}
	if dial != nil {
		endpoint = "http://etcd"
		options = append(options, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx) }))
	}
	return clientv3.New(clientv3.Config{
		Endpoints: []string{endpoint}, TLS: tlsConfig, DialOptions: options, Logger: zap.NewNop(),
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: requestTimeout,
	})
}

func newPool(endpoints []string, connect func(endpoint string) (*clientv3.Client, error)) *pool {
	p := &pool{endpoints: endpoints}
	p.preferred.Store(rand.Int64N(int64(max(1, len(endpoints))))) // This spreads the servers over the members.
	for _, endpoint := range endpoints {
		client, err := connect(endpoint)
		if err != nil {
			p.close()
			return &pool{err: fmt.Errorf("etcd endpoint %s: %w", endpoint, err)}
		}
		p.clients = append(p.clients, client)
	}
	return p
}

func (p *pool) close() {
	for _, client := range p.clients {
		_ = client.Close() // It reports only that its context has ended.
	}
}

// getPreferred returns the client for a request that must not be duplicated. It
// follows a successful callAny.
func (p *pool) getPreferred() *clientv3.Client { return p.clients[p.preferred.Load()] }

// callAny returns the first success of request, which it sends to one member
// after another until ctx ends. Earlier attempts keep running, since the disk
// may be slow.
func callAny[T any](ctx context.Context, p *pool, request func(context.Context, *clientv3.Client) (T, error)) (zero T, err error) {
	if len(p.clients) == 0 {
		return zero, cmp.Or(p.err, errNoEtcd)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		index int64
		value T
		err   error
	}
	results := make(chan result)
	for index := p.preferred.Load(); ; index = (index + 1) % int64(len(p.clients)) {
		go func(index int64) {
			value, err := request(ctx, p.clients[index])
			select {
			case results <- result{index, value, err}:
			case <-ctx.Done():
			}
		}(index)
		for hedge := time.After(hedgeDelay); hedge != nil; {
			select {
			case outcome := <-results:
				if err = outcome.err; err == nil {
					p.preferred.Store(outcome.index)
					return outcome.value, nil
				}
			case <-hedge:
				hedge = nil
			case <-ctx.Done():
				return zero, fmt.Errorf("no majority of etcd %v answers: %w", p.endpoints, cmp.Or(err, ctx.Err()))
			}
		}
	}
}
