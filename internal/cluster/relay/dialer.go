package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// A dial goes directly to its server, unless a search has found a relay for that. The search runs in the background, so it
// never delays the reconnection to a server that has restarted. See journal/relay.md.

const (
	// searchDelay of failing direct dials starts a search. It outlasts the interval of a busy server's queue notices.
	searchDelay = 2500 * time.Millisecond
	// A search tries maxCandidateCount servers, each for candidateTimeout.
	maxCandidateCount = 4
	candidateTimeout  = 1500 * time.Millisecond
	// relayTimeout ends the use of a relay that has failed, in time for a further search within a call's timeout.
	relayTimeout = 2 * candidateTimeout
	// The pause between searches doubles while relays find the server down, since each costs them a handshake.
	// It does not for a server that was last reached through a relay, since only a search can notice its return.
	minSearchPause, maxSearchPause = time.Second, time.Minute
	// directProbeInterval separates the attempts to reach a relayed server directly.
	directProbeInterval = 5 * time.Second
)

// Options configure a Dialer.
type Options struct {
	// ListServers returns the servers of the latest cluster map.
	ListServers func() []config.Endpoint
	// DialRelay opens a connection with pki.ProtocolRelay, and Probe one that is closed at once. Probe must use pki.WithSocket's.
	DialRelay, Probe pki.DialFunc
	Logger           *slog.Logger
}

// Dialer has a process's relays. It is safe for concurrent use.
type Dialer struct {
	options Options
	ctx     context.Context // ends the searches and probes

	mu    sync.Mutex // never held during I/O
	paths map[config.Endpoint]*path
}

// path is how one server is reached. Dialer.mu guards it.
type path struct {
	detour *detour       // nil while it is reached directly
	found  chan struct{} // closed when detour is set

	failingSince time.Time // zero if the latest direct dial has succeeded
	wasRelayed   bool      // no direct dial has succeeded since the latest detour began
	isSearching  bool
	searchPause  time.Duration
	nextSearch   time.Time
}

// detour is one period in which a server is relayed.
type detour struct {
	relay config.Endpoint
	// isSuperseded: the server can be reached directly again.
	isSuperseded atomic.Bool
}

// NewDialer returns a Dialer whose background work ends with ctx.
func NewDialer(ctx context.Context, options Options) *Dialer {
	return &Dialer{options: options, ctx: ctx, paths: map[config.Endpoint]*path{}}
}

// Wrap returns dial with relays. dial must use the socket of pki.WithSocket. A secondary connection is never relayed.
func (d *Dialer) Wrap(dial pki.DialFunc) pki.DialFunc {
	return func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
		if rpc.IsSecondaryDial(ctx) {
			return dial(ctx, server)
		}
		current, found := d.findDetour(server)
		if current == nil {
			socket, err := d.dialDirectly(ctx, dial, server, found)
			if current, _ = d.findDetour(server); err == nil || current == nil {
				return socket, err
			}
		}
		socket, err := d.dialThrough(ctx, dial, server, current.relay)
		if err != nil {
			if !errors.Is(context.Cause(ctx), context.Canceled) {
				d.endDetour(server, current)
			}
			return nil, fmt.Errorf("through %s: %w", current.relay.Name, err)
		}
		return &relayedConn{socket, current}, nil
	}
}

func (d *Dialer) findDetour(server config.Endpoint) (_ *detour, found <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.paths[server] == nil {
		d.paths[server] = &path{found: make(chan struct{})}
	}
	return d.paths[server].detour, d.paths[server].found
}

// dialDirectly gives up once found is closed.
func (d *Dialer) dialDirectly(ctx context.Context, dial pki.DialFunc, server config.Endpoint, found <-chan struct{}) (net.Conn, error) {
	start := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isQueued atomic.Bool // so the server is reachable
	if handle := rpc.GetNoticeHandler(ctx); handle != nil {
		ctx = rpc.WithNoticeHandler(ctx, func() {
			isQueued.Store(true)
			handle()
		})
	}
	go func() {
		for delay := d.getFirstFailureDelay(server); ; delay = minSearchPause {
			select {
			case <-ctx.Done():
				return
			case <-found:
				cancel()
			case <-time.After(delay):
				if !isQueued.Load() {
					d.noteFailure(server, start)
				}
			}
		}
	}()
	socket, err := dial(ctx, server)
	if err == nil {
		d.noteSuccess(server)
	} else if ctx.Err() == nil && !isQueued.Load() {
		d.noteFailure(server, start)
	}
	return socket, err
}

