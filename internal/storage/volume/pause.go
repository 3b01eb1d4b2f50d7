package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/storage/wal"
)

// A pause that a running mutation delays is given up, and tried again after pauseDrainTimeout. Its
// timeout starts at that, and grows to five times as much, so that a volume whose disk is slow is paused too.
const (
	pauseDrainTimeout    = 500 * time.Millisecond
	maxPauseAttemptCount = 20
)

// WaitForReplays returns nil once the tree has the writes that were acknowledged before this start. Unlike a
// call, it never ends a replay as failed, which would lose the writes of a mount that is only cut off.
func (v *Volume) WaitForReplays(ctx context.Context) error {
	const pollInterval = 50 * time.Millisecond
	for start := time.Now(); ; {
		var hosts []string
		for _, id := range v.state.Marks.ListAwaited() {
			if writer := v.state.Sessions.Get(id); writer != nil {
				hosts = append(hosts, writer.Host)
			}
		}
		if len(hosts) == 0 {
			return nil
		} else if time.Since(start) > v.options.ReplayTimeout {
			return fmt.Errorf("the volume lacks writes that %q must repeat since its restart; wait until they return, or run `nelfs evict` for those that are off", hosts)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// PauseTree returns once no mutation is half done, and the tree has every call that has returned except those of
// WaitForReplays, as has that of an in-sync standby.
// Later mutations wait from start until resume is called.
func (v *Volume) PauseTree(ctx context.Context) (start time.Time, resume func(), err error) {
	for attempt := 1; ; attempt++ {
		timeout := pauseDrainTimeout * time.Duration(1+(attempt-1)/4)
		if start, resume, err = v.tryPauseTree(timeout); !errors.Is(err, wal.ErrPauseTimeout) {
			return start, resume, err
		} else if attempt == maxPauseAttemptCount {
			return start, nil, fmt.Errorf("a running change outlasted each of %d attempts to pause the volume, the last of %v; see `nelfs status` and `nelfs top`", attempt, timeout)
		}
		select {
		case <-ctx.Done():
			return start, nil, ctx.Err()
		case <-time.After(pauseDrainTimeout):
		}
	}
}

func (v *Volume) tryPauseTree(timeout time.Duration) (start time.Time, resume func(), _ error) {
	v.pauseMu.Lock()
	start, resumed := time.Now(), make(chan struct{})
	v.resumed.Store(&resumed)
	// A create has made its file before it reaches the log, so the log's pause alone would leave it half done.
	for ; v.mutationCount.Load() > 0 && time.Since(start) < timeout; time.Sleep(time.Millisecond) {
		v.largeWrites.ExcludeWrites()() // It undoes the running ones.
	}
	var resumeLog func()
	err := wal.ErrPauseTimeout
	if time.Since(start) < timeout || v.mutationCount.Load() == 0 {
		resumeLog, err = v.log.Pause(timeout)
	}
	resume = func() {
		if resumeLog != nil {
			resumeLog()
		}
		v.resumed.Store(nil)
		close(resumed)
		v.pauseMu.Unlock()
	}
	if err == nil {
		err = cmp.Or(v.waitForStandbyTree(v.records.GetLastPosition(), true), v.lifecycle.Err())
	}
	if err != nil {
		resume()
		return start, nil, err
	}
	return start, resume, nil
}

// enterTree precedes a mutation's name and inode locks, so that reads continue during a pause.
func (v *Volume) enterTree() {
	for v.mutationCount.Add(1); ; v.mutationCount.Add(1) {
		resumed := v.resumed.Load()
		if resumed == nil {
			return
		}
		v.leaveTree()
		<-*resumed
	}
}

func (v *Volume) leaveTree() { v.mutationCount.Add(-1) }
