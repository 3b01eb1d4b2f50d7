package replica

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const redialDelay = 20 * time.Millisecond

// channel makes calls on one connection at a time, and repeats them on the next if it fails.
type channel struct {
	dial func(context.Context) (net.Conn, error)

	dialing chan struct{} // holds a token during a dial
	mu      sync.Mutex
	socket  net.Conn
	client  *rpc.Client // nil while there is no connection
}

func newChannel(dial func(context.Context) (net.Conn, error)) *channel {
	return &channel{dial: dial, dialing: make(chan struct{}, 1)}
}

func (c *channel) getClient(ctx context.Context) (*rpc.Client, error) {
	select {
	case c.dialing <- struct{}{}:
		defer func() { <-c.dialing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c.mu.Lock()
	client := c.client
	if c.mu.Unlock(); client != nil {
		return client, nil
	}
	socket, err := c.dial(ctx)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.socket, c.client = socket, rpc.NewClient(socket)
	return c.client, nil
}

// disconnect closes the connection of client or, if that is nil, the current one.
func (c *channel) disconnect(client *rpc.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.client != nil && (client == nil || client == c.client) {
		_ = c.socket.SetDeadline(time.Unix(1, 0)) // TLS would wait to send its alert
		_ = c.client.Close()
		c.client = nil
	}
}

// call returns the method's result, or an error once ctx has ended.
func call[R any](ctx context.Context, c *channel, method string, argument any) (R, error) {
	for {
		var reply R
		client, err := c.getClient(ctx)
		if err == nil {
			stop := context.AfterFunc(ctx, func() { c.disconnect(client) })
			err = client.Call("Service."+method, argument, &reply)
			stop()
			if _, isAnswered := errors.AsType[rpc.ServerError](err); err == nil || isAnswered {
				return reply, err
			}
			c.disconnect(client)
		}
		select {
		case <-ctx.Done():
			return reply, errors.Join(context.Cause(ctx), err)
		case <-time.After(redialDelay):
		}
	}
}

// remote is the primary, as one attachment sees it. It is a treecopy.Source.
type remote struct {
	ctx     context.Context // ends with the attachment
	channel *channel
	token   uint64
}

func callRemote[A, R any](r *remote, method string, argument A, reply *R) (err error) {
	*reply, err = call[R](r.ctx, r.channel, method, &Request[A]{r.token, argument})
	return err
}

func (r *remote) List(request *treecopy.ListRequest, listing *treecopy.Listing) error {
	return callRemote(r, "List", request, listing)
}

func (r *remote) Read(request *treecopy.ReadRequest, content *treecopy.Content) error {
	return callRemote(r, "Read", request, content)
}

func (r *remote) FindLive(files []protocol.FileID, isLive *[]bool) error {
	return callRemote(r, "FindLive", files, isLive)
}

func (r *remote) Summarize(files []protocol.FileID, summaries *[]treecopy.Summary) error {
	return callRemote(r, "Summarize", files, summaries)
}