// getFirstFailureDelay returns the time after which a running direct dial counts as failing.
func (d *Dialer) getFirstFailureDelay(server config.Endpoint) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.paths[server].wasRelayed {
		return 0
	}
	return searchDelay
}

func (d *Dialer) dialThrough(ctx context.Context, dial pki.DialFunc, server, relay config.Endpoint) (net.Conn, error) {
	relayContext, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	socket, err := d.options.DialRelay(relayContext, relay)
	if err == nil {
		socket, err = requestRelay(relayContext, socket, server.Name)
	}
	if err != nil {
		return nil, err
	}
	if socket, err = dial(pki.WithSocket(ctx, socket), server); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	return socket, nil
}

func (d *Dialer) noteSuccess(server config.Endpoint) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.paths[server]
	p.failingSince, p.wasRelayed, p.searchPause, p.nextSearch = time.Time{}, false, 0, time.Time{}
}

// noteFailure takes a direct dial that began at start, and has failed or is slow.
func (d *Dialer) noteFailure(server config.Endpoint, start time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.paths[server]
	if p.failingSince.IsZero() {
		p.failingSince = start
	}
	if time.Since(p.failingSince) >= searchDelay && p.detour == nil && !p.isSearching && !time.Now().Before(p.nextSearch) {
		p.isSearching = true
		go d.searchRelay(server)
	}
}

// searchRelay ends at the first server that relays a handshake, or at the second that cannot reach server either.
func (d *Dialer) searchRelay(server config.Endpoint) {
	candidates := slices.DeleteFunc(d.options.ListServers(), func(other config.Endpoint) bool { return other.Name == server.Name })
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var found *detour
	downCount := 0 // of the candidates that cannot reach server either
	for _, candidate := range candidates[:min(len(candidates), maxCandidateCount)] {
		err := d.probe(func(ctx context.Context) (net.Conn, error) {
			return d.dialThrough(ctx, d.options.Probe, server, candidate)
		})
		if err == nil {
			found = &detour{relay: candidate}
			break
		}
		if errors.Is(err, errUnreachable) || errors.Is(err, errRefused) {
			if downCount++; downCount == 2 {
				break
			}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.paths[server]
	if p.isSearching = false; downCount > 0 && found == nil && !p.wasRelayed {
		p.searchPause = min(2*max(p.searchPause, minSearchPause), maxSearchPause)
	} else {
		p.searchPause = minSearchPause
	}
	p.nextSearch = time.Now().Add(p.searchPause/2 + rand.N(p.searchPause/2))
	if found != nil && !p.failingSince.IsZero() {
		p.detour, p.wasRelayed = found, true
		close(p.found)
		d.options.Logger.Warn("a server is unreachable from this host; another relays its connections", "server", server.Name, "relay", found.relay.Name,
			"remedy", "repair the network to "+server.Address+"; the mount returns to it by itself")
		go d.probeDirectly(server, found)
	}
}

func (d *Dialer) probe(dial func(context.Context) (net.Conn, error)) error {
	ctx, cancel := context.WithTimeout(d.ctx, candidateTimeout)
	defer cancel()
	socket, err := dial(ctx)
	if err == nil {
		unwrapSocket(socket).Close()
	}
	return err
}

// probeDirectly runs until server answers, also after current has ended: its connections may go on.
func (d *Dialer) probeDirectly(server config.Endpoint, current *detour) {
	for isAnswered := false; !isAnswered; {
		select {
		case <-d.ctx.Done():
			return
		case <-time.After(directProbeInterval/2 + rand.N(directProbeInterval)):
		}
		isAnswered = d.probe(func(ctx context.Context) (net.Conn, error) { return d.options.Probe(ctx, server) }) == nil
	}
	d.options.Logger.Info("a server is reachable without its relay again", "server", server.Name)
	d.endDetour(server, current)
	d.noteSuccess(server)
	current.isSuperseded.Store(true)
}

// endDetour makes later dials direct, unless another detour has followed ended.
func (d *Dialer) endDetour(server config.Endpoint, ended *detour) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if p := d.paths[server]; p.detour == ended {
		p.detour, p.found = nil, make(chan struct{})
	}
}

// relayedConn is a connection through a relay.
type relayedConn struct {
	net.Conn
	detour *detour
}

// NetConn returns the wrapped connection.
func (c *relayedConn) NetConn() net.Conn { return c.Conn }

// IsSuperseded is for rpc.Conn.IsSuperseded.
func (c *relayedConn) IsSuperseded() bool { return c.detour.isSuperseded.Load() }
