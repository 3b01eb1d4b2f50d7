package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// The files cache*.go are the primary's side of package cachewire. Package cache is the other side.
//
// Lock order: cacheHub.advertiseMu, Server.mu, cacheHub.mu, cachePeer.mu. cachedCalls.mu precedes the hold table's locks.

// cacheHub is the caches of one served volume.
type cacheHub struct {
	server *Server
	volume *servedVolume
	name   string
	ctx    context.Context // ends when the volume is detached or has stopped
	cancel context.CancelFunc

	validatedCount atomic.Uint64 // checks with VerdictValid

	mu     sync.Mutex
	peers  map[cachePeerKey]*cachePeer
	totals map[string]*cachewire.Report // by host, over all of its instances; MemorySize is not used

	advertiseMu sync.Mutex               // orders the advertisements on each connection
	advertised  atomic.Pointer[[]string] // replaced under advertiseMu; empty while the volume is not hot
}

type cachePeerKey struct {
	host     string
	instance uint64
}

// cachePeer is one instance of a cache, with all of its links. It subscribes to the feed, and ends with its first link.
type cachePeer struct {
	hub          *cacheHub
	key          cachePeerKey
	ctx          context.Context
	cancel       context.CancelFunc
	subscription *fill.Subscription
	lastHeard    atomic.Int64 // by metrics.ReadClock

	report    cachewire.Report // the latest; guarded by cacheHub.mu
	linkCount int              // guarded by cacheHub.mu

	mu           sync.RWMutex
	clients      map[cachewire.ClientID]*cacheClient
	lastClientID cachewire.ClientID
}

func newCacheHub(server *Server, name string, served *servedVolume) *cacheHub {
	h := &cacheHub{server: server, volume: served, name: name, peers: map[cachePeerKey]*cachePeer{}, totals: map[string]*cachewire.Report{}}
	h.ctx, h.cancel = context.WithCancel(server.ctx)
	h.advertised.Store(new([]string))
	if server.options.ListCaches != nil {
		served.running.Go(h.run)
		served.running.Go(h.recheckInodes)
	}
	return h
}

// listAllowedCaches returns the servers that may cache the volume now.
func (h *cacheHub) listAllowedCaches() []string {
	if list := h.server.options.ListCaches; list != nil && h.volume.GetFiller().CanTrackChanges() {
		return list(h.name)
	}
	return nil
}

func (h *cacheHub) recheckInodes() {
	for ticks := time.Tick(fill.RecheckInterval); ; {
		select {
		case <-ticks:
			h.volume.GetFiller().RecheckInodes(h.ctx)
		case <-h.ctx.Done():
			return
		}
	}
}

// run ends the caches that are silent or no longer allowed, and advertises the others while the volume is hot.
func (h *cacheHub) run() {
	defer h.cancel()
	var meter hotnessMeter
	for {
		allowed, interval := h.listAllowedCaches(), hotnessInterval
		if len(allowed) == 0 {
			interval = time.Second
		}
		h.endUnusablePeers(allowed)
		if len(allowed) > 0 && !h.server.options.IsAlwaysHot && !meter.addSample(h.takeLoadSample()) {
			allowed = nil
		}
		h.advertise(allowed)
		select {
		case <-time.After(interval):
		case <-h.volume.Done():
			return
		case <-h.ctx.Done():
			return
		}
	}
}

func (h *cacheHub) endUnusablePeers(allowed []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for key, peer := range h.peers {
		if !slices.Contains(allowed, key.host) || metrics.ReadClock()-time.Duration(peer.lastHeard.Load()) > cachewire.SilenceTimeout {
			peer.cancel()
		}
	}
}

// addLink returns the peer of a new link, and the feed's position. removeLink must follow.
func (h *cacheHub) addLink(host string, hello *cachewire.Hello) (_ *cachePeer, cursor uint64, _ error) {
	if !slices.Contains(h.listAllowedCaches(), host) {
		return nil, 0, fmt.Errorf("server %q may not cache volume %q; see `nelfs volume set --caches`, and `nelfs status` for its primary's fanotify", host, h.name)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	key, feed := cachePeerKey{host, hello.Instance}, h.volume.GetFiller().Feed
	peer := h.peers[key]
	if hello.IsFirst != (peer == nil) {
		return nil, 0, errors.New("the first link of this instance has ended, or is open already; start a new instance")
	}
	if hello.IsFirst {
		subscription, err := h.volume.GetFiller().Subscribe()
		if err != nil {
			return nil, 0, fmt.Errorf("watch the export directory of volume %q: %w", h.name, err)
		}
		peer = &cachePeer{hub: h, key: key, subscription: subscription, clients: map[cachewire.ClientID]*cacheClient{}}
		peer.ctx, peer.cancel = context.WithCancel(h.ctx)
		peer.lastHeard.Store(int64(metrics.ReadClock()))
		h.peers[key] = peer
	}
	peer.linkCount++
	return peer, feed.GetPosition(), nil
}

// removeLink follows the end of all of a link's requests.
func (h *cacheHub) removeLink(peer *cachePeer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if peer.linkCount--; peer.linkCount == 0 {
		delete(h.peers, peer.key)
		peer.subscription.Close()
		peer.removeAllClients()
	}
}
