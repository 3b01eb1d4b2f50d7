package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/storage/wal"
)

// A pause that a running mutation delays by pauseDrainTimeout is given up, and tried again after that long.
const (
	pauseDrainTimeout    = 500 * time.Millisecond
	maxPauseAttemptCount = 20
)

// PauseTree returns once no mutation is half done, and the tree has every call that has returned,
// as has that of an in-sync standby. Reads continue, and later mutations wait from start until resume is called.
func (v *Volume) PauseTree(ctx context.Context) (start time.Time, resume func(), err error) {
	for attempt := 1; ; attempt++ {
		start = time.Now()
		if resume, err = v.tryPauseTree(); !errors.Is(err, wal.ErrPauseTimeout) {
			return start, resume, err
		} else if attempt == maxPauseAttemptCount {
			return start, nil, fmt.Errorf("a running change took over %v in each of %d attempts to pause the volume; see `nelfs status` and `nelfs top`", pauseDrainTimeout, attempt)
		}
		select {
		case <-ctx.Done():
			return start, nil, ctx.Err()
		case <-time.After(pauseDrainTimeout):
		}
	}
}

func (v *Volume) tryPauseTree() (resume func(), _ error) {
	readmitWrites := v.largeWrites.ExcludeWrites()
	resumeLog, err := v.log.Pause(pauseDrainTimeout)
	if err != nil {
		readmitWrites()
		return nil, err
	}
	resume = func() {
		resumeLog()
		readmitWrites()
	}
	if err := cmp.Or(v.waitForStandbyTree(v.records.GetLastPosition(), true), v.lifecycle.Err()); err != nil {
		resume()
		return nil, err
	}
	return resume, nil
}
