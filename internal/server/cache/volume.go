package cache

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// idleTimeout is how long the entries of a volume outlast its last attachment.
	idleTimeout = 10 * time.Minute
	// redialDelay is how long a failure to reach the primary fails further attachments too.
	redialDelay = 500 * time.Millisecond
)

var (
	errNotAllowed = errors.New("this server's cluster map does not let it cache the volume")
	errIdle       = errors.New("no mount has used the volume")
)

// volume is the cache of one volume, from one cachewire.Hello with IsFirst until any link fails. Nothing of it is used
// afterwards: the mounts attach again, to a new volume, which finds the primary anew. That covers a restart and a failover.
type volume struct {
	server   *Server
	name     string
	instance uint64
	dial     Dialer
	entries  *store.Volume
	ctx      context.Context // ends with the volume
	cancel   context.CancelCauseFunc
	// connected is closed once the links are open, or the attempt has failed. root is constant from then on.
	connected chan struct{}
	root      protocol.FileID
	isOpen    atomic.Bool // the attempt has succeeded

	hitCount, hitSize, forwardCount, fillCount, declineCount, validationCount atomic.Uint64

	mu sync.Mutex // guards all below
	// firstLink and bulkLink are nil unless the volume takes requests. links also has those that are being replaced.
	firstLink, bulkLink *link
	links               []*link
	lastRequestID       uint64
	attachments         map[cachewire.ClientID]*attachment
	validator           validator
	fills               map[fillKey]*fill
	herds               map[protocol.FileID]*herd
	contention          contentionTable
}

func newVolume(s *Server, name string) *volume {
	v := &volume{
		server: s, name: name, instance: rand.Uint64(), dial: s.options.NewDialer(name), entries: s.store.NewVolume(),
		connected: make(chan struct{}), attachments: map[cachewire.ClientID]*attachment{}, fills: map[fillKey]*fill{}, herds: map[protocol.FileID]*herd{},
	}
	v.validator.volume = v
	v.ctx, v.cancel = context.WithCancelCause(s.ctx)
	return v
}

// hasEnded reports whether a new volume may replace v.
func (v *volume) hasEnded() bool { return v.isOpen.Load() && v.ctx.Err() != nil }

func (v *volume) run() {
	v.server.updateSizeLimit()
	s, err := v.server, v.connect()
	if err != nil {
		v.cancel(err)
	}
	if close(v.connected); err == nil {
		s.options.Logger.Info("started to cache a volume", "volume", v.name)
		v.cancel(v.maintainLinks())
	}
	v.abortRequests()
	if s.ctx.Err() == nil {
		s.options.Logger.Info("does not cache a volume now", "volume", v.name, "cause", context.Cause(v.ctx), "hits", v.hitCount.Load(), "forwards", v.forwardCount.Load())
	}
	if err != nil {
		sleep(s.ctx, redialDelay)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retireVolumeLocked(v)
}

func (v *volume) connect() error {
	firstLink, welcome, err := v.openLink(true)
	if err != nil {
		return err
	}
	bulkLink, _, err := v.openLink(false)
	if err != nil {
		return err
	}
	v.mu.Lock()
	v.root, v.validator.cursor, v.firstLink, v.bulkLink = welcome.Root, welcome.Cursor, firstLink, bulkLink
	v.mu.Unlock()
	v.isOpen.Store(true)
	v.server.startReading(firstLink)
	v.server.startReading(bulkLink)
	return nil
}

// maintainLinks sends the heartbeats, and returns the reason to end the volume.
func (v *volume) maintainLinks() error {
	lastUse := monotime.Now()
	for sleep(v.ctx, monotime.UntilNextTick(cachewire.HeartbeatInterval)) {
		statistics := v.addStatistics(VolumeStatistics{})
		if statistics.MountCount > 0 {
			lastUse = monotime.Now()
		} else if monotime.Now()-lastUse > idleTimeout {
			return errIdle
		}
		if silence := v.getSilence(); silence > cachewire.SilenceTimeout {
			return fmt.Errorf("the primary has not answered for %v", silence.Round(time.Second))
		}
		v.requestValidation()
		v.sendNotice(&cachewire.Request{Kind: cachewire.KindReport, Report: statistics.Report})
		if err := v.renewLinks(); err != nil {
			return err
		}
	}
	return nil
}

// renewLinks keeps each link within the traffic that one TLS key may protect.
func (v *volume) renewLinks() error {
	hasReachedLimit := func(l *link) bool {
		l.stream.SampleTraffic(&l.traffic)
		return l.traffic.GetMaxSize() >= v.server.options.maxTrafficSize
	}
	if hasReachedLimit(v.firstLink) { // after about a billion calls; only this goroutine changes the links
		return errors.New("the first link has reached its traffic limit")
	}
	if hasReachedLimit(v.bulkLink) {
		next, _, err := v.openLink(false)
		if err != nil {
			return err
		}
		v.server.startReading(next)
		v.mu.Lock()
		v.bulkLink = next
		v.mu.Unlock()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.links = slices.DeleteFunc(v.links, func(l *link) bool {
		if l != v.firstLink && l != v.bulkLink && len(l.pending) == 0 {
			l.isRetired.Store(true)
			l.stream.Close()
		}
		return l.isRetired.Load()
	})
	return nil
}

// abortRequests closes the links, and declines every call that waits for them.
func (v *volume) abortRequests() {
	v.entries.Close()
	var aborted []pendingRequest
	v.mu.Lock()
	for _, l := range v.links {
		l.stream.Close()
		for _, pending := range l.pending {
			aborted = append(aborted, pending)
		}
		clear(l.pending)
	}
	v.firstLink, v.bulkLink, v.links = nil, nil, nil
	v.mu.Unlock()
	var r replier
	for _, pending := range aborted {
		pending.abort(&r)
	}
	r.flushStreams()
}

// addStatistics returns earlier, which are those of the volume's predecessors, with the volume's own.
func (v *volume) addStatistics(earlier VolumeStatistics) VolumeStatistics {
	total := earlier
	total.Volume = v.name
	total.HitCount += v.hitCount.Load()
	total.HitSize += v.hitSize.Load()
	total.ForwardCount += v.forwardCount.Load()
	total.FillCount += v.fillCount.Load()
	total.DeclineCount += v.declineCount.Load()
	total.ValidationCount += v.validationCount.Load()
	if v.ctx.Err() == nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		total.MountCount, total.MemorySize = len(v.attachments), uint64(v.entries.GetSize())
	}
	return total
}
