package control

import (
	"context"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/sys/monotime"
)

const (
	dialCheckInterval = 2 * time.Second
	// maxDialCheckCount is the most checks between two requests for the map during one outage.
	maxDialCheckCount = 16
)

// DialWatch notices that a mount keeps dialing. Its volume may have other servers
// by now, while its wait for the next map is at a server that hangs.
type DialWatch struct {
	startCount, endCount atomic.Uint64
}

// Begin precedes a dial, and the result follows it.
func (w *DialWatch) Begin() (end func()) {
	w.startCount.Add(1)
	return func() { w.endCount.Add(1) }
}

// RefreshWhileDialing asks for the map, ever less often, while watch sees dials. It returns when ctx ends.
func (f *Follower) RefreshWhileDialing(ctx context.Context, watch *DialWatch) {
	var settledCount uint64
	for checkCount, nextRefresh := 0, 2; ; {
		select {
		case <-time.After(monotime.UntilNextTick(dialCheckInterval)):
		case <-ctx.Done():
			return
		}
		isDialing := watch.startCount.Load() != settledCount
		settledCount = watch.endCount.Load()
		if checkCount++; !isDialing {
			checkCount, nextRefresh = 0, 2
		} else if checkCount == nextRefresh {
			nextRefresh += min(nextRefresh, maxDialCheckCount)
			f.refreshFromAny(ctx)
		}
	}
}

// refreshFromAny exchanges maps with one server after another, until one answers.
func (f *Follower) refreshFromAny(ctx context.Context) {
	for _, source := range f.listSources(f.GetMap().ClusterMap) {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		err := f.exchangeMaps(ctx, source, 0)
		if cancel(); err == nil {
			return
		}
	}
}
