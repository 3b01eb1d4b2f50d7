package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// callTimeout applies to a Call whose context has no deadline.
const callTimeout = 30 * time.Second

// Client calls the control API. Each call has a connection of its own.
type Client struct {
	ClusterMap config.ClusterMap
	// Dial connects to a control address and completes the TLS handshake.
	Dial func(context.Context, config.Endpoint) (net.Conn, error)
}

// NewClient returns a client that authenticates with credentials.
func NewClient(credentials *pki.Credentials, clusterMap config.ClusterMap) *Client {
	return &Client{ClusterMap: clusterMap, Dial: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
		return credentials.Dial(ctx, server, 0)
	}}
}

// Call sends input as JSON to route, which is "METHOD /PATH", and decodes the
// reply into output. Either may be nil. An error names the server.
func (c *Client) Call(ctx context.Context, server config.Endpoint, route string, input, output any) error {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, callTimeout)
		defer cancel()
	}
	reply, err := c.sendRequest(ctx, server, route, input)
	if err != nil {
		return err
	}
	defer reply.Close()
	if output == nil {
		return nil
	}
	if err := json.NewDecoder(reply).Decode(output); err != nil {
		return fmt.Errorf("%v: read the reply to %s: %w", server, route, err)
	}
	return nil
}

// CallAuthority is Call for the server that signs the cluster map.
func (c *Client) CallAuthority(ctx context.Context, route string, input, output any) error {
	if c.ClusterMap.Authority == "" {
		return errors.New("the cluster map is written by hand and has no authority; edit the map, and use `nelfs ca` for certificates")
	}
	return c.Call(ctx, c.ClusterMap.GetEndpoint(c.ClusterMap.Authority), route, input, output)
}

// sendRequest returns the body of a successful reply.
func (c *Client) sendRequest(ctx context.Context, server config.Endpoint, route string, input any) (io.ReadCloser, error) {
	var body []byte
	if input != nil {
		var err error
		if body, err = json.Marshal(input); err != nil {
			return nil, err
		}
	}
	method, path, _ := strings.Cut(route, " ")
	target := config.Endpoint{Name: server.Name, Address: config.GetControlAddress(server.Address)}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+target.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DisableKeepAlives: true,
		// The transport's own context would let a handshake outlast ctx.
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return c.Dial(ctx, target) },
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%v: %w", server, explainFailure(err, target.Address))
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusConflict {
		return nil, ErrConflict
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxAnonymousRequestSize))
	return nil, fmt.Errorf("%v: %s", server, bytes.TrimSpace(message))
}

// isRefused reports whether err is a TLS alert from the server.
func isRefused(err error) bool {
	operation, ok := errors.AsType[*net.OpError](err)
	return ok && operation.Op == "remote error"
}

// explainFailure adds the remedy to the error of a request that got no reply.
func explainFailure(err error, address string) error {
	_, isNetworkError := errors.AsType[*net.OpError](err)
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return fmt.Errorf("%w; make that name resolve on this host, or change it with `nelfs host set-address`", err)
	} else if isRefused(err) {
		return fmt.Errorf("%w; the server refuses this host's certificate: check both clocks and `nelfs host list`, or enroll this host again", err)
	} else if isNetworkError || errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w; check that nelfs-server runs there and that no firewall blocks %s", err, address)
	}
	return err
}
