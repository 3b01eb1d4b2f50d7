// Package cacheroute sends a mount's read-only calls to the cache servers that a volume's primary advertises.
// It chooses the cache, hedges, detects a cache's failure, and cancels the calls whose replies it does not use.
// Whether a reply is still valid is its user's decision. journal/cache-routing.md has the measurements.
//
// A process has one Pool, with one link to each cache. Each main connection has a Router, with one
// attachment on each link that it uses. A Call has one attempt on each attachment that it was sent to.
//
// Invariants:
//
//   - A Call ends exactly once: in Primary.AcceptReply, in Primary.Resend, in a successful Withdraw, or with its Router.
//   - The holds of each attempt reach Primary.AcceptReply or are canceled, unless the main connection ends and voids them.
//
// Pool.mu guards all state of the package. It is never held during I/O or a call of Primary, so it may be taken
// under a lock that Primary's methods take. It is taken before the lock inside rpc.Conn.
package cacheroute

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Options configure a Pool.
type Options struct {
	// Dial opens an authenticated connection to the cache with that name in the cluster map.
	Dial   func(ctx context.Context, server string) (net.Conn, error)
	Logger *slog.Logger // nil selects slog.Default
	// MaxTrafficSize is the bytes in one direction after which a link is replaced. 0 selects rpc.MaxTrafficSize.
	MaxTrafficSize uint64
	// IsRandom sends each cacheable call to the primary or to any cache, with equal odds. It is for tests: it
	// exposes any difference between their replies, and makes every cache keep all data. See journal/cache-routing.md.
	IsRandom bool
}

// Pool is a process's links to caches. It is safe for concurrent use.
type Pool struct {
	options Options
	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	// mountKey selects the process's own caches. They are the same for all of its volumes, which saves links.
	mountKey uint64

	mu    spin.Mutex
	links map[string]*link // by server, whether dialing or connected
	// backoffs has the servers whose last link has failed.
	backoffs map[string]*backoff
	// lastTag makes tags unique on each link, and increasing in each slot.
	lastTag uint64
	// linkDelay is that of all links, since a farm congests them all at once, and so does this host's own link.
	linkDelay decayingPeak
	// roundTrip is that of all links. It shows how slow the primaries' validations can be.
	roundTrip decayingPeak
	// lastTimeout is the latest link or attachment that was given up for its silence, until a prompt answer confirms that.
	lastTimeout struct {
		link *link
		time time.Time
	}
}

// NewPool returns a Pool that connects to each cache when a call needs it.
func NewPool(options Options) *Pool {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxTrafficSize = cmp.Or(options.MaxTrafficSize, rpc.MaxTrafficSize)
	p := &Pool{options: options, mountKey: rand.Uint64(), links: map[string]*link{}, backoffs: map[string]*backoff{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close ends the links. Their calls, and all later ones, go to the primaries.
func (p *Pool) Close() {
	p.cancel()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		l.closeLocked(nil)
	}
}
