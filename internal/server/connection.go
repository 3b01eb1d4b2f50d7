package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// connection serves one client of one volume.
type connection struct {
	server      *Server
	stream      *rpc.Conn
	host        string
	hostKey     unique.Handle[string]
	hostGroups  []string // in its certificate
	hasSearched bool     // for the primary, so the client knows that the volume is mirrored
	logger      *slog.Logger
	ctx         context.Context // ends with the connection
	cancel      context.CancelFunc
	callTokens  tokens
	bulkTokens  tokens
	activeCalls sync.WaitGroup
	lockWaits   lockWaits

	backlog      backlog
	detachedSize atomic.Int64 // of the calls that wait for other clients without a call token

	socket *eventloop.Socket // nil unless a loop has the connection
	// readerMu is held by the loop during the connection's turn, and for ever once the connection has
	// ended. The loop never waits for it. It orders the loop's use of the volume, and its additions to activeCalls, before that end.
	readerMu     sync.Mutex
	cadence      cadence
	userResolver func(*protocol.Request) (volume.User, error) // resolveUser, allocated once

	// The loop that has claimed socket owns these. latestUID made the latest call that a loop has read.
	readyItem fairqueue.Item[*connection]
	latestUID uint32

	lastReport      atomic.Int64 // of progress, by metrics.ReadClock
	isReaderBlocked atomic.Bool
	reportTimer     *time.Timer

	usesCaches  atomic.Bool // see startUsingCaches
	cachedCalls cachedCalls
	secondaries secondarySet
	recallMu    sync.Mutex // makes recallCount follow the order of the stream
	recallCount atomic.Uint64
	// recallMu guards these. earlyRecalls wait for the Welcome, which nothing may precede.
	isWelcomed   bool
	earlyRecalls []*protocol.Recall

	// Set by the handshake.
	key    connectionKey
	main   *connection // nil unless this is a secondary connection
	volume *servedVolume
	rights config.Rights // set under Server.mu
	link   *volume.Connection
	signer *auth.Signer
	// isReplaying: the Welcome required a replay, and no other request has arrived. The reader owns it.
	isReplaying bool
	// lastCarrierTag keeps a duplicate of a mutation from releasing its carried holds again. The reader owns it.
	lastCarrierTag uint64
}

func newConnection(server *Server, socket net.Conn, host string) *connection {
	c := &connection{
		server: server, stream: rpc.NewConn(socket), host: host, hostKey: unique.Make(host),
		hostGroups: listPeerGroups(socket),
		logger:     server.options.Logger.With("host", host),
		callTokens: make(tokens, protocol.MaxCallCount),
		bulkTokens: make(tokens, maxBulkCount),
	}
	c.backlog.hasShrunk, c.readyItem.Value = make(chan struct{}, 1), c
	c.userResolver = c.resolveUser
	c.lastReport.Store(int64(metrics.ReadClock()))
	c.reportTimer = time.AfterFunc(blockedReportInterval, c.reportWhileBlocked)
	c.reportTimer.Stop()
	c.ctx, c.cancel = context.WithCancel(server.ctx)
	context.AfterFunc(c.ctx, c.stream.Close)
	return c
}

// Disconnect implements volume.Peer.
func (c *connection) Disconnect() { c.cancel() }

// SendRecall implements volume.Peer. One that precedes the Welcome is sent after
// it, since its caller may be waiting for the acknowledgement.
func (c *connection) SendRecall(recall *protocol.Recall) {
	c.recallMu.Lock()
	defer c.recallMu.Unlock()
	if !c.isWelcomed {
		c.earlyRecalls = append(c.earlyRecalls, recall)
		return
	}
	c.enqueueRecallLocked(recall)
	go c.stream.Flush()
}

func (c *connection) enqueueRecallLocked(recall *protocol.Recall) {
	c.enqueueFrame(&protocol.Reply{Recall: recall})
	c.recallCount.Add(1)
}

