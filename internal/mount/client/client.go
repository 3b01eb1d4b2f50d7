// Package client makes calls to one volume, exactly once, across lost
// connections and server restarts. It caches nothing.
//
// It has the connections and the calls on them. The rest of a session's state is in the packages
// expiry, holdcount, retained, writeback, recalls and calllog, which share Client.mu, and in admission, secondary and transfer.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/admission"
	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/calllog"
	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/holdcount"
	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/mount/retained"
	"nelmark.example/nelfs/internal/mount/transfer"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Options configure a Client.
type Options struct {
	Volume string
	// NamespacePath is for protocol.Hello, and may be empty.
	NamespacePath string
	// MountName is unique on this host and the same after a restart, so that
	// the server ends the predecessor's session at once.
	MountName string
	// Dial opens an authenticated connection to the volume's server.
	Dial   func(context.Context) (net.Conn, error)
	Logger *slog.Logger // nil selects slog.Default
	// Monitor, if not nil, counts the calls. One process's clients share it.
	Monitor *Monitor
	// Caches, if not nil, carries calls to the caches that the primary advertises. One process's clients share it.
	Caches *cacheroute.Pool
	// MaxSecondaryCount bounds the further connections that concurrent calls open,
	// each of which occupies a thread during a call. It is at most protocol.MaxSecondaryCount.
	MaxSecondaryCount int
	// MaxTrafficSize is the bytes in one direction after which a connection is replaced. 0 selects rpc.MaxTrafficSize.
	MaxTrafficSize uint64
	// IsHard is the initial value for SetHard.
	IsHard bool
	// IsKilled reports whether a request's waiting thread has been killed. nil selects caller.IsKilled.
	IsKilled func(threadID uint32) bool
	// UntilNextTick returns the wait, of at most interval, before the next periodic check. nil selects interval itself.
	UntilNextTick func(interval time.Duration) time.Duration
}

// Client is one session with one volume. It is safe for concurrent use.
type Client struct {
	*transfer.Reader

	options       Options
	logger        *slog.Logger
	instance      uint64
	ctx           context.Context // ends at Close
	cancel        context.CancelFunc
	timeouts      *expiry.Tracker
	isClosing     atomic.Bool
	isHard        atomic.Bool
	cacheCounters cacheroute.Counters
	// stopConnections returns once runConnections has, which alone uses attempt until then.
	stopConnections func()
	attempt         uint64

	admission   *admission.Pool
	dialTrigger chan struct{} // cuts the reconnection backoff short

	// mu guards the fields below and those of each call and connection. It is
	// never held during I/O, and is taken before the lock inside rpc.Conn.
	mu         spin.Mutex
	connection *connection // nil while disconnected
	session    uint64
	witness    protocol.Witness
	lastHeard  time.Time        // when the last frame arrived
	lastTag    uint64           // tags double as sequence numbers
	calls      map[uint64]*call // unanswered calls by tag, abandoned ones included
	outage     outage
	retained   retained.Table
	holds      *holdcount.Table
	writebacks *writeback.Table
	recalls    *recalls.Handler
	log        *calllog.Log

	nextSecondaryDial time.Time
}

// New returns a Client that connects, and reconnects, in the background.
func New(options Options) *Client {
	c := newClient(options)
	c.startConnections()
	return c
}

func newClient(options Options) *Client {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.IsKilled == nil {
		options.IsKilled = caller.IsKilled
	}
	if options.UntilNextTick == nil {
		options.UntilNextTick = func(interval time.Duration) time.Duration { return interval }
	}
	options.MaxTrafficSize = cmp.Or(options.MaxTrafficSize, rpc.MaxTrafficSize)
	c := &Client{
		options:     options,
		logger:      options.Logger.With("volume", options.Volume),
		instance:    rand.Uint64(),
		dialTrigger: make(chan struct{}, 1),
		calls:       map[uint64]*call{},
		outage:      outage{abandoned: map[*call]slog.Attr{}},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.createParts()
	c.SetHard(options.IsHard)
	c.startMonitoring()
	return c
}

func (c *Client) startConnections() {
	ctx, cancel := context.WithCancel(c.ctx)
	var loop sync.WaitGroup
	loop.Go(func() { c.runConnections(ctx) })
	c.stopConnections = func() {
		cancel()
		loop.Wait()
	}
}

// getConnection returns nil while the Client is disconnected.
func (c *Client) getConnection() *connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.connection
}

// goodbyeTimeout bounds Close. If it passes, the session ends with its lease.
const goodbyeTimeout = time.Second

// Close ends the session, which releases its locks and holds. Calls in
// progress fail with EIO, once the pages that WriteBack has taken are written.
func (c *Client) Close() {
	c.mu.Lock()
	c.writebacks.FinishLocked()
	c.isClosing.Store(true)
	connection := c.connection
	c.mu.Unlock()
	if connection != nil {
		select {
		case <-c.startBoundCall(connection, &protocol.Request{Op: protocol.OpGoodbye}).done:
		case <-time.After(goodbyeTimeout):
		}
	}
	c.cancel()
	c.stopConnections()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, pending := range c.calls {
		c.finishLocked(pending, nil, unix.EIO)
	}
}

// NewSiblingName returns the MountName for a further session of this process with the same volume.
func (c *Client) NewSiblingName() string {
	return protocol.NewSiblingName(c.options.MountName, c.instance)
}
