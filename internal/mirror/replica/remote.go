package replica

import (
	"context"
	"errors"
	"net/rpc"
	"sync"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// channel makes calls on one connection at a time, and repeats them on the next if it fails.
type channel struct {
	connector *connector

	dialing chan struct{} // holds a token during a dial
	mu      sync.Mutex
	socket  *meteredSocket
	client  *rpc.Client // nil while there is no connection
}

func newChannel(options *FollowerOptions) *channel {
	return &channel{connector: newConnector(options), dialing: make(chan struct{}, 1)}
}

func (c *channel) close() {
	c.disconnect(nil)
	c.connector.close()
}

func (c *channel) getClient(ctx context.Context) (*rpc.Client, error) {
	select {
	case c.dialing <- struct{}{}:
		defer func() { <-c.dialing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c.mu.Lock()
	client, socket := c.client, c.socket
	if c.mu.Unlock(); client != nil && !c.connector.isReplacementDue(socket) {
		return client, nil
	}
	c.disconnect(nil) // any other call on it is repeated
	socket, err := c.connector.connect(ctx)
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
		c.socket.abort()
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
		if !waitForRedial(ctx) {
			return reply, errors.Join(context.Cause(ctx), err)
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
