package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/metrics"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/rpc"
	"nelmark.example/nelfs/internal/volume"
)

// connection serves one client of one volume.
type connection struct {
	server      *Server
	stream      *rpc.Conn
	receiver    *rpc.Receiver
	host        string
	isRootHost  bool
	logger      *slog.Logger
	ctx         context.Context // ends with the connection
	cancel      context.CancelFunc
	callTokens  tokens
	bulkTokens  tokens
	activeCalls sync.WaitGroup
	lockWaits   lockWaits

	// receivedTask is left by dispatch for the worker that is receiving.
	receivedTask         atomic.Pointer[task]
	hasReader, hasPoller atomic.Bool // a worker waits for the socket; a worker polls it
	pollPolicy           pollPolicy

	// Set by the handshake.
	volume *servedVolume
	link   *volume.Connection
	signer *signer
	// isWelcomed is closed once the Welcome is enqueued; nothing may precede it.
	isWelcomed chan struct{}
}

func newConnection(server *Server, socket net.Conn, host string) *connection {
	c := &connection{
		server: server, stream: rpc.NewConn(socket), host: host,
		isRootHost: server.isRootHost(host),
		logger:     server.options.Logger.With("host", host),
		callTokens: make(tokens, protocol.MaxCallCount),
		bulkTokens: make(tokens, maxBulkCount),
		isWelcomed: make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(server.ctx)
	context.AfterFunc(c.ctx, c.stream.Close)
	return c
}

// Disconnect implements volume.Peer.
func (c *connection) Disconnect() { c.cancel() }

// SendRecall implements volume.Peer. One that precedes the Welcome is sent after
// it, since its caller may be waiting for the acknowledgement.
func (c *connection) SendRecall(recall *protocol.Recall) {
	select {
	case <-c.isWelcomed:
		c.enqueueFrame(&protocol.Reply{Recall: recall})
		go c.stream.Flush()
	default:
		go func() {
			select {
			case <-c.isWelcomed:
				c.SendRecall(recall)
			case <-c.ctx.Done():
			}
		}()
	}
}

func (c *connection) serve(acceptNumber uint64) {
	defer c.cancel()
	if err := c.greet(acceptNumber); err != nil {
		if errors.Is(err, codec.ErrMalformed) {
			c.logger.Warn("closed a connection after a malformed Hello", "error", err,
				"remedy", "run the same version of nelfs on both hosts")
		}
		return
	}
	c.receiver = c.newReceiver()
	c.startWorker(nil)
	select {
	case <-c.volume.Done():
		c.cancel()
	case <-c.ctx.Done():
	}
	c.link.Account.Close()
	c.activeCalls.Wait()
}

// greet answers the Hello.
func (c *connection) greet(acceptNumber uint64) error {
	timeout := time.AfterFunc(handshakeTimeout, c.cancel)
	var hello protocol.Hello
	err := c.stream.Read(&hello)
	timeout.Stop()
	hello.AcceptNumber = acceptNumber
	// Another version's Hello need not decode beyond its first field.
	if err != nil && (hello.Version == 0 || hello.Version == protocol.Version) {
		return err
	}
	if err := c.connect(&hello); err != nil {
		c.logger.Warn("refused a client", "error", err)
		refusal := err.Error()
		c.stream.Send(&protocol.Welcome{Refusal: refusal[:min(len(refusal), protocol.MaxPathSize)]})
		return err
	}
	c.signer = newSigner(c.volume.DeriveHostKey(c.host))
	c.stream.Enqueue(&protocol.Welcome{
		Session: c.link.Session.ID, Lease: c.volume.GetLease(), Clock: c.volume.ReadClock(), Witness: c.volume.GetWitness(),
		LostPosition: c.link.LostPosition, Replay: c.link.Replay,
	})
	close(c.isWelcomed)
	c.stream.Flush()
	return nil
}

func (c *connection) connect(hello *protocol.Hello) (err error) {
	c.volume = c.acquireVolume(hello.Volume)
	switch {
	case hello.Version != protocol.Version:
		return fmt.Errorf("the client has protocol version %d and the server %d; upgrade the older one", hello.Version, protocol.Version)
	case c.volume == nil:
		return fmt.Errorf("this server has no volume %q; check the cluster map", hello.Volume)
	case c.volume.openErr != nil:
		return c.volume.openErr
	}
	if err := c.volume.WaitForLease(); err != nil { // a deposed primary must not judge the client's witness
		return err
	}
	c.link, err = c.volume.Connect(c.host, hello, c)
	return err
}

func (c *connection) newReceiver() *rpc.Receiver {
	resolveUser := c.resolveUser
	return rpc.NewReceiver(c.stream, func() error {
		call := volume.NewCall()
		if err := cmp.Or(c.ctx.Err(), c.stream.Read(call.Request)); err != nil {
			call.Recycle()
			return err
		}
		if call.Request.Tag == 0 {
			return fmt.Errorf("%w: a request has tag 0", codec.ErrMalformed)
		}
		call.Connection, call.ResolveUser, call.Reply.Tag, call.Arrival = c.link, resolveUser, call.Request.Tag, metrics.ReadClock()
		c.link.Session.RenewLease()
		c.link.Account.MarkHeard()
		c.pollPolicy.noteRequest(call.Arrival)
		c.dispatch(call)
		return nil
	})
}

// enqueueReply waits while another replica could be taking over.
func (c *connection) enqueueReply(reply *protocol.Reply) {
	c.volume.CheckDisk(reply.Errno)
	if c.volume.WaitForLease() == nil {
		c.enqueueFrame(reply)
	}
}

func (c *connection) enqueueFrame(reply *protocol.Reply) {
	if c.volume.Err() == nil {
		witness := c.volume.GetWitness()
		reply.Clock, reply.Position, reply.Seal = c.volume.ReadClock(), witness.Position, witness.Seal
		c.stream.EnqueueReply(reply)
	}
}

func (c *connection) enqueueResult(call *volume.Call) {
	c.volume.RecordCall(call, call.Arrival)
	c.enqueueReply(&call.Reply)
}

func (c *connection) sendReply(call *volume.Call) {
	c.enqueueResult(call)
	c.stream.Flush()
}
