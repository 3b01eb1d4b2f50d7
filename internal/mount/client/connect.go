package client

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/linkclock"
	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	minBackoff = 4 * time.Millisecond
	// A workstation with waiting calls redials often; an idle one rarely.
	maxBusyBackoff = 250 * time.Millisecond
	maxIdleBackoff = 2 * time.Second
)

// runConnections keeps one connection open until Close, or until ctx ends.
func (c *Client) runConnections(ctx context.Context) {
	backoff, lastFailure := minBackoff, ""
	isRunning := func() bool { return !c.isClosing.Load() && ctx.Err() == nil }
	var renewed *connection // the previous connection, if it has dialed the next
	defer func() {
		if renewed != nil {
			renewed.renewal.socket.Close()
		}
	}()
	for isRunning() {
		c.attempt++
		connection, err := c.connect(ctx, c.attempt, renewed)
		previous := renewed
		if renewed = nil; err == nil {
			if lastFailure != "" {
				c.logger.Info("connected")
			}
			stop := context.AfterFunc(ctx, connection.stream.Close)
			err = c.serveConnection(connection, previous)
			stop()
			backoff, lastFailure = minBackoff, ""
			if connection.renewal.socket != nil { // which is final after the detachment
				c.logger.Info("replacing the connection, to renew its TLS keys or to leave its relay")
				renewed = connection
				continue
			}
		} else if previous != nil {
			c.mu.Lock()
			c.recalls.DropAllPagesLocked()
			c.mu.Unlock()
		}
		if isRunning() && err.Error() != lastFailure {
			lastFailure = err.Error()
			c.logger.Warn("no connection to the server; retrying", "error", err,
				"remedy", "if this persists, run `nelfs doctor` on this host")
		}

		c.mu.Lock()
		c.outage.notifyProbe()
		limit := maxIdleBackoff
		if len(c.calls) > 0 || !c.retained.IsEmpty() {
			limit = maxBusyBackoff
		}
		c.mu.Unlock()
		backoff = min(2*backoff, limit)
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-c.dialTrigger:
		case <-ctx.Done():
		}
	}
}

// connect dials the server, unless renewed has, and exchanges Hello and Welcome.
func (c *Client) connect(ctx context.Context, attempt uint64, renewed *connection) (*connection, error) {
	queued := new(expiry.Run)
	defer c.endQueueProgress(queued)
	ctx, timeout := rpc.WithIdleTimeout(rpc.WithNoticeHandler(ctx, func() { c.acceptQueueNotice(queued) }), expiry.SilenceTimeout)
	defer timeout.Cancel()
	dial := c.options.Dial
	if renewed != nil {
		dial = func(context.Context) (net.Conn, error) { return renewed.renewal.socket, nil }
	}
	socket, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	timeout.Restart()
	stream := rpc.NewConn(socket)
	stop := context.AfterFunc(ctx, stream.Close)
	c.mu.Lock()
	hello := protocol.Hello{
		Version: protocol.Version, Volume: c.options.Volume, NamespacePath: c.options.NamespacePath, MountName: c.options.MountName,
		Instance: c.instance, Attempt: attempt, Witness: c.witness,
		HasPages: c.recalls.MayHavePagesLocked() || c.holds.HasReadHold(), // a write must also wait to learn of readers
	}
	c.mu.Unlock()
	sentAt := bootclock.Now()
	stream.Send(&hello)
	welcome, err := readWelcome(stream)
	if err == nil {
		err = c.replayWrites(stream, &welcome, timeout)
	}
	if err != nil {
		return nil, err // Cancel closes stream
	}
	stop()
	return &connection{
		stream: stream, hello: hello, welcome: welcome, confirmedAt: sentAt, lastFrame: time.Now(),
		closed: make(chan struct{}), reports: c.endQueueProgress(queued), linkClock: linkclock.New(welcome.Clock, time.Now()),
	}, nil
}

func readWelcome(stream *rpc.Conn) (welcome protocol.Welcome, err error) {
	err = stream.Read(&welcome)
	if welcome.Refusal != "" {
		err = fmt.Errorf("the server refused the connection: %s", welcome.Refusal)
	}
	return welcome, err
}

// attachConnection makes connection current, retransmits the unanswered calls,
// and returns the holds to reassert and what the end of the reassertion waits for.
// renewed is nil unless that connection has dialed this one.
func (c *Client) attachConnection(connection, renewed *connection) (awaited []<-chan struct{}, holds []protocol.Hold) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if renewed != nil {
		c.inheritPagesLocked(connection, renewed)
	}
	hasLostSession := c.session != 0 && c.session != connection.welcome.Session
	if hasLostSession {
		c.logger.Error("the session has ended; its locks are lost, and so are unlinked files that only it held open",
			"remedy", "restart the programs that get EIO; the server's log says whether the lease expired or an administrator evicted this mount")
		c.recalls.MarkPagesStaleLocked()
		c.holds.UnprotectPrograms()
	}
	c.connection, c.session, c.witness = connection, connection.welcome.Session, connection.welcome.Witness
	c.retained.Discard(c.witness.Position)
	c.lastHeard, c.outage.ignoresNotices = time.Now(), false
	connection.observeClockLocked(connection.welcome.Clock, c.lastHeard)
	for _, tag := range slices.Sorted(maps.Keys(c.calls)) {
		pending := c.calls[tag]
		if pending.request.Op.IsMutation() {
			// A new session has no record of whether it was executed.
			if hasLostSession && !pending.sentAt.IsZero() || pending.hasFailedWriter() || c.recalls.IsStaleWritebackLocked(&pending.request) {
				c.finishLocked(pending, nil, unix.EIO)
				continue
			}
			awaited = append(awaited, pending.done)
		}
		connection.enqueueLocked(pending)
	}
	connection.endReassertionLocked = c.recalls.BeginReassertionLocked()
	go connection.stream.Flush()
	return awaited, c.holds.RestartCounts()
}

// detachConnection fails the calls that were bound to connection.
func (c *Client) detachConnection(connection *connection) {
	connection.stream.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connection = nil
	close(connection.closed)
	connection.secondaries.CloseAll(c.timeouts.GetProgress())
	if router := connection.caches.router; router != nil {
		router.Close()
	}
	for _, pending := range c.calls {
		if pending.isBound {
			c.finishLocked(pending, nil, unix.ECONNRESET)
		}
	}
	if connection.renewal.socket != nil {
		c.keepPagesLocked(connection)
	} else {
		c.recalls.DropAllPagesLocked()
	}
}

// acceptQueueNotice handles a notice that a connection attempt's handshake is still queued.
func (c *Client) acceptQueueNotice(queued *expiry.Run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.outage.ignoresNotices {
		c.lastHeard = time.Now()
		c.timeouts.AcceptQueueNoticeLocked(queued, c.lastHeard)
	}
}

// endQueueProgress returns the history with which the attempt's connection starts. Further
// notices count only after a Welcome: or else clients that the server
// refuses could keep each other queued, and never time out.
func (c *Client) endQueueProgress(queued *expiry.Run) expiry.History {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outage.ignoresNotices = c.outage.ignoresNotices || queued.HasStarted()
	return c.timeouts.NewHistory(queued)
}