// enqueueEarlyRecalls follows the Welcome. No reply may overtake the notice of an overdue recall.
func (c *connection) enqueueEarlyRecalls() {
	c.recallMu.Lock()
	defer c.recallMu.Unlock()
	for _, recall := range c.earlyRecalls {
		c.enqueueRecallLocked(recall)
	}
	c.isWelcomed, c.earlyRecalls = true, nil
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
	if c.socket == nil {
		c.activeCalls.Go(c.receiveFromStream)
	} else {
		c.activeCalls.Add(1)
		go (&suspension{connection: c}).Run()
	}
	select {
	case <-c.volume.Done():
		c.cancel()
	case <-c.ctx.Done():
	}
	if !c.isSecondary() {
		c.link.Account.Close()
	}
	c.readerMu.Lock()
	c.cancelBacklog()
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
	if err != nil && (hello.Version == 0 || protocol.IsSupportedVersion(hello.Version)) {
		return err
	}
	if c.stream.CanAttach() {
		if err := c.attachToLoop(); err != nil {
			return err
		}
	}
	if err := c.connect(&hello); err != nil {
		c.logger.Warn("refused a client", "error", err)
		refusal := err.Error()
		c.stream.Send(&protocol.Welcome{Refusal: refusal[:min(len(refusal), protocol.MaxPathSize)]})
		return err
	}
	if !c.isSecondary() {
		c.isReplaying = c.link.Replay == protocol.ReplayRequired
		c.registerMain()
	}
	c.signer = auth.NewSigner(c.volume.DeriveHostKey(c.host))
	c.listPrefetchedMemory()
	c.stream.Enqueue(&protocol.Welcome{
		Session: c.link.Session.ID, Lease: c.volume.GetLease(), Clock: c.volume.ReadClock(), Witness: c.volume.GetWitness(),
		LostPosition: c.link.LostPosition, Replay: c.link.Replay,
	})
	c.enqueueEarlyRecalls()
	go c.stream.Flush() // It may also write repeated recalls, which reading requests must not wait for.
	return nil
}

// listPrefetchedMemory adds what a loop uses for each call, besides the stream.
func (c *connection) listPrefetchedMemory() {
	list := &c.stream.Prefetched
	for _, object := range []any{c, c.ctx, c.link, c.link.Account, c.signer} {
		list.Add(object)
	}
	list.Add(c.signer, "nodeCipher", "enc")
	list.Add(c.link.Session, "idleTicks")
	list.Add(c.link.Recalls, "heardAt")
	list.Add(c.link.Account, "holder")
}

func (c *connection) connect(hello *protocol.Hello) (err error) {
	c.volume = c.acquireVolume(hello.Volume)
	switch {
	case hello.Version < protocol.MinVersion:
		return fmt.Errorf("the client has protocol version %d, which this server no longer serves; "+
			"upgrade all servers and then all workstations to release 06d6d31 first", hello.Version)
	case !protocol.IsSupportedVersion(hello.Version):
		return fmt.Errorf("the client has protocol version %d and the server %d; upgrade the older one", hello.Version, protocol.Version)
	case c.volume == nil:
		return fmt.Errorf("this server has no volume %q; unless the server is stopping, check the cluster map", hello.Volume)
	case c.volume.openErr != nil:
		return c.volume.openErr
	}
	c.key = connectionKey{c.host, hello.MountName, hello.Instance, hello.Attempt}
	if hello.IsSecondary {
		return c.joinMain()
	}
	if err := c.volume.WaitForLease(); err != nil { // a deposed primary must not judge the client's witness
		return err
	}
	c.link, err = c.volume.Connect(c.host, hello, c)
	return err
}

// enqueueReply waits while another replica could be taking over.
func (c *connection) enqueueReply(reply *protocol.Reply) {
	if reply.Errno != unix.EROFS || c.rights.Access != config.AccessReadOnly {
		c.volume.CheckDisk(reply.Errno)
	}
	if c.volume.WaitForLease() == nil {
		c.enqueueFrame(reply)
	}
}

func (c *connection) enqueueFrame(reply *protocol.Reply) {
	if c.volume.Err() == nil {
		witness := c.volume.GetWitness()
		reply.Clock, reply.Position, reply.Seal = c.volume.ReadClock(), witness.Position, witness.Seal
		reply.AllowsSecondary = c.allowsSecondary()
		if c.isSecondary() {
			reply.RecallCount = c.main.recallCount.Load()
		}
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
